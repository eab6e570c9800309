package io.onelog.stream.server.shard;

import io.micrometer.core.instrument.MeterRegistry;
import io.onelog.core.ShardId;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.capacity.HeapShare;
import io.onelog.metadata.capacity.StateBudget;
import io.onelog.metadata.capacity.StateBudget.Account;

/** The memory budgets of the state of a node's stream shards. */
final class ShardBudgets {
  private final StateBudget retainedMessages;
  private final StateBudget producers;
  private final StateBudget packetIds;
  private final StateBudget clientFences;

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

  ShardBudgets(MetadataView view, MeterRegistry metrics) {
    retainedMessages = createBudget(HeapShare.RETAINED_MESSAGES, view, metrics);
    producers = createBudget(HeapShare.PRODUCERS, view, metrics);
    packetIds = createBudget(HeapShare.PACKET_IDS, view, metrics);
    clientFences = createBudget(HeapShare.CLIENT_FENCES, view, metrics);
  }

  Accounts openAccounts(ShardId shardId) {
    return new Accounts(
        retainedMessages.openAccount(shardId),
        producers.openAccount(shardId),
        packetIds.openAccount(shardId),
        clientFences.openAccount(shardId));
  }

  private static StateBudget createBudget(
      HeapShare share, MetadataView view, MeterRegistry metrics) {
    return new StateBudget(share, stream -> !stream.isInternal(), view, metrics);
  }
}
