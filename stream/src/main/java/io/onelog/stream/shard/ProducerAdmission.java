package io.onelog.stream.shard;

import io.onelog.metadata.capacity.StateBudget;
import java.time.Duration;

/**
 * Bounds the producers that a shard remembers. A producer that may still retry is never expired to
 * make room, because its retry would be appended again. A new producer is refused instead.
 */
final class ProducerAdmission {
  /** The default delivery timeout of librdkafka. That of the Java client is 2 minutes. */
  static final Duration MIN_IDLE_TIME = Duration.ofMinutes(5);

  /** Bounds the state changes that one batch adds to its entry. */
  private static final int MAX_EXPIRIES_PER_BATCH = 64;

  /** Bounds the producers that stay in every snapshot after their expiry time. */
  private static final int MAX_SMALL_TABLE_COUNT = 1_024;

  private final ShardContext context;
  private final ShardState state;
  private final EntryAppender appender;
  private final StateBudget.Account account;

  ProducerAdmission(
      ShardContext context, ShardState state, EntryAppender appender, StateBudget.Account account) {
    this.context = context;
    this.state = state;
    this.appender = appender;
    this.account = account;
  }

  /** Expires the producers that are due, and returns whether {@code producerId} may append. */
  boolean admitProducer(long producerId, long loggedTimeMs) {
    ProducerTable producers = state.getProducers();
    boolean needsRoom = !producers.hasProducer(producerId) && !hasRoom();
    long expiryMs = context.config().producerExpiry().toMillis();
    long idleMs = needsRoom ? Math.min(expiryMs, MIN_IDLE_TIME.toMillis()) : expiryMs;
    int expiredCount = 0;
    for (; expiredCount < MAX_EXPIRIES_PER_BATCH; expiredCount++) {
      long idleId = producers.findProducerIdleSince(loggedTimeMs - idleMs);
      if (idleId < 0 || idleId == producerId || (needsRoom ? hasRoom() : isTableSmall())) {
        break;
      }
      state.expireProducer(idleId, appender.getOpenEntry().changes());
      context.metrics().expiredProducers.increment();
    }
    if (needsRoom && expiredCount == 0) {
      account.countRefusal();
      return false;
    }
    return true;
  }

  /** A small table takes no memory from other shards, so an expiry would gain nothing. */
  private boolean isTableSmall() {
    return state.getProducers().getCount() <= MAX_SMALL_TABLE_COUNT
        && state.getProducers().getSizeBytes() <= account.getEqualPartBytes() / 2;
  }

  private boolean hasRoom() {
    account.setUsedBytes(state.getProducers().getSizeBytes());
    return state.getProducers().getCount() < context.config().maxProducerCount()
        && account.hasSharedOrReservedRoom(ProducerTable.PRODUCER_BYTES);
  }
}
