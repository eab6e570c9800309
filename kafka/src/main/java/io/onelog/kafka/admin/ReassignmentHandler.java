package io.onelog.kafka.admin;

import io.onelog.core.ShardId;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.CompletionCounter;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.ClusterMembership;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignablePartition;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData.ReassignablePartitionResponse;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData.ReassignableTopicResponse;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData.OngoingPartitionReassignment;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData.OngoingTopicReassignment;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Serves AlterPartitionReassignments and ListPartitionReassignments with replica moves. An
 * assignment lasts in Kafka, so a successful one pins its stream against balancing.
 */
record ReassignmentHandler(ClusterView cluster, ErrorCounter errors) {
  private static final int MAX_PIN_ATTEMPTS = 100;

  /** The move of one shard, and the result that reports it. */
  private record Move(Command.MoveShard command, ReassignablePartitionResponse result) {}

  void registerApis(ApiRegistry registry) {
    registry.register(
        AlterPartitionReassignmentsRequestData.class,
        1,
        ApiKeys.ALTER_PARTITION_REASSIGNMENTS,
        AdminRefusals.requireCurrentMetadata(cluster, errors, this::handleAlteration));
    registry.register(
        ListPartitionReassignmentsRequestData.class,
        0,
        ApiKeys.LIST_PARTITION_REASSIGNMENTS,
        AdminRefusals.requireCurrentMetadata(cluster, errors, this::handleListing));
  }

  private void handleAlteration(KafkaRequest request, AlterPartitionReassignmentsRequestData body) {
    var response =
        new AlterPartitionReassignmentsResponseData()
            .setErrorMessage(null)
            .setAllowReplicationFactorChange(body.allowReplicationFactorChange());
    CompletionCounter completion = new CompletionCounter(() -> request.respond(response));
    Set<ShardId> seenIds = new HashSet<>();
    for (var topic : body.topics()) {
      var topicResult = new ReassignableTopicResponse().setName(topic.name());
      response.responses().add(topicResult);
      List<Move> moves = new ArrayList<>();
      for (ReassignablePartition partition : topic.partitions()) {
        var result =
            new ReassignablePartitionResponse().setPartitionIndex(partition.partitionIndex());
        topicResult.partitions().add(result);
        ShardId shardId = cluster.findShardId(topic.name(), partition.partitionIndex());
        ShardInfo shard = shardId == null ? null : cluster.getMetadata().getShard(shardId);
        if (shardId == null || shard == null) {
          setResult(result, AdminResult.createUnknownPartition());
        } else if (!seenIds.add(shardId)) {
          setResult(result, new AdminResult(Errors.INVALID_REQUEST, "the partition is repeated"));
        } else {
          List<Integer> target = selectTarget(shard, partition);
          AdminResult validation =
              partition.replicas() == null
                  ? AdminResult.OK
                  : AdminResult.validateSites(cluster.getMetadata(), List.of(partition.replicas()));
          setResult(
              result,
              validation.isOk()
                  ? validateTarget(shard, target, body.allowReplicationFactorChange())
                  : validation);
          if (target != null && result.errorCode() == Errors.NONE.code()) {
            moves.add(new Move(new Command.MoveShard(shardId, target), result));
          }
        }
      }
      completion.startOperation();
      submitMoves(moves, started -> pinMoves(started, 1, completion::completeOperation));
    }
    completion.seal();
  }

  /** A request without replicas cancels the move. Returns null if there is none to cancel. */
  private static @Nullable List<Integer> selectTarget(
      ShardInfo shard, ReassignablePartition partition) {
    if (partition.replicas() != null) {
      return partition.replicas();
    }
    return shard.move() == null ? null : shard.move().source();
  }

  private AdminResult validateTarget(
      ShardInfo shard, @Nullable List<Integer> target, boolean allowsFactorChange) {
    if (target == null) {
      return new AdminResult(Errors.NO_REASSIGNMENT_IN_PROGRESS, "the partition is not moving");
    }
    int replicaCount = shard.getTargetReplicas().size();
    if (!allowsFactorChange && target.size() != replicaCount) {
      return new AdminResult(
          Errors.INVALID_REPLICATION_FACTOR,
          "the replication factor would change from %d to %d"
              .formatted(replicaCount, target.size()));
    }
    ClusterMembership membership = cluster.getMetadata().getMembership();
    for (int nodeId : target) {
      if (membership.isDraining(nodeId) || membership.isReplacing(nodeId)) {
        return new AdminResult(
            Errors.INVALID_REPLICA_ASSIGNMENT,
            "node %d is being drained or replaced, and would not keep the replica"
                .formatted(nodeId));
      }
    }
    return AdminResult.OK;
  }

  /** Gives {@code callback} those of {@code moves} that the controller has accepted. */
  private void submitMoves(List<Move> moves, Consumer<List<Move>> callback) {
    List<Move> started = new ArrayList<>();
    CompletionCounter completion = new CompletionCounter(() -> callback.accept(started));
    for (Move move : moves) {
      completion.startOperation();
      cluster
          .getClient()
          .submit(
              move.command(),
              result -> {
                setResult(move.result(), translateResult(move.command().shardId(), result));
                if (result.isOk()) {
                  started.add(move);
                }
                completion.completeOperation();
              });
    }
    completion.seal();
  }

  private AdminResult translateResult(ShardId shardId, CommandResult result) {
    return switch (result.status()) {
      case NOT_FOUND, INVALID_CONFIG, UNSAFE ->
          cluster.getMetadata().getStream(shardId.streamId()) == null
              ? AdminResult.createUnknownTopic()
              : new AdminResult(Errors.INVALID_REPLICA_ASSIGNMENT, result.message());
      default -> AdminResult.fromCommand(result);
    };
  }

  /**
   * Pins the stream of {@code moves}, and repeats them, because balancing may have replaced their
   * targets meanwhile. Pinning first would change the stream even if every move is refused.
   */
  private void pinMoves(List<Move> moves, int attemptCount, Runnable onDone) {
    StreamInfo stream =
        moves.isEmpty()
            ? null
            : cluster.getMetadata().getStream(moves.getFirst().command().shardId().streamId());
    if (stream == null || stream.config().isPinned()) {
      submitMoves(moves, _ -> onDone.run());
      return;
    }
    cluster
        .getClient()
        .submit(
            new Command.UpdateStreamConfig(
                stream.id(), stream.config(), stream.config().withPinned(true)),
            result -> {
              if (result.isOk()) {
                submitMoves(moves, _ -> onDone.run());
              } else if (result.status() == CommandResult.Status.CONFLICT
                  && attemptCount < MAX_PIN_ATTEMPTS) {
                pinMoves(moves, attemptCount + 1, onDone);
              } else {
                moves.forEach(move -> setResult(move.result(), AdminResult.fromCommand(result)));
                onDone.run();
              }
            });
  }

  private void setResult(ReassignablePartitionResponse result, AdminResult outcome) {
    result.setErrorCode(errors.recordError(outcome.error())).setErrorMessage(outcome.message());
  }

  private void handleListing(KafkaRequest request, ListPartitionReassignmentsRequestData body) {
    Set<ShardId> requestedIds = new HashSet<>();
    if (body.topics() != null) {
      for (var topic : body.topics()) {
        topic
            .partitionIndexes()
            .forEach(index -> requestedIds.add(cluster.findShardId(topic.name(), index)));
      }
    }
    var response = new ListPartitionReassignmentsResponseData().setErrorMessage(null);
    for (StreamInfo stream : cluster.getMetadata().getStreams()) {
      var topic = new OngoingTopicReassignment().setName(stream.name());
      stream.forEachShard(
          (shardId, shard) -> {
            if (shard.move() != null && (body.topics() == null || requestedIds.contains(shardId))) {
              topic.partitions().add(describeMove(shardId.index(), shard));
            }
          });
      if (!stream.isInternal() && !topic.partitions().isEmpty()) {
        response.topics().add(topic);
      }
    }
    request.respond(response);
  }

  /** As in Kafka, the replicas are the target, followed by those that leave. */
  private static OngoingPartitionReassignment describeMove(int index, ShardInfo shard) {
    List<Integer> target = shard.getTargetReplicas();
    List<Integer> leaving = shard.replicas().stream().filter(id -> !target.contains(id)).toList();
    return new OngoingPartitionReassignment()
        .setPartitionIndex(index)
        .setReplicas(Stream.concat(target.stream(), leaving.stream()).toList())
        .setAddingReplicas(target.stream().filter(shard::isJoining).toList())
        .setRemovingReplicas(leaving);
  }
}
