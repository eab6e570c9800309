package io.onelog.session;

import static io.onelog.session.testing.SessionCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.StreamConfig;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.SessionCluster;
import io.onelog.stream.mapping.MessageProperties;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A QoS 2 entry that no gateway has reported as sent gets only its PUBREL after its expiry. */
class InDoubtExchangeTest {
  private static final String TOPIC = "devices/d1/commands";
  private static final int MESSAGE_COUNT = 100;
  private static final int EXPIRY_SECONDS = 30;

  private final SessionCluster cluster = new SessionCluster();
  private final Device device = new Device(cluster, "d1").connect(0).subscribe(TOPIC, 2);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 20})
  void shouldExpireEveryUnsentEntry(int receiveMaximum) {
    device.acknowledging = false;
    resumeWithBacklog(receiveMaximum);
    cluster.settle();
    List<Integer> sentPacketIds = device.deliveries.stream().map(Delivery::packetId).toList();

    resumeAfterCrashAndExpiry();

    assertThat(sentPacketIds).hasSize(receiveMaximum);
    assertThat(device.releases).containsAll(sentPacketIds);
    assertThat(device.payloads).doesNotHaveDuplicates().hasSize(receiveMaximum);
    assertThat(device.deliveries).hasSize(receiveMaximum);
  }

  @Test
  void shouldNotDeliverOversizedMessageAfterLaterOneIfCrashLosesItsDrop() {
    dropOversizedMessageWithoutCommit();

    cluster.restartGateway(0);
    cluster.failOver(cluster.getSessionShard("d1"), 0);
    cluster.runForSeconds(2);
    device.maxPayloadBytes = Integer.MAX_VALUE;
    device.connect(0);
    cluster.runForSeconds(5);

    assertThat(device.payloads).containsExactly("a", "oversized", "b", "oversized", "c");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldContinueAfterCommittedDropOfOversizedMessage(boolean failsOver) {
    dropOversizedMessageWithoutCommit();

    if (failsOver) {
      cluster.failOver(cluster.getSessionShard("d1"), 0);
    }
    cluster.getSessionShard("d1").setCommitsHeld(false);
    cluster.runForSeconds(5);
    assertThat(device.releases).hasSize(3);
    device.disconnect();
    device.maxPayloadBytes = Integer.MAX_VALUE;
    device.connect(0);
    cluster.runForSeconds(5);

    assertThat(device.payloads).containsExactly("a", "b", "c");
  }

  private void dropOversizedMessageWithoutCommit() {
    device.maxPayloadBytes = 1;
    device.handle.setWritable(false);
    cluster.settle();
    List.of("a", "oversized", "b", "oversized", "c")
        .forEach(payload -> cluster.publish(createMessage(TOPIC, 2, payload)));
    cluster.settle();
    cluster.getSessionShard("d1").setCommitsHeld(true);
    device.handle.setWritable(true);
    cluster.settle();
  }

  /** A PUBREC with a failure code frees its slot without a commit. */
  @Test
  void shouldReleaseEntriesThatWereSentWithoutCommit() {
    device.acknowledging = false;
    resumeWithBacklog(1);
    cluster.settle();
    cluster.getSessionShard("d1").setCommitsHeld(true);
    for (int count = 0; count < 5; count++) {
      device.handle.reject(device.deliveries.getLast().packetId(), 2, 0x80);
      cluster.settle();
    }
    List<Integer> sentPacketIds = device.deliveries.stream().map(Delivery::packetId).toList();

    resumeAfterCrashAndExpiry();

    assertThat(sentPacketIds).hasSizeGreaterThan(1);
    assertThat(device.releases).containsAll(sentPacketIds);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 20})
  void shouldDeliverBacklogOnceAcrossFailovers(int receiveMaximum) {
    resumeWithBacklog(receiveMaximum);
    for (int payloadCount : new int[] {7, 30, 61, 95}) {
      cluster.runUntil(() -> device.payloads.size() >= payloadCount);
      cluster.failOver(cluster.getSessionShard("d1"), 0);
      if (payloadCount % 2 == 1) {
        cluster.restartGateway(0);
        cluster.runForSeconds(2);
        assertThat(device.connect(0).closeReason).isNull();
      }
    }
    cluster.runForSeconds(5);

    assertThat(device.payloads)
        .isEqualTo(IntStream.range(0, MESSAGE_COUNT).mapToObj(Integer::toString).toList());
  }

  /** MQTT-4.3.3-7. The failovers return to a replica that was rebuilt from a snapshot. */
  @ParameterizedTest
  @ValueSource(strings = {"disconnect", "release", "takeover"})
  void shouldResendExpiredEntriesThatGatewayHasReported(String report) {
    device.will = new Will(createMessage("devices/d1/status", 1, "offline"), 0);
    device.acknowledging = false;
    resumeWithBacklog(2);
    cluster.settle();
    if (report.equals("disconnect")) {
      device.dropConnection();
    } else if (report.equals("release")) {
      device.handle.release();
    }
    cluster.runForSeconds(2 * EXPIRY_SECONDS);
    for (int count = 0; count < 3; count++) {
      cluster.failOver(cluster.getSessionShard("d1"), 0);
      cluster.runForSeconds(2);
    }
    device.acknowledging = true;
    device.connect(1);
    cluster.runForSeconds(2);

    assertThat(device.deliveries).extracting(Delivery::packetId).containsExactly(1, 2, 1, 2);
    assertThat(device.releases).containsExactly(1, 2);
  }

  @Test
  void shouldOnlyReleaseResendThatExpiresOnItsWayToGateway() {
    device.acknowledging = false;
    resumeWithBacklog(1);
    cluster.settle();
    cluster.restartGateway(0);
    cluster.failOver(cluster.getSessionShard("d1"), 0);
    cluster.runForSeconds(EXPIRY_SECONDS - 3);
    device.acknowledging = true;
    device.connect(1);
    cluster.getGateway(1).getProcess().pause();
    cluster.runForSeconds(3);
    assertThat(cluster.getCount("onelog.session.messages.dropped", "reason", "expired")).isZero();
    cluster.getGateway(1).getProcess().resume();
    cluster.runForSeconds(2);

    assertThat(device.deliveries).hasSize(1);
    assertThat(device.releases).hasSize(MESSAGE_COUNT).isSorted();
  }

  /** The later failovers return to a replica that was rebuilt from a snapshot. */
  @ParameterizedTest
  @CsvSource({"false, 3600, 0", "false, 3600, 3", "true, 3600, 0", "false, -1, 0"})
  void shouldNotRepeatLostDropAfterDefaultExpiryIsRaised(
      boolean isDroppedByGateway, long raisedSeconds, int laterFailoverCount) {
    cluster.setMessageExpiry(SessionCluster.COMMANDS, 2);
    publishWithoutExpiry("0");
    if (isDroppedByGateway) {
      cluster.getGateway(0).getProcess().pause();
    } else {
      device.handle.setWritable(false);
    }
    publishWithoutExpiry("1");
    cluster.runForSeconds(2);
    publishWithoutExpiry("2");
    cluster.getSessionShard("d1").setCommitsHeld(true);
    if (isDroppedByGateway) {
      cluster.getGateway(0).getProcess().resume();
    } else {
      device.handle.setWritable(true);
    }
    cluster.settle();
    assertThat(device.payloads).containsExactly("0", "2");

    cluster.restartGateway(0);
    cluster.setMessageExpiry(SessionCluster.COMMANDS, raisedSeconds);
    for (int count = 0; count <= laterFailoverCount; count++) {
      cluster.failOver(cluster.getSessionShard("d1"), 0);
      cluster.getSessionShard("d1").setCommitsHeld(false);
      cluster.runForSeconds(1);
    }
    device.connect(1);
    publishWithoutExpiry("3");

    assertThat(device.payloads).containsExactly("0", "2", "3");
  }

  @Test
  void shouldApplyRaisedDefaultToEntriesThatWereUnsentAtTheChange() {
    cluster.setMessageExpiry(SessionCluster.COMMANDS, 5);
    publishWithoutExpiry("0");
    device.disconnect();
    publishWithoutExpiry("1");
    publishWithoutExpiry("2");
    cluster.setMessageExpiry(SessionCluster.COMMANDS, StreamConfig.UNLIMITED);
    cluster.runForSeconds(10);
    device.acknowledging = false;
    device.receiveMaximum = 1;
    device.connect(0);
    cluster.settle();

    resumeAfterCrashAndExpiry();

    assertThat(device.payloads).containsExactly("0", "1", "2");
  }

  /** MQTT-4.8.2-5 forbids another member for a message that may have been sent. */
  @Test
  void shouldDropOnlyLeasesInDoubtWhenSharedMemberEnds() {
    String filter = "$share/workers/devices/d2/commands";
    Device member = new Device(cluster, "member");
    member.qos2Maximum = 5;
    member.acknowledging = false;
    member.expirySeconds = 1;
    Device other = new Device(cluster, "other").connect(1).subscribe(filter, 2);
    other.disconnect();
    member.connect(0).subscribe(filter, 2);
    for (int index = 0; index < MESSAGE_COUNT; index++) {
      cluster.publish("devices/d2/commands", 2, Integer.toString(index));
    }
    cluster.runForSeconds(2);

    cluster.restartGateway(0);
    cluster.failOver(cluster.getSessionShard("member"), 0);
    cluster.runForSeconds(60);
    other.connect(1);
    cluster.runForSeconds(5);

    assertThat(member.payloads).hasSize(5);
    assertThat(other.payloads)
        .hasSize(MESSAGE_COUNT - 10)
        .doesNotContainAnyElementsOf(member.payloads);
  }

  private void publishWithoutExpiry(String payload) {
    cluster.settle();
    cluster.publish(createMessage(TOPIC, 2, payload));
    cluster.settle();
  }

  private void resumeWithBacklog(int receiveMaximum) {
    device.disconnect();
    for (int index = 0; index < MESSAGE_COUNT; index++) {
      cluster.publish(
          createMessage(TOPIC, 2, Integer.toString(index))
              .withProperties(MessageProperties.NONE.withExpirySeconds(EXPIRY_SECONDS)));
    }
    cluster.settle();
    device.receiveMaximum = receiveMaximum;
    device.connect(0);
  }

  private void resumeAfterCrashAndExpiry() {
    cluster.restartGateway(0);
    cluster.failOver(cluster.getSessionShard("d1"), 0);
    cluster.getSessionShard("d1").setCommitsHeld(false);
    cluster.runForSeconds(2 * EXPIRY_SECONDS);
    device.acknowledging = true;
    device.connect(1);
    cluster.runForSeconds(2);
  }
}
