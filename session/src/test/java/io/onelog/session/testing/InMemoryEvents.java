package io.onelog.session.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.onelog.core.codec.WireReader;
import io.onelog.metadata.StreamKind;
import io.onelog.stream.protocol.EventBatch;
import io.onelog.transport.Messenger;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Stands in for the leaders of the event streams, and keeps each record's fields as text. */
public final class InMemoryEvents {
  private record Writer(int streamId, int sessionShardIndex, boolean isLookupQueue) {}

  private final Map<Writer, Long> endSequences = new HashMap<>();
  private final List<Map<String, String>> presence = new ArrayList<>();
  private final List<Map<String, String>> deliveries = new ArrayList<>();
  private boolean isAvailable = true;
  private boolean areRepliesLost;
  private boolean isNextBatchLost;

  public void dropNextBatch() {
    isNextBatchLost = true;
  }

  public void setAvailable(boolean isAvailable) {
    this.isAvailable = isAvailable;
  }

  public void setRepliesLost(boolean areRepliesLost) {
    this.areRepliesLost = areRepliesLost;
  }

  public List<Map<String, String>> getDeliveries() {
    return deliveries;
  }

  public List<Map<String, String>> getPresence() {
    return presence;
  }

  /** Formats each presence event as its key, name and reason. */
  public List<String> formatPresence() {
    return formatFields(presence, "key", "event", "reason");
  }

  /** Formats each outcome as its key, correlation data, name and reason. */
  public List<String> formatOutcomes() {
    return formatFields(deliveries, "key", "text", "outcome", "reason", "reason_code");
  }

  void registerHandler(Messenger messenger) {
    messenger.register(
        EventBatch.class,
        (sender, batch) -> {
          if (isNextBatchLost) {
            isNextBatchLost = false;
            return;
          }
          long endSequence = isAvailable ? appendEvents(batch) : EventBatch.Reply.REFUSED;
          if (!areRepliesLost) {
            messenger.send(
                sender,
                new EventBatch.Reply(
                    batch.shard().streamId(),
                    batch.sessionShardIndex(),
                    endSequence,
                    batch.isLookupQueue()));
          }
        });
  }

  private static List<String> formatFields(List<Map<String, String>> events, String... names) {
    return events.stream()
        .map(
            event ->
                Stream.of(names)
                    .map(event::get)
                    .filter(Objects::nonNull)
                    .collect(Collectors.joining(" ")))
        .toList();
  }

  private long appendEvents(EventBatch batch) {
    Writer writer =
        new Writer(batch.shard().streamId(), batch.sessionShardIndex(), batch.isLookupQueue());
    if (endSequences.getOrDefault(writer, 0L) < batch.requiredEndSequence()) {
      return EventBatch.Reply.REFUSED;
    }
    for (EventBatch.EventRecord event : batch.records()) {
      if (event.sequence() >= endSequences.getOrDefault(writer, 0L)) {
        endSequences.put(writer, event.sequence() + 1);
        (writer.streamId() == StreamKind.PRESENCE_EVENTS_ID ? presence : deliveries)
            .add(decodeFields(event.body()));
      }
    }
    return endSequences.get(writer);
  }

  /** Flattens nested objects, and omits null values. */
  private static Map<String, String> decodeFields(byte[] body) {
    Map<String, String> fields = new TreeMap<>();
    WireReader reader = new WireReader(body);
    int keyLength = reader.readIntVarint();
    if (keyLength >= 0) {
      fields.put("key", new String(reader.readBytes(keyLength), UTF_8));
    }
    try (JsonParser json =
        new JsonFactory().createParser(reader.readBytes(reader.readIntVarint()))) {
      for (JsonToken token = json.nextToken(); token != null; token = json.nextToken()) {
        if (token.isScalarValue() && token != JsonToken.VALUE_NULL) {
          fields.put(json.currentName(), json.getText());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return fields;
  }
}
