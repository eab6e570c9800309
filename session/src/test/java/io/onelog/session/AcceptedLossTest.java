package io.onelog.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import java.util.ArrayList;
import java.util.List;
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
