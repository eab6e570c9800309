package io.onelog.mqtt;

import io.onelog.mqtt.codec.ProtocolViolationException;
import io.onelog.mqtt.codec.ReasonCode;
import io.onelog.stream.mapping.Publication;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The topic aliases that a client has set on one connection. */
final class TopicAliases {
  private final int aliasMaximum;
  private @Nullable ByteBuffer[] topics = new ByteBuffer[0];

  TopicAliases(int aliasMaximum) {
    this.aliasMaximum = aliasMaximum;
  }

  /**
   * Gives {@code publication} the topic of {@code alias} if it has none, or else sets the alias.
   */
  void apply(int alias, Publication publication) {
    if (alias < 1 || alias > aliasMaximum) {
      throw new ProtocolViolationException(
          ReasonCode.TOPIC_ALIAS_INVALID,
          "topic alias " + alias + " is outside the range 1 to " + aliasMaximum);
    }
    if (alias > topics.length) {
      topics = Arrays.copyOf(topics, alias);
    }
    if (publication.getTopic().getLength() > 0) {
      topics[alias - 1] = ByteBuffer.wrap(publication.getTopic().toByteArray());
      return;
    }
    ByteBuffer topic = topics[alias - 1];
    if (topic == null) {
      throw ProtocolViolationException.createProtocolError("topic alias " + alias + " is not set");
    }
    publication.setTopic(topic, 0, topic.capacity());
  }
}
