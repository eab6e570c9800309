package io.onelog.kafka.produce;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.loop.CoalescingTimer;
import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.cluster.ShardAccess;
import io.onelog.kafka.cluster.ShardResolver;
import io.onelog.metadata.StreamInfo;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.server.BatchProducer;
import io.onelog.stream.server.shard.ProduceCallback;
import io.onelog.stream.server.shard.ProduceResult;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Passes batches to their shards in arrival order.
 *
 * <p>A refused batch costs the client its retry backoff, 100 ms by default, and makes it resend
 * every later batch too. So a batch waits here briefly while its shard is in an election or is not
 * writable, and is then appended, or refused together with the new leader's address.
 */
final class BatchDispatcher {
  /** The memory that a waiting batch takes besides its bytes, rounded up. */
  private static final int HELD_BATCH_OVERHEAD_BYTES = 256;

  private record HeldBatch(ByteBuffer batch, ProduceCallback callback, long deadlineNanos) {}

  private final EventLoop loop;
  private final ProduceConfig config;
  private final ClusterView cluster;
  private final ShardResolver shards;
  private final BatchProducer producer;
  private final Counter heldBatchCounter;
  private final CoalescingTimer retryTimer;
  private final Map<ShardId, Deque<HeldBatch>> heldBatchesByShard = new LinkedHashMap<>();
  private long heldBytes;

  BatchDispatcher(
      Environment environment,
      ProduceConfig config,
      ClusterView cluster,
      ShardResolver shards,
      BatchProducer producer) {
    this.loop = environment.loop();
    this.config = config;
    this.cluster = cluster;
    this.shards = shards;
    this.producer = producer;
    this.heldBatchCounter = environment.metrics().counter("onelog.kafka.produce.held.batches");
    this.retryTimer = new CoalescingTimer(loop, config.holdRetryInterval(), this::retryHeldBatches);
  }

  /** As {@link BatchProducer#produce}. */
  void dispatchBatch(ShardId shardId, ByteBuffer batch, ProduceCallback callback) {
    ShardAccess access = resolveShard(shardId);
    if (!heldBatchesByShard.containsKey(shardId) && !shouldWait(access)) {
      appendOrRefuse(shardId, access, batch, callback);
    } else if (heldBytes + getHeldSize(batch) > config.maxHeldBytes()) {
      callback.onComplete(
          ProduceResult.createFailure(
              ProduceError.NOT_ENOUGH_REPLICAS,
              "the batches that wait for their shards exceed maxHeldBytes="
                  + config.maxHeldBytes()));
    } else {
      ByteBuffer copy = copyBatch(batch);
      long deadlineNanos = loop.getMonotonicNanos() + config.maxHoldTime().toNanos();
      heldBatchesByShard
          .computeIfAbsent(shardId, _ -> new ArrayDeque<>())
          .addLast(new HeldBatch(copy, callback, deadlineNanos));
      heldBytes += getHeldSize(copy);
      heldBatchCounter.increment();
      retryTimer.request();
    }
  }

  static ByteBuffer copyBatch(ByteBuffer batch) {
    return ByteBuffer.allocate(batch.remaining()).put(batch.duplicate()).flip();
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
      if (shouldWait(access) && nowNanos < queue.getFirst().deadlineNanos()) {
        return;
      }
      HeldBatch held = queue.removeFirst();
      heldBytes -= getHeldSize(held.batch());
      appendOrRefuse(shardId, access, held.batch(), held.callback());
    }
  }

  private ShardAccess resolveShard(ShardId shardId) {
    StreamInfo stream = cluster.getMetadata().getStream(shardId.streamId());
    return shards.resolveShard(stream, shardId.index(), ShardResolver.NO_EPOCH);
  }

  private static boolean shouldWait(ShardAccess access) {
    return switch (access) {
      case ShardAccess.Granted granted ->
          !granted.isFallbackLeader() && !granted.replica().isWritable();
      case ShardAccess.Denied denied -> denied.isElectionPending();
    };
  }

  private void appendOrRefuse(
      ShardId shardId, ShardAccess access, ByteBuffer batch, ProduceCallback callback) {
    if (access instanceof ShardAccess.Granted granted && !granted.isFallbackLeader()) {
      producer.produce(shardId, batch, callback);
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

  private static long getHeldSize(ByteBuffer batch) {
    return (long) batch.remaining() + HELD_BATCH_OVERHEAD_BYTES;
  }
}
