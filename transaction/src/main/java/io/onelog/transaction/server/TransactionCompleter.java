package io.onelog.transaction.server;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.metadata.Command;
import io.onelog.metadata.GroupInfo;
import io.onelog.replication.Replica;
import io.onelog.replication.ResultCallback;
import io.onelog.stream.protocol.TransactionCheck;
import io.onelog.stream.protocol.TransactionMarker;
import io.onelog.transaction.protocol.Transaction;
import io.onelog.transaction.protocol.TransactionalId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;

/**
 * Completes the decided transactions of one leadership, and holds the operations that must wait for
 * that. A held operation spares its client the backoff after CONCURRENT_TRANSACTIONS.
 */
final class TransactionCompleter {
  private static final Duration MAX_HOLD_TIME = Duration.ofSeconds(1);
  private static final int MAX_HELD_COUNT = 16_384;

  private record HeldOperation(long deadlineNanos, ResultCallback callback) {}

  private final CoordinatorContext context;
  private final ShardId shardId;
  private final int leaderEpoch;
  private final IdTable table;
  private final CoordinatorLog log;
  private final Map<String, Queue<HeldOperation>> heldByName = new TreeMap<>();
  private int heldCount;

  TransactionCompleter(
      CoordinatorContext context, Replica replica, IdTable table, CoordinatorLog log) {
    this.context = context;
    this.shardId = replica.getShardId();
    this.leaderEpoch = replica.getLeaderEpoch();
    this.table = table;
    this.log = log;
  }

  Transitions createTransitions() {
    return new Transitions(leaderEpoch, context.getLoop().getClock().getElapsedMillis());
  }

  Command.TransactionOrigin createOrigin(String name, long transactionNumber) {
    return new Command.TransactionOrigin(name, transactionNumber, shardId, leaderEpoch);
  }

  /** Continues what earlier leaders have left. The whole log is committed. */
  void recoverTransactions() {
    for (GroupInfo group : context.metadata().getGroups().getGroups()) {
      group
          .stagedOffsets()
          .forEach(
              (name, staged) -> recoverOffsets(group.groupId(), name, staged.transactionNumber()));
    }
    table.listActiveIds().stream()
        .filter(id -> id.getState().isCompleting())
        .forEach(this::startCompletion);
  }

  /**
   * Offsets are staged while the entry that adds their group is replicated, so that may be lost.
   */
  private void recoverOffsets(String groupId, String name, long transactionNumber) {
    if (!shardId.equals(
        TransactionCheck.findCoordinatorShard(context.metadata().getMetadata(), name))) {
      return;
    }
    TransactionalId id = table.getId(name);
    if (id == null || id.transaction().number() != transactionNumber) {
      completeOffsets(groupId, createOrigin(name, transactionNumber), false, () -> {});
    } else if (id.getState().isActive()) {
      log.putId(
          id.withTransaction(
              id.transaction().withParticipants(List.of(), List.of(groupId)), id.updatedAtMs()));
    } else {
      completeOffsets(
          groupId, createOrigin(name, transactionNumber), id.getState().isCommit(), () -> {});
    }
  }

  /** Sends the decision in {@code id} to its participants, once it is committed. */
  void startCompletion(TransactionalId id) {
    log.awaitCommit(
        isCommitted -> {
          if (isCommitted) {
            sendDecision(id);
          }
        });
  }

  private void sendDecision(TransactionalId id) {
    Transaction transaction = id.transaction();
    boolean isCommit = id.getState().isCommit();
    int[] pendingCount = {1 + transaction.shardIds().size() + transaction.groupIds().size()};
    Runnable onConfirmed =
        () -> {
          if (--pendingCount[0] == 0 && log.isOpen()) {
            finishCompletion(id.name());
          }
        };
    for (ShardId participant : transaction.shardIds()) {
      TransactionMarker marker =
          new TransactionMarker(
              participant,
              id.marker().producerId(),
              id.marker().epoch(),
              transaction.number(),
              leaderEpoch,
              isCommit);
      context.decisions().writeMarker(marker, log::isOpen, onConfirmed);
    }
    for (String groupId : transaction.groupIds()) {
      completeOffsets(
          groupId, createOrigin(id.name(), transaction.number()), isCommit, onConfirmed);
    }
    context.getLoop().execute(onConfirmed);
  }

  private void completeOffsets(
      String groupId, Command.TransactionOrigin origin, boolean isCommit, Runnable onConfirmed) {
    context
        .decisions()
        .completeOffsets(
            new Command.CompleteStagedOffsets(groupId, origin, isCommit), log::isOpen, onConfirmed);
  }

  private void finishCompletion(String name) {
    // If this row is lost, the next leader repeats the decision.
    log.putIdLazily(createTransitions().completeTransaction(requireNonNull(table.getId(name))));
    Queue<HeldOperation> held = heldByName.remove(name);
    if (held != null) {
      heldCount -= held.size();
      held.forEach(operation -> operation.callback().onResult(true));
    }
  }

  /** Tells {@code callback} whether the transaction of {@code name} has completed in time. */
  void awaitCompletion(String name, ResultCallback callback) {
    if (heldCount >= MAX_HELD_COUNT) {
      callback.onResult(false);
      return;
    }
    heldCount++;
    long deadlineNanos = context.getLoop().getMonotonicNanos() + MAX_HOLD_TIME.toNanos();
    heldByName
        .computeIfAbsent(name, _ -> new ArrayDeque<>())
        .add(new HeldOperation(deadlineNanos, callback));
  }

  /** Fails the held operations whose deadline is at most {@code nowNanos}. */
  void expireOperations(long nowNanos) {
    for (Queue<HeldOperation> held : heldByName.values()) {
      while (!held.isEmpty() && held.element().deadlineNanos() <= nowNanos) {
        heldCount--;
        held.remove().callback().onResult(false);
      }
    }
    heldByName.values().removeIf(Queue::isEmpty);
  }
}
