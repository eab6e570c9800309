package io.onelog.kafka.fetch;

import io.onelog.core.ShardId;
import io.onelog.kafka.protocol.KafkaConnectionState;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** What a connection's earlier fetches mean for its next one. Confined to its I/O loop. */
final class FetchHistory implements KafkaConnectionState.Attachment {
  /** A cursor with its key and its map entry. */
  private static final int CURSOR_BYTES = 112;

  private static final long EXPIRY_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  /** The consecutive empty responses after which an isolated node sends a consumer elsewhere. */
  private static final int MAX_EXHAUSTED_FETCHES = 3;

  private final Map<ShardId, FetchCursor> cursors = new HashMap<>();
  private final FetchPacer pacer = new FetchPacer();
  private long nextExpiryNanos;

  private int exhaustedFetchCount;

  @Override
  public long getMemoryBytes() {
    return (long) cursors.size() * CURSOR_BYTES;
  }

  FetchCursor getCursor(ShardId shardId) {
    return cursors.computeIfAbsent(shardId, _ -> new FetchCursor());
  }

  void removeExpiredCursors(long nowNanos) {
    if (nowNanos >= nextExpiryNanos) {
      nextExpiryNanos = nowNanos + EXPIRY_INTERVAL_NANOS;
      cursors.values().removeIf(cursor -> cursor.isExpired(nowNanos));
    }
  }

  FetchPacer getPacer() {
    return pacer;
  }

  /**
   * Returns whether the consumer should be sent to another node, where more records may exist.
   *
   * @param isExhausted whether an isolated node has no records for the response
   */
  boolean countExhaustedFetch(boolean isExhausted) {
    int count = isExhausted ? exhaustedFetchCount + 1 : 0;
    exhaustedFetchCount = count % MAX_EXHAUSTED_FETCHES;
    return count == MAX_EXHAUSTED_FETCHES;
  }
}
