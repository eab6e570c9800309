package io.onelog.stream.server.growth;

import io.onelog.metadata.TopicTemplate;
import io.onelog.replication.ReadListener;
import io.onelog.replication.Replica;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.mapping.RecordDecoder;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.server.retained.RetainedChange;
import io.onelog.stream.server.retained.RetainedMessage;
import io.onelog.stream.server.retained.RetainedTable;
import io.onelog.stream.server.retained.RetainedTable.Stored;
import io.onelog.stream.server.retained.StoredMessageCodec;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Reads the retained wills whose content a version before 0.2.0 has left in the parent's log. A
 * child has no such record, so it must inherit the content. A table never gains a reference.
 */
public final class ReferencedWills implements ReadListener {
  private final Replica replica;
  private final TopicTemplate template;
  private final RecordReader reader;
  private final NavigableMap<Long, Stored> unreadByOffset = new TreeMap<>();
  private final Map<Long, Stored> contentsByOffset = new HashMap<>();
  private long readOffset;
  private boolean isReading;

  /** Selects the references in {@code table} whose topics satisfy {@code isMoved}. */
  public ReferencedWills(
      Replica replica,
      TopicTemplate template,
      RecordReader reader,
      RetainedTable table,
      Predicate<String> isMoved) {
    this.replica = replica;
    this.template = template;
    this.reader = reader;
    for (RetainedChange change : table.listChanges()) {
      if (change instanceof RetainedChange.Update(Stored stored, _, _)
          && stored.sizeBytes() == StoredMessageCodec.measureTopic(stored.topic())
          && isMoved.test(stored.topic())) {
        unreadByOffset.put(stored.offset(), stored);
      }
    }
  }

  public boolean isComplete() {
    return unreadByOffset.isEmpty();
  }

  /** Reads the remaining wills one by one. A failed read waits for the next call. */
  public void readWills() {
    unreadByOffset.headMap(replica.getLogStartOffset()).clear();
    if (!isReading && !isComplete()) {
      isReading = true;
      readOffset = unreadByOffset.firstKey();
      replica.readRecords(readOffset, 1, IoClass.HISTORICAL, this);
    }
  }

  /** Returns {@code stored} with its content, unless the log no longer had that. */
  Stored resolveMessage(Stored stored) {
    return contentsByOffset.getOrDefault(stored.offset(), stored);
  }

  @Override
  public boolean visitEntry(Entry entry) {
    RecordReader record = reader.wrap(entry.sliceRecords(), readOffset);
    while (record.next()) {
      Stored reference = unreadByOffset.get(record.getOffset());
      MqttMessage will = reference == null ? null : RecordDecoder.decodeMessage(template, record);
      if (reference != null && will != null) {
        long expiryStartMs = StoredMessageCodec.decodeMessage(reference).expiryStartMs();
        contentsByOffset.put(
            reference.offset(),
            StoredMessageCodec.encodeMessage(
                new RetainedMessage(reference.offset(), expiryStartMs, will),
                StoredMessageCodec.measureRecord(reference.topic(), record)));
      }
    }
    return false;
  }

  @Override
  public void onReadCompleted(long nextOffset) {
    isReading = false;
    if (nextOffset > readOffset) {
      unreadByOffset.headMap(nextOffset).clear();
      readWills();
    }
  }

  @Override
  public void onReadFailed() {
    isReading = false;
  }
}
