package io.onelog.stream.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.metadata.TopicTemplate;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.record.Slice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves a reader over those headers of its current record that make up the record's MQTT view.
 *
 * <p>Stream processors copy an input record's headers to the records that they derive from it. If
 * {@code mqtt.origin} names another topic than the record's, the preceding headers that it lists
 * are such copies, and are skipped. A header that the producer has added or changed is not.
 */
final class EffectiveHeaders {
  private static final int MAX_HASH_COUNT = MqttHeader.values().length + 1;

  private final RecordReader record;
  private List<String> copiedHashes = List.of();
  private int originIndex = -1;
  private int nextIndex;
  private @Nullable MqttHeader header;
  private @Nullable String subtopic;

  EffectiveHeaders(TopicTemplate template, RecordReader record) {
    this.record = record;
    String origin = null;

    record.rewindHeaders();
    for (int index = 0; record.nextHeader(); index++) {
      MqttHeader found = MqttHeader.findByName(record.getHeaderName());
      if (found == MqttHeader.TOPIC) {
        subtopic = record.getHeaderValue().toString();
      } else if (found == MqttHeader.ORIGIN) {
        origin = record.getHeaderValue().toString();
        originIndex = index;
      }
    }
    record.rewindHeaders();

    if (origin != null) {
      String key = KeyEncoding.forTemplate(template).encode(record.getKey());
      List<String> hashes =
          List.of(origin.split(String.valueOf(OriginHeader.SEPARATOR), MAX_HASH_COUNT));
      // Earlier releases accepted a topic with control characters in its key level.
      boolean isPublishCopy =
          hashes.getFirst().equals(hashTopic(template, key, subtopic))
              || (MqttStrings.hasDisallowedCharacter(record.getKey())
                  && hashes
                      .getFirst()
                      .equals(hashTopic(template, record.getKey().toString(), subtopic)));
      copiedHashes = isPublishCopy ? List.of() : hashes.subList(1, hashes.size());
    }
  }

  /** Advances the reader to the next effective header and returns whether there is one. */
  boolean nextHeader() {
    while (record.nextHeader()) {
      boolean precedesOrigin = nextIndex++ < originIndex;
      header = MqttHeader.findByName(record.getHeaderName());
      if (header != MqttHeader.ORIGIN && !(precedesOrigin && isListedInOrigin())) {
        return true;
      }
    }
    return false;
  }

  /** Returns the last effective {@code mqtt.topic}. It must precede {@link #nextHeader}. */
  @Nullable String findSubtopic() {
    if (subtopic == null || copiedHashes.isEmpty()) {
      return subtopic;
    }
    String effective = null;
    while (nextHeader()) {
      if (header == MqttHeader.TOPIC) {
        effective = record.getHeaderValue().toString();
      }
    }
    record.rewindHeaders();
    nextIndex = 0;
    return effective;
  }

  /** Returns the current header, or null if it is a user property. */
  @Nullable MqttHeader getHeader() {
    return header;
  }

  private boolean isListedInOrigin() {
    return header != null
        && !copiedHashes.isEmpty()
        && copiedHashes.contains(
            Integer.toString(OriginHeader.hashHeader(header, record.getHeaderValue())));
  }

  private static String hashTopic(TopicTemplate template, String key, @Nullable String subtopic) {
    return Integer.toString(
        OriginHeader.hashTopic(
            new Slice().wrap(template.formatTopic(key, subtopic).getBytes(UTF_8))));
  }
}
