package io.onelog.session.server.routing;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.loop.BudgetedJob;
import io.onelog.core.loop.CoalescingTimer;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.ShardInfo;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.protocol.TransactionQuery;
import io.onelog.transport.Messenger;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * Lets a shard loop's sessions wait for the end of the transactions whose records they refer to,
 * with one {@link TransactionQuery} per stream shard.
 */
public final class TransactionWatcher {
  private static final long RESEND_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  /** Bounds the queries that the start of many transactions causes. */
  private static final Duration MIN_QUERY_INTERVAL = Duration.ofMillis(2);

  private record Waiter(BooleanSupplier isNeeded, Runnable callback) {}

  /** An open transaction, and those of its records that were read. */
  private static final class Transaction {
    final Set<Long> recordOffsets = new HashSet<>();
    final List<Waiter> waiters = new ArrayList<>();
    int purgeThreshold;
  }

  private static final class Source {
    final Map<Long, Transaction> transactionsByFirstOffset = new TreeMap<>();
    final Map<Long, Transaction> transactionsByRecordOffset = new HashMap<>();
    boolean isChanged;
    long resendNanos;
    int leaderId;
  }

  private final EventLoop loop;
  private final Messenger messenger;
  private final MetadataView metadataView;
  private final CoalescingTimer queryTimer;
  private final BudgetedJob resumeJob;
  private final Map<ShardId, Source> sources = new TreeMap<>();
  private final Queue<Waiter> dueWaiters = new ArrayDeque<>();

  TransactionWatcher(EventLoop loop, Messenger messenger, MetadataView metadataView) {
    this.loop = loop;
    this.messenger = messenger;
    this.metadataView = metadataView;
    queryTimer = new CoalescingTimer(loop, MIN_QUERY_INTERVAL, this::sendDueQueries);
    resumeJob = new BudgetedJob(loop, this::resumeNextWaiter);
    messenger.register(
        TransactionQuery.Reply.class,
        (_, reply) -> endTransactions(reply.source(), reply.firstOffsets()));
  }

  /**
   * Runs {@code callback} once the transaction of the undecided {@code message} has ended or its
   * stream is deleted. It never runs during this call, nor once {@code isNeeded} is false.
   */
  public void awaitOutcome(
      ShardId shardId, SourceMessage message, BooleanSupplier isNeeded, Runnable callback) {
    Source source = sources.computeIfAbsent(shardId, _ -> new Source());
    Transaction transaction =
        source.transactionsByFirstOffset.computeIfAbsent(
            requireNonNull(message.uncommitted()).transactionOffset(),
            _ -> {
              source.isChanged = true;
              queryTimer.request();
              return new Transaction();
            });
    transaction.recordOffsets.add(message.offset());
    source.transactionsByRecordOffset.put(message.offset(), transaction);
    addWaiter(transaction, new Waiter(isNeeded, callback));
  }

  /**
   * As {@link #awaitOutcome}, if another session already waits for the record at {@code offset}, so
   * that the receivers of a broadcast need not read it. Returns whether one does.
   */
  public boolean tryAwaitOutcome(
      ShardId shardId, long offset, BooleanSupplier isNeeded, Runnable callback) {
    Source source = sources.get(shardId);
    Transaction transaction = source == null ? null : source.transactionsByRecordOffset.get(offset);
    if (transaction != null) {
      addWaiter(transaction, new Waiter(isNeeded, callback));
    }
    return transaction != null;
  }

  void sendDueQueries() {
    if (!sources.isEmpty()) {
      new TreeMap<>(sources).forEach(this::sendQueryIfDue);
    }
  }

  /** Each reconnect of a waiting device adds a waiter. */
  private static void addWaiter(Transaction transaction, Waiter waiter) {
    if (transaction.waiters.size() > transaction.purgeThreshold) {
      transaction.waiters.removeIf(earlier -> !earlier.isNeeded().getAsBoolean());
      transaction.purgeThreshold = 2 * transaction.waiters.size();
    }
    transaction.waiters.add(waiter);
  }

  private void sendQueryIfDue(ShardId shardId, Source source) {
    ShardInfo shard = metadataView.getMetadata().getShard(shardId);
    long nowNanos = loop.getMonotonicNanos();
    if (metadataView.getMetadata().isStreamDeleted(shardId.streamId())) {
      endTransactions(shardId, listFirstOffsets(source));
    } else if (shard != null && (source.isChanged || shard.leaderId() != source.leaderId)) {
      source.isChanged = false;
      source.leaderId = shard.leaderId();
      source.resendNanos = nowNanos + RESEND_TIMEOUT_NANOS;
      if (shard.hasLeader()) {
        sendQuery(shard.leaderId(), shardId, source);
      }
    } else if (shard != null && nowNanos - source.resendNanos >= 0) {
      // A follower may know the outcome while the leader is unreachable.
      source.resendNanos = nowNanos + RESEND_TIMEOUT_NANOS;
      shard.replicas().forEach(nodeId -> sendQuery(nodeId, shardId, source));
    }
  }

  private void sendQuery(int nodeId, ShardId shardId, Source source) {
    messenger.send(
        messenger.getShardEndpoint(nodeId, shardId),
        new TransactionQuery(shardId, listFirstOffsets(source)));
  }

  private static long[] listFirstOffsets(Source source) {
    return source.transactionsByFirstOffset.keySet().stream().mapToLong(Long::longValue).toArray();
  }

  private void endTransactions(ShardId shardId, long[] firstOffsets) {
    Source source = sources.get(shardId);
    if (source == null) {
      return;
    }
    for (long firstOffset : firstOffsets) {
      Transaction ended = source.transactionsByFirstOffset.remove(firstOffset);
      if (ended != null) {
        ended.recordOffsets.forEach(source.transactionsByRecordOffset::remove);
        dueWaiters.addAll(ended.waiters);
      }
    }
    if (source.transactionsByFirstOffset.isEmpty()) {
      sources.remove(shardId);
    } else {
      source.isChanged = true;
      queryTimer.request();
    }
    resumeJob.scheduleSteps();
  }

  private boolean resumeNextWaiter() {
    Waiter waiter = dueWaiters.poll();
    if (waiter != null && waiter.isNeeded().getAsBoolean()) {
      waiter.callback().run();
    }
    return waiter != null;
  }
}
