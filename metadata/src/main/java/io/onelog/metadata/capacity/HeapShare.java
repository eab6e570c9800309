package io.onelog.metadata.capacity;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeRole;

/**
 * The division of a node's heap among everything that clients can grow. The percentages apply to
 * the heap above {@link #BASE_BYTES}. The unassigned part is for the collector, snapshots in
 * progress and messages being encoded. See journal/39-memory-budget.md.
 */
public enum HeapShare {
  /** Sessions, subscriptions, wills, credentials, share groups and QoS 2 fences. */
  SESSIONS(42, 0),
  /** References to undelivered messages. */
  INBOXES(3, 0),
  /** Inbound QoS 2 packet ids beyond the first of each session and shard. */
  PACKET_IDS(1, 0),
  /** The fences that order the recent connections of each client id. */
  CLIENT_FENCES(2, 0),
  /** The latest batches of idempotent Kafka producers. */
  PRODUCERS(2, 0),
  /** Transactional ids, with the partitions of their transactions. */
  TRANSACTIONS(1, 0),
  RETAINED_MESSAGES(7, 0),
  /** The fixed cost of each shard replica. */
  SHARD_REPLICAS(3, 0),
  /** The controller's tables and the node's images of them, all copies together. */
  CONTROLLER(6, 16),
  /** The fixed cost of each MQTT connection. */
  MQTT_CONNECTIONS(4, 24),
  /** Unsent output and unhandled input of MQTT connections. */
  MQTT_BUFFERS(5, 24),
  /** Publishes that wait for their commit. */
  PUBLISH_BUFFERS(3, 16),
  /** Requests and responses of Kafka connections. */
  KAFKA_BUFFERS(4, 0),
  /** Members of consumer groups that the controller has not saved. */
  GROUP_MEMBERS(1, 0),
  /** Messages on their way from the log to the gateways. */
  DELIVERIES(4, 0),
  /** Segment indexes and the keys of a compaction pass. */
  STORAGE_CACHES(2, 0);

  /** The heap of an idle node, with its pooled buffers. */
  public static final long BASE_BYTES = 48 << 20;

  /** The share of a node whose heap is unknown. Sums and products of it do not overflow. */
  public static final long UNLIMITED_BYTES = 1L << 44;

  private final int storagePercent;
  private final int otherPercent;

  HeapShare(int storagePercent, int otherPercent) {
    this.storagePercent = storagePercent;
    this.otherPercent = otherPercent;
  }

  /** Returns the share of a node with {@code heapBytes}, which may be unknown. */
  public long computeBytes(long heapBytes, boolean hasStorageRole) {
    if (heapBytes == NodeDescriptor.UNKNOWN_HEAP_BYTES) {
      return UNLIMITED_BYTES;
    }
    int percent = hasStorageRole ? storagePercent : otherPercent;
    return Math.max(0, heapBytes - BASE_BYTES) * percent / 100;
  }

  public long computeBytes(NodeDescriptor node) {
    return computeBytes(node.heapBytes(), node.hasRole(NodeRole.STORAGE));
  }

  /** Returns the smallest share among the nodes with {@code role}, dead ones included. */
  public long computeSmallestBytes(ClusterMetadata metadata, NodeRole role) {
    return metadata.getNodes().stream()
        .filter(node -> node.hasRole(role))
        .mapToLong(node -> computeBytes(node.descriptor()))
        .min()
        .orElse(UNLIMITED_BYTES);
  }

  /** Returns the smallest heap of a storage node in which this share has {@code shareBytes}. */
  public long computeRequiredHeapBytes(long shareBytes) {
    return BASE_BYTES + Math.ceilDiv(shareBytes * 100, storagePercent);
  }
}
