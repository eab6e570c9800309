package io.onelog.replication;

import io.onelog.core.loop.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Sums recent {@link UnreadRecords} by holder and stream. A total ends a day after its last
 * increase.
 */
public final class UnreadRecordTotals {
  private static final Duration MAX_AGE = Duration.ofDays(1);
  private static final int MAX_TOTAL_COUNT = 256;

  private record Key(String holder, int streamId) {}

  private record Total(long recordCount, long updatedAtNanos) {}

  private final EventLoop loop;

  /** Ordered by the time of the last update. */
  private final LinkedHashMap<Key, Total> totals = new LinkedHashMap<>();

  public UnreadRecordTotals(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns whether {@code records} starts a new total. */
  public boolean addRecords(UnreadRecords records) {
    Key key = new Key(records.holder(), records.streamId());
    Total previous = totals.get(key);
    totals.putLast(
        key,
        new Total(
            records.recordCount() + (previous == null ? 0 : previous.recordCount()),
            loop.getMonotonicNanos()));
    if (totals.size() > MAX_TOTAL_COUNT) {
      totals.pollFirstEntry();
    }
    return previous == null;
  }

  public List<UnreadRecords> listTotals() {
    long nowNanos = loop.getMonotonicNanos();
    totals.values().removeIf(total -> nowNanos - total.updatedAtNanos() > MAX_AGE.toNanos());
    List<UnreadRecords> result = new ArrayList<>();
    totals.forEach(
        (key, total) ->
            result.add(new UnreadRecords(key.holder(), key.streamId(), total.recordCount())));
    return result;
  }
}
