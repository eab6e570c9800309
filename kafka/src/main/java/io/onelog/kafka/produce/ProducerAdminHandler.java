package io.onelog.kafka.produce;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.cluster.ShardAccess;
import io.onelog.kafka.cluster.ShardLoops;
import io.onelog.kafka.cluster.ShardResolver;
import io.onelog.kafka.cluster.ShardTasks;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.CompletionCounter;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.replication.Replica;
import io.onelog.stream.server.shard.ShardTransactions;
import io.onelog.stream.server.transaction.OpenTransaction;
import io.onelog.transaction.client.TransactionClient;
import io.onelog.transaction.protocol.CoordinatorOperation;
import io.onelog.transaction.protocol.CoordinatorResult;
import io.onelog.transaction.protocol.TransactionalId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Serves DescribeProducers, and WriteTxnMarkers for an operator's abort. Only a coordinator decides
 * a transaction, so an abort finds it in the shard, has its coordinator abort all of it, and only
 * then appends the marker.
 */
public final class ProducerAdminHandler {
  /** WriteTxnMarkers has no timeout of its own. */
  private static final Duration ABORT_TIMEOUT = Duration.ofSeconds(10);

  private final EventLoop loop;
  private final ClusterView cluster;
  private final ShardLoops<ShardResolver> shards;
  private final TransactionClient coordinators;
  private final ErrorCounter errors;

  /** The abort in one partition. One loop at a time uses it. */
  private static final class PartitionAbort {
    final WriteTxnMarkersRequestData.WritableTxnMarker marker;
    final ShardId shardId;
    final Consumer<Errors> errorSetter;

    /** Null if the abort has its result. */
    @Nullable OpenTransaction transaction;

    PartitionAbort(
        WriteTxnMarkersRequestData.WritableTxnMarker marker,
        ShardId shardId,
        Consumer<Errors> errorSetter) {
      this.marker = marker;
      this.shardId = shardId;
      this.errorSetter = errorSetter;
    }
  }

  public ProducerAdminHandler(
      EventLoop loop,
      ClusterView cluster,
      ShardLoops<ShardResolver> shards,
      TransactionClient coordinators,
      ErrorCounter errors) {
    this.loop = loop;
    this.cluster = cluster;
    this.shards = shards;
    this.coordinators = coordinators;
    this.errors = errors;
  }

  public void registerApis(ApiRegistry registry) {
    registry.register(
        DescribeProducersRequestData.class, 0, ApiKeys.DESCRIBE_PRODUCERS, this::handleDescription);
    registry.register(
        WriteTxnMarkersRequestData.class, 1, ApiKeys.WRITE_TXN_MARKERS, this::handleMarkers);
  }

  private void handleDescription(KafkaRequest request, DescribeProducersRequestData body) {
    DescribeProducersResponseData response = new DescribeProducersResponseData();
    ShardTasks<ShardResolver> tasks = new ShardTasks<>(shards);
    Set<ShardId> seenShards = new HashSet<>();
    for (DescribeProducersRequestData.TopicRequest topic : body.topics()) {
      var topicResult = new DescribeProducersResponseData.TopicResponse().setName(topic.name());
      response.topics().add(topicResult);
      for (int index : topic.partitionIndexes()) {
        var result = new DescribeProducersResponseData.PartitionResponse().setPartitionIndex(index);
        topicResult.partitions().add(result);
        ShardId shardId = cluster.findShardId(topic.name(), index);
        if (shardId == null || !seenShards.add(shardId)) {
          result.setErrorCode(
              errors.recordError(
                  shardId == null ? Errors.UNKNOWN_TOPIC_OR_PARTITION : Errors.INVALID_REQUEST));
          continue;
        }
        addReplicaTask(
            tasks,
            shardId,
            /* allowsFollower= */ true,
            error -> result.setErrorCode(errors.recordError(error)),
            (shard, onDone) -> {
              result.setActiveProducers(
                  shard.listProducers().stream()
                      .map(ProducerAdminHandler::describeProducer)
                      .toList());
              onDone.accept(Errors.NONE);
            });
      }
    }
    tasks.runTasks(loop, () -> request.respond(response));
  }

  private static DescribeProducersResponseData.ProducerState describeProducer(
      ShardTransactions.ProducerDescription producer) {
    return new DescribeProducersResponseData.ProducerState()
        .setProducerId(producer.producerId())
        .setProducerEpoch(producer.producerEpoch())
        .setLastSequence(producer.lastSequence())
        .setLastTimestamp(producer.lastTimeMillis())
        .setCoordinatorEpoch(producer.coordinatorEpoch())
        .setCurrentTxnStartOffset(producer.transactionStartOffset());
  }

  private void handleMarkers(KafkaRequest request, WriteTxnMarkersRequestData body) {
    WriteTxnMarkersResponseData response = new WriteTxnMarkersResponseData();
    List<PartitionAbort> aborts = new ArrayList<>();
    for (WriteTxnMarkersRequestData.WritableTxnMarker marker : body.markers()) {
      var markerResult =
          new WriteTxnMarkersResponseData.WritableTxnMarkerResult()
              .setProducerId(marker.producerId());
      response.markers().add(markerResult);
      for (WriteTxnMarkersRequestData.WritableTxnMarkerTopic topic : marker.topics()) {
        var topicResult =
            new WriteTxnMarkersResponseData.WritableTxnMarkerTopicResult().setName(topic.name());
        markerResult.topics().add(topicResult);
        for (int index : topic.partitionIndexes()) {
          var result =
              new WriteTxnMarkersResponseData.WritableTxnMarkerPartitionResult()
                  .setPartitionIndex(index);
          topicResult.partitions().add(result);
          Consumer<Errors> errorSetter = error -> result.setErrorCode(errors.recordError(error));
          ShardId shardId = cluster.findShardId(topic.name(), index);
          if (marker.transactionResult()) {
            // Only a coordinator commits, because it knows all partitions of the transaction.
            errorSetter.accept(Errors.INVALID_REQUEST);
          } else if (shardId == null) {
            errorSetter.accept(Errors.UNKNOWN_TOPIC_OR_PARTITION);
          } else {
            aborts.add(new PartitionAbort(marker, shardId, errorSetter));
          }
        }
      }
    }
    findTransactions(
        aborts,
        () -> decideAborts(aborts, () -> appendMarkers(aborts, () -> request.respond(response))));
  }

  private void findTransactions(List<PartitionAbort> aborts, Runnable onDone) {
    ShardTasks<ShardResolver> tasks = new ShardTasks<>(shards);
    for (PartitionAbort abort : aborts) {
      AtomicReference<@Nullable OpenTransaction> found = new AtomicReference<>();
      addReplicaTask(
          tasks,
          abort.shardId,
          /* allowsFollower= */ false,
          error -> {
            abort.transaction = found.get();
            abort.errorSetter.accept(error);
          },
          (shard, onResult) ->
              shard.findTransactionToAbort(
                  abort.marker.producerId(),
                  abort.marker.producerEpoch(),
                  abort.marker.coordinatorEpoch(),
                  open -> {
                    found.set(open);
                    onResult.accept(Errors.NONE);
                  },
                  error -> onResult.accept(Errors.forCode(error.getCode()))));
    }
    tasks.runTasks(loop, onDone);
  }

  private void decideAborts(List<PartitionAbort> aborts, Runnable onDone) {
    CompletionCounter completion = new CompletionCounter(onDone);
    for (PartitionAbort abort : aborts) {
      if (abort.transaction != null) {
        completion.startOperation();
        decideAbort(
            abort.transaction,
            error -> {
              if (error != Errors.NONE) {
                abort.transaction = null;
                abort.errorSetter.accept(error);
              }
              completion.completeOperation();
            });
      }
    }
    completion.seal();
  }

  /**
   * Gives {@code callback} NONE once the coordinator has decided to abort {@code open}. A
   * transaction that its coordinator has lost is refused, because its shard aborts it anyway.
   */
  private void decideAbort(OpenTransaction open, Consumer<Errors> callback) {
    coordinators.submitOperation(
        new CoordinatorOperation.DescribeId(open.transactionalId()),
        description -> {
          if (!description.isOk()) {
            callback.accept(Errors.COORDINATOR_NOT_AVAILABLE);
          } else if (description.ids().stream().noneMatch(id -> isProducerOf(id, open))) {
            callback.accept(Errors.INVALID_TXN_STATE);
          } else {
            coordinators.submitOperation(
                new CoordinatorOperation.AbortTransaction(open.transactionalId(), open.number()),
                result -> callback.accept(toAbortError(result)));
          }
        });
  }

  /** An id that has expired and is used again may repeat a transaction number. */
  private static boolean isProducerOf(TransactionalId id, OpenTransaction open) {
    return id.producer().producerId() == open.producerId()
        || id.marker().producerId() == open.producerId();
  }

  private static Errors toAbortError(CoordinatorResult result) {
    return switch (result.status()) {
      case OK -> Errors.NONE;
      case UNAVAILABLE -> Errors.REQUEST_TIMED_OUT;
      default -> Errors.INVALID_TXN_STATE;
    };
  }

  /** The coordinator sends the markers too, but the response must follow them. */
  private void appendMarkers(List<PartitionAbort> aborts, Runnable onDone) {
    ShardTasks<ShardResolver> tasks = new ShardTasks<>(shards);
    for (PartitionAbort abort : aborts) {
      OpenTransaction transaction = abort.transaction;
      if (transaction != null) {
        addReplicaTask(
            tasks,
            abort.shardId,
            /* allowsFollower= */ false,
            abort.errorSetter,
            (shard, onResult) ->
                shard.abortTransaction(
                    transaction,
                    abort.marker.coordinatorEpoch(),
                    error -> onResult.accept(Errors.forCode(error.getCode()))));
      }
    }
    tasks.runTasks(loop, onDone);
  }

  /**
   * Runs {@code action} on the confirmed leader, and gives its one result to {@code errorSetter}.
   *
   * @param allowsFollower whether an in-sync follower runs it too. {@code kafka-transactions
   *     find-hanging --broker-id} asks one broker about all of its replicas.
   */
  private static void addReplicaTask(
      ShardTasks<ShardResolver> tasks,
      ShardId shardId,
      boolean allowsFollower,
      Consumer<Errors> errorSetter,
      BiConsumer<ShardTransactions, Consumer<Errors>> action) {
    tasks.addTask(
        shardId,
        (resolver, onDone) -> {
          AtomicReference<Errors> result = new AtomicReference<>(Errors.REQUEST_TIMED_OUT);
          CompletionCounter completion =
              new CompletionCounter(
                  () -> {
                    errorSetter.accept(result.get());
                    onDone.run();
                  });
          completion.startOperation();
          runOnReplica(
              allowsFollower
                  ? resolver.resolveReplica(shardId, ShardResolver.NO_EPOCH)
                  : resolver.resolveShard(shardId, ShardResolver.NO_EPOCH),
              action,
              error -> {
                result.set(error);
                completion.completeOperation();
              });
          completion.seal(resolver.getEnvironment().loop(), ABORT_TIMEOUT);
        });
  }

  private static void runOnReplica(
      ShardAccess access,
      BiConsumer<ShardTransactions, Consumer<Errors>> action,
      Consumer<Errors> onDone) {
    switch (access) {
      case ShardAccess.Denied denied -> onDone.accept(denied.error());
      case ShardAccess.Granted granted when granted.isFollower() ->
          action.accept(requireNonNull(ShardTransactions.fromReplica(granted.replica())), onDone);
      case ShardAccess.Granted(Replica replica, ShardAccess.ReadRole _) ->
          replica.confirmLeadership(
              isConfirmed -> {
                if (isConfirmed && replica.isLeader()) {
                  action.accept(requireNonNull(ShardTransactions.fromReplica(replica)), onDone);
                } else {
                  onDone.accept(Errors.NOT_LEADER_OR_FOLLOWER);
                }
              });
    }
  }
}
