package io.onelog.stream.protocol;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.DecodeException;
import io.onelog.core.codec.Since;

/** A shard leader's final decision on one {@link WriteOperation}. The codes are stored. */
public enum OperationStatus {
  ACCEPTED(0),

  /** The session has a newer connection, or has ended. */
  FENCED(1),

  /** The connection's will was published, or its gateway's ownership epoch is too old. */
  OWNERSHIP_EXPIRED(2),

  /** An earlier publish of the same connection was rejected. */
  PREDECESSOR_REJECTED(3),

  /** The writer has canceled the publish. */
  CANCELLED(4),

  /** The topic belongs to a stream that the writer did not know. */
  MISROUTED(5),

  /** The record exceeds a size limit that the writer did not know. */
  OVERSIZED(6),

  /** The shard has no memory for another QoS 2 packet id. */
  PACKET_ID_MEMORY_FULL(7),

  RETAINED_QUOTA_EXCEEDED(8),

  /** A probe has found what it asked for. */
  PACKET_ID_HELD(9),
  /** The shard is sealed, and appends no record. */
  STREAM_DELETED(10),
  /** The stream has grown, and the key belongs to another of its shards. */
  @Since(ClusterVersion.V3)
  KEY_MOVED(11),
  /**
   * A stream has taken the topic from the catch-all stream. It may give it back, so the writer's
   * later operations must wait.
   */
  @Since(ClusterVersion.V3)
  TOPIC_MOVED(12);

  private static final OperationStatus[] BY_CODE = values();

  private final int code;

  OperationStatus(int code) {
    this.code = code;
  }

  public int getCode() {
    return code;
  }

  /** Returns whether the connection's later publishes must be rejected too, to keep their order. */
  public boolean endsConnection() {
    return this != ACCEPTED
        && this != RETAINED_QUOTA_EXCEEDED
        && this != PACKET_ID_HELD
        && this != KEY_MOVED;
  }

  public static OperationStatus fromCode(int code) {
    if (code < 0 || code >= BY_CODE.length) {
      throw new DecodeException("operation status code=" + code + " is unknown");
    }
    return BY_CODE[code];
  }
}
