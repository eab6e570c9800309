package io.onelog.kafka.produce;

/** The write path of one shard loop. */
record ShardWriter(
    BatchDispatcher dispatcher, BatchForwarder forwarder, ForwardedBatchReceiver receiver) {}
