package io.onelog.stream.client;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * Selects a gateway's relay: a storage node of the nearest site. Round trips decide, because a
 * gateway's own site may be unset or only a label. A site's gateways are divided by rendezvous
 * hashing, so only those of an unusable node change their relay.
 */
final class RelaySelector {
  /** A site's distance is its least round trip in this period and the previous one. */
  private static final long PERIOD_NANOS = Duration.ofSeconds(30).toNanos();

  /** Another site must be nearer by this much to replace the gateway's own. */
  private static final long OWN_SITE_BONUS_NANOS = Duration.ofMillis(2).toNanos();

  private static final long UNKNOWN_NANOS = Duration.ofHours(1).toNanos();

  private Map<String, Long> roundTripsBySite = new HashMap<>();
  private Map<String, Long> previousRoundTripsBySite = new HashMap<>();
  private long periodStartNanos;
  private int probeCount;

  /**
   * Returns null if no node is usable. One that leads no shard is unusable, because it is slow, is
   * catching up or is about to stop.
   */
  @Nullable NodeInfo selectRelay(
      ClusterMetadata metadata, NodeInfo gateway, IntPredicate isReachable) {
    Set<Integer> leaderIds =
        metadata.streamShards().map(ShardInfo::leaderId).collect(Collectors.toSet());
    return metadata.getLiveNodes(NodeRole.STORAGE).stream()
        .filter(node -> node.id() != gateway.id() && leaderIds.contains(node.id()))
        .filter(node -> isReachable.test(node.id()))
        .min(
            Comparator.<NodeInfo>comparingLong(node -> estimateDistance(node, gateway))
                .thenComparingInt(
                    node -> Hashing.hash(Hashing.compoundKey(gateway.id(), node.id()))))
        .orElse(null);
  }

  /** Returns the node to probe next, visiting the sites in turn, or null with a single site. */
  @Nullable NodeInfo selectProbedNode(ClusterMetadata metadata) {
    List<NodeInfo> nodes = metadata.getLiveNodes(NodeRole.STORAGE);
    List<String> sites = nodes.stream().map(RelaySelector::getSite).distinct().toList();
    if (sites.size() < 2) {
      return null;
    }
    probeCount = (probeCount + 1) & Integer.MAX_VALUE;
    String site = sites.get(probeCount % sites.size());
    List<NodeInfo> siteNodes = nodes.stream().filter(node -> getSite(node).equals(site)).toList();
    return siteNodes.get(probeCount / sites.size() % siteNodes.size());
  }

  /** Returns whether the distance of the node's site has changed by enough to matter. */
  boolean recordRoundTrip(NodeInfo node, long roundTripNanos, long nowNanos) {
    long previousNanos = getRoundTrip(getSite(node));
    boolean isNewPeriod = nowNanos - periodStartNanos >= PERIOD_NANOS;
    if (isNewPeriod) {
      periodStartNanos = nowNanos;
      previousRoundTripsBySite = roundTripsBySite;
      roundTripsBySite = new HashMap<>();
    }
    roundTripsBySite.merge(getSite(node), roundTripNanos, Math::min);
    return isNewPeriod || roundTripNanos < previousNanos;
  }

  private long estimateDistance(NodeInfo node, NodeInfo gateway) {
    long roundTripNanos = getRoundTrip(getSite(node));
    if (!getSite(node).equals(getSite(gateway))) {
      return roundTripNanos;
    }
    return roundTripNanos == UNKNOWN_NANOS ? 0 : roundTripNanos - OWN_SITE_BONUS_NANOS;
  }

  private long getRoundTrip(String site) {
    return Math.min(
        roundTripsBySite.getOrDefault(site, UNKNOWN_NANOS),
        previousRoundTripsBySite.getOrDefault(site, UNKNOWN_NANOS));
  }

  private static String getSite(NodeInfo node) {
    return node.descriptor().rack();
  }
}
