package io.onelog.kafka.cluster;

import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.kafka.testing.Requests.EARLIEST;
import static io.onelog.kafka.testing.Requests.FETCH_VERSION;
import static io.onelog.kafka.testing.Requests.LATEST;
import static io.onelog.kafka.testing.Requests.METADATA_VERSION;
import static io.onelog.kafka.testing.Requests.PRODUCE_VERSION;
import static io.onelog.kafka.testing.Requests.appendValues;
import static io.onelog.kafka.testing.Requests.assertError;
import static io.onelog.kafka.testing.Requests.createBatch;
import static io.onelog.kafka.testing.Requests.createFetch;
import static io.onelog.kafka.testing.Requests.createMetadata;
import static io.onelog.kafka.testing.Requests.createProduce;
import static io.onelog.kafka.testing.Requests.describeTopic;
import static io.onelog.kafka.testing.Requests.fetch;
import static io.onelog.kafka.testing.Requests.findEpochEnd;
import static io.onelog.kafka.testing.Requests.getQuery;
import static io.onelog.kafka.testing.Requests.getValues;
import static io.onelog.kafka.testing.Requests.listOffset;
import static io.onelog.kafka.testing.Requests.produce;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.testing.GroupClient;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.WireClient;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.ShardInfo;
import io.onelog.transport.Endpoint;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node serves Kafka clients while the other nodes are stopped, or are cut off from it. */
class ReadsWithoutQuorumTest {
  private final KafkaCluster cluster = new KafkaCluster();
  private final ShardInfo shard = cluster.getShard(0);
  private final GroupClient member = new GroupClient(cluster, null);
  private int survivorId;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldNotNameDeadLeaderBeforeControllerTimeout(int nodeId) {
    WireClient survivor = cluster.connect(nodeId);
    shard.replicas().stream().filter(id -> id != nodeId).forEach(cluster::crashNode);
    cluster.runFor(Duration.ofMillis(20));

    assertThat(describeTopic(survivor, TOPIC).partitions())
        .allMatch(
            partition ->
                partition.leaderId() == nodeId || partition.leaderId() == ShardInfo.NO_NODE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldServeCommittedRecordsInTheLastKnownEpoch(int replicaIndex) {
    WireClient survivor = keepOnlyReplica(replicaIndex);

    MetadataResponseData metadata = survivor.call(createMetadata(TOPIC), METADATA_VERSION);

    assertThat(metadata.brokers()).hasSize(KafkaCluster.NODE_COUNT);
    assertThat(metadata.topics().find(TOPIC).partitions().getFirst().leaderId())
        .isEqualTo(survivorId);
    assertThat(metadata.topics().find(TOPIC).partitions().getFirst().leaderEpoch())
        .isEqualTo(shard.leaderEpoch());
    assertThat(listOffset(survivor, EARLIEST).offset()).isZero();
    assertThat(getValues(fetch(survivor, 0))).containsExactly("a", "b");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void shouldClaimNothingThatItCannotProve(int replicaIndex) {
    WireClient survivor = keepOnlyReplica(replicaIndex);

    assertThat(fetch(survivor, 0).highWatermark()).isEqualTo(-1);
    assertError(fetch(survivor, 2).errorCode(), Errors.NOT_LEADER_OR_FOLLOWER);
    assertError(fetch(survivor, 100).errorCode(), Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(findEpochEnd(survivor, shard.leaderEpoch()).endOffset()).isEqualTo(Long.MAX_VALUE);
    assertError(listOffset(survivor, LATEST).errorCode(), Errors.LEADER_NOT_AVAILABLE);
    assertError(listOffset(survivor, Long.MAX_VALUE).errorCode(), Errors.LEADER_NOT_AVAILABLE);
    assertError(describeTopic(survivor, "orders").errorCode(), Errors.LEADER_NOT_AVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void shouldRefuseWritesUntilAnotherNodeReturns(int replicaIndex) {
    WireClient survivor = keepOnlyReplica(replicaIndex);
    assertError(
        produce(survivor, 0, createBatch("refused")).errorCode(), Errors.NOT_LEADER_OR_FOLLOWER);

    cluster.restartNode(shard.replicas().getLast());
    cluster.runFor(Duration.ofSeconds(10));
    cluster.waitUntilWritable();
    WireClient leader = cluster.connectToLeader(0);
    appendValues(leader, "c");

    assertThat(getValues(fetch(leader, 0))).containsExactly("a", "b", "c");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void shouldNotSendExhaustedConsumerToStoppedNode(int replicaIndex) {
    WireClient survivor = keepOnlyReplica(replicaIndex);

    for (int count = 0; count < 10; count++) {
      assertError(fetch(survivor, 2).errorCode(), Errors.NOT_LEADER_OR_FOLLOWER);
      assertThat(describeTopic(survivor, TOPIC).partitions().getFirst().leaderId())
          .isEqualTo(survivorId);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void shouldSendExhaustedConsumerToAnotherNodeBriefly(int replicaIndex) {
    appendValues(cluster.connectToLeader(0), "a", "b");
    cluster.runFor(Duration.ofSeconds(1));
    survivorId = shard.replicas().get(replicaIndex);
    cluster
        .getSimulator()
        .getNetwork()
        .partition(
            List.of(getHostName(survivorId)),
            shard.replicas().stream()
                .filter(id -> id != survivorId)
                .map(this::getHostName)
                .toList());
    cluster.runFor(Duration.ofSeconds(5));
    WireClient survivor = cluster.connect(survivorId);
    for (int count = 0; count < 2; count++) {
      assertError(fetch(survivor, 2).errorCode(), Errors.NOT_LEADER_OR_FOLLOWER);
      assertThat(describeTopic(survivor, TOPIC).partitions().getFirst().leaderId())
          .isEqualTo(survivorId);
    }

    assertError(fetch(survivor, 2).errorCode(), Errors.NOT_LEADER_OR_FOLLOWER);
    int otherId = describeTopic(survivor, TOPIC).partitions().getFirst().leaderId();
    assertThat(otherId).isNotEqualTo(survivorId).isNotNegative();
    assertThat(describeTopic(survivor, TOPIC).partitions().getFirst().leaderId())
        .as("the leader in an immediately following response")
        .isEqualTo(otherId);
    cluster.runFor(Duration.ofMillis(100));
    assertThat(describeTopic(survivor, TOPIC).partitions().getFirst().leaderId())
        .isEqualTo(survivorId);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldKeepTheLastGenerationWithoutChangingIt(int replicaIndex) {
    keepOnlyReplica(replicaIndex);
    member.connectVia(survivorId);

    assertThat(member.heartbeatFor(GroupClient.SESSION_TIMEOUT.multipliedBy(3)))
        .isEqualTo(Errors.NONE);
    assertError(member.fetchOffset(0).errorCode(), Errors.COORDINATOR_NOT_AVAILABLE);
    assertThat(member.commitOffset(2)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertError(member.join().errorCode(), Errors.NOT_COORDINATOR);
    member.setGeneration(member.getGeneration() + 1);
    assertThat(member.heartbeat()).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldServeCommittedRecordsWhileSeparateControllerCannotElect(int replicaIndex) {
    KafkaCluster separate = KafkaCluster.createWithSeparateController();
    appendValues(separate.connectToLeader(0), "a", "b");
    separate.runFor(Duration.ofSeconds(1));
    int nodeId = separate.getShard(0).replicas().get(replicaIndex);
    separate.crashAllExcept(nodeId);
    WireClient survivor = separate.connect(nodeId);

    assertThat(describeTopic(survivor, TOPIC).partitions().getFirst().leaderId()).isEqualTo(nodeId);
    assertThat(getValues(fetch(survivor, 0))).containsExactly("a", "b");
    assertThat(Errors.forCode(produce(survivor, 0, createBatch("c")).errorCode()).exception())
        .isInstanceOf(RetriableException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldRedirectOnlyToRunningNodes(boolean restartsSurvivor) {
    int nonVoterId = KafkaCluster.NODE_COUNT;
    cluster.restartNode(nonVoterId);
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(cluster.getNodes().getMetadata().isAlive(nonVoterId)).isTrue();
    cluster.crashNode(nonVoterId);
    cluster.runFor(Duration.ofSeconds(5));
    survivorId = shard.replicas().get(0);
    int runningId = shard.replicas().get(1);
    cluster.crashNode(shard.replicas().get(2));
    cluster
        .getSimulator()
        .getNetwork()
        .partition(List.of(getHostName(survivorId)), List.of(getHostName(runningId)));
    if (restartsSurvivor) {
      cluster.crashNode(survivorId);
      cluster.restartNode(survivorId);
    }
    cluster.runFor(Duration.ofSeconds(5));
    WireClient survivor = cluster.connect(survivorId);

    for (int count = 0; count < 20; count++) {
      assertError(listOffset(survivor, LATEST).errorCode(), Errors.LEADER_NOT_AVAILABLE);
      assertThat(describeTopic(survivor, TOPIC).partitions().getFirst().leaderId())
          .isEqualTo(runningId);
    }
  }

  @Test
  void shouldNotRedirectToNodesThatWereKilledAfterPause() {
    List<Integer> otherIds = shard.replicas().subList(1, 3);
    otherIds.forEach(id -> cluster.getProcess(id).pause());
    cluster.runFor(Duration.ofSeconds(12));
    otherIds.forEach(cluster::crashNode);

    assertThat(getLeaderIdAfterRefusedQuery()).isEqualTo(shard.replicas().getFirst());
  }

  /** The hosts are silent, as after a power loss, and then return without their nodes. */
  @Test
  void shouldNotRedirectToNodesThatRefuseConnectionsAfterSilence() {
    List<Integer> otherIds = shard.replicas().subList(1, 3);
    var network = cluster.getSimulator().getNetwork();
    network.partition(
        List.of(getHostName(shard.replicas().getFirst())),
        otherIds.stream().map(id -> getHostName(id)).toList());
    cluster.runFor(Duration.ofSeconds(12));
    otherIds.forEach(cluster::crashNode);
    network.heal();

    int leaderId = getLeaderIdAfterRefusedQuery();

    assertThat(leaderId).isEqualTo(shard.replicas().getFirst());
  }

  private int getLeaderIdAfterRefusedQuery() {
    cluster.runFor(Duration.ofSeconds(10));
    WireClient survivor = cluster.connect(shard.replicas().getFirst());
    assertError(listOffset(survivor, LATEST).errorCode(), Errors.LEADER_NOT_AVAILABLE);
    return describeTopic(survivor, TOPIC).partitions().getFirst().leaderId();
  }

  @Test
  void shouldClearRefusalWhenNodeConnects() {
    var messenger = cluster.getNodes().getNode(0).messenger();
    cluster.crashNode(1);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(messenger.isRefusingConnections(Endpoint.ofNode(1))).isTrue();

    cluster.restartNode(1);
    cluster.runFor(MetadataConfig.DEFAULT.failureTimeout().dividedBy(2));

    assertThat(messenger.isRefusingConnections(Endpoint.ofNode(1))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "2, false", "0, true", "1, true", "2, true"})
  void shouldReportNoStaleEndWhileMajorityCommits(int partition, boolean hasFetchedBefore) {
    WireClient isolated = cluster.connectToLeader(partition);
    FetchRequestData request = createFetch(0, 100);
    getQuery(request).setPartition(partition);
    if (hasFetchedBefore) {
      assertThat(fetch(isolated, request).highWatermark()).isZero();
    }
    commitWithoutLeader(partition);

    for (int count = 0; count < 50; count++) {
      assertThat(fetch(isolated, request).highWatermark()).as("fetch %d", count).isEqualTo(-1);
      cluster.runFor(Duration.ofMillis(100));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldReportNoStaleEndBesideRecordsOfAnotherPartition(boolean hasFetchedBefore) {
    WireClient isolated = cluster.connectToLeader(0);
    FetchRequestData busyRequest = createFetchOfOtherTopic(isolated);
    FetchRequestData request = createFetch(0, 100);
    request.setTopics(List.of(request.topics().getFirst(), busyRequest.topics().getFirst()));
    if (hasFetchedBefore) {
      assertThat(fetch(isolated, request).highWatermark()).isZero();
      cluster.runFor(Duration.ofSeconds(1));
    } else {
      assertThat(fetch(isolated, busyRequest).highWatermark()).isOne();
      assertThat(fetch(cluster.connectToLeader(0), 0).highWatermark()).isZero();
    }
    commitWithoutLeader(0);

    FetchResponseData response = isolated.call(request, FETCH_VERSION);

    assertThat(response.responses().getFirst().partitions().getFirst().highWatermark())
        .isEqualTo(-1);
    assertThat(getValues(response.responses().getLast().partitions().getFirst()))
        .containsExactly("a");
  }

  @Test
  void shouldReportNoStaleEndDuringSequentialRead() {
    WireClient isolated = cluster.connectToLeader(0);
    FetchRequestData request = createFetch(0, 100);
    request.setTopics(
        List.of(
            request.topics().getFirst(), createFetchOfOtherTopic(isolated).topics().getFirst()));
    assertThat(fetch(isolated, request).highWatermark()).isZero();
    commitWithoutLeader(0, () -> fetch(isolated, request));

    long highWatermark = fetch(isolated, request).highWatermark();

    assertThat(highWatermark).isEqualTo(-1);
  }

  @Test
  void shouldNotDelayRecordsAgainAfterFailedConfirmation() {
    WireClient client = cluster.connectToLeader(0);
    FetchRequestData request = createFetch(0, 100);
    request.setTopics(
        List.of(request.topics().getFirst(), createFetchOfOtherTopic(client).topics().getFirst()));
    assertThat(fetch(client, request).highWatermark()).isZero();
    isolateLeader(shard);
    assertThat(fetch(client, request).highWatermark()).isEqualTo(-1);

    WireClient.Call<FetchResponseData> call = client.send(request, FETCH_VERSION);
    cluster.runFor(Duration.ofMillis(20));

    assertThat(call.isDone()).isTrue();
  }

  @Test
  void shouldNameNoLeaderBetweenLosingContactAndStandingIn() {
    cluster.crashNode(shard.replicas().get(0));
    cluster.crashNode(shard.replicas().get(1));
    cluster.runFor(MetadataConfig.DEFAULT.failureTimeout().plusMillis(500));

    MetadataResponseTopic topic = describeTopic(cluster.connect(shard.replicas().get(2)), TOPIC);

    assertError(topic.partitions().getFirst().errorCode(), Errors.LEADER_NOT_AVAILABLE);
  }

  @Test
  void shouldNameAnotherCoordinatorBrieflyAfterEachRefusal() {
    keepOnlyReplica(0);
    member.connectVia(survivorId);

    for (Runnable request :
        List.<Runnable>of(
            member::join,
            () -> {
              member.commitOffset(2);
              member.heartbeat();
            },
            () -> new GroupClient(cluster, null, cluster.connect(survivorId)).commitOffset(2),
            () -> member.fetchOffset(0))) {
      request.run();

      int otherId = GroupClient.findCoordinator(cluster, survivorId);
      assertThat(otherId).isNotEqualTo(survivorId).isNotNegative();
      assertThat(GroupClient.findCoordinator(cluster, survivorId)).isEqualTo(otherId);
      cluster.runFor(Duration.ofMillis(500));
      assertThat(GroupClient.findCoordinator(cluster, survivorId)).isEqualTo(survivorId);
    }
  }

  @Test
  void shouldSendAdministratorToAnotherNode() {
    WireClient survivor = keepOnlyReplica(0);

    DeleteTopicsResponseData deleted =
        survivor.call(new DeleteTopicsRequestData().setTopicNames(List.of(TOPIC)), 5);
    MetadataResponseData metadata = survivor.call(createMetadata(TOPIC), METADATA_VERSION);

    assertError(deleted.responses().find(TOPIC).errorCode(), Errors.NOT_CONTROLLER);
    assertThat(metadata.controllerId()).isNotEqualTo(survivorId).isNotNegative();
  }

  /** Writes one record to a new topic's partition that has the same leader as {@link #shard}. */
  private FetchRequestData createFetchOfOtherTopic(WireClient leader) {
    CreateTopicsRequestData creation = new CreateTopicsRequestData();
    creation
        .topics()
        .add(
            new CreatableTopic()
                .setName("other")
                .setNumPartitions(3)
                .setReplicationFactor((short) 3));
    leader.call(creation, 5);
    cluster.runFor(Duration.ofSeconds(1));
    int partition =
        describeTopic(leader, "other").partitions().stream()
            .filter(candidate -> candidate.leaderId() == shard.leaderId())
            .findFirst()
            .orElseThrow()
            .partitionIndex();
    var production = createProduce(partition, createBatch("a"));
    production.topicData().iterator().next().setName("other");
    leader.call(production, PRODUCE_VERSION);
    FetchRequestData request = createFetch(0, 100);
    request.topics().getFirst().setTopic("other");
    getQuery(request).setPartition(partition);
    return request;
  }

  /** Returns the ids of the other replicas. */
  private List<Integer> isolateLeader(ShardInfo target) {
    List<Integer> majorityIds =
        target.replicas().stream().filter(id -> id != target.leaderId()).toList();
    cluster
        .getSimulator()
        .getNetwork()
        .partition(
            List.of(getHostName(target.leaderId())),
            majorityIds.stream().map(this::getHostName).toList());
    return majorityIds;
  }

  private void commitWithoutLeader(int partition) {
    commitWithoutLeader(partition, () -> {});
  }

  private void commitWithoutLeader(int partition, Runnable beforeAttempt) {
    List<Integer> majorityIds = isolateLeader(cluster.getShard(partition));
    for (int attempt = 0; ; attempt++) {
      assertThat(attempt).isLessThan(500);
      cluster.runFor(Duration.ofMillis(20));
      beforeAttempt.run();
      WireClient producer = cluster.connect(majorityIds.get(attempt % majorityIds.size()));
      if (produce(producer, partition, createBatch("new")).errorCode() == Errors.NONE.code()) {
        break;
      }
    }
  }

  private String getHostName(int nodeId) {
    return cluster.getProcess(nodeId).getHost().getName();
  }

  private WireClient keepOnlyReplica(int replicaIndex) {
    appendValues(cluster.connectToLeader(0), "a", "b");
    GroupClient.formGroup(member);
    assertThat(member.commitOffset(1)).isEqualTo(Errors.NONE);
    cluster.runFor(Duration.ofSeconds(1));
    survivorId = shard.replicas().get(replicaIndex);
    cluster.crashAllExcept(survivorId);
    return cluster.connect(survivorId);
  }
}
