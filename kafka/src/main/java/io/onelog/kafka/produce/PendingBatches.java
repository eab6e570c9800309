package io.onelog.kafka.produce;

import io.onelog.core.ShardId;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.kafka.protocol.RequestScheduler;
import io.onelog.stream.record.BatchCost;
import io.onelog.stream.record.Decompressor;
import io.onelog.stream.server.shard.ProduceCallback;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Dispatches the batches of one request in order, over as many of its connection's turns as they
 * need. Only the batches that have to wait are copied.
 */
final class PendingBatches {
  private record Batch(ShardId shardId, ByteBuffer bytes, ProduceCallback callback) {}

  private final KafkaRequest request;
  private final RequestScheduler scheduler;
  private final BatchDispatcher dispatcher;
  private final Decompressor decompressor;
  private final Queue<Batch> waitingBatches = new ArrayDeque<>(0);

  PendingBatches(KafkaRequest request, BatchDispatcher dispatcher, Decompressor decompressor) {
    this.request = request;
    this.scheduler = request.getScheduler();
    this.dispatcher = dispatcher;
    this.decompressor = decompressor;
  }

  /** Adds a batch whose {@code bytes} are borrowed. */
  void addBatch(ShardId shardId, ByteBuffer bytes, ProduceCallback callback) {
    if (waitingBatches.isEmpty() && checkOrAwaitTurn(bytes)) {
      dispatchBatch(new Batch(shardId, bytes, callback));
    } else {
      request.addMemoryBytes(bytes.remaining());
      waitingBatches.add(new Batch(shardId, BatchDispatcher.copyBatch(bytes), callback));
    }
  }

  /** Returns whether {@code batch} may be dispatched now, and otherwise waits for a turn. */
  private boolean checkOrAwaitTurn(ByteBuffer batch) {
    if (scheduler.getBudget().isExhausted()) {
      request.awaitTurn(false, this::dispatchWaitingBatches);
      return false;
    }
    // The estimate decompresses a part of the batch, so it is made only after expensive work.
    if (scheduler.isPacingExpensiveWork()
        && BatchCost.reachesUnits(batch, decompressor, RequestScheduler.MIN_EXPENSIVE_UNITS)) {
      request.awaitTurn(
          true,
          () -> {
            scheduler.runMeasured(() -> dispatchBatch(waitingBatches.remove()));
            dispatchWaitingBatches();
          });
      return false;
    }
    return true;
  }

  private void dispatchWaitingBatches() {
    while (!waitingBatches.isEmpty() && checkOrAwaitTurn(waitingBatches.element().bytes())) {
      dispatchBatch(waitingBatches.remove());
    }
  }

  private void dispatchBatch(Batch batch) {
    long initialUnits = scheduler.getBudget().getUsedUnits();
    int sentBytes = batch.bytes().remaining();
    dispatcher.dispatchBatch(batch.shardId(), batch.bytes(), batch.callback());
    scheduler.recordWork(scheduler.getBudget().getUsedUnits() - initialUnits, sentBytes);
  }
}
