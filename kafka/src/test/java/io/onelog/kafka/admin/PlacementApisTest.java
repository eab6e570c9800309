package io.onelog.kafka.admin;

import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.kafka.testing.Requests.assertError;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.Requests;
import io.onelog.metadata.Command;
import io.onelog.metadata.ShardInfo;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignablePartition;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignableTopic;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsAssignment;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.ElectLeadersResponseData;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData.OngoingPartitionReassignment;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Partition reassignment and leader election. */
class PlacementApisTest {
  private final KafkaCluster cluster = new KafkaCluster();

  @Test
  void shouldKeepAssignmentThatBalancingWouldUndo() {
    Requests.appendValues(cluster.connectToLeader(0), "a", "b");
    List<Integer> target = List.of(cluster.addNodeWithoutReplicas(), 0, 1);
    cluster.getNodes().getMetadataCluster().executeCommand(0, new Command.SetBalancing(true));

    for (int partition = 0; partition < KafkaCluster.PARTITION_COUNT; partition++) {
      assertThat(reassignPartition(partition, target)).isEqualTo(Errors.NONE);
    }
    cluster.runFor(Duration.ofSeconds(40));

    assertThat(cluster.getStream().shards()).map(ShardInfo::replicas).containsOnly(target);
    assertThat(listMoves()).isEmpty();
    assertThat(Requests.getValues(Requests.fetch(cluster.connect(3), 0))).containsExactly("a", "b");
  }

  @Test
  void shouldListAndCancelMove() {
    int addedId = cluster.addNodeWithoutReplicas();
    List<Integer> source = cluster.getShard(0).replicas();
    // The controller takes the paused node for alive until its failure timeout.
    cluster.getProcess(addedId).pause();

    assertThat(reassignPartition(0, List.of(addedId, 1, 0))).isEqualTo(Errors.NONE);
    assertThat(listMoves())
        .containsExactly(
            new OngoingPartitionReassignment()
                .setReplicas(List.of(addedId, 1, 0, 2))
                .setAddingReplicas(List.of(addedId))
                .setRemovingReplicas(List.of(2)));

    assertThat(reassignPartition(0, null)).isEqualTo(Errors.NONE);
    assertThat(cluster.getShard(0).replicas()).isEqualTo(source);
    assertThat(reassignPartition(0, null)).isEqualTo(Errors.NO_REASSIGNMENT_IN_PROGRESS);
  }

  @Test
  void shouldRefuseInvalidAssignmentWithoutPinningTheTopic() {
    for (List<Integer> target :
        List.of(
            List.<Integer>of(),
            List.of(0, 1),
            List.of(0, 1, 1),
            List.of(0, 1, 7),
            List.of(0, 1, -1))) {
      assertThat(reassignPartition(0, target)).isEqualTo(Errors.INVALID_REPLICA_ASSIGNMENT);
    }
    assertThat(reassignPartition(99, List.of(0, 1, 2)))
        .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    cluster.addNodeWithoutReplicas();
    cluster.getNodes().getMetadataCluster().executeCommand(0, new Command.SetDraining(2, true));
    assertThat(reassignPartition(0, List.of(0, 1, 2))).isEqualTo(Errors.INVALID_REPLICA_ASSIGNMENT);

    assertThat(cluster.getStream().config().isPinned()).isFalse();
  }

  @Test
  void shouldRefuseAssignmentWithTwoReplicasInOneSite() {
    KafkaCluster sites = KafkaCluster.createWithSites(false);
    List<Integer> twoSites = List.of(sites.addNodeWithoutReplicas(), 0, 1);
    var creation = new CreateTopicsRequestData();
    var topic =
        new CreatableTopic().setName("new").setNumPartitions(-1).setReplicationFactor((short) -1);
    topic.assignments().add(new CreatableReplicaAssignment().setBrokerIds(twoSites));
    creation.topics().add(topic);
    var growth = new CreatePartitionsRequestData();
    growth
        .topics()
        .add(
            new CreatePartitionsTopic()
                .setName(TOPIC)
                .setCount(KafkaCluster.PARTITION_COUNT + 1)
                .setAssignments(List.of(new CreatePartitionsAssignment().setBrokerIds(twoSites))));

    CreateTopicsResponseData created = sites.connect(0).call(creation, 7);
    CreatePartitionsResponseData grown = sites.connect(0).call(growth, 3);

    assertError(created.topics().find("new").errorCode(), Errors.INVALID_REPLICA_ASSIGNMENT);
    assertError(grown.results().getFirst().errorCode(), Errors.INVALID_REPLICA_ASSIGNMENT);
    assertThat(reassignPartition(sites, 0, twoSites)).isEqualTo(Errors.INVALID_REPLICA_ASSIGNMENT);
    assertThat(reassignPartition(sites, 0, List.of(3, 1, 2))).isEqualTo(Errors.NONE);
  }

  @Test
  void shouldReportPreferredElectionOnlyOnceThePreferredReplicaLeads() {
    assertThat(electLeader(0, ElectionType.PREFERRED, 30_000))
        .isEqualTo(Errors.ELECTION_NOT_NEEDED);
    List<Integer> target = cluster.getShard(0).replicas().reversed();
    reassignPartition(0, target);

    assertThat(electLeader(0, ElectionType.PREFERRED, 0)).isEqualTo(Errors.REQUEST_TIMED_OUT);
    assertThat(electLeader(0, ElectionType.PREFERRED, 30_000)).isEqualTo(Errors.NONE);

    assertThat(cluster.getShard(0).leaderId()).isEqualTo(target.getFirst());
  }

  @Test
  void shouldRefuseElectionOfDeadReplica() {
    int preferredId = cluster.getShard(0).getPreferredLeaderId();
    cluster.crashNode(preferredId);
    cluster.runFor(Duration.ofSeconds(5));
    int nodeId = cluster.getShard(0).leaderId();

    assertThat(electLeader(nodeId, ElectionType.PREFERRED, 30_000))
        .isEqualTo(Errors.PREFERRED_LEADER_NOT_AVAILABLE);
    assertThat(electLeader(nodeId, ElectionType.UNCLEAN, 30_000))
        .isEqualTo(Errors.ELECTION_NOT_NEEDED);
  }

  @Test
  void shouldRefuseUncleanElection() {
    KafkaCluster separate = KafkaCluster.createWithSeparateController();
    int survivorId = separate.getShard(0).replicas().getLast();
    separate.crashAllExcept(survivorId);

    ElectLeadersResponseData response =
        separate.connect(survivorId).call(createElection(ElectionType.UNCLEAN, 0), 2);

    assertThat(getError(response)).isEqualTo(Errors.ELIGIBLE_LEADERS_NOT_AVAILABLE);
    assertThat(separate.getShard(0).hasLeader()).isFalse();
  }

  @Test
  void shouldSendClientToAnotherNodeWithoutController() {
    cluster.crashAllExcept(0);

    ListPartitionReassignmentsResponseData response =
        cluster.connect(0).call(new ListPartitionReassignmentsRequestData(), 0);

    assertError(response.errorCode(), Errors.NOT_CONTROLLER);
  }

  private Errors reassignPartition(int partition, @Nullable List<Integer> target) {
    return reassignPartition(cluster, partition, target);
  }

  private static Errors reassignPartition(
      KafkaCluster cluster, int partition, @Nullable List<Integer> target) {
    var topic =
        new ReassignableTopic()
            .setName(TOPIC)
            .setPartitions(
                List.of(
                    new ReassignablePartition().setPartitionIndex(partition).setReplicas(target)));
    AlterPartitionReassignmentsResponseData response =
        cluster
            .connect(0)
            .call(new AlterPartitionReassignmentsRequestData().setTopics(List.of(topic)), 1);
    assertError(response.errorCode(), Errors.NONE);
    return Errors.forCode(response.responses().getFirst().partitions().getFirst().errorCode());
  }

  private List<OngoingPartitionReassignment> listMoves() {
    ListPartitionReassignmentsResponseData response =
        cluster.connect(1).call(new ListPartitionReassignmentsRequestData(), 0);
    return response.topics().stream().flatMap(topic -> topic.partitions().stream()).toList();
  }

  private Errors electLeader(int nodeId, ElectionType type, int timeoutMs) {
    return getError(cluster.connect(nodeId).call(createElection(type, timeoutMs), 2));
  }

  private static ElectLeadersRequestData createElection(ElectionType type, int timeoutMs) {
    var request = new ElectLeadersRequestData().setElectionType(type.value).setTimeoutMs(timeoutMs);
    request
        .topicPartitions()
        .add(
            new ElectLeadersRequestData.TopicPartitions()
                .setTopic(TOPIC)
                .setPartitions(List.of(0)));
    return request;
  }

  private static Errors getError(ElectLeadersResponseData response) {
    return Errors.forCode(
        response.replicaElectionResults().getFirst().partitionResult().getFirst().errorCode());
  }
}
