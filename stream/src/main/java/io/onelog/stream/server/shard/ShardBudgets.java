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

  private final StateBudget retainedMessages;
  private final StateBudget producers;
  private final StateBudget packetIds;
  private final StateBudget clientFences;
  private long lookupBytes;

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

  private static StateBudget createBudget(
      HeapShare share, MetadataView view, Environment environment) {
    return new StateBudget(share, stream -> !stream.isInternal(), view, environment);
  }
}
