package io.onelog.metadata.identity;

import io.onelog.core.HostPort;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.NodeInfo;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the nodes that share an ISR with a node, and so can commit with it. */
final class IsrPeers {
  private final Map<Integer, Map<Integer, HostPort>> cachedPeers = new HashMap<>();
  private long cachedVersion;

  /** Returns the peers of {@code nodeId} with their addresses, or null without current metadata. */
  @Nullable Map<Integer, HostPort> findPeers(MetadataClient client, int nodeId) {
    if (!client.isControllerReachable()) {
      return null;
    }
    ClusterMetadata metadata = client.getMetadata();
    if (metadata.getVersion() != cachedVersion) {
      cachedVersion = metadata.getVersion();
      cachedPeers.clear();
    }
    return cachedPeers.computeIfAbsent(nodeId, _ -> computePeers(metadata, nodeId));
  }

  /** Uses no cache, because a saved image may differ from the current one of the same version. */
  static Map<Integer, HostPort> computePeers(ClusterMetadata metadata, int nodeId) {
    Set<Integer> peerIds = new HashSet<>();
    metadata.forEachShard(
        (_, shard) -> {
          if (shard.isr().contains(nodeId)) {
            peerIds.addAll(shard.isr());
          }
        });
    Map<Integer, HostPort> peers = new TreeMap<>();
    for (NodeInfo node : metadata.getNodes()) {
      if (node.id() != nodeId && peerIds.contains(node.id())) {
        peers.put(node.id(), node.descriptor().clusterAddress());
      }
    }
    return peers;
  }
}
