package io.onelog.tiering.layout;

import java.util.Locale;

/**
 * The keys besides those of a {@link ShardDirectory}.
 *
 * <pre>
 * owners/GENERATION             a cluster id. Only the cluster of the last one writes and deletes.
 * nodes/CLUSTER_ID/NODE_ID      the node's incarnation, a random token of its process, and its writes
 * deletions/ID-UUID/TIME        the elapsed time at which a stream was first seen deleted
 * deletions/ID-UUID/+TOKEN      a process may be deleting that stream's objects
 * </pre>
 */
public final class StoreKeys {
  public static final String OWNERS_PREFIX = "owners/";
  public static final String DELETIONS_PREFIX = "deletions/";

  /** The owner that a restore writes. The restored cluster then claims the next generation. */
  public static final String FENCE_OWNER = "fenced by onelog restore";

  private StoreKeys() {}

  public static String formatOwnerKey(int generation) {
    return String.format(Locale.ROOT, "%s%010d", OWNERS_PREFIX, generation);
  }

  public static int parseOwnerGeneration(String ownerKey) {
    return Integer.parseInt(ownerKey.substring(OWNERS_PREFIX.length()));
  }

  public static String formatNodeKey(String clusterId, int nodeId) {
    return formatNodesPrefix(clusterId) + nodeId;
  }

  public static String formatNodesPrefix(String clusterId) {
    return "nodes/" + clusterId + "/";
  }

  /** Returns a collector's claim of a deleted stream. It precedes the stream's markers. */
  public static String formatClaimKey(String streamDirectory, long processToken) {
    return DELETIONS_PREFIX + streamDirectory + "+" + Long.toHexString(processToken);
  }

  public static boolean isClaimKey(String key) {
    return key.contains("/+");
  }

  /** {@code streamDirectory} is {@code ID-UUID/}. Later markers have greater keys. */
  public static String formatDeletionKey(String streamDirectory, long elapsedMillis) {
    return String.format(
        Locale.ROOT, "%s%s%019d", DELETIONS_PREFIX, streamDirectory, Math.max(0, elapsedMillis));
  }
}
