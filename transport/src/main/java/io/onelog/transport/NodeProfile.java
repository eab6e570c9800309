package io.onelog.transport;

import org.jspecify.annotations.Nullable;

/**
 * What two nodes compare before they exchange messages. Builds that cannot work together must still
 * decode it, so its layout never changes.
 *
 * @param requiredVersion the cluster version that every peer must support
 * @param newestVersion the last cluster version that the build supports
 */
record NodeProfile(String build, int requiredVersion, int newestVersion, int shardLoopCount) {
  /** Returns why this node cannot work with {@code peer}, or null if it can. */
  @Nullable String findIncompatibility(NodeProfile peer) {
    if (peer.newestVersion < requiredVersion) {
      return "its build %s supports cluster versions up to %d, and the cluster needs version %d"
          .formatted(peer.build, peer.newestVersion, requiredVersion);
    }
    if (newestVersion < peer.requiredVersion) {
      return "it runs build %s at cluster version %d, and this node's build %s supports versions up to %d"
          .formatted(peer.build, peer.requiredVersion, build, newestVersion);
    }
    return shardLoopCount == peer.shardLoopCount
        ? null
        : "its tuning.transport.shard_loop_count is %d, and this node's is %d"
            .formatted(peer.shardLoopCount, shardLoopCount);
  }
}
