package io.onelog.stream.server;

import io.onelog.core.ShardId;
import io.onelog.stream.server.shard.ProduceCallback;
import java.nio.ByteBuffer;

/** Appends batches from Kafka producers to the shards that this node leads. */
@FunctionalInterface
public interface BatchProducer {
  /**
   * Validates, deduplicates and appends the remaining bytes of {@code batch}, which are borrowed
   * and must be exactly one v2 batch. {@code callback} runs when the batch is committed or
   * leadership is lost, with no timeout. It runs during this call for a refusal or a committed
   * duplicate.
   */
  void produce(ShardId shard, ByteBuffer batch, ProduceCallback callback);
}
