package io.onelog.kafka.produce;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.loop.WorkBudget;
import io.onelog.kafka.compression.KafkaCompressor;
import io.onelog.kafka.compression.StrictDecompressor;
import io.onelog.kafka.protocol.RequestScheduler;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.stream.record.BatchConverter;
import io.onelog.stream.record.Compression;
import io.onelog.stream.record.Compressor;
import io.onelog.stream.record.Decompressor;
import io.onelog.stream.record.InvalidBatchException;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.record.RecordBatch;
import io.onelog.stream.server.BatchProducer;
import io.onelog.stream.server.shard.ProducedBatch;
import io.onelog.stream.server.shard.ProducedBatchValidator;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Validates the batches of one I/O loop: those that take less than about a millisecond on the loop,
 * and the others on a worker thread.
 */
final class BatchValidation {
  private static final int MAX_INLINE_BYTES = 256 << 10;
  private static final int MAX_INLINE_COMPRESSED_BYTES = 64 << 10;

  /** For a batch that its stream converts. The slowest codec, gzip, compresses about 30 MB/s. */
  private static final int MAX_INLINE_CONVERTED_BYTES = 32 << 10;

  private final EventLoop loop;

  private final ProducedBatchValidator inlineValidator;
  private final ProducedBatchValidator inlineConverter;
  private final ValidationQueue workerQueue;
  private final ExpensiveBatches expensiveBatches;

  BatchValidation(
      EventLoop loop, Executor workers, BatchProducer producer, ExpensiveBatches expensiveBatches) {
    this.loop = loop;
    this.expensiveBatches = expensiveBatches;
    Decompressor decompressor = new StrictDecompressor();
    Compressor compressor = new KafkaCompressor();
    inlineValidator = producer.createValidator(decompressor, compressor, MAX_INLINE_BYTES);
    inlineConverter =
        producer.createValidator(decompressor, compressor, MAX_INLINE_CONVERTED_BYTES);
    int maxWorkerBytes = RequestScheduler.MIN_EXPENSIVE_UNITS * WorkBudget.BYTES_PER_UNIT;
    workerQueue =
        new ValidationQueue(
            loop,
            workers,
            producer.createValidator(new StrictDecompressor(), compressor, maxWorkerBytes),
            (_, _) -> Duration.ZERO);
  }

  /** Returns null if {@code sent} is too expensive for the loop. */
  @Nullable ProducedBatch validateInline(ClusterMetadata image, ShardId shardId, ByteBuffer sent) {
    boolean isCompressed = false;
    boolean isConverted = false;
    try {
      isCompressed =
          new RecordBatch().wrap(sent, sent.position()).getCompression() != Compression.NONE;
      isConverted =
          BatchConverter.changesCodec(
              sent, requireNonNull(image.getStream(shardId.streamId())).config().batches());
    } catch (InvalidBatchException _) {
      // The validator refuses the header with the same error.
    }
    int maxSentBytes = isCompressed ? MAX_INLINE_COMPRESSED_BYTES : MAX_INLINE_BYTES;
    if (sent.remaining() > (isConverted ? MAX_INLINE_CONVERTED_BYTES : maxSentBytes)) {
      return null;
    }
    ProducedBatch batch =
        (isConverted ? inlineConverter : inlineValidator).validateBatch(image, shardId, sent);
    loop.getWorkBudget().charge(batch.workUnits());
    if (isConverted) {
      loop.getWorkBudget().exhaust();
    }
    return isCompressed && isTooLarge(batch) ? null : batch;
  }

  /** Runs {@code job} on a worker thread, and its callback on the loop. */
  void validateOnWorker(ValidationQueue.Job job) {
    Consumer<@Nullable ProducedBatch> callback =
        batch -> {
          // A batch that has exceeded the validator's limit has also reached these units.
          if (batch != null && batch.workUnits() >= RequestScheduler.MIN_EXPENSIVE_UNITS) {
            expensiveBatches.addJob(loop, job);
          } else {
            job.callback().accept(batch);
          }
        };
    workerQueue.addJob(new ValidationQueue.Job(job.image(), job.write(), callback));
  }

  private static boolean isTooLarge(ProducedBatch batch) {
    InvalidBatchException error = batch.error();
    return error != null && error.getError() == ProduceError.MESSAGE_TOO_LARGE;
  }
}
