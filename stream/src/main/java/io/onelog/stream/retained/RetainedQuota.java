package io.onelog.stream.retained;

import io.onelog.metadata.TopicTemplate;
import io.onelog.metadata.capacity.StateBudget;
import io.onelog.stream.mapping.RecordDecoder;
import io.onelog.stream.record.RecordReader;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;

/**
 * Decides on a leader, before the append, whether retained records fit in the shard's {@link
 * RetainedTable}. It accounts for the records that have been accepted but not committed, of which a
 * new leader has none.
 *
 * <pre>
 * record                              is accepted up to
 * a deletion                          any size
 * a new topic                         maxBytes
 * a larger replacement                1.25 * maxBytes, so that values may vary in a full table
 * a replacement that is no larger     the table's capacity of 2 * maxBytes
 * a will, which cannot be refused     any size; above the capacity the table does not store it
 * </pre>
 *
 * <p>The shards of a node also share a memory budget, of which new topics may take 80% and larger
 * replacements 90%. The rest is for wills.
 */
public final class RetainedQuota {
  private static final int NEW_TOPIC_PERCENT = 80;
  private static final int REPLACEMENT_PERCENT = 90;

  /** An uncommitted change of {@code topic}, which is committed with {@code endOffset}. */
  private record Reservation(String topic, long sizeBytes, long growthBytes, long endOffset) {}

  private final RetainedTable table;
  private final TopicTemplate template;
  private final long maxBytes;
  private final StateBudget.Account account;
  private final Queue<Reservation> reservations = new ArrayDeque<>();
  private final Map<String, Reservation> latestByTopic = new HashMap<>();
  private long reservedBytes;

  public RetainedQuota(
      RetainedTable table, TopicTemplate template, long maxBytes, StateBudget.Account account) {
    this.account = account;
    this.table = table;
    this.template = template;
    this.maxBytes = maxBytes;
  }

  /** Returns the size that a table never exceeds under a quota of {@code maxBytes}. */
  public static long getCapacityBytes(long maxBytes) {
    return 2 * maxBytes;
  }

  /**
   * Reserves space for all retained records that {@code records} has yet to read, or for none.
   *
   * @param endOffset the log's end offset once the records are appended
   */
  public boolean tryReserve(RecordReader records, long endOffset, long nowMs) {
    Map<String, Long> sizesByTopic = new LinkedHashMap<>();
    long usedBytes = getUsedBytes();
    while (records.next()) {
      String topic = findRetainedTopic(records);
      if (topic.isEmpty()) {
        continue;
      }
      long newBytes = RetainedTable.measureRecord(topic, records);
      long oldBytes = sizesByTopic.getOrDefault(topic, getLatestSizeBytes(topic));
      usedBytes += newBytes - oldBytes;
      long excessBytes = usedBytes - getLimitBytes(oldBytes, newBytes);
      if (newBytes > 0 && excessBytes > 0 && excessBytes > table.getExpiredBytes(nowMs)) {
        return false;
      }
      if (newBytes > oldBytes
          && !account.hasRoom(
              usedBytes - getUsedBytes() - table.getExpiredBytes(nowMs),
              oldBytes == 0 ? NEW_TOPIC_PERCENT : REPLACEMENT_PERCENT)) {
        account.countRefusal();
        return false;
      }
      sizesByTopic.put(topic, newBytes);
    }
    sizesByTopic.forEach((topic, sizeBytes) -> addReservation(topic, sizeBytes, endOffset));
    return true;
  }

  /**
   * Reserves space for a will, whatever the size of the table. Returns false if the memory budget
   * has none, in which case the will must only remove the message of its topic.
   */
  public boolean reserveWill(RecordReader records, long endOffset) {
    boolean fits = true;
    while (records.next()) {
      String topic = findRetainedTopic(records);
      if (!topic.isEmpty()) {
        long sizeBytes = RetainedTable.measureRecord(topic, records);
        long growthBytes = sizeBytes - getLatestSizeBytes(topic);
        fits = growthBytes <= Math.max(0, account.getFreeBytes());
        addReservation(topic, fits ? sizeBytes : 0, endOffset);
      }
    }
    return fits;
  }

  /** Returns the size of the table once the accepted records are committed. */
  public long getUsedBytes() {
    return Math.max(0, table.getSizeBytes() + reservedBytes);
  }

  /** Must follow each {@link RetainedTable#commitChanges}, with the same offset. */
  public void releaseCommitted(long commitOffset) {
    while (!reservations.isEmpty() && reservations.element().endOffset() <= commitOffset) {
      Reservation reservation = reservations.remove();
      reservedBytes -= reservation.growthBytes();
      latestByTopic.remove(reservation.topic(), reservation);
    }
  }

  /** Returns the empty string if the current record does not change the table. */
  private String findRetainedTopic(RecordReader record) {
    String topic =
        RecordDecoder.isRetained(record) ? RecordDecoder.decodeTopic(template, record) : null;
    return topic == null ? "" : topic;
  }

  private long getLimitBytes(long oldBytes, long newBytes) {
    if (oldBytes == 0) {
      return maxBytes;
    }
    return newBytes > oldBytes ? maxBytes + maxBytes / 4 : getCapacityBytes(maxBytes);
  }

  private long getLatestSizeBytes(String topic) {
    Reservation latest = latestByTopic.get(topic);
    return latest == null ? table.getSizeBytes(topic) : latest.sizeBytes();
  }

  private void addReservation(String topic, long sizeBytes, long endOffset) {
    Reservation reservation =
        new Reservation(topic, sizeBytes, sizeBytes - getLatestSizeBytes(topic), endOffset);
    reservations.add(reservation);
    latestByTopic.put(topic, reservation);
    reservedBytes += reservation.growthBytes();
    account.setUsedBytes(getUsedBytes());
  }
}
