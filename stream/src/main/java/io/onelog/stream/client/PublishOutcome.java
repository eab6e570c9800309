package io.onelog.stream.client;

import io.onelog.stream.protocol.OperationStatus;

/** How a write ended. Transient faults have no outcome: the client retries them. */
public enum PublishOutcome {
  /** The write, or the earlier one that it duplicates, is committed. */
  COMMITTED,
  /** Nothing was written, because the session has a newer connection or has ended. */
  FENCED,
  /**
   * Nothing was written, because the connection's will has been published, or its gateway had not
   * heard from the session shard or the controller for too long, or the shard has no memory for
   * another QoS 2 packet id, or the topic belongs to a stream that the gateway did not know, or the
   * record exceeds a limit that it did not know. The device must reconnect.
   */
  OWNERSHIP_EXPIRED,
  /** Nothing was written, because the shard has no space for the retained message. */
  RETAINED_QUOTA_EXCEEDED,
  /** A probe found its packet id held by a committed message. */
  PACKET_ID_HELD,
  /**
   * Nothing was written, because the key or topic has moved to another shard and the publish could
   * not follow. See {@link PublishListener#decideMove}.
   */
  KEY_MOVED,

  /** The stream no longer exists. */
  STREAM_DELETED;

  static PublishOutcome fromStatus(OperationStatus status) {
    return switch (status) {
      case ACCEPTED -> COMMITTED;
      case FENCED -> FENCED;
      case OWNERSHIP_EXPIRED,
          PREDECESSOR_REJECTED,
          CANCELLED,
          MISROUTED,
          OVERSIZED,
          PACKET_ID_MEMORY_FULL ->
          OWNERSHIP_EXPIRED;
      case RETAINED_QUOTA_EXCEEDED -> RETAINED_QUOTA_EXCEEDED;
      case PACKET_ID_HELD -> PACKET_ID_HELD;
      case KEY_MOVED, TOPIC_MOVED -> KEY_MOVED;
      case STREAM_DELETED -> STREAM_DELETED;
    };
  }
}
