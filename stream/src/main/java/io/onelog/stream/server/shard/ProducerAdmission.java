package io.onelog.stream.server.shard;

import static io.onelog.core.codec.ClusterVersion.V4;
import static io.onelog.core.codec.ClusterVersion.V6;

import io.onelog.core.codec.Since;
import io.onelog.core.codec.VersionGate;
import io.onelog.metadata.capacity.StateBudget;
import io.onelog.stream.record.RecordBatch;
import io.onelog.stream.server.producer.PinnedBatches;
import io.onelog.stream.server.producer.ProducerHolders;
import io.onelog.stream.server.producer.ProducerPart;
import io.onelog.stream.server.producer.ProducerTable;
import io.onelog.stream.server.shard.EntryBufferPool.EntryBuffer;
import io.onelog.stream.server.transaction.TransactionTable;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of a shard's producers. Shrinking a producer loses no sequence, so it may
 * happen at any time. A producer is forgotten only for lack of memory, and only after {@link
 * ShardConfig#producerExpiry} and the end of its transaction. Until then new producers are slowed
 * down, and finally refused, but not for the producers of larger holders.
 */
final class ProducerAdmission {
  /**
   * While there is room, a producer stays active for at least this long, so that a retry needs no
   * read. It is the default delivery timeout of librdkafka; that of the Java client is 2 minutes.
   */
  private static final long MIN_ACTIVE_MS = Duration.ofMinutes(5).toMillis();

  /**
   * Between transactions a producer has no batch to retry, and its coordinator refuses a late one.
   * Flink takes a new producer id for each checkpoint, so these must not stay for days.
   */
  private static final long TRANSACTIONAL_EXPIRY_MS = Duration.ofHours(1).toMillis();

  /** Bounds the state changes that one batch adds to its entry. */
  private static final int MAX_CHANGES_PER_BATCH = 64;

  /** This many producers stay active at any age, if the shard's reserved memory holds them. */
  private static final int MAX_SMALL_TABLE_COUNT = 1_024;

  /** The used fraction of the room from which new producers are slowed. */
  private static final double CROWDED_RATIO = 0.5;

  /**
   * Once the pool has used this much of its limit, a shard's aborted transactions may take half as
   * much of its equal part. So they alone never make the table crowded.
   */
  private static final int ABORTED_RANGE_PERCENT = 20;

  /** The part of a shard's equal part that its smaller holders have, whatever the larger use. */
  private static final int ALLOWANCE_PERCENT = 10;

  /** Below the request timeouts of clients, of which the shortest default is 10 s. */
  private static final long MAX_REPLY_DELAY_MS = 8_000;

  /** Bounds the entries that refusals cause. */
  private static final long MIN_LOGGED_STEP_MS = 1_000;

  private final StreamShardContext context;
  private final StreamShardState state;
  private final ProducerPart part;
  private final ProducerTable producers;
  private final EntryAppender appender;
  private final StateBudget.Account account;
  private final VersionGate versionGate;

  ProducerAdmission(
      StreamShardContext context,
      StreamShardState state,
      EntryAppender appender,
      StateBudget.Account account,
      VersionGate versionGate) {
    this.context = context;
    this.state = state;
    this.part = state.getProducerPart();
    this.producers = part.getTable();
    this.appender = appender;
    this.account = account;
    this.versionGate = versionGate;
  }

  /**
   * Frees memory as needed, and returns whether {@code producerId} may append, as a known one
   * always may unless its transactional id takes more memory than a producer.
   *
   * @param idBytes the size of the transactional id if the batch opens a transaction, or else 0
   */
  boolean admitProducer(long producerId, char holderId, int idBytes, long loggedTimeMs) {
    boolean hasLongId = idBytes > ProducerTable.PRODUCER_BYTES;
    if (producers.isActive(producerId) && !hasLongId) {
      return true;
    }
    if (versionGate.isActive(V4)) {
      trimAbortedRanges();
    }
    int growthBytes = ProducerTable.PRODUCER_BYTES + (hasLongId ? idBytes : 0);
    int changeCount = 0;
    while (changeCount < MAX_CHANGES_PER_BATCH
        && tryFreeMemory(producerId, growthBytes, loggedTimeMs)) {
      changeCount++;
    }
    // That many changes have freed more than the producer takes.
    if (hasMemory(growthBytes)
        || (!hasLongId
            && (changeCount == MAX_CHANGES_PER_BATCH
                || producers.hasProducer(producerId)
                || isWithinAllowance(holderId)))) {
      return true;
    }
    // Otherwise no producer would age across the leaders of a shard that only refuses batches.
    if (loggedTimeMs - producers.getLoggedTimeMs() >= MIN_LOGGED_STEP_MS) {
      part.advanceLoggedTime(loggedTimeMs, appender.getOpenEntry().changes());
    }
    account.countRefusal();
    return false;
  }

  char selectHolderId(@Nullable String userName) {
    return ProducerHolders.computeHolderId(versionGate.isActive(V6) ? userName : null);
  }

  /** Must follow the producer's batch in {@code entry}. */
  @Since(V6)
  void recordHolder(long producerId, char holderId, EntryBuffer entry) {
    if (holderId != ProducerHolders.NO_HOLDER && versionGate.isActive(V6)) {
      state
          .getProducerHolderPart()
          .recordHolder(producerId, holderId, versionGate, entry.changes());
    }
  }

  private boolean isWithinAllowance(char holderId) {
    long allowanceBytes = account.getEqualPartBytes() * ALLOWANCE_PERCENT / 100;
    return producers.getHolders().isWithinAllowance(holderId, allowanceBytes)
        && account.hasRoom(ProducerTable.PRODUCER_BYTES, 100 + ALLOWANCE_PERCENT);
  }

  /** Returns the bound of the listed aborted transactions, which only save readers a search. */
  int computeMaxAbortedCount() {
    long maxCount = context.config().maxAbortedTransactionCount();
    if (!account.hasRoom(0, ABORTED_RANGE_PERCENT)) {
      long maxBytes = account.getEqualPartBytes() * ABORTED_RANGE_PERCENT / 100 / 2;
      maxCount = Math.min(maxCount, Math.max(1, maxBytes / TransactionTable.ABORTED_RANGE_BYTES));
    }
    return (int) maxCount;
  }

  /** The list may have grown while the pool had room, or before it had this bound. */
  @Since(V4)
  private void trimAbortedRanges() {
    versionGate.requireActive(V4, "trimming aborted transactions");
    int maxCount = computeMaxAbortedCount();
    if (state.getTransactions().getAbortedCount() > maxCount) {
      state.getTransactionPart().limitAbortedRanges(maxCount, appender.getOpenEntry().changes());
    }
  }

  /**
   * Returns the time between the commit of a new producer's first batch and its reply. That slows a
   * loop of short-lived producers, so that others still find room.
   */
  Duration computeFirstReplyDelay(char holderId, long loggedTimeMs) {
    if (isWithinAllowance(holderId)
        || findExpiredProducer(loggedTimeMs) >= 0
        || producers.findOldestActiveProducer(loggedTimeMs - MIN_ACTIVE_MS) >= 0) {
      return Duration.ZERO;
    }
    double excess = Math.clamp((getUsedRatio() - CROWDED_RATIO) / (1 - CROWDED_RATIO), 0, 1);
    return Duration.ofMillis((long) (excess * excess * MAX_REPLY_DELAY_MS));
  }

  /** Returns whether {@link PinnedBatches} may grow without making the table crowded. */
  boolean hasRoomForPinnedBatch() {
    return getUsedRatio() < CROWDED_RATIO / 2;
  }

  /** Shrinks or forgets one producer other than {@code admittedId}, and returns whether it did. */
  private boolean tryFreeMemory(long admittedId, int growthBytes, long loggedTimeMs) {
    boolean hasMemory = hasMemory(growthBytes);
    long shrunkId =
        isTableSmall()
            ? RecordBatch.NO_PRODUCER_ID
            : producers.findOldestActiveProducer(loggedTimeMs - MIN_ACTIVE_MS);
    if (shrunkId < 0 && !hasMemory) {
      long expiredId = findExpiredProducer(loggedTimeMs);
      if (expiredId >= 0 && expiredId != admittedId) {
        part.forgetProducer(expiredId, appender.getOpenEntry().changes());
        state
            .getTransactionPart()
            .forgetProducer(expiredId, () -> appender.getOpenEntry().changes());
        context.metrics().expiredProducers.increment();
        return true;
      }
    }
    if (!hasMemory || producers.getActiveCount() >= context.config().maxProducerCount()) {
      shrunkId = producers.findOldestActiveProducer(Long.MAX_VALUE);
    }
    if (shrunkId >= 0) {
      part.shrinkProducer(shrunkId, appender.getOpenEntry().changes());
    }
    return shrunkId >= 0;
  }

  /** Returns a negative id if no producer may be forgotten. */
  private long findExpiredProducer(long loggedTimeMs) {
    TransactionTable transactions = state.getTransactions();
    long endedId = transactions.findOldestEndedProducer();
    if (endedId >= 0
        && transactions.findOpenTransaction(endedId) == null
        && producers.hasLastWrittenBefore(endedId, loggedTimeMs - TRANSACTIONAL_EXPIRY_MS)) {
      return endedId;
    }
    long idleId =
        producers.findOldestIdleProducer(
            loggedTimeMs - context.config().producerExpiry().toMillis());
    return transactions.findOpenTransaction(idleId) == null ? idleId : RecordBatch.NO_PRODUCER_ID;
  }

  private double getUsedRatio() {
    return account.getSharedOrReservedRatio();
  }

  /**
   * A small table takes no memory from other shards and is not crowded, so shrinking gains nothing.
   */
  private boolean isTableSmall() {
    return producers.getActiveCount() <= MAX_SMALL_TABLE_COUNT
        && producers.getSizeBytes() <= account.getEqualPartBytes() * CROWDED_RATIO / 2;
  }

  private boolean hasMemory(int growthBytes) {
    account.setUsedBytes(state.getProducerBytes());
    return account.hasSharedOrReservedRoom(growthBytes);
  }
}
