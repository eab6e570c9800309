package io.onelog.stream.server.retained;

import static io.onelog.core.codec.ClusterVersion.V4;

import io.onelog.core.codec.Since;
import io.onelog.stream.mapping.MqttMessage;
import org.jspecify.annotations.Nullable;

/**
 * The record at {@code offset} of a shard, which was published with the RETAIN flag.
 *
 * @param expiryStartMs the elapsed time from which its expiry interval runs
 * @param origin null if it was stored before cluster version 4
 */
public record RetainedMessage(
    long offset, long expiryStartMs, MqttMessage message, @Since(V4) @Nullable Origin origin) {
  /**
   * What outcomes repeat of the record.
   *
   * @param timestampMs 0 if it is unknown
   * @param shardIndex the ancestor that has the record at {@code offset}, or {@link #OWN_SHARD}
   */
  @Since(V4)
  public record Origin(long timestampMs, int shardIndex, long offset) {
    public static final int OWN_SHARD = -1;
  }

  public RetainedMessage(long offset, long expiryStartMs, MqttMessage message) {
    this(offset, expiryStartMs, message, null);
  }

  public RetainedMessage withOrigin(@Nullable Origin newOrigin) {
    return new RetainedMessage(offset, expiryStartMs, message, newOrigin);
  }

  /** Returns the origin that a child of this message's shard {@code shardIndex} stores. */
  public Origin createInheritedOrigin(int shardIndex) {
    return origin != null && origin.shardIndex() != Origin.OWN_SHARD
        ? origin
        : new Origin(origin == null ? 0 : origin.timestampMs(), shardIndex, offset);
  }

  /** Returns whether the message only refers to its record, and has no payload. */
  public boolean isReference() {
    return message.payload().length == 0;
  }
}
