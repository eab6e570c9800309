package io.onelog.session;

import static io.onelog.session.testing.SessionCluster.READINGS;
import static io.onelog.session.testing.SessionCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.SessionCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Inboxes hold four references here, so most messages come from a session's own cursor. */
class BacklogTest {
  private static final String TOPIC = "devices/a/readings";
  private static final ShardId SOURCE = new ShardId(READINGS, 1);

  private final SessionCluster cluster = new SessionCluster(1, SessionCluster.TINY_CONFIG);
  private final Device device = new Device(cluster, "d1").connect(0).subscribe(TOPIC, 1);

  private List<String> produce(String topic, String prefix, int count) {
    List<String> payloads = IntStream.range(0, count).mapToObj(n -> prefix + n).toList();
    payloads.forEach(payload -> cluster.produce(SOURCE, List.of(createMessage(topic, 1, payload))));
    cluster.runForSeconds(2);
    return payloads;
  }

  private List<Long> limitLogStart(long candidateOffset) {
    List<Long> answers = new ArrayList<>();
    cluster.getRetentionGuard().limitLogStart(SOURCE, candidateOffset, answers::add);
    cluster.settle();
    return answers;
  }

  @Test
  void shouldDeliverWholeBacklogInOrderAndReturnToLiveRouting() {
    device.disconnect();
    List<String> expected = produce(TOPIC, "m", 100);
    cluster.failOver(cluster.getSessionShard("d1"), 0);
    device.connect(0);
    cluster.runForSeconds(2);
    assertThat(device.payloads).isEqualTo(expected);

    long readCount = cluster.getCount("onelog.session.reads");
    produce(TOPIC, "live", 1);
    assertThat(device.payloads).endsWith("m99", "live0");
    assertThat(cluster.getCount("onelog.session.reads")).isEqualTo(readCount);
  }

  @Test
  void shouldServeOtherSessionsWhileOneIsStalled() {
    device.acknowledging = false;
    List<Device> others =
        IntStream.range(2, 10)
            .mapToObj(n -> new Device(cluster, "d" + n).connect(0).subscribe(TOPIC, 1))
            .toList();
    List<String> expected = produce(TOPIC, "m", 50);

    assertThat(device.payloads).hasSize(4);
    assertThat(others).allSatisfy(other -> assertThat(other.payloads).isEqualTo(expected));
  }

  @Test
  void shouldNotApplyNewSubscriptionToEarlierBacklog() {
    device.handle.setWritable(false);
    List<String> expected = new ArrayList<>(produce(TOPIC, "a", 10));
    produce("devices/b/readings", "before", 3);
    device.subscribe("devices/b/readings", 1);
    expected.addAll(produce("devices/b/readings", "after", 3));
    for (int count = 0; count < SessionCluster.STORAGE_NODE_COUNT; count++) {
      cluster.failOver(cluster.getSessionShard("d1"), 0);
    }
    device.handle.setWritable(true);
    cluster.runForSeconds(2);

    assertThat(device.payloads).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"8, 3600, 10", "3600, 5, 1"})
  void shouldApplyChangedDefaultExpiryToCachedMessages(
      int initialSeconds, int changedSeconds, int expectedCount) {
    cluster.setMessageExpiry(READINGS, initialSeconds);
    device.receiveMaximum = 1;
    device.acknowledging = false;
    device.connect(0);
    List<String> payloads = produce(TOPIC, "m", 10);

    cluster.setMessageExpiry(READINGS, changedSeconds);
    cluster.runForSeconds(12);
    device.acknowledging = true;
    device.handle.acknowledge(device.deliveries.getFirst().packetId());
    cluster.runForSeconds(2);

    assertThat(device.payloads).isEqualTo(payloads.subList(0, expectedCount));
  }

  @Test
  void shouldNotDeliverExpiredCachedMessagesOfDeletedStream() {
    cluster.setMessageExpiry(READINGS, 5);
    device.receiveMaximum = 1;
    device.acknowledging = false;
    device.connect(0);
    List<String> payloads = produce(TOPIC, "m", 10);
    cluster.runForSeconds(12);

    cluster.deleteStream(READINGS);
    cluster.runForSeconds(2);
    device.acknowledging = true;
    device.handle.acknowledge(device.deliveries.getFirst().packetId());
    cluster.runForSeconds(2);

    assertThat(device.payloads).containsExactly(payloads.getFirst());
  }

  @Test
  void shouldKeepRetentionBehindInboxAndBacklog() {
    produce(TOPIC, "read", 3);
    device.disconnect();
    produce(TOPIC, "unread", 10);
    assertThat(limitLogStart(13)).containsExactly(3L);

    device.connect(0);
    cluster.runForSeconds(2);
    assertThat(limitLogStart(13)).containsExactly(13L);
  }

  @Test
  void shouldKeepRetentionBehindSessionShardThatCannotRoute() {
    cluster.getSessionShard("d1").setWritable(false);
    produce(TOPIC, "m", 3);

    assertThat(limitLogStart(3)).containsExactly(0L);
  }

  @Test
  void shouldNotAnswerRetentionWhileSessionShardCannotCommit() {
    cluster.getSessionShard("d1").setCommitsHeld(true);
    produce(TOPIC, "m", 1);

    assertThat(limitLogStart(1)).isEmpty();
  }

  @Test
  void shouldReleaseRetentionWhenSessionEnds() {
    device.handle.disconnect(false, 5);
    produce(TOPIC, "m", 10);
    cluster.runForSeconds(5);

    assertThat(limitLogStart(10)).containsExactly(10L);
  }

  @Test
  void shouldContinueAfterUnreadRecordsAreDeleted() {
    device.disconnect();
    produce(TOPIC, "deleted", 10);
    cluster.getShard(SOURCE).deleteRecords();
    List<String> expected = produce(TOPIC, "kept", 10);
    device.connect(0);
    cluster.runForSeconds(2);

    assertThat(device.payloads).isEqualTo(expected);
  }
}
