package io.onelog.stream.server;

import io.onelog.core.ShardId;
import io.onelog.stream.record.Compressor;
import io.onelog.stream.record.Decompressor;
import io.onelog.stream.server.shard.ProduceCallback;
import io.onelog.stream.server.shard.ProducedBatch;
import io.onelog.stream.server.shard.ProducedBatchValidator;
import java.nio.ByteBuffer;

/** Appends batches from Kafka producers to the shards that this node leads. */
public interface BatchProducer {
  /**
   * Validates, deduplicates and appends the remaining bytes of {@code batch}, which are borrowed
   * and must be exactly one v2 batch. {@code callback} runs when the batch is committed or
   * leadership is lost, with no timeout. It runs during this call for a refusal or a committed
   * duplicate.
   */
  void produce(ShardId shard, ByteBuffer batch, ProduceCallback callback);

  /**
   * As {@link #produce}, for a publish that expires from the timestamp that a node has given it.
   */
  void appendPublish(ShardId shard, ByteBuffer batch, ProduceCallback callback);

  /** As {@link #produce}, for a batch that has passed through a validator. */
  void appendValidated(ProducedBatch batch, ProduceCallback callback);

  /**
   * Creates a validator with the shards' limits, and may be called on any loop.
   *
   * @param maxDecompressedBytes lowers the shards' limit, and so bounds the work of one validation
   */
  ProducedBatchValidator createValidator(
      Decompressor decompressor, Compressor compressor, int maxDecompressedBytes);
}
