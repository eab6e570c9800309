package io.onelog.simulation.check;

import io.micrometer.core.instrument.Gauge;
import io.onelog.core.ShardId;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.capacity.HeapShare;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.Event;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that a node charges for replicated state follow from that state alone. So nodes with
 * the same replicas end with equal charges, whether they have led, followed, restarted or loaded a
 * snapshot: no charge leaks, and a restart needs no more than was admitted.
 */
final class MemoryChecker extends Checker {
  /**
   * The layout of packet ids depends on the order of their releases. Fences are dropped locally.
   */
  private static final List<HeapShare> SHARES =
      List.of(
          HeapShare.RETAINED_MESSAGES,
          HeapShare.PRODUCERS,
          HeapShare.TRANSACTIONS,
          HeapShare.SESSIONS);

  private final SimulatedCluster cluster;
  private final Coverage coverage;

  /** Some clients never stop, so each share needs to be equal only once. */
  private final Set<HeapShare> unequalShares = new LinkedHashSet<>(SHARES);

  MemoryChecker(SimulatedCluster cluster, Coverage coverage) {
    super("memory");
    this.cluster = cluster;
    this.coverage = coverage;
  }

  @Override
  public void onEvent(Event event) {}

  @Override
  public @Nullable String findObligation() {
    Map<Set<ShardId>, List<SimulatedNode>> nodesByShardIds = new LinkedHashMap<>();
    for (SimulatedNode node : cluster.getNodes(NodeRole.STORAGE)) {
      Set<ShardId> shardIds = new HashSet<>();
      cluster
          .getMetadata()
          .forEachShard(
              (shardId, shard) -> {
                if (shard.replicas().contains(node.getId())) {
                  shardIds.add(shardId);
                }
              });
      nodesByShardIds.computeIfAbsent(shardIds, _ -> new ArrayList<>()).add(node);
    }
    List<List<SimulatedNode>> peerGroups =
        nodesByShardIds.values().stream().filter(nodes -> nodes.size() > 1).toList();
    coverage.add("memory.comparisons", peerGroups.size());
    for (HeapShare share : List.copyOf(unequalShares)) {
      for (List<SimulatedNode> peers : peerGroups) {
        List<Long> usedBytes = peers.stream().map(node -> readUsedBytes(node, share)).toList();
        if (usedBytes.stream().distinct().count() > 1) {
          return "%s have the same replicas, and usedBytes=%s of %s"
              .formatted(peers, usedBytes, share);
        }
      }
      unequalShares.remove(share);
    }
    return null;
  }

  private static long readUsedBytes(SimulatedNode node, HeapShare share) {
    Gauge gauge =
        node.getProcess()
            .getEnvironment()
            .metrics()
            .find("onelog.budget.used.bytes")
            .tag("share", share.name().toLowerCase(Locale.ROOT))
            .gauge();
    return gauge == null ? 0 : (long) gauge.value();
  }
}
