package io.onelog.kafka.fetch;

import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.cluster.ShardResolver;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What the fetches of one shard loop share.
 *
 * @param queuedBytes the size of the copied records that their I/O loops have yet to take
 * @param maxQueuedBytes above it, reads wait for the I/O loops
 */
record ShardReader(
    EventLoop loop,
    ShardResolver shards,
    LogEndConfirmations confirmations,
    FetchWaiters waiters,
    SharedReads sharedReads,
    ParentWaits parentWaits,
    AtomicLong queuedBytes,
    long maxQueuedBytes) {
  private static final int MAX_QUEUED_BYTES = 16 << 20;

  static ShardReader create(ShardResolver shards, FetchConfig config, long maxBufferedBytes) {
    EventLoop loop = shards.getEnvironment().loop();
    FetchWaiters waiters = new FetchWaiters();
    shards.getReplicas().addCommitListener(waiters::wakeCommitted);
    // Deferred until the replicas have seen the same image.
    shards.getCluster().getClient().addListener(_ -> loop.execute(waiters::wakeAll));
    LeaderQueries leaderQueries = new LeaderQueries(shards);
    return new ShardReader(
        loop,
        shards,
        new LogEndConfirmations(loop, leaderQueries),
        waiters,
        new SharedReads(loop),
        new ParentWaits(shards.getCluster(), leaderQueries, waiters, config.parentCommitTimeout()),
        new AtomicLong(),
        Math.min(MAX_QUEUED_BYTES, maxBufferedBytes));
  }
}
