package io.onelog.stream.server.retained;

import io.onelog.stream.mapping.MqttMessage;

/**
 * The record at {@code offset} of a shard, which was published with the RETAIN flag.
 *
 * @param expiryStartMs the elapsed time from which its expiry interval runs
 */
public record RetainedMessage(long offset, long expiryStartMs, MqttMessage message) {
  /** Returns whether the message only refers to its record, and has no payload. */
  public boolean isReference() {
    return message.payload().length == 0;
  }
}
