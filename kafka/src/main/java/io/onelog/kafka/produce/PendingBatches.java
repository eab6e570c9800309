package io.onelog.kafka.produce;

import static java.util.Objects.requireNonNull;

import io.onelog.kafka.cluster.ShardTasks;
import io.onelog.kafka.protocol.CompletionCounter;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.access.AccessOperation;
import io.onelog.metadata.access.Resource;
import io.onelog.security.Principal;
import io.onelog.stream.protocol.TransactionalWrite;
import io.onelog.stream.record.RecordBatch;
import io.onelog.stream.server.shard.ProducedBatch;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Validates the batches of one request and passes them to their shard loops, in order, over as many
 * of its connection's turns as they need. No later request starts before the last has been passed.
 */
final class PendingBatches {
  private final ProduceContext context;
  private final KafkaRequest request;
  private final boolean expectsResponse;
  private final @Nullable TransactionalWrite transaction;
  private final List<PartitionWrite> writes;
  private final CompletionCounter completion;
  private final Runnable onForwarded;

  /** The image in which the request's shards were found. */
  private final ClusterMetadata initialImage;

  private ShardTasks<ShardWriter> tasks;
  private int forwardedCount;
  private int validatedCount;
  private int unforwardedBytes;
  private int validatedBytes;
  private int chargedBytes;
  private boolean lacksSequence;

  /** The memory of the batches in {@link #tasks}, which a conversion may have enlarged. */
  private long taskBytes;

  PendingBatches(
      ProduceContext context,
      KafkaRequest request,
      boolean expectsResponse,
      @Nullable TransactionalWrite transaction,
      List<PartitionWrite> writes,
      CompletionCounter completion,
      Runnable onForwarded) {
    this.context = context;
    this.request = request;
    this.expectsResponse = expectsResponse;
    this.transaction = transaction;
    this.writes = writes;
    this.completion = completion;
    this.onForwarded = onForwarded;
    this.initialImage = context.directory().getMetadata();
    this.tasks = new ShardTasks<>(context.writers());
    for (PartitionWrite write : writes) {
      unforwardedBytes += write.getBytes().remaining();
    }
  }

  /**
   * Runs {@code onForwarded} once every batch is on its way, unless the request times out first.
   */
  void processBatches() {
    if (completion.isDone()) {
      return;
    }
    while (validatedCount < writes.size() && !context.loop().getWorkBudget().isExhausted()) {
      PartitionWrite write = writes.get(validatedCount);
      ProducedBatch batch =
          context
              .validation()
              .validateInline(getImage(write), write.getShardId(), write.getBytes());
      if (batch == null) {
        forwardBatches(() -> validateOnWorker(write));
        return;
      }
      addValidatedBatch(batch);
    }
    forwardBatches(
        validatedCount == writes.size()
            ? onForwarded
            : () -> request.awaitTurn(this::processBatches));
  }

  private void validateOnWorker(PartitionWrite write) {
    Runnable suspensionEnd = request.suspendConnection();
    Consumer<@Nullable ProducedBatch> callback =
        batch -> {
          if (batch != null && !request.isClosed() && !completion.isDone()) {
            addValidatedBatch(batch);
            processBatches();
          }
          suspensionEnd.run();
        };
    // The queued job of a closed connection must hold no batch, as it is no longer charged.
    request.setCloseListener(() -> writes.forEach(PartitionWrite::releaseBytes));
    context
        .validation()
        .validateOnWorker(new ValidationQueue.Job(getImage(write), write, callback));
  }

  private void addValidatedBatch(ProducedBatch validated) {
    ProducedBatch batch =
        (writes.size() == 1 ? validated.asOnlyBatch() : validated)
            .withTransaction(transaction)
            .withUser(request.getUserName());
    PartitionWrite write = writes.get(validatedCount++);
    int sizeBytes = batch.sent().remaining();
    RecordBatch header = write.findHeader();
    lacksSequence |= header != null && header.getProducerId() == RecordBatch.NO_PRODUCER_ID;
    write.releaseBytes();
    if (hasLostAccess(write)) {
      unforwardedBytes -= sizeBytes;
      write.getResponse().setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
      return;
    }
    validatedBytes += sizeBytes;
    long memoryBytes = HeldBytes.measureBatch(batch);
    taskBytes += memoryBytes;
    Principal principal = request.getPermissions().getPrincipal();
    tasks.addTask(
        write.getShardId(),
        (writer, onDone) -> {
          context.queuedBytes().addAndGet(-memoryBytes);
          write.appendBatch(writer, batch, principal, request, expectsResponse, onDone);
        });
  }

  /** Users or rules may change between the turns of a request. */
  private boolean hasLostAccess(PartitionWrite write) {
    long accessVersion = context.directory().getMetadata().getAccessControl().version();
    if (accessVersion == initialImage.getAccessControl().version()) {
      return false;
    }
    StreamInfo stream = requireNonNull(initialImage.getStream(write.getShardId().streamId()));
    return !request
        .getPermissions()
        .isAllowed(AccessOperation.WRITE, Resource.STREAM, stream.name());
  }

  /** Runs {@code continuation} at once, or when overloaded shard loops have taken the batches. */
  private void forwardBatches(Runnable continuation) {
    long queuedBytes = context.queuedBytes().addAndGet(taskBytes);
    taskBytes = 0;
    boolean isOverloaded = queuedBytes > context.heldBytes().getPressureBytes();
    Runnable outcomeListener = applyBackpressure(queuedBytes);
    completion.startOperation();
    long accessVersion = context.openBatches().addGroup();
    tasks.runTasks(
        context.loop(),
        () -> {
          context.openBatches().removeGroup(accessVersion);
          completion.completeOperation();
          outcomeListener.run();
        });
    tasks = new ShardTasks<>(context.writers());
    if (!isOverloaded) {
      completeForwarding(continuation);
      return;
    }
    updateCharge();
    Runnable suspensionEnd = request.suspendConnection();
    ShardTasks<ShardWriter> barrier = new ShardTasks<>(context.writers());
    for (PartitionWrite write : writes.subList(forwardedCount, validatedCount)) {
      barrier.addTask(write.getShardId(), (_, onDone) -> onDone.run());
    }
    barrier.runTasks(
        context.loop(),
        () -> {
          completeForwarding(continuation);
          suspensionEnd.run();
        });
  }

  /**
   * A site port holds each batch until its outcome. If {@link HeldBytes} refused one without a
   * sequence, its producer would lose it or repeat it after later ones. Returns the task to run at
   * the outcomes.
   */
  private Runnable applyBackpressure(long queuedBytes) {
    HeldBytes heldBytes = context.heldBytes();
    if (lacksSequence
        && request.getClientState().getSite() != null
        && queuedBytes + heldBytes.getUsedBytes() > heldBytes.getPressureBytes()) {
      if (!expectsResponse) {
        return request.suspendConnection();
      }
      // A suspension would hide the close of a client that gives the request up.
      request.blockPipeline();
    }
    return () -> {};
  }

  private void completeForwarding(Runnable continuation) {
    forwardedCount = validatedCount;
    unforwardedBytes -= validatedBytes;
    validatedBytes = 0;
    updateCharge();
    continuation.run();
  }

  private void updateCharge() {
    if (chargedBytes != unforwardedBytes) {
      request.addMemoryBytes(unforwardedBytes - chargedBytes);
      chargedBytes = unforwardedBytes;
    }
  }

  /** Returns the latest image that holds the stream of {@code write}. */
  private ClusterMetadata getImage(PartitionWrite write) {
    ClusterMetadata image = context.directory().getMetadata();
    return image.getStream(write.getShardId().streamId()) == null ? initialImage : image;
  }
}
