package io.onelog.kafka.produce;

import io.onelog.core.ShardId;
import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.access.AccessOperation;
import io.onelog.metadata.access.Resource;
import io.onelog.security.Authorizer;
import io.onelog.security.Principal;
import io.onelog.stream.protocol.TransactionalWrite;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.server.shard.ProduceResult;
import io.onelog.stream.server.shard.ProducedBatch;
import io.onelog.transport.Endpoint;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Supplier;
import org.apache.kafka.common.message.ProduceResponseData;
import org.jspecify.annotations.Nullable;

/**
 * Appends the batches that other nodes forward to one shard loop, those of each sender and shard in
 * arrival order. It validates them again, because the sender may have judged them by older settings
 * or rules.
 */
final class ForwardedBatchReceiver {
  /** The bytes of {@code message} were borrowed, and {@code write} holds their copy. */
  private record Arrival(
      Endpoint sender,
      ForwardedBatch message,
      PartitionWrite write,
      int sizeBytes,
      LateBatchCheck.@Nullable Query query) {}

  /** A late batch delays only the later ones of its own sender. */
  private record QueueKey(int senderId, ShardId shardId) {}

  private final EventLoop loop;
  private final ClusterView cluster;
  private final BatchDispatcher dispatcher;
  private final Supplier<BatchValidation> validationFactory;
  private final HeldBytes heldBytes;
  private final OpenBatchCounter openBatches;
  private final LateBatchCheck lateBatches;

  /** The first batch of each queue is being validated, or waits for its query or the next cycle. */
  private final Map<QueueKey, Queue<Arrival>> arrivalsByKey = new HashMap<>();

  // Created by the first batch, which a cluster without sites never has.
  private @Nullable BatchValidation validation;
  private @Nullable Authorizer authorizer;

  ForwardedBatchReceiver(
      BatchDispatcher dispatcher,
      Supplier<BatchValidation> validationFactory,
      HeldBytes heldBytes) {
    this.loop = dispatcher.getShards().getEnvironment().loop();
    this.cluster = dispatcher.getShards().getCluster();
    this.dispatcher = dispatcher;
    this.validationFactory = validationFactory;
    this.heldBytes = heldBytes;
    this.openBatches = new OpenBatchCounter(cluster);
    this.lateBatches =
        new LateBatchCheck(dispatcher.getShards().getEnvironment(), cluster.getMessenger());
    cluster.registerRequestHandler(ForwardedBatch.class, this::receiveBatch);
  }

  /** The sender may have given such a batch up, and so cannot report it. */
  boolean hasBatchesUnderOlderAccess() {
    return openBatches.hasBatchesUnderOlderAccess();
  }

  private void receiveBatch(Endpoint sender, ForwardedBatch message) {
    int sizeBytes =
        message.bytes().remaining() + TransactionalWrite.measureIdBytes(message.transaction());
    if (!heldBytes.tryAddBatch(message.shardId(), sizeBytes)) {
      sendResult(sender, message, heldBytes.createRefusal());
      return;
    }
    PartitionWrite write =
        new PartitionWrite(
            message.shardId(), message.bytes(), new ProduceResponseData.PartitionProduceResponse());
    QueueKey key = new QueueKey(sender.nodeId(), message.shardId());
    Queue<Arrival> queue = arrivalsByKey.computeIfAbsent(key, _ -> new ArrayDeque<>());
    queue.add(
        new Arrival(sender, message, write, sizeBytes, lateBatches.startQuery(sender, message)));
    if (queue.size() == 1) {
      validateBatches(key, queue);
    }
  }

  private void validateBatches(QueueKey key, Queue<Arrival> queue) {
    ShardId shardId = key.shardId();
    if (validation == null) {
      validation = validationFactory.get();
    }
    while (!queue.isEmpty()) {
      if (loop.getWorkBudget().isExhausted()) {
        loop.executeInNextCycle(() -> validateBatches(key, queue));
        return;
      }
      LateBatchCheck.Query query = queue.element().query();
      if (query != null && query.isPending()) {
        query.setListener(() -> validateBatches(key, queue));
        return;
      }
      ClusterMetadata image = cluster.getMetadata();
      PartitionWrite write = queue.element().write();
      if (image.getStream(shardId.streamId()) == null || image.getShard(shardId) == null) {
        appendBatch(queue.remove(), null);
        continue;
      }
      ProducedBatch batch = validation.validateInline(image, shardId, write.getBytes());
      if (batch == null) {
        validation.validateOnWorker(
            new ValidationQueue.Job(
                image,
                write,
                validated -> {
                  appendBatch(queue.remove(), validated);
                  validateBatches(key, queue);
                }));
        return;
      }
      appendBatch(queue.remove(), batch);
    }
    arrivalsByKey.remove(key);
  }

  /** {@code batch} is null if this node does not know the shard. */
  private void appendBatch(Arrival arrival, @Nullable ProducedBatch batch) {
    heldBytes.removeBatch(arrival.message().shardId(), arrival.sizeBytes());
    Endpoint sender = arrival.sender();
    ForwardedBatch message = arrival.message();
    if (batch == null) {
      sendResult(
          sender, message, ProduceResult.createFailure(ProduceError.NOT_LEADER_OR_FOLLOWER, null));
    } else if (arrival.query() != null && arrival.query().isAbandoned()) {
      sendResult(
          sender,
          message,
          ProduceResult.createFailure(
              ProduceError.REQUEST_TIMED_OUT, "the batch has reached the leader late"));
    } else if (hasLostAccess(message)) {
      // The retry is judged by the node that the client is connected to.
      sendResult(
          sender,
          message,
          ProduceResult.createFailure(
              ProduceError.NOT_ENOUGH_REPLICAS, "the users or rules have changed"));
    } else {
      long accessVersion = openBatches.addGroup();
      dispatcher.dispatchBatch(
          (message.isOnlyBatch() ? batch.asOnlyBatch() : batch)
              .withTransaction(message.transaction())
              .withResent(message.isResent())
              .withUser(
                  message.principal() instanceof Principal.AuthenticatedUser user
                      ? user.name()
                      : null),
          result -> {
            openBatches.removeGroup(accessVersion);
            sendResult(sender, message, result);
          });
    }
  }

  private boolean hasLostAccess(ForwardedBatch message) {
    ClusterMetadata image = cluster.getMetadata();
    StreamInfo stream = image.getStream(message.shardId().streamId());
    if (stream == null || image.getAccessControl().version() <= message.accessVersion()) {
      return false;
    }
    if (authorizer == null) {
      authorizer = new Authorizer(cluster.getClient());
    }
    return !authorizer
        .getPermissions(message.principal())
        .isAllowed(AccessOperation.WRITE, Resource.STREAM, stream.name());
  }

  private void sendResult(Endpoint sender, ForwardedBatch message, ProduceResult result) {
    cluster
        .getMessenger()
        .send(sender, ForwardedBatch.Result.fromResult(message.attemptId(), result));
  }
}
