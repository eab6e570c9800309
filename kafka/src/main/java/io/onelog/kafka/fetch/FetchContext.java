package io.onelog.kafka.fetch;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.cluster.ShardResolver;
import io.onelog.kafka.protocol.ErrorCounter;

/** What the Fetch requests of a node share. */
record FetchContext(
    EventLoop loop,
    FetchConfig config,
    ClusterView cluster,
    ShardResolver shards,
    LogEndConfirmations confirmations,
    FetchWaiters waiters,
    ColdFetchQueue coldFetches,
    ErrorCounter errors,
    Counter cachedBytes,
    Counter coldBytes) {}
