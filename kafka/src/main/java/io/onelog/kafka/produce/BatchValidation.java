package io.onelog.kafka.produce;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.KafkaCompressor;
import io.onelog.kafka.KafkaDecompressor;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.kafka.protocol.RequestScheduler;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.stream.record.BatchConverter;
import io.onelog.stream.record.BatchCost;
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
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Validates the batches of one I/O loop: those that take less than about a millisecond on the loop,
 * and the others on a worker thread, one at a time in arrival order.
 */
final class BatchValidation {
  private static final int MAX_INLINE_BYTES = 256 << 10;
  private static final int MAX_INLINE_COMPRESSED_BYTES = 64 << 10;

  /** For a batch that its stream converts. The slowest codec, gzip, compresses about 30 MB/s. */
  private static final int MAX_INLINE_CONVERTED_BYTES = 32 << 10;

  private final EventLoop loop;
  private final Executor workers;
  private final ProducedBatchValidator inlineValidator;
  private final ProducedBatchValidator inlineConverter;
  private final Decompressor workerDecompressor = new KafkaDecompressor();
  private final ProducedBatchValidator workerValidator;

  /** The first job is running. A connection has at most one job. */
  private final Queue<Runnable> jobs = new ArrayDeque<>();

  BatchValidation(EventLoop loop, Executor workers, BatchProducer producer) {
    this.loop = loop;
    this.workers = workers;
    Decompressor decompressor = new KafkaDecompressor();
    Compressor compressor = new KafkaCompressor();
    inlineValidator = producer.createValidator(decompressor, compressor, MAX_INLINE_BYTES);
    inlineConverter =
        producer.createValidator(decompressor, compressor, MAX_INLINE_CONVERTED_BYTES);
    workerValidator = producer.createValidator(workerDecompressor, compressor, Integer.MAX_VALUE);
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
    InvalidBatchException error = batch.error();
    return isCompressed && error != null && error.getError() == ProduceError.MESSAGE_TOO_LARGE
        ? null
        : batch;
  }

  /**
   * Validates the batch of {@code write} on a worker thread, and runs {@code callback} on the loop.
   *
   * @param callback gets null if the connection has been closed, or if the batch is expensive and
   *     must first wait for its turn
   */
  void validateOnWorker(
      KafkaRequest request,
      ClusterMetadata image,
      PartitionWrite write,
      boolean hasExpensiveTurn,
      Consumer<@Nullable ProducedBatch> callback) {
    jobs.add(
        () -> {
          RequestScheduler scheduler = request.getScheduler();
          ByteBuffer sent = write.getBytes();
          boolean isClosed = request.isClosed();
          // The estimate decompresses a part of the batch, so it is made only after expensive work.
          boolean mustBeCheap = !hasExpensiveTurn && scheduler.isPacingExpensiveWork();
          FutureTask<@Nullable ProducedBatch> task =
              new FutureTask<>(
                  () ->
                      isClosed
                              || (mustBeCheap
                                  && BatchCost.reachesUnits(
                                      sent,
                                      workerDecompressor,
                                      RequestScheduler.MIN_EXPENSIVE_UNITS))
                          ? null
                          : workerValidator.validateBatch(image, write.getShardId(), sent));
          workers.execute(
              () -> {
                task.run();
                loop.execute(() -> completeJob(scheduler, task, callback));
              });
        });
    if (jobs.size() == 1) {
      jobs.element().run();
    }
  }

  private void completeJob(
      RequestScheduler scheduler,
      FutureTask<@Nullable ProducedBatch> task,
      Consumer<@Nullable ProducedBatch> callback) {
    if (task.state() == Future.State.FAILED) {
      throw new IllegalStateException("the validation of a batch failed", task.exceptionNow());
    }
    ProducedBatch batch = task.resultNow();
    if (batch != null) {
      scheduler.recordWork(batch.workUnits(), batch.sent().remaining());
    }
    jobs.remove();
    if (!jobs.isEmpty()) {
      jobs.element().run();
    }
    callback.accept(batch);
  }
}
