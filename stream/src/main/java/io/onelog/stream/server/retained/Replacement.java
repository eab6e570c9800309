package io.onelog.stream.server.retained;

import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;

/**
 * The logged form of a {@link ReplacedMessage}. The fields after {@code offset} describe the
 * earlier message.
 *
 * @param copyIndex the entry that holds a copy of it, or {@link #NO_COPY}
 */
public record Replacement(
    long offset, long previousOffset, long copyIndex, int qos, long clientKey) {
  public static final long NO_COPY = 0;

  /** Returns the earlier message without its content. */
  public RetainedMessage toReference(String topic) {
    return new RetainedMessage(
        previousOffset, 0, new MqttMessage(topic, qos, true, new byte[0], MessageProperties.NONE));
  }
}
