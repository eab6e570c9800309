package io.onelog.bench.cluster;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How to start a cluster on this machine.
 *
 * @param peer the argument of {@code scripts/peer}, or null for {@code onelog local}
 * @param arguments further arguments of that command
 * @param environment added to the environment of every node
 * @param cpusByNode the CPU lists of the first nodes; the others are not confined
 * @param siteCount node N is in the site N modulo this count; 0 for no sites
 * @param usesGroupIds whether each node runs with its own group id, which identifies its packets
 */
public record ClusterSpec(
    Checkout checkout,
    @Nullable String peer,
    List<String> arguments,
    Map<String, String> environment,
    List<String> cpusByNode,
    int siteCount,
    boolean usesGroupIds) {
  /** The group id of node N is this plus N. */
  public static final int FIRST_GROUP_ID = 20_000;

  /** Returns the index of the node's site. Without sites, all nodes share one. */
  public int getSiteIndex(int nodeId) {
    return siteCount == 0 ? 0 : nodeId % siteCount;
  }
}
