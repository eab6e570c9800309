package io.onelog.session.protocol;

import io.onelog.metadata.StreamConfig;
import io.onelog.stream.mapping.MqttMessage;

/** A committed record of a stream shard, in its MQTT view. */
public record SourceMessage(long offset, long timestampMs, MqttMessage message) {
  /** Returns the view of a record of {@code stream}. */
  public static SourceMessage of(
      StreamConfig stream, long offset, long timestampMs, MqttMessage message) {
    return new SourceMessage(offset, timestampMs, message);
  }
}
