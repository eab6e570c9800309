package io.onelog.stream.server.shard;

import io.onelog.core.codec.WireWriter;
import io.onelog.core.time.ClusterClock;
import io.onelog.storage.Entry;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The clocks of a stream shard's leader when it appended an entry. They are the entry's first
 * change, so that they can be read without decoding the others. See journal/40-broadcast.md.
 *
 * <pre>
 * int8 format version, int8 type, int8 isAgreed, int64 monotonicMillis, int64 clusterMillis
 * </pre>
 *
 * @param monotonicMillis comparable only within a leader epoch
 * @param isAgreed whether a majority of clocks agreed on {@code clusterMillis}
 */
public record ClockStamp(long monotonicMillis, long clusterMillis, boolean isAgreed) {
  private static final int TYPE_INDEX = 1;
  private static final int AGREED_INDEX = 2;
  private static final int MONOTONIC_INDEX = 3;
  private static final int CLUSTER_INDEX = MONOTONIC_INDEX + Long.BYTES;

  /** The index of the next change of the entry. */
  static final int END_INDEX = CLUSTER_INDEX + Long.BYTES;

  /** Reserves the change in the empty {@code changes} of a new entry. */
  public static void reserveChange(WireWriter changes) {
    StateChanges.startChange(StateChanges.CLOCK_STAMP, 0, changes).writeLong(0).writeLong(0);
  }

  /** Fills the reserved change. {@code clusterMillis} was read from {@code clock} just before. */
  public static void fillChange(ByteBuffer changes, ClusterClock clock, long clusterMillis) {
    changes
        .put(AGREED_INDEX, (byte) (clock.getAgreedMillis() >= clusterMillis ? 1 : 0))
        .putLong(MONOTONIC_INDEX, clock.getMonotonicMillis())
        .putLong(CLUSTER_INDEX, clusterMillis);
  }

  /** Returns the stamp of {@code entry}, or null for an entry of version 0.1.0. */
  public static @Nullable ClockStamp findInEntry(Entry entry) {
    if (!isInEntry(entry)) {
      return null;
    }
    ByteBuffer changes = entry.sliceState();
    return new ClockStamp(
        changes.getLong(MONOTONIC_INDEX),
        changes.getLong(CLUSTER_INDEX),
        changes.get(AGREED_INDEX) != 0);
  }

  static boolean isInEntry(Entry entry) {
    return entry.getStateLength() >= END_INDEX
        && entry.getBuffer().get(entry.getStatePosition() + TYPE_INDEX) == StateChanges.CLOCK_STAMP;
  }
}
