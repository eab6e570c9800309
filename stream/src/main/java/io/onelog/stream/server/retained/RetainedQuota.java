package io.onelog.stream.server.retained;

import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.TopicTemplate;
import io.onelog.metadata.capacity.StateBudget;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.mapping.RecordDecoder;
import io.onelog.stream.record.RecordReader;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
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
 * a replacement that is no larger     any size
 * the reservation of a will           2 * maxBytes, with the other reservations
 * a will                              any size, because its CONNECT has reserved the space
 * </pre>
 *
 * <p>The shards of a node also share a memory budget, of which new topics may take 80% and larger
 * replacements 90%. The rest is for wills.
 *
 * <p>One key may have 1/16 of {@code maxBytes}, and one MQTT client half, with the same headroom
 * for replacements. Each may always have one message. Many large owners together must not exclude
 * the others either, so a key or client above {@link #MAX_SMALL_OWNER_BYTES} grows only within
 * three quarters of the shard's limit and of the budget's. Twice these limits hold for the
 * reservations of wills.
 *
 * <p>Pending {@link Tombstones} accumulate while the catch-all stream is unavailable. At their
 * limit, a record on a topic without a message is refused, even a deletion. So is a will, which its
 * session shard then repeats.
 */
public final class RetainedQuota {
  private static final int KEY_LIMIT_DIVISOR = 16;
  private static final int CLIENT_LIMIT_DIVISOR = 2;
  private static final int MAX_SMALL_OWNER_BYTES = 4 << 10;
  private static final int NEW_TOPIC_PERCENT = 80;
  private static final int REPLACEMENT_PERCENT = 90;

  /**
   * Wills get more room than publishes, so that a device whose publishes are refused can connect.
   */
  private static final int WILL_LIMIT_FACTOR = 2;

  /** An uncommitted change of {@code topic}, which is committed with {@code endOffset}. */
  private record Reservation(
      String topic,
      long clientKey,
      long sizeBytes,
      long oldClientKey,
      long oldBytes,
      long endOffset) {}

  private final RetainedPart part;
  private final RetainedTable table;
  private final TopicTemplate template;
  private final long maxBytes;
  private final StateBudget.Account account;
  private final Queue<Reservation> reservations = new ArrayDeque<>();
  private final Map<String, Reservation> latestByTopic = new HashMap<>();
  private final RetainedUsage reservedUsage;

  public RetainedQuota(
      RetainedPart part, TopicTemplate template, long maxBytes, StateBudget.Account account) {
    this.account = account;
    this.reservedUsage = new RetainedUsage(template);
    this.part = part;
    this.table = part.getTable();
    this.template = template;
    this.maxBytes = maxBytes;
  }

  /**
   * Reserves space for all retained records that {@code records} has yet to read, or for none.
   *
   * @param clientKey the publisher, or {@link Publication#NO_CLIENT}
   * @param endOffset the log's end offset once the records are appended
   */
  public boolean tryReserve(RecordReader records, long clientKey, long endOffset, long nowMs) {
    Map<String, Long> sizesByTopic = new LinkedHashMap<>();
    RetainedUsage batchUsage = new RetainedUsage(template);
    long usedBytes = getUsedBytes();
    while (records.next()) {
      String topic = findRetainedTopic(records);
      if (topic.isEmpty()) {
        continue;
      }
      long newBytes = StoredMessageCodec.measureRecord(topic, records);
      long oldBytes = sizesByTopic.getOrDefault(topic, getLatestSizeBytes(topic));
      if ((oldBytes == 0 && !hasRoomForTombstone())
          || !fitsKeyAndClient(topic, clientKey, oldBytes, newBytes, batchUsage, nowMs)) {
        return false;
      }
      batchUsage.addBytes(topic, clientKey, newBytes - oldBytes);
      usedBytes += newBytes - oldBytes;
      long excessBytes = Math.max(0, usedBytes) - getLimitBytes(maxBytes, oldBytes, newBytes);
      if (newBytes > 0
          && excessBytes > 0
          && excessBytes > table.getExpiredUsage(nowMs).getTotalBytes()) {
        return false;
      }
      if (newBytes > oldBytes
          && !account.hasRoom(
              usedBytes - getUsedBytes() - table.getExpiredUsage(nowMs).getTotalBytes(),
              getBudgetPercent(oldBytes))) {
        account.countRefusal();
        return false;
      }
      sizesByTopic.put(topic, newBytes);
    }
    sizesByTopic.forEach(
        (topic, sizeBytes) -> addReservation(topic, clientKey, sizeBytes, endOffset));
    return true;
  }

  /**
   * Returns whether a will must wait, because it may add a tombstone for which there is no room.
   */
  public boolean isWillDeferred(RecordReader records) {
    return !hasRoomForTombstone()
        && records.next()
        && getLatestSizeBytes(findRetainedTopic(records)) == 0;
  }

  /** Accounts for the will in {@code records}, which is stored whatever the table's size. */
  public void admitWill(RecordReader records, long clientKey, long endOffset) {
    String topic = records.next() ? findRetainedTopic(records) : "";
    if (!topic.isEmpty()) {
      addReservation(topic, clientKey, StoredMessageCodec.measureRecord(topic, records), endOffset);
    }
  }

  /** Logs a reservation for the will in {@code records}, or returns false if that does not fit. */
  public boolean tryReserveWill(
      long reservationId, RecordReader records, long clientKey, long nowMs, WireWriter log) {
    String topic = records.next() ? findRetainedTopic(records) : "";
    if (topic.isEmpty()) {
      return true;
    }
    long sizeBytes = StoredMessageCodec.measureRecord(topic, records);
    if (!fitsWill(topic, clientKey, sizeBytes, nowMs)) {
      return false;
    }
    part.addWillReservation(new WillReservations.Reservation(reservationId, topic, sizeBytes), log);
    account.setUsedBytes(getChargedBytes());
    return true;
  }

  private boolean fitsWill(String topic, long clientKey, long sizeBytes, long nowMs) {
    long oldBytes = Math.max(getLatestSizeBytes(topic), table.getWills().getReservedBytes(topic));
    long addedBytes = sizeBytes - oldBytes;
    if (addedBytes <= 0) {
      return true;
    }
    if (addedBytes > account.getFreeBytes()) {
      account.countRefusal();
      return false;
    }
    RetainedUsage willUsage = table.getWills().getExcessUsage();
    RetainedUsage expiredUsage = table.getExpiredUsage(nowMs);
    long keyBytes = -expiredUsage.getKeyBytes(topic);
    long clientBytes = -expiredUsage.getClientBytes(clientKey);
    for (RetainedUsage usage : List.of(table.getUsage(), reservedUsage, willUsage)) {
      keyBytes += usage.getKeyBytes(topic);
      clientBytes += usage.getClientBytes(clientKey);
    }
    long capacityBytes = WILL_LIMIT_FACTOR * maxBytes;
    long oldClientBytes = getLatestClientKey(topic) == clientKey ? getLatestSizeBytes(topic) : 0;
    boolean isLargeOwner =
        Math.max(0, Math.max(keyBytes - oldBytes, clientBytes - oldClientBytes)) + sizeBytes
            > MAX_SMALL_OWNER_BYTES;
    long usedBytes = getUsedBytes() + willUsage.getTotalBytes() - expiredUsage.getTotalBytes();
    return usedBytes + addedBytes <= (isLargeOwner ? capacityBytes * 3 / 4 : capacityBytes)
        && (!isLargeOwner || account.hasRoom(addedBytes, REPLACEMENT_PERCENT))
        && fitsLimit(capacityBytes / KEY_LIMIT_DIVISOR, keyBytes, oldBytes, sizeBytes)
        && fitsLimit(capacityBytes / CLIENT_LIMIT_DIVISOR, clientBytes, oldClientBytes, sizeBytes);
  }

  /** Returns the size of the table once the accepted records are committed. */
  public long getUsedBytes() {
    return Math.max(0, table.getSizeBytes() + reservedUsage.getTotalBytes());
  }

  /** Returns {@link #getUsedBytes} plus the table's other part of the memory budget. */
  public long getChargedBytes() {
    return getUsedBytes() + table.getExtraBytes();
  }

  /** Must follow each {@link RetainedTable#commitChanges}, with the same offset. */
  public void releaseCommitted(long commitOffset) {
    while (!reservations.isEmpty() && reservations.element().endOffset() <= commitOffset) {
      Reservation reservation = reservations.remove();
      updateReservedUsage(reservation, -1);
      latestByTopic.remove(reservation.topic(), reservation);
    }
  }

  /** Returns the empty string if the current record does not change the table. */
  private String findRetainedTopic(RecordReader record) {
    String topic =
        RecordDecoder.isRetained(template, record)
            ? RecordDecoder.decodeTopic(template, record)
            : null;
    return topic == null ? "" : topic;
  }

  private boolean hasRoomForTombstone() {
    long pendingBytes = table.getTombstones().getPendingBytes();
    return pendingBytes < Tombstones.COLLECTION_BYTES
        || (pendingBytes < maxBytes && account.getFreeBytes() > 0);
  }

  private boolean fitsKeyAndClient(
      String topic,
      long clientKey,
      long oldBytes,
      long newBytes,
      RetainedUsage batchUsage,
      long nowMs) {
    RetainedUsage expiredUsage = table.getExpiredUsage(nowMs);
    long keyBytes = -expiredUsage.getKeyBytes(topic);
    long clientBytes = -expiredUsage.getClientBytes(clientKey);
    for (RetainedUsage usage : List.of(table.getUsage(), reservedUsage, batchUsage)) {
      keyBytes += usage.getKeyBytes(topic);
      clientBytes += usage.getClientBytes(clientKey);
    }
    long oldClientBytes = getLatestClientKey(topic) == clientKey ? oldBytes : 0;
    long otherOwnedBytes = Math.max(0, Math.max(keyBytes - oldBytes, clientBytes - oldClientBytes));
    long addedBytes =
        batchUsage.getTotalBytes() + newBytes - oldBytes - expiredUsage.getTotalBytes();
    if (newBytes > oldBytes
        && otherOwnedBytes + newBytes > MAX_SMALL_OWNER_BYTES
        && !fitsOutsideReserve(addedBytes, oldBytes, newBytes)) {
      return false;
    }
    return fitsLimit(maxBytes / KEY_LIMIT_DIVISOR, keyBytes, oldBytes, newBytes)
        && fitsLimit(maxBytes / CLIENT_LIMIT_DIVISOR, clientBytes, oldClientBytes, newBytes);
  }

  private boolean fitsOutsideReserve(long addedBytes, long oldBytes, long newBytes) {
    if (!account.hasRoom(addedBytes, getBudgetPercent(oldBytes) * 3 / 4)) {
      account.countRefusal();
      return false;
    }
    return getUsedBytes() + addedBytes <= getLimitBytes(maxBytes, oldBytes, newBytes) * 3 / 4;
  }

  private static int getBudgetPercent(long oldBytes) {
    return oldBytes == 0 ? NEW_TOPIC_PERCENT : REPLACEMENT_PERCENT;
  }

  private static boolean fitsLimit(long maxBytes, long usedBytes, long oldBytes, long newBytes) {
    long otherBytes = usedBytes - oldBytes;
    return newBytes <= oldBytes
        || otherBytes <= 0
        || otherBytes + newBytes <= getLimitBytes(maxBytes, oldBytes, newBytes);
  }

  private long getLatestClientKey(String topic) {
    Reservation latest = latestByTopic.get(topic);
    return latest == null ? table.getClientKey(topic) : latest.clientKey();
  }

  private void updateReservedUsage(Reservation change, int sign) {
    reservedUsage.addBytes(change.topic(), change.clientKey(), sign * change.sizeBytes());
    reservedUsage.addBytes(change.topic(), change.oldClientKey(), -sign * change.oldBytes());
  }

  private static long getLimitBytes(long maxBytes, long oldBytes, long newBytes) {
    if (oldBytes == 0) {
      return maxBytes;
    }
    return newBytes > oldBytes ? maxBytes + maxBytes / 4 : Long.MAX_VALUE;
  }

  private long getLatestSizeBytes(String topic) {
    Reservation latest = latestByTopic.get(topic);
    return latest == null ? table.getSizeBytes(topic) : latest.sizeBytes();
  }

  private void addReservation(String topic, long clientKey, long sizeBytes, long endOffset) {
    Reservation reservation =
        new Reservation(
            topic,
            clientKey,
            sizeBytes,
            getLatestClientKey(topic),
            getLatestSizeBytes(topic),
            endOffset);
    reservations.add(reservation);
    latestByTopic.put(topic, reservation);
    updateReservedUsage(reservation, 1);
    account.setUsedBytes(getChargedBytes());
  }
}
