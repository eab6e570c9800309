package io.onelog.session.server.state;

import io.onelog.core.ShardId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The records that some subscriber of one filter in one session shard has yet to take. Each is
 * stored once, and a subscriber has only a position. See journal/40-broadcast.md.
 */
public final class FilterQueue {
  /** The most members that one call of {@link #findSlowestReader} examines in each ring. */
  private static final int MAX_SEARCH_STEPS = 1024;

  private final SubscriberSet subscribers;
  private final long startSequence;

  /** Each list is in log order, and not empty. */
  private final SortedMap<ShardId, List<QueuedRecord>> recordsBySource = new TreeMap<>();

  private final NavigableMap<Long, Integer> readerCountsByPosition = new TreeMap<>();
  private long endSequence;
  private int size;

  // Hints, which are not replicated.
  private long trimmedSequence;
  private int compactedSize;
  private @Nullable ActiveSubscription slowestReader;

  FilterQueue(SubscriberSet subscribers, Image image) {
    this.subscribers = subscribers;
    startSequence = image.startSequence();
    endSequence = image.endSequence();
    readerCountsByPosition.putAll(image.readerCountsByPosition());
  }

  public String getFilter() {
    return subscribers.getFilter();
  }

  public Set<ShardId> getSources() {
    return Collections.unmodifiableSet(recordsBySource.keySet());
  }

  /** Returns the records of {@code source} in log order. Callers do not modify them. */
  public List<QueuedRecord> getRecords(ShardId source) {
    return recordsBySource.getOrDefault(source, List.of());
  }

  /**
   * Returns whether the queue exceeds {@code capacity}, and has grown by half since a compaction.
   */
  public boolean needsCompaction(int capacity) {
    return size > Math.max(capacity, compactedSize + compactedSize / 2);
  }

  /**
   * Returns a session that has yet to take every record, or null if a bounded search finds none.
   * The next call continues that search.
   */
  public @Nullable Session findSlowestReader() {
    for (SubscriptionRing ring : List.of(subscribers.getOffline(), subscribers.getConnected())) {
      for (int count = Math.min(ring.getSize(), MAX_SEARCH_STEPS);
          count > 0 && !isSlowest(slowestReader);
          count--) {
        slowestReader = ring.advanceSearchCursor();
      }
    }
    return slowestReader != null && isSlowest(slowestReader) ? slowestReader.getSession() : null;
  }

  /** Returns the position of the slowest reader that is not in {@code ignoredMembers}. */
  public long findLowestPositionWithout(List<ActiveSubscription> ignoredMembers) {
    Map<Long, Integer> ignoredCounts = new HashMap<>();
    for (ActiveSubscription member : ignoredMembers) {
      if (subscribers.equals(member.set)
          && member.queuePosition != ActiveSubscription.NOT_READING) {
        ignoredCounts.merge(Math.max(member.queuePosition, startSequence), 1, Integer::sum);
      }
    }
    return readerCountsByPosition.entrySet().stream()
        .filter(readers -> readers.getValue() > ignoredCounts.getOrDefault(readers.getKey(), 0))
        .mapToLong(Map.Entry::getKey)
        .findFirst()
        .orElse(endSequence);
  }

  public SubscriberSet getSubscribers() {
    return subscribers;
  }

  /** Returns whether a record was queued before the connection with {@code connectionEpoch}. */
  boolean hasRecordBefore(long connectionEpoch) {
    for (List<QueuedRecord> records : recordsBySource.values()) {
      if (records.getFirst().connectionEpoch() < connectionEpoch) {
        return true;
      }
    }
    return false;
  }

  int getSize() {
    return size;
  }

  long getEndSequence() {
    return endSequence;
  }

  /** Returns a view of the records of {@code source} from sequence {@code position} on. */
  public List<QueuedRecord> getUnreadRecords(ShardId source, long position) {
    List<QueuedRecord> records = getRecords(source);
    if (records.isEmpty() || records.getLast().sequence() < position) {
      return List.of();
    }
    QueuedRecord key = new QueuedRecord(position, 0, 0, records.getFirst().options(), false);
    int index =
        Collections.binarySearch(records, key, Comparator.comparingLong(QueuedRecord::sequence));
    return records.subList(index < 0 ? -index - 1 : index, records.size());
  }

  void addRecord(ShardId source, QueuedRecord added) {
    recordsBySource.computeIfAbsent(source, _ -> new ArrayList<>(1)).add(added);
    endSequence = Math.max(endSequence, added.sequence() + 1);
    size++;
  }

  void countReaders(long position, int delta) {
    readerCountsByPosition.merge(
        Math.max(position, startSequence),
        delta,
        (count, _) -> count + delta == 0 ? null : count + delta);
  }

  /** Removes the records that every reader has taken. */
  void trimRecords() {
    long position = getLowestPosition();
    if (position > trimmedSequence) {
      trimmedSequence = position;
      for (ShardId source : List.copyOf(recordsBySource.keySet())) {
        removeRecords(
            source, 0, getRecords(source).size() - getUnreadRecords(source, position).size());
      }
    }
  }

  /**
   * Removes the records of {@code source} below {@code nextOffset}. A range ends before the next
   * record, or else before {@code routedOffset}.
   */
  void releaseRecords(ShardId source, long nextOffset, long routedOffset) {
    List<QueuedRecord> records = getRecords(source);
    int count = (int) records.stream().takeWhile(queued -> queued.offset() < nextOffset).count();
    long endOffset = count < records.size() ? records.get(count).offset() : routedOffset;
    if (count > 0 && records.get(count - 1).isRange() && nextOffset < endOffset) {
      count--;
      records.set(count, records.get(count).toRange(nextOffset));
    }
    removeRecords(source, 0, count);
  }

  /**
   * Turns each run of a source's records that no reader's position divides into one range. The
   * newer half stays exact, for the readers that are only a little behind.
   */
  void compactRecords() {
    recordsBySource.forEach(
        (source, records) -> {
          int endIndex = Math.ceilDiv(records.size(), 2);
          int keptCount = 1;
          for (int index = 1; index < endIndex; index++) {
            QueuedRecord last = records.get(keptCount - 1);
            Long position = readerCountsByPosition.higherKey(last.sequence());
            if (position != null && position <= records.get(index).sequence()) {
              records.set(keptCount++, records.get(index));
            } else if (!last.isRange()) {
              records.set(keptCount - 1, last.toRange(last.offset()));
            }
          }
          removeRecords(source, keptCount, endIndex);
        });
    compactedSize = size;
  }

  Image takeImage() {
    return new Image(
        getFilter(), startSequence, endSequence, new TreeMap<>(readerCountsByPosition));
  }

  private void removeRecords(ShardId source, int fromIndex, int toIndex) {
    if (fromIndex < toIndex) {
      List<QueuedRecord> records = getRecords(source);
      records.subList(fromIndex, toIndex).clear();
      size -= toIndex - fromIndex;
      compactedSize = Math.min(compactedSize, size);
      if (records.isEmpty()) {
        recordsBySource.remove(source);
      }
    }
  }

  private long getLowestPosition() {
    return readerCountsByPosition.isEmpty() ? endSequence : readerCountsByPosition.firstKey();
  }

  private boolean isSlowest(@Nullable ActiveSubscription member) {
    return member != null
        && subscribers.equals(member.set)
        && member.queuePosition <= getLowestPosition();
  }

  /** A queue in a snapshot, without its records. */
  record Image(
      String filter,
      long startSequence,
      long endSequence,
      Map<Long, Integer> readerCountsByPosition) {}
}
