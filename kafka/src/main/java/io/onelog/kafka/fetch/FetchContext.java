package io.onelog.kafka.fetch;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.loop.PacedQueue;
import io.onelog.kafka.cluster.ShardLoops;
import io.onelog.kafka.cluster.TopicDirectory;
import io.onelog.kafka.protocol.ErrorCounter;

/** What the Fetch requests of one I/O loop share. */
record FetchContext(
    EventLoop loop,
    FetchConfig config,
    TopicDirectory directory,
    ShardLoops<ShardReader> readers,
    ColdFetchQueue coldFetches,
    PacedQueue pacedResponses,
    ErrorCounter errors,
    Counter cachedBytes,
    Counter coldBytes) {}
