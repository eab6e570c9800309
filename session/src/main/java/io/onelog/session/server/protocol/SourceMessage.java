package io.onelog.session.server.protocol;

import static io.onelog.core.codec.ClusterVersion.V3;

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
 * @param timestampMs that of the record; 0 for a retained copy, and before cluster version 3
 */
public record SourceMessage(
    long offset,
    long expiryStartMs,
    MqttMessage message,
    boolean hasContent,
    @Since(V3) long timestampMs) {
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
        timestampMs);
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
        timestampMs);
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
