package io.onelog.session.server.protocol;

import static io.onelog.core.codec.ClusterVersion.V3;
import static io.onelog.core.codec.ClusterVersion.V4;
import static io.onelog.core.codec.ClusterVersion.V5;

import io.onelog.core.codec.Since;
import io.onelog.core.time.AgeReference;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import org.jspecify.annotations.Nullable;

/**
 * A committed record of a stream shard, in its MQTT view.
 *
 * @param expiryStartMs the elapsed time from which its expiry interval runs
 * @param hasContent false if {@code message} holds only what routing needs, and must be read from
 *     the log again for its delivery
 * @param timestampMs that of the record; 0 before cluster version 3, and for a retained copy from
 *     before version 4
 * @param uncommitted null unless its transaction is open or aborted. Only a read of listed offsets
 *     returns an aborted record.
 * @param origin null unless it is an inherited retained message
 * @param leaderEpoch that of the record's entry, which with {@code offset} identifies the record; 0
 *     before cluster version 5, and for a retained copy
 */
public record SourceMessage(
    long offset,
    long expiryStartMs,
    MqttMessage message,
    boolean hasContent,
    @Since(V3) long timestampMs,
    @Since(V3) @Nullable Uncommitted uncommitted,
    @Since(V4) @Nullable OriginalPosition origin,
    @Since(V5) int leaderEpoch) {

  /**
   * The transaction of a record that may not be delivered, or not yet.
   *
   * @param transactionOffset the first offset of the transaction
   */
  @Since(V3)
  public record Uncommitted(long transactionOffset, Status status) {}

  /** What a source knows about a record that it cannot call committed. */
  @Since(V3)
  public enum Status {
    UNDECIDED,
    ABORTED,
    /** It is deleted, and lay among the records of an open or aborted transaction. */
    UNKNOWN
  }

  /** Returns the stand-in for a deleted record of {@link Status#UNKNOWN} outcome. */
  public static SourceMessage ofUnknownOutcome(long offset) {
    return new SourceMessage(
        offset,
        0,
        new MqttMessage("", 0, false, new byte[0], MessageProperties.NONE),
        false,
        0,
        new Uncommitted(offset, Status.UNKNOWN),
        null,
        0);
  }

  /** Creates a message that may be delivered. */
  public SourceMessage(
      long offset, long expiryStartMs, MqttMessage message, boolean hasContent, long timestampMs) {
    this(offset, expiryStartMs, message, hasContent, timestampMs, null, null, 0);
  }

  public boolean isAborted() {
    return uncommitted != null && uncommitted.status() == Status.ABORTED;
  }

  /** Returns whether the record's transaction was open when it was read. */
  public boolean isUndecided() {
    return uncommitted != null && uncommitted.status() == Status.UNDECIDED;
  }

  public boolean hasUnknownOutcome() {
    return uncommitted != null && uncommitted.status() == Status.UNKNOWN;
  }

  /** Returns a copy without content, so that it cannot reach a device by any path. */
  public SourceMessage asUncommitted(Uncommitted transaction) {
    return new SourceMessage(
        offset,
        expiryStartMs,
        withoutContent().message(),
        false,
        timestampMs,
        transaction,
        origin,
        leaderEpoch);
  }

  /**
   * Returns a copy with the default expiry of its {@code stream}, unless it has its own or the
   * stream is deleted. The default may change at any time, so the result must not be cached.
   */
  public SourceMessage withDefaultExpiry(@Nullable StreamInfo stream) {
    return stream == null ? this : withDefaultExpirySeconds(stream.config().messageExpirySeconds());
  }

  /**
   * As {@link #withDefaultExpiry}; {@code defaultSeconds} may be {@link StreamConfig#UNLIMITED}.
   */
  public SourceMessage withDefaultExpirySeconds(long defaultSeconds) {
    MessageProperties properties = message.properties();
    if (defaultSeconds == StreamConfig.UNLIMITED
        || properties.expirySeconds() != MessageProperties.NO_EXPIRY) {
      return this;
    }
    return new SourceMessage(
        offset,
        expiryStartMs,
        message.withProperties(properties.withExpirySeconds(defaultSeconds)),
        hasContent,
        timestampMs,
        uncommitted,
        origin,
        leaderEpoch);
  }

  /** Returns a copy without the payload and the properties of variable size. */
  public SourceMessage withoutContent() {
    MessageProperties properties =
        MessageProperties.NONE
            .withExpirySeconds(message.properties().expirySeconds())
            .withPublisherId(message.properties().publisherId());
    return new SourceMessage(
        offset,
        expiryStartMs,
        new MqttMessage(message.topic(), message.qos(), message.retain(), new byte[0], properties),
        false,
        timestampMs,
        uncommitted,
        origin,
        leaderEpoch);
  }

  /** Returns whether the message has an expiry interval that has passed at {@code now}. */
  public boolean hasExpired(AgeReference now) {
    return now.nowMillis() > getExpiryMs(now);
  }

  /** Returns the last elapsed time at which the message may be delivered. */
  public long getExpiryMs(AgeReference now) {
    return computeExpiryMs(expiryStartMs, message.properties().expirySeconds(), now);
  }

  /** As {@link #getExpiryMs}, for {@code expirySeconds} from {@code expiryStartMs} on. */
  public static long computeExpiryMs(long expiryStartMs, long expirySeconds, AgeReference now) {
    long intervalMs = expirySeconds * 1000 + now.sumExcludedMillis(expiryStartMs);
    return expirySeconds == MessageProperties.NO_EXPIRY
            || expiryStartMs > Long.MAX_VALUE - intervalMs
        ? Long.MAX_VALUE
        : expiryStartMs + intervalMs;
  }
}
