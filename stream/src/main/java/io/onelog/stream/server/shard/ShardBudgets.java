package io.onelog.stream.server.shard;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.capacity.HeapShare;
import io.onelog.metadata.capacity.StateBudget;
import io.onelog.metadata.capacity.StateBudget.Account;
import io.onelog.stream.protocol.TransactionCheck;
import java.util.HashMap;
import java.util.Map;

/** The memory budgets of the state of a loop's stream shards. */
final class ShardBudgets {
  private static final long MAX_LOOKUP_BYTES = 4 << 20;
  private static final long MAX_HELD_BYTES = 16 << 20;

  /** A coordinator whose batches exceed this multiple of the free bytes gets no more. */
  private static final int MAX_COORDINATOR_BYTES_PER_FREE_BYTE = 3;

  private final StateBudget retainedMessages;
  private final StateBudget producers;
  private final StateBudget packetIds;
  private final StateBudget clientFences;
  private final Map<ShardId, Long> heldBytesByCoordinator = new HashMap<>();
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
   * The more a coordinator holds, the more it must leave free, so an unavailable one blocks no
   * other.
   */
  boolean tryReserveHeldBytes(ProducedBatch batch) {
    long sizeBytes = measureBatch(batch);
    ShardId coordinatorId = findCoordinatorId(batch);
    long freeBytes = Math.max(0, MAX_HELD_BYTES - heldBytes - sizeBytes);
    if (heldBytes >= MAX_HELD_BYTES
        || heldBytesByCoordinator.getOrDefault(coordinatorId, 0L)
            > MAX_COORDINATOR_BYTES_PER_FREE_BYTE * freeBytes) {
      return false;
    }
    heldBytes += sizeBytes;
    heldBytesByCoordinator.merge(coordinatorId, sizeBytes, Long::sum);
    return true;
  }

  void releaseHeldBytes(ProducedBatch batch) {
    long sizeBytes = measureBatch(batch);
    heldBytes -= sizeBytes;
    heldBytesByCoordinator.computeIfPresent(
        findCoordinatorId(batch), (_, bytes) -> bytes == sizeBytes ? null : bytes - sizeBytes);
  }

  /** Returns the batch's own shard if its image predates the coordinators. */
  private static ShardId findCoordinatorId(ProducedBatch batch) {
    String transactionalId = requireNonNull(batch.transaction()).transactionalId();
    return requireNonNullElse(
        TransactionCheck.findCoordinatorShard(batch.image(), transactionalId), batch.shardId());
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
