package io.onelog.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After an operator has accepted a loss, a gateway can be ahead of its session shard. */
class AcceptedLossTest {
  private static final String TOPIC = "devices/d1/commands";

  private final SessionCluster cluster = new SessionCluster();

  @Test
  void shouldEndOnlyConnectionThatWasSentLostEntries() {
    Device device = new Device(cluster, "d1").connect(0).subscribe(TOPIC, 1);
    InMemoryShard shard = cluster.getSessionShard("d1");
    Device other = new Device(cluster, cluster.findClientIdOnNode(shard.getLeaderId())).connect(0);
    int entryCount = shard.getEntryCount();
    cluster.publish(TOPIC, 1, "first");
    cluster.settle();

    shard.rollBackLog(entryCount);
    // Routing would otherwise restore the entry before the gateway attaches.
    shard.setWritable(false);
    cluster.failOver(shard, 0);
    cluster.runForSeconds(1);
    shard.setWritable(true);

    assertThat(device.closeReason).isEqualTo(CloseReason.CONNECTION_LOST);
    assertThat(other.closeReason).isNull();
    cluster.publish(TOPIC, 1, "second");
    device.connect(0);
    cluster.settle();
    assertThat(device.payloads).containsExactly("first", "first", "second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldDeliverMessageWithHeldPacketIdAfterItsFirstConnectionFails(boolean losesGateway) {
    Device device = loseOpenExchanges(1);
    device.connect(0);
    device.isUnreachable = true;
    cluster.publish(TOPIC, 2, "new");
    cluster.runForSeconds(1);
    if (losesGateway) {
      cluster.restartGateway(0);
      cluster.failOver(cluster.getSessionShard("d1"), 0);
    } else {
      device.dropConnection();
    }

    device.isUnreachable = false;
    device.connect(1);
    cluster.runForSeconds(2);

    assertThat(device.payloads).containsExactly("new");
  }

  @Test
  void shouldDeliverMessagesWithHeldPacketIdsOnceIfLeaderChangesAtEachInstant() {
    Device device = loseOpenExchanges(40);
    device.connect(0);
    List<String> expected = new ArrayList<>();

    for (int delayMicros = 0; delayMicros < 20_000; delayMicros += 500) {
      for (int count = 0; count < 31; count++) {
        expected.add("new" + expected.size());
        cluster.publish(TOPIC, 2, expected.getLast());
      }
      cluster.getSimulator().runFor(Duration.ofNanos(delayMicros * 1000L));
      cluster.failOver(cluster.getSessionShard("d1"), 0);
      cluster.runForSeconds(2);
    }

    assertThat(device.payloads).isEqualTo(expected);
  }

  /** Returns an offline device that holds the packet ids of {@code count} lost deliveries. */
  private Device loseOpenExchanges(int count) {
    cluster.activateNewestVersion();
    Device device = new Device(cluster, "d1").connect(0).subscribe(TOPIC, 2);
    device.disconnect();
    InMemoryShard shard = cluster.getSessionShard("d1");
    cluster.acceptLoss(shard, shard.getEntryCount());
    cluster.runForSeconds(1);
    IntStream.rangeClosed(1, count).forEach(device::holdPacketId);
    return device;
  }

  @Test
  void shouldNotIssueSessionIdOfLostEntryAgain() {
    InMemoryShard shard = cluster.getSessionShard("d1");
    int entryCount = shard.getEntryCount();
    Device lost = new Device(cluster, "d1").connect(0);
    long lostId = lost.session.sessionId();

    cluster.restartGateway(0);
    cluster.acceptLoss(shard, entryCount);
    cluster.runForSeconds(1);

    assertThat(new Device(cluster, "d1").connect(0).session.sessionId()).isGreaterThan(lostId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldReportOffsetsThatStreamShardHasLost(boolean isSubscribed) {
    Device device = new Device(cluster, "d1").connect(0).subscribe(TOPIC, 1);
    device.acknowledging = isSubscribed;
    ShardId source = cluster.getStreams().resolveShard(SessionCluster.createMessage(TOPIC, 1, ""));
    int entryCount = cluster.getShard(source).getEntryCount();
    cluster.publish(TOPIC, 1, "first");
    cluster.publish(TOPIC, 1, "second");
    cluster.settle();
    if (!isSubscribed) {
      device.handle.unsubscribe(List.of(TOPIC), _ -> {});
    }
    cluster.runForSeconds(3);
    cluster.acceptLoss(cluster.getShard(source), entryCount);
    cluster.runForSeconds(3);

    assertThat(findReferencedEndOffsets(source)).containsExactly(2L);
  }

  @Test
  void shouldReportNoEndOffsetWithoutEverySessionShard() {
    cluster.isolateNode(1);

    assertThat(findReferencedEndOffsets(new ShardId(SessionCluster.COMMANDS, 0))).isEmpty();
  }

  @Test
  void shouldReopenSessionThatStreamShardHasLost() {
    Device device = new Device(cluster, "d1").connect(0);
    device.handle.useShard(new ShardId(SessionCluster.READINGS, 0), () -> {});
    cluster.settle();
    cluster.getStreams().getOpenSessions().clear();

    device.handle.reopenShards();
    device.dropConnection();
    cluster.settle();

    assertThat(cluster.getStreams().getOpenSessions()).hasSize(1);
    device.cleanStart = true;
    device.connect(0);
    cluster.settle();
    assertThat(cluster.getStreams().getOpenSessions()).isEmpty();
  }

  private List<Long> findReferencedEndOffsets(ShardId source) {
    List<Long> answers = new ArrayList<>();
    cluster.getRetentionGuard().findReferencedEndOffset(source, answers::add);
    cluster.runForSeconds(9);
    return answers;
  }
}
