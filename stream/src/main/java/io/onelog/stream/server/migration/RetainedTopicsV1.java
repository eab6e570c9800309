package io.onelog.stream.server.migration;

import io.onelog.metadata.TopicTemplate;
import io.onelog.stream.mapping.KeyEncoding;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.server.retained.RetainedChange;
import io.onelog.stream.server.retained.RetainedChange.PendingTombstone;
import io.onelog.stream.server.retained.RetainedChange.Removal;
import io.onelog.stream.server.retained.RetainedChange.Update;
import io.onelog.stream.server.retained.RetainedMessage;
import io.onelog.stream.server.retained.RetainedTable.Stored;
import io.onelog.stream.server.retained.StoredMessageCodec;
import java.nio.charset.StandardCharsets;

/**
 * Earlier releases did not escape control characters in the key level of a topic. This gives their
 * changes the topics that a replay of the records gives.
 */
public record RetainedTopicsV1(TopicTemplate template) {
  private static final int MAX_TOPIC_BYTES = 65_535;

  RetainedChange convertChange(RetainedChange change) {
    return switch (change) {
      case Update update ->
          new Update(convertMessage(update.stored()), update.policy(), update.clientKey());
      case Removal(long endOffset, long clientKey, String keyTopic) when keyTopic != null ->
          new Removal(endOffset, clientKey, convertTopic(keyTopic));
      case PendingTombstone(String topic, long offset) ->
          new PendingTombstone(convertTopic(topic), offset);
      default -> change;
    };
  }

  private Stored convertMessage(Stored stored) {
    String topic = convertTopic(stored.topic());
    if (topic.equals(stored.topic())) {
      return stored;
    }
    // A record whose topic exceeds the limit is no MQTT message.
    if (stored.encoded().length == 0
        || topic.getBytes(StandardCharsets.UTF_8).length > MAX_TOPIC_BYTES) {
      return new Stored(topic, stored.offset(), stored.expiresAtMs(), 0, new byte[0]);
    }
    RetainedMessage retained = StoredMessageCodec.decodeMessage(stored);
    MqttMessage old = retained.message();
    MqttMessage message =
        new MqttMessage(topic, old.qos(), old.retain(), old.payload(), old.properties());
    return new Stored(
        topic,
        stored.offset(),
        stored.expiresAtMs(),
        stored.sizeBytes() + topic.length() - stored.topic().length(),
        StoredMessageCodec.MESSAGE_CODEC.encode(
            new RetainedMessage(retained.offset(), retained.expiryStartMs(), message)));
  }

  private String convertTopic(String topic) {
    if (template.isCatchAll() || !topic.startsWith(template.beforeKey())) {
      return topic;
    }
    int keyStart = template.beforeKey().length();
    int keyEnd = (topic + '/').indexOf('/', keyStart);
    return template.beforeKey()
        + KeyEncoding.convertLegacyLevel(topic.substring(keyStart, keyEnd))
        + topic.substring(keyEnd);
  }
}
