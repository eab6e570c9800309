package io.onelog.stream.server.retained;

import io.onelog.core.codec.WireReader;
import io.onelog.core.time.AgeReference;
import io.onelog.stream.server.retained.RetainedTable.Stored;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The messages of a {@link RetainedTable} that expire, ordered by expiry and counted by timestamp.
 */
final class ExpiringMessages {
  private static final long MINUTE_MS = 60_000;

  private final NavigableSet<Stored> messages =
      new TreeSet<>(
          Comparator.comparingLong(Stored::expiresAtMs).thenComparingLong(Stored::offset));
  private final NavigableMap<Long, Integer> countsByMinute = new TreeMap<>();

  void addMessage(Stored stored) {
    messages.add(stored);
    countsByMinute.merge(readMinute(stored), 1, Integer::sum);
  }

  void removeMessage(Stored stored) {
    if (messages.remove(stored)) {
      countsByMinute.computeIfPresent(
          readMinute(stored), (_, count) -> count == 1 ? null : count - 1);
    }
  }

  boolean hasExpiryBefore(long timeMs) {
    return !messages.isEmpty() && messages.first().expiresAtMs() < timeMs;
  }

  Stored getFirst() {
    return messages.first();
  }

  /** Returns the messages that expire after {@code previous}, or all if it is null. */
  Iterable<Stored> listMessagesAfter(@Nullable Stored previous) {
    return previous == null ? messages : messages.tailSet(previous, false);
  }

  /** Reads only the offset and the timestamp with which a {@link RetainedMessage} starts. */
  private static long readMinute(Stored stored) {
    if (stored.encoded().length == 0) {
      return stored.expiresAtMs() / MINUTE_MS;
    }
    WireReader reader = new WireReader(stored.encoded());
    reader.readVarint();
    return reader.readVarint() / MINUTE_MS;
  }

  /**
   * Returns {@code now} without the downtimes since the oldest message, which expires none early.
   */
  long subtractDowntimes(AgeReference now) {
    return countsByMinute.isEmpty()
        ? now.nowMillis()
        : now.nowMillis() - now.sumExcludedMillis(countsByMinute.firstKey() * MINUTE_MS);
  }
}
