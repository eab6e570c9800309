package io.onelog.kafka.admin;

import io.onelog.core.HostPort;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.CompletionCounter;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.VoterSet;
import java.util.List;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.DescribeQuorumRequestData;
import org.apache.kafka.common.message.DescribeQuorumResponseData;
import org.apache.kafka.common.message.DescribeQuorumResponseData.ReplicaState;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeQuorumRequest;

/**
 * Serves DescribeQuorum with the controller's voters. An offset is an index of the consensus log,
 * and a voter's log ends after the last entry that it has applied.
 */
record QuorumHandler(ClusterView cluster, LocalNode node, ErrorCounter errors) {
  private static final String LISTENER_NAME = "CLUSTER";

  void registerApis(ApiRegistry registry) {
    registry.register(
        DescribeQuorumRequestData.class, 2, ApiKeys.DESCRIBE_QUORUM, this::handleDescription);
  }

  private void handleDescription(KafkaRequest request, DescribeQuorumRequestData body) {
    if (!body.topics()
        .equals(
            DescribeQuorumRequest.singletonRequest(Topic.CLUSTER_METADATA_TOPIC_PARTITION)
                .topics())) {
      AdminResult reason =
          new AdminResult(
              Errors.UNKNOWN_TOPIC_OR_PARTITION,
              "only " + Topic.CLUSTER_METADATA_TOPIC_PARTITION + " has a quorum");
      AdminRefusals.refuseRequest(request, body, reason, errors);
      return;
    }
    // A barrier would be an entry, by which the followers would then always lag.
    if (!cluster.getClient().isControllerReachable()) {
      AdminRefusals.refuseRequest(request, body, AdminResult.NO_CONTROLLER, errors);
      return;
    }
    VoterSet voters = cluster.getMetadata().getMembership().voters();
    var quorum =
        new DescribeQuorumResponseData.PartitionData()
            .setErrorMessage(null)
            .setLeaderId(cluster.getMetadata().getControllerId())
            .setLeaderEpoch(Math.clamp(node.getControllerTerm(), 0, Integer.MAX_VALUE))
            .setHighWatermark(cluster.getClient().getReceivedVersion() + 1);
    CompletionCounter completion =
        new CompletionCounter(
            () -> request.respond(createResponse(quorum, voters, request.getVersion())));
    for (int nodeId : voters.getNodeIds()) {
      ReplicaState state = new ReplicaState().setReplicaId(nodeId);
      boolean isVoter = voters.voterIds().contains(nodeId) || nodeId == quorum.leaderId();
      (isVoter ? quorum.currentVoters() : quorum.observers()).add(state);
      completion.startOperation();
      node.fetchVoterIndex(
          nodeId,
          index -> {
            state.setLogEndOffset(index < 0 ? -1 : index + 1);
            quorum.setHighWatermark(Math.max(quorum.highWatermark(), index + 1));
            completion.completeOperation();
          });
    }
    completion.seal();
  }

  private static DescribeQuorumResponseData createResponse(
      DescribeQuorumResponseData.PartitionData quorum, VoterSet voters, short version) {
    // The leader has every entry that another voter has applied since the leader answered.
    quorum.currentVoters().stream()
        .filter(state -> state.replicaId() == quorum.leaderId())
        .forEach(state -> state.setLogEndOffset(quorum.highWatermark()));
    DescribeQuorumResponseData response = new DescribeQuorumResponseData().setErrorMessage(null);
    response
        .topics()
        .add(
            new DescribeQuorumResponseData.TopicData()
                .setTopicName(Topic.CLUSTER_METADATA_TOPIC_NAME)
                .setPartitions(List.of(quorum)));
    if (version >= 2) {
      voters
          .addresses()
          .forEach((nodeId, address) -> response.nodes().add(describeNode(nodeId, address)));
    }
    return response;
  }

  private static DescribeQuorumResponseData.Node describeNode(int nodeId, HostPort address) {
    var result = new DescribeQuorumResponseData.Node().setNodeId(nodeId);
    result
        .listeners()
        .add(
            new DescribeQuorumResponseData.Listener()
                .setName(LISTENER_NAME)
                .setHost(address.host())
                .setPort(address.port()));
    return result;
  }
}
