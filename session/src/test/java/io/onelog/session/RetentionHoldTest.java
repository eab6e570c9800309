package io.onelog.session;

import static io.onelog.session.testing.SessionCluster.COMMANDS;
import static io.onelog.session.testing.SessionCluster.READINGS;
import static io.onelog.session.testing.SessionCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.replication.RetentionGuard;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.SessionCluster;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Inboxes hold 4 references here and queues 16, so longer backlogs are cursors and ranges. */
class RetentionHoldTest {
  private static final String TOPIC = "devices/a/commands";
  private static final ShardId SOURCE = new ShardId(COMMANDS, 1);
  private static final int EXPIRY_SECONDS = 60;

  private final SessionCluster cluster = new SessionCluster(1, SessionCluster.TINY_CONFIG);

  @ParameterizedTest
  @CsvSource({"1, 3", "1, 100", "20, 3", "20, 100"})
  void shouldHoldOnlyFromFirstUnexpiredMessage(int sessionCount, long expiringCount) {
    List<Device> devices = createOfflineSessions(sessionCount, TOPIC);
    produceMessages(TOPIC, expiringCount, EXPIRY_SECONDS);
    produceMessages("devices/other/commands", 1, MessageProperties.NO_EXPIRY);
    produceMessages(TOPIC, 50, MessageProperties.NO_EXPIRY);
    assertThat(limitLogStart(SOURCE, expiringCount + 51)).isZero();

    cluster.runForSeconds(EXPIRY_SECONDS);

    assertThat(limitLogStart(SOURCE, expiringCount + 51)).isEqualTo(expiringCount + 1);
    cluster.failOver(cluster.getSessionShard("d0"), 0);
    devices.forEach(device -> device.connect(0));
    cluster.runForSeconds(5);
    assertThat(devices).allMatch(device -> device.payloads.size() == 50);
  }

  @ParameterizedTest
  @CsvSource({"1, devices/a/commands", "20, devices/+/commands", "2, $share/g/devices/a/commands"})
  void shouldReleaseMessagesThatLaterStreamDefaultExpires(int sessionCount, String filter) {
    createOfflineSessions(sessionCount, filter);
    produceMessages(TOPIC, 100, MessageProperties.NO_EXPIRY);
    assertThat(limitLogStart(SOURCE, 100)).isZero();

    cluster.setMessageExpiry(COMMANDS, 1);

    assertThat(limitLogStart(SOURCE, 100)).isEqualTo(100);
  }

  @Test
  void shouldHoldExpiredMessageOfStartedQos2Exchange() {
    Device device = new Device(cluster, "d0").connect(0).subscribe(TOPIC, 2);
    device.acknowledging = false;
    produceMessages(TOPIC, 1, EXPIRY_SECONDS);
    device.disconnect();

    cluster.runForSeconds(2 * EXPIRY_SECONDS);

    assertThat(limitLogStart(SOURCE, 1)).isZero();
  }

  @Test
  void shouldHoldNothingForOfflineQos0Subscriptions() {
    for (int index = 0; index < 20; index++) {
      new Device(cluster, "d" + index).connect(0).subscribe(TOPIC, 0).disconnect();
    }
    produceMessages(TOPIC, 3, MessageProperties.NO_EXPIRY);

    assertThat(limitLogStart(SOURCE, 3)).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({
    "1, devices/a/commands, d0",
    "20, devices/a/commands, d0",
    "1, $share/g/devices/a/commands, $share/g/devices/a/commands"
  })
  void shouldNameTheReaderThatHoldsShard(int sessionCount, String filter, String expectedName) {
    List<Device> devices = createOfflineSessions(sessionCount, filter);
    produceMessages(TOPIC, 3, MessageProperties.NO_EXPIRY);
    devices.subList(1, sessionCount).forEach(device -> device.connect(0));

    assertThat(limitLogStart(SOURCE, 3)).isZero();

    assertThat(cluster.getRetentionGuard().listReaders(SOURCE))
        .containsExactly(new RetentionGuard.Reader(expectedName, 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldHoldOnlyWhatUnavailableSessionShardCouldNeed(boolean hasSurvivingReplica) {
    produceMessages(TOPIC, 2, MessageProperties.NO_EXPIRY);
    createOfflineSessions(1, TOPIC);
    produceMessages(TOPIC, 3, MessageProperties.NO_EXPIRY);

    cluster.getSessionShard("d0").setAvailable(false, hasSurvivingReplica);

    assertThat(limitLogStart(new ShardId(READINGS, 1), 7)).isEqualTo(7);
    assertThat(limitLogStart(SOURCE, 5)).isEqualTo(hasSurvivingReplica ? 2 : 0);
  }

  private List<Device> createOfflineSessions(int count, String filter) {
    List<Device> devices =
        IntStream.range(0, count)
            .mapToObj(index -> new Device(cluster, "d" + index).connect(0).subscribe(filter, 2))
            .toList();
    devices.forEach(Device::dropConnection);
    cluster.settle();
    return devices;
  }

  private void produceMessages(String topic, long count, long expirySeconds) {
    MqttMessage message =
        createMessage(topic, 2, "m")
            .withProperties(MessageProperties.NONE.withExpirySeconds(expirySeconds));
    for (long index = 0; index < count; index++) {
      cluster.produce(SOURCE, List.of(message));
    }
    cluster.runForSeconds(1);
  }

  /** Returns the second of two answers, since the first query starts the sweep. */
  private long limitLogStart(ShardId source, long candidateOffset) {
    List<Long> answers = new ArrayList<>();
    for (int count = 0; count < 2; count++) {
      cluster.getRetentionGuard().limitLogStart(source, candidateOffset, answers::add);
      cluster.runForSeconds(5);
    }
    assertThat(answers).hasSize(2);
    return answers.getLast();
  }
}
