package io.onelog.session.server.state;

import io.onelog.core.ShardId;
import org.jspecify.annotations.Nullable;

/**
 * The slots of an {@link Inbox} with several entries, indexed by sequence modulo a power of two. An
 * ordinary entry is two primitive values, its offset and these bits, so that the collector has
 * nothing to trace:
 *
 * <pre>
 *  63         32 31           5 4   3    2         1         0
 * +-------------+--------------+-----+--------+----------+---------+
 * |  stream id  | shard index  | QoS | retain | received | present |
 * +-------------+--------------+-----+--------+----------+---------+
 * </pre>
 */
final class EntryRing {
  static final long RECEIVED_BIT = 1 << 1;

  private static final long PRESENT_BIT = 1;
  private static final long RETAIN_BIT = 1 << 2;
  private static final int QOS_SHIFT = 3;
  private static final int QOS_MASK = 3;
  private static final int SHARD_SHIFT = 5;

  /** The bits, which are 0 in an empty slot, and then the offset of each slot. */
  private final long[] cells;

  /** The entries that are not {@linkplain #isPackable packable}, once there has been one. */
  private @Nullable InboxEntry @Nullable [] unpackedEntries;

  EntryRing(int length) {
    cells = new long[2 * length];
  }

  static boolean isPackable(InboxEntry entry) {
    return entry.scanOffset() == InboxEntry.NOT_SCANNED
        && !entry.mayBeSent()
        && entry.options().subscriptionIds().isEmpty();
  }

  static long packBits(InboxEntry entry) {
    return ShardId.toLong(entry.source().streamId(), entry.source().index() << SHARD_SHIFT)
        | ((long) entry.options().qos() << QOS_SHIFT)
        | (entry.options().retain() ? RETAIN_BIT : 0)
        | (entry.received() ? RECEIVED_BIT : 0)
        | PRESENT_BIT;
  }

  static InboxEntry unpackEntry(long bits, long offset) {
    return new InboxEntry(
        new ShardId((int) (bits >>> Integer.SIZE), (int) bits >>> SHARD_SHIFT),
        offset,
        DeliveryOptions.of(((int) bits >>> QOS_SHIFT) & QOS_MASK, (bits & RETAIN_BIT) != 0),
        (bits & RECEIVED_BIT) != 0);
  }

  int getLength() {
    return cells.length / 2;
  }

  boolean hasEntry(long sequence) {
    return cells[2 * toSlot(sequence)] != 0;
  }

  @Nullable InboxEntry getEntry(long sequence) {
    int slot = toSlot(sequence);
    if (unpackedEntries != null && unpackedEntries[slot] != null) {
      return unpackedEntries[slot];
    }
    return cells[2 * slot] == 0 ? null : unpackEntry(cells[2 * slot], cells[2 * slot + 1]);
  }

  /** A null {@code entry} empties the slot. */
  void setEntry(long sequence, @Nullable InboxEntry entry) {
    int slot = toSlot(sequence);
    cells[2 * slot] = entry == null ? 0 : packBits(entry);
    cells[2 * slot + 1] = entry == null ? 0 : entry.offset();
    if (entry != null && !isPackable(entry)) {
      unpackedEntries = unpackedEntries == null ? new InboxEntry[getLength()] : unpackedEntries;
      unpackedEntries[slot] = entry;
    } else if (unpackedEntries != null) {
      unpackedEntries[slot] = null;
    }
  }

  private int toSlot(long sequence) {
    return (int) sequence & (getLength() - 1);
  }
}
