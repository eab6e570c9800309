package io.onelog.kafka.admin;

import io.onelog.core.ShardId;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.ShardInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.ElectLeadersResponseData;
import org.apache.kafka.common.message.ElectLeadersResponseData.PartitionResult;
import org.apache.kafka.common.message.ElectLeadersResponseData.ReplicaElectionResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Serves ElectLeaders. Every leader hands its shard over to the preferred replica by itself, so a
 * preferred election waits for that, and succeeds once the preferred replica leads.
 */
record LeaderElectionHandler(ClusterView cluster, ErrorCounter errors) {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

  /** Above the longest default delay of a handover, and below clients' default request timeout. */
  private static final long MAX_WAIT_MILLIS = 25_000;

  private static final AdminResult NOT_NEEDED = new AdminResult(Errors.ELECTION_NOT_NEEDED, null);
  private static final AdminResult PENDING =
      new AdminResult(
          Errors.REQUEST_TIMED_OUT,
          "the preferred replica does not lead yet; it takes over once it has stayed in sync");
  private static final AdminResult UNCLEAN_REFUSAL =
      new AdminResult(
          Errors.ELIGIBLE_LEADERS_NOT_AVAILABLE,
          "Onelog has no unclean election; 'onelog node accept-loss' gives up a node's commits");

  /** A shard whose preferred replica is expected to take over. */
  private record Handover(ShardId shardId, PartitionResult result) {}

  void registerApis(ApiRegistry registry) {
    registry.register(
        ElectLeadersRequestData.class,
        2,
        ApiKeys.ELECT_LEADERS,
        AdminRefusals.requireCurrentMetadata(cluster, errors, this::handleElection));
  }

  private void handleElection(KafkaRequest request, ElectLeadersRequestData body) {
    boolean isUnclean = body.electionType() == ElectionType.UNCLEAN.value;
    if (!isUnclean && body.electionType() != ElectionType.PREFERRED.value) {
      AdminResult reason =
          new AdminResult(
              Errors.INVALID_REQUEST, "electionType=" + body.electionType() + " is unknown");
      AdminRefusals.refuseRequest(request, body, reason, errors);
      return;
    }
    ElectLeadersResponseData response = new ElectLeadersResponseData();
    List<Handover> handovers = new ArrayList<>();
    for (var topic : listPartitions(body)) {
      ReplicaElectionResult topicResult = new ReplicaElectionResult().setTopic(topic.topic());
      response.replicaElectionResults().add(topicResult);
      for (int index : topic.partitions()) {
        ShardId shardId = cluster.findShardId(topic.topic(), index);
        AdminResult state = checkShard(shardId, isUnclean);
        PartitionResult result = new PartitionResult().setPartitionId(index);
        if (body.topicPartitions() == null && state.equals(NOT_NEEDED)) {
          continue;
        }
        topicResult.partitionResult().add(result);
        if (shardId != null && state.equals(PENDING)) {
          handovers.add(new Handover(shardId, result));
        } else {
          setResult(result, state);
        }
      }
    }
    Duration timeout = Duration.ofMillis(Math.clamp(body.timeoutMs(), 0, MAX_WAIT_MILLIS));
    awaitHandovers(
        request, response, handovers, cluster.getLoop().getMonotonicNanos() + timeout.toNanos());
  }

  private Collection<ElectLeadersRequestData.TopicPartitions> listPartitions(
      ElectLeadersRequestData body) {
    if (body.topicPartitions() != null) {
      return body.topicPartitions();
    }
    return cluster.getMetadata().getStreams().stream()
        .filter(stream -> !stream.isInternal())
        .map(
            stream ->
                new ElectLeadersRequestData.TopicPartitions()
                    .setTopic(stream.name())
                    .setPartitions(IntStream.range(0, stream.getShardCount()).boxed().toList()))
        .toList();
  }

  private AdminResult checkShard(@Nullable ShardId shardId, boolean isUnclean) {
    ClusterMetadata metadata = cluster.getMetadata();
    ShardInfo shard = shardId == null ? null : metadata.getShard(shardId);
    if (shardId == null || shard == null || metadata.isStreamDeleted(shardId.streamId())) {
      return AdminResult.createUnknownPartition();
    }
    if (isUnclean) {
      return shard.hasLeader() ? NOT_NEEDED : UNCLEAN_REFUSAL;
    }
    int preferredId = shard.getPreferredLeaderId();
    if (shard.leaderId() == preferredId) {
      return NOT_NEEDED;
    }
    boolean isInSync = metadata.listLiveInSyncReplicas(shard).contains(preferredId);
    return isInSync && !metadata.getMembership().isDemoted(preferredId)
        ? PENDING
        : new AdminResult(
            Errors.PREFERRED_LEADER_NOT_AVAILABLE,
            "node %d is %s".formatted(preferredId, isInSync ? "demoted" : "dead or out of sync"));
  }

  private void awaitHandovers(
      KafkaRequest request,
      ElectLeadersResponseData response,
      List<Handover> handovers,
      long deadlineNanos) {
    boolean isOverdue =
        request.isClosed() || cluster.getLoop().getMonotonicNanos() >= deadlineNanos;
    List<Handover> remaining = new ArrayList<>();
    for (Handover handover : handovers) {
      AdminResult state = checkShard(handover.shardId(), false);
      if (state.equals(PENDING) && !isOverdue) {
        remaining.add(handover);
      } else {
        setResult(handover.result(), state.equals(NOT_NEEDED) ? AdminResult.OK : state);
      }
    }
    if (remaining.isEmpty()) {
      request.respond(response);
    } else {
      cluster
          .getLoop()
          .schedule(
              CHECK_INTERVAL, () -> awaitHandovers(request, response, remaining, deadlineNanos));
    }
  }

  private void setResult(PartitionResult result, AdminResult outcome) {
    result.setErrorCode(errors.recordError(outcome.error())).setErrorMessage(outcome.message());
  }
}
