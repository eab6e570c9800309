package io.onelog.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.capacity.HeapShare;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Open bugs in which a shard in trouble exceeds a memory budget or holds unrelated work. */
class IsolationKnownIssuesTest {
  private static final int SHARE_BYTES = 1 << 20;
  private static final int WILL_BYTES = 60_000;
  private static final Will WILL =
      new Will(SessionCluster.createMessage("status", 1, "x".repeat(WILL_BYTES)), 0);
  private static final int GATEWAY_COUNT = 8;

  private final SessionCluster cluster =
      new SessionCluster(
          1,
          SessionConfig.DEFAULT,
          new SessionCluster.Shape(
              SessionCluster.STORAGE_NODE_COUNT, 0, SessionCluster.SHARD_COUNT, GATEWAY_COUNT));

  @Test
  void shouldHoldFewerRequestBytesThanHeapWhileShardIsNotWritable() {
    cluster.setShareBytes(HeapShare.SESSIONS, SHARE_BYTES);
    InMemoryShard shard = cluster.getSessionShard(cluster.findClientIdOnNode(0));
    shard.setWritable(false);
    List<Device> devices =
        startConnects(
            IntStream.range(0, 5000)
                .filter(index -> cluster.getSessionShard("d" + index).equals(shard)));
    assertThat(cluster.getCount("onelog.budget.refusals")).isZero();

    // Paused gateways resend nothing, so each refusal answers a request that the node has held.
    IntStream.range(0, GATEWAY_COUNT)
        .forEach(index -> cluster.getGateway(index).getProcess().pause());
    shard.setWritable(true);
    cluster.settle();

    long heldBytes = cluster.getCount("onelog.budget.refusals") * WILL_BYTES;
    long heapBytes = HeapShare.SESSIONS.computeRequiredHeapBytes(SHARE_BYTES);
    assertThat(heldBytes).isLessThan(heapBytes);

    IntStream.range(0, GATEWAY_COUNT)
        .forEach(index -> cluster.getGateway(index).getProcess().resume());
    cluster.runForSeconds(2);
    assertThat(devices)
        .anyMatch(device -> device.session != null)
        .allMatch(
            device -> device.session != null || device.closeReason == CloseReason.MEMORY_LIMIT);
  }

  @Test
  void shouldKeepSessionsWithinShareWhileLeadersLagInOtherShards() {
    cluster.setShareBytes(HeapShare.SESSIONS, SHARE_BYTES);
    List<InMemoryShard> shards =
        IntStream.range(0, SessionCluster.SHARD_COUNT)
            .mapToObj(index -> cluster.getShard(new ShardId(0, index)))
            .toList();
    shards.forEach(shard -> shard.setCommitsHeld(true));
    List<Device> devices = startConnects(IntStream.range(0, 100));

    shards.forEach(shard -> shard.setCommitsHeld(false));
    cluster.runForSeconds(2);

    long admittedBytes =
        devices.stream().filter(device -> device.session != null).count() * WILL_BYTES;
    assertThat(devices).anyMatch(device -> device.closeReason == CloseReason.MEMORY_LIMIT);
    assertThat(devices)
        .allMatch(
            device -> device.session != null || device.closeReason == CloseReason.MEMORY_LIMIT);
    assertThat(admittedBytes).isBetween(SHARE_BYTES * 3L / 4, (long) SHARE_BYTES);
  }

  @Test
  void shouldKeepSessionsWithinShareWhileLeadersCatchUpInOtherShards() {
    cluster.setShareBytes(HeapShare.SESSIONS, SHARE_BYTES);
    IntStream.range(0, SessionCluster.SHARD_COUNT)
        .forEach(index -> cluster.getShard(new ShardId(0, index)).setFollowersLagging(true));

    List<Device> devices = startConnects(IntStream.range(0, 100));

    long admittedBytes =
        devices.stream().filter(device -> device.session != null).count() * WILL_BYTES;
    assertThat(admittedBytes).isBetween(SHARE_BYTES * 3L / 4, (long) SHARE_BYTES);
  }

  private List<Device> startConnects(IntStream indexes) {
    List<Device> devices = new ArrayList<>();
    for (int index : indexes.toArray()) {
      Device device = new Device(cluster, "d" + index);
      device.will = WILL;
      device.startConnect(devices.size() % GATEWAY_COUNT);
      devices.add(device);
    }
    cluster.runForSeconds(1);
    return devices;
  }
}
