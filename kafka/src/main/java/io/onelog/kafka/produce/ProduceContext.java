package io.onelog.kafka.produce;

import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.cluster.ShardLoops;
import io.onelog.kafka.cluster.TopicDirectory;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What the Produce requests of one I/O loop share.
 *
 * @param queuedBytes the size of the node's batches that their shard loops have yet to take
 */
record ProduceContext(
    EventLoop loop,
    TopicDirectory directory,
    BatchValidation validation,
    ShardLoops<ShardWriter> writers,
    AtomicLong queuedBytes,
    HeldBytes heldBytes,
    OpenBatchCounter openBatches) {}
