package io.onelog.metadata;

import io.onelog.core.codec.ClusterVersion;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A shard that is placed in three sites commits only what two sites hold. A node without a {@code
 * rack} is a site of its own.
 *
 * <p>From {@link ClusterVersion#V4} on, a leader records the rule with the ISR, and obeys the
 * recorded rule until it has recorded another. Elections rely only on that one, because the
 * placement may have changed since a commit.
 *
 * @param siteIds for each node that shares its site, the least node id in that site
 */
public record SiteRule(Map<Integer, Integer> siteIds) {
  /** Accepts any two nodes. */
  public static final SiteRule NONE = new SiteRule(Map.of());

  private static final int MIN_SITE_COUNT = 3;

  public SiteRule {
    siteIds = siteIds.isEmpty() ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(siteIds));
  }

  /** Returns the rule that the current placement of {@code shard} requires. */
  public static SiteRule fromPlacement(ClusterMetadata metadata, ShardInfo shard) {
    SiteRule rule =
        groupNodes(
            shard.replicas(), (firstId, secondId) -> sharesRack(metadata, firstId, secondId));
    // A joining replica may need hours to catch up, so its site does not count yet.
    ReplicaMove move = shard.move();
    return rule.isEmpty()
            || rule.countSites(move == null ? shard.replicas() : move.source()) < MIN_SITE_COUNT
            || rule.countSites(shard.getTargetReplicas()) == 1
        ? NONE
        : rule;
  }

  /**
   * Returns why an operator's choice of {@code replicas} is refused, or null. In fewer than three
   * sites a shard commits in one, so it may be placed there only while no third site is alive.
   */
  public static @Nullable String findPlacementRefusal(
      ClusterMetadata metadata, List<Integer> replicas) {
    List<Integer> availableIds =
        metadata.getActiveNodes(NodeRole.STORAGE).stream()
            .filter(NodeInfo::alive)
            .map(NodeInfo::id)
            .toList();
    return Set.copyOf(replicas).size() >= MIN_SITE_COUNT
            && countSites(metadata, replicas) < MIN_SITE_COUNT
            && countSites(metadata, availableIds) >= MIN_SITE_COUNT
        ? "nodes %s are in fewer than %d racks, so one rack could acknowledge alone; name nodes of different racks"
            .formatted(replicas, MIN_SITE_COUNT)
        : null;
  }

  /** Returns whether the rule removes no quorum. */
  public boolean isEmpty() {
    return siteIds.isEmpty();
  }

  /** Returns whether copies on two different nodes satisfy the rule. */
  public boolean acceptsPair(int firstId, int secondId) {
    return isEmpty() || getSiteId(firstId) != getSiteId(secondId);
  }

  /** Returns the same rule for {@code nodeIds} alone. Equivalent results are equal. */
  public SiteRule restrictTo(List<Integer> nodeIds) {
    return isEmpty()
        ? NONE
        : groupNodes(nodeIds, (firstId, secondId) -> !acceptsPair(firstId, secondId));
  }

  int countSites(Collection<Integer> nodeIds) {
    return (int) nodeIds.stream().map(this::getSiteId).distinct().count();
  }

  private static int countSites(ClusterMetadata metadata, List<Integer> nodeIds) {
    List<Integer> knownIds =
        nodeIds.stream().distinct().filter(id -> metadata.getNode(id) != null).toList();
    return groupNodes(knownIds, (firstId, secondId) -> sharesRack(metadata, firstId, secondId))
        .countSites(nodeIds);
  }

  private int getSiteId(int nodeId) {
    return siteIds.getOrDefault(nodeId, nodeId);
  }

  private static SiteRule groupNodes(
      List<Integer> nodeIds, BiPredicate<Integer, Integer> sharesSite) {
    Map<Integer, Integer> siteIds = new TreeMap<>();
    for (int nodeId : nodeIds) {
      for (int otherId : nodeIds) {
        if (nodeId != otherId && sharesSite.test(nodeId, otherId)) {
          siteIds.merge(nodeId, Math.min(nodeId, otherId), Math::min);
        }
      }
    }
    return siteIds.isEmpty() ? NONE : new SiteRule(siteIds);
  }

  private static boolean sharesRack(ClusterMetadata metadata, int firstId, int secondId) {
    NodeInfo first = metadata.getNode(firstId);
    NodeInfo second = metadata.getNode(secondId);
    return first != null && second != null && first.descriptor().sharesRack(second.descriptor());
  }
}
