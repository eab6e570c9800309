package io.onelog.kafka.produce;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.loop.CoalescingTimer;
import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.cluster.ShardAccess;
import io.onelog.kafka.cluster.ShardResolver;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.server.BatchProducer;
import io.onelog.stream.server.shard.ProduceCallback;
import io.onelog.stream.server.shard.ProduceResult;
import io.onelog.stream.server.shard.ProducedBatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Passes batches to the shards of one shard loop in arrival order.
 *
 * <p>A refused batch costs the client its retry backoff, 100 ms by default, and makes it resend
 * every later batch too. So a batch waits here briefly while its shard is in an election or is not
 * writable, and is then appended, or refused together with the new leader's address.
 */
final class BatchDispatcher {

  private record HeldBatch(ProducedBatch batch, ProduceCallback callback, long deadlineNanos) {}

  private final EventLoop loop;
  private final ProduceConfig config;

  private final ShardResolver shards;
  private final BatchProducer producer;
  private final Counter heldBatchCounter;
  private final CoalescingTimer retryTimer;
  private final Map<ShardId, Deque<HeldBatch>> heldBatchesByShard = new LinkedHashMap<>();
  private final HeldBytes heldBytes;

  /** The dispatchers of a node share {@code heldBytes}. */
  BatchDispatcher(
      ProduceConfig config, ShardResolver shards, BatchProducer producer, HeldBytes heldBytes) {
    Environment environment = shards.getEnvironment();
    this.loop = environment.loop();
    this.config = config;
    this.heldBytes = heldBytes;
    this.shards = shards;
    this.producer = producer;
    this.heldBatchCounter = environment.metrics().counter("onelog.kafka.produce.held.batches");
    this.retryTimer = new CoalescingTimer(loop, config.holdRetryInterval(), this::retryHeldBatches);
  }

  /** As {@link BatchProducer#appendValidated}. */
  void dispatchBatch(ProducedBatch batch, ProduceCallback callback) {
    ShardId shardId = batch.shardId();
    ShardAccess access = resolveShard(shardId);
    if (!heldBatchesByShard.containsKey(shardId) && !shouldWait(access)) {
      appendOrRefuse(access, batch, callback);
    } else if (!heldBytes.tryAddBatch(batch)) {
      callback.onComplete(heldBytes.createRefusal());
    } else {

      long deadlineNanos = loop.getMonotonicNanos() + config.maxHoldTime().toNanos();
      heldBatchesByShard
          .computeIfAbsent(shardId, _ -> new ArrayDeque<>())
          .addLast(new HeldBatch(batch, callback, deadlineNanos));

      heldBatchCounter.increment();
      retryTimer.request();
    }
  }

  ShardResolver getShards() {
    return shards;
  }

  boolean lacksQuorum(ShardId shardId) {
    return resolveShard(shardId) instanceof ShardAccess.Granted granted
        && granted.isFallbackLeader();
  }

  private void retryHeldBatches() {
    long nowNanos = loop.getMonotonicNanos();
    heldBatchesByShard.forEach((shardId, queue) -> retryShard(shardId, queue, nowNanos));
    heldBatchesByShard.values().removeIf(Deque::isEmpty);
    if (loop.getWorkBudget().isExhausted()) {
      loop.executeInNextCycle(this::retryHeldBatches);
    } else if (!heldBatchesByShard.isEmpty()) {
      retryTimer.request();
    }
  }

  private void retryShard(ShardId shardId, Deque<HeldBatch> queue, long nowNanos) {
    while (!queue.isEmpty() && !loop.getWorkBudget().isExhausted()) {
      ShardAccess access = resolveShard(shardId);
      if (nowNanos < queue.getFirst().deadlineNanos() && shouldWait(access)) {
        return;
      }
      HeldBatch held = queue.removeFirst();
      heldBytes.removeBatch(held.batch());
      appendOrRefuse(access, held.batch(), held.callback());
    }
  }

  private ShardAccess resolveShard(ShardId shardId) {
    return shards.resolveShard(shardId, ShardResolver.NO_EPOCH);
  }

  private boolean shouldWait(ShardAccess access) {
    return switch (access) {
      case ShardAccess.Granted granted ->
          !granted.isFallbackLeader() && !granted.replica().isWritable();
      case ShardAccess.Denied denied -> denied.isElectionPending();
    };
  }

  private void appendOrRefuse(ShardAccess access, ProducedBatch batch, ProduceCallback callback) {
    if (access instanceof ShardAccess.Granted granted && !granted.isFallbackLeader()) {
      if (batch.error() != null && shards.getCluster().mayLackStream()) {
        callback.onComplete(
            ProduceResult.createFailure(
                ProduceError.NOT_ENOUGH_REPLICAS,
                "the batch is invalid by topic settings that may be outdated: "
                    + batch.error().getMessage()));
      } else {
        producer.appendValidated(batch, callback);
      }
    } else {
      // This code, unlike NOT_ENOUGH_REPLICAS, sends the client to look for a majority.
      callback.onComplete(
          ProduceResult.createFailure(
              ProduceError.NOT_LEADER_OR_FOLLOWER,
              access instanceof ShardAccess.Granted
                  ? "the partition has fewer than 2 reachable in-sync replicas"
                  : null));
    }
  }
}
