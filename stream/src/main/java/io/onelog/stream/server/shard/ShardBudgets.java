package io.onelog.stream.server.shard;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.capacity.HeapShare;
import io.onelog.metadata.capacity.StateBudget;
import io.onelog.metadata.capacity.StateBudget.Account;

/** The memory budgets of the state of a loop's stream shards. */
final class ShardBudgets {
  private static final long MAX_LOOKUP_BYTES = 4 << 20;
  private static final long MAX_HELD_BYTES = 16 << 20;

  private final StateBudget retainedMessages;
  private final StateBudget producers;
  private final StateBudget packetIds;
  private final StateBudget clientFences;
  private long lookupBytes;
  private long heldBytes;

  /** The accounts of one replica. */
  record Accounts(
      Account retainedMessages, Account producers, Account packetIds, Account clientFences) {
    void close() {
      retainedMessages.close();
      producers.close();
      packetIds.close();
      clientFences.close();
    }
  }

  ShardBudgets(MetadataView view, Environment environment) {
    retainedMessages = createBudget(HeapShare.RETAINED_MESSAGES, view, environment);
    producers = createBudget(HeapShare.PRODUCERS, view, environment);
    packetIds = createBudget(HeapShare.PACKET_IDS, view, environment);
    clientFences = createBudget(HeapShare.CLIENT_FENCES, view, environment);
  }

  Accounts openAccounts(ShardId shardId) {
    return new Accounts(
        retainedMessages.openAccount(shardId),
        producers.openAccount(shardId),
        packetIds.openAccount(shardId),
        clientFences.openAccount(shardId));
  }

  /** Reserves memory for a batch that waits for the log. One reservation may exceed the limit. */
  boolean tryReserveLookupBytes(long sizeBytes) {
    if (lookupBytes >= MAX_LOOKUP_BYTES) {
      return false;
    }
    lookupBytes += sizeBytes;
    return true;
  }

  void releaseLookupBytes(long sizeBytes) {
    lookupBytes -= sizeBytes;
  }

  /**
   * As {@link #tryReserveLookupBytes}, for a batch that waits for its transaction's coordinator.
   */
  boolean tryReserveHeldBytes(ProducedBatch batch) {
    if (heldBytes >= MAX_HELD_BYTES) {
      return false;
    }
    heldBytes += measureBatch(batch);
    return true;
  }

  void releaseHeldBytes(ProducedBatch batch) {
    heldBytes -= measureBatch(batch);
  }

  @SuppressWarnings("ReferenceEquality") // A batch that needs no conversion has one buffer.
  private static long measureBatch(ProducedBatch batch) {
    return batch.measureIdBytes()
        + batch.sent().capacity()
        + (batch.converted() == batch.sent() ? 0L : batch.converted().capacity());
  }

  private static StateBudget createBudget(
      HeapShare share, MetadataView view, Environment environment) {
    return new StateBudget(share, stream -> !stream.isInternal(), view, environment);
  }
}
