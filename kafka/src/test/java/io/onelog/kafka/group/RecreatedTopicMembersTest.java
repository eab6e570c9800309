package io.onelog.kafka.group;

import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.kafka.testing.Requests.appendValues;
import static io.onelog.kafka.testing.Requests.assertError;
import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.testing.GroupClient;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.Requests;
import io.onelog.metadata.Command;
import io.onelog.metadata.StreamInfo;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A classic member outlives its topic. */
class RecreatedTopicMembersTest {
  private static final List<TopicPartition> PARTITIONS = List.of(new TopicPartition(TOPIC, 0));

  private final KafkaCluster cluster = KafkaCluster.createWithSeparateController();
  private final int coordinatorId = GroupClient.findCoordinator(cluster, 0);
  private final GroupClient client = new GroupClient(cluster, null);
  private final StreamInfo oldStream = cluster.getStream();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldRefuseCooperativeMemberUntilItHasLostItsPartitions(boolean losesCoordinator) {
    rebalance(List.of(), PARTITIONS);
    deleteTopic();
    createTopic();
    rebalance(PARTITIONS, PARTITIONS);
    if (losesCoordinator) {
      cluster.crashNode(coordinatorId);
      cluster.runFor(Duration.ofSeconds(3));
      client.connectVia((coordinatorId + 1) % KafkaCluster.NODE_COUNT);
    }

    assertThat(client.commitOffset(42)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(client.heartbeat()).isEqualTo(Errors.ILLEGAL_GENERATION);

    rebalance(List.of(), PARTITIONS);
    assertThat(client.fetchOffset(0).committedOffset()).isZero();
    rebalance(PARTITIONS, PARTITIONS);
    assertThat(client.heartbeat()).isEqualTo(Errors.NONE);
    assertThat(client.commitOffset(42)).isEqualTo(Errors.NONE);
  }

  @Test
  void shouldRebalanceMemberThatCommitsNothing() {
    rebalance(List.of(), PARTITIONS);
    assertThat(client.heartbeat()).isEqualTo(Errors.NONE);
    deleteTopic();
    createTopic();

    assertThat(client.heartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);

    rebalance(List.of(), PARTITIONS);
    assertThat(client.heartbeat()).isEqualTo(Errors.NONE);
  }

  @Test
  void shouldNotRebalanceMemberThatValidatesLeaderEpochs() {
    rebalance(List.of(), PARTITIONS);
    commitWithLeaderEpoch(1);
    deleteTopic();
    createTopic();

    assertThat(client.heartbeat()).isEqualTo(Errors.NONE);
  }

  @Test
  void shouldStoreNewEpochOfMemberThatCommittedEpochsAtPreviousCoordinator() {
    rebalance(List.of(), PARTITIONS);
    commitWithLeaderEpoch(1);
    cluster.crashNode(coordinatorId);
    cluster.runFor(Duration.ofSeconds(3));
    cluster.restartNode(coordinatorId);
    cluster.runFor(Duration.ofSeconds(3));
    client.connectVia((coordinatorId + 1) % KafkaCluster.NODE_COUNT);
    assertThat(client.heartbeat()).isEqualTo(Errors.NONE);
    deleteTopic();
    createTopic();

    commitWithLeaderEpoch(cluster.getShard(0).leaderEpoch());

    long storedOffset = client.fetchOffset(0).committedOffset();
    expectFailure("refused-commit-stops-streams", () -> assertThat(storedOffset).isEqualTo(42));
  }

  /** A position from {@code auto.offset.reset} has no epoch, and the next record gives it one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldRefuseNewEpochFromMemberWhosePositionHadNone(boolean hasCommitted) {
    rebalance(List.of(), PARTITIONS);
    if (hasCommitted) {
      client.commitOffset(40);
    }
    deleteTopic();
    createTopic();

    commitWithLeaderEpoch(cluster.getShard(0).leaderEpoch());

    assertThat(client.fetchOffset(0).committedOffset()).isZero();
  }

  @Test
  void shouldStartAtOffsetZeroAfterRebalanceWithoutTheTopic() {
    rebalance(List.of(), PARTITIONS);
    deleteTopic();
    rebalance(List.of(), List.of());

    createTopic();

    assertThat(client.fetchOffset(0).committedOffset()).isZero();
    assertThat(client.fetchOffset(2).committedOffset()).isZero();
  }

  /** Kafka Streams creates its internal topics in its assignor. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldKeepGenerationIfUnownedTopicIsCreatedBeforeSync(boolean losesCoordinator) {
    deleteTopic();
    joinGroup(List.of(), PARTITIONS);
    createTopic();
    syncGroup(PARTITIONS);
    if (losesCoordinator) {
      cluster.crashNode(coordinatorId);
      cluster.runFor(Duration.ofSeconds(3));
      client.connectVia((coordinatorId + 1) % KafkaCluster.NODE_COUNT);
    }

    assertThat(client.heartbeat()).isEqualTo(Errors.NONE);
    rebalance(PARTITIONS, PARTITIONS);
    assertThat(client.heartbeat()).isEqualTo(Errors.NONE);
    assertThat(client.commitOffset(42)).isEqualTo(Errors.NONE);
  }

  @Test
  void shouldKeepGenerationAfterFailoverIfCoordinatorLackedCreatedTopicAtSync() {
    int otherNodeId = (coordinatorId + 1) % KafkaCluster.NODE_COUNT;
    deleteTopic();
    joinGroup(List.of(), PARTITIONS);
    createTopicUnknownToCoordinator();
    var sync = client.getConnection().<SyncGroupResponseData>send(createSync(PARTITIONS), 5);
    cluster.runFor(Duration.ofMillis(50));
    assertThat(
            cluster
                .getNodes()
                .getNode(coordinatorId)
                .metadataClient()
                .getMetadata()
                .getStreamByName(TOPIC))
        .isNull();
    cluster.getSimulator().getNetwork().heal();
    assertError(sync.awaitResponse().errorCode(), Errors.NONE);

    cluster.crashNode(coordinatorId);
    cluster.runFor(Duration.ofSeconds(3));
    client.connectVia(otherNodeId);

    assertThat(client.heartbeat()).isEqualTo(Errors.NONE);
    rebalance(PARTITIONS, PARTITIONS);
    assertThat(client.heartbeat()).isEqualTo(Errors.NONE);
  }

  @Test
  void shouldRefuseMemberIfOwnedTopicIsCreatedAgainBeforeSync() {
    rebalance(List.of(), PARTITIONS);
    joinGroup(PARTITIONS, PARTITIONS);
    deleteTopic();
    createTopic();
    syncGroup(PARTITIONS);

    assertThat(client.commitOffset(42)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(client.heartbeat()).isEqualTo(Errors.ILLEGAL_GENERATION);
  }

  @Test
  void shouldKeepGenerationOfFollowerIfCoordinatorFailsBeforeItLearnsCreatedTopic() {
    deleteTopic();
    GroupClient follower = new GroupClient(cluster, null);
    GroupClient.formGroup(client, follower);
    client.getConnection().send(client.createJoin(), 9);
    cluster.runFor(Duration.ofMillis(50));
    int generation = follower.join().generationId();
    createTopicUnknownToCoordinator();
    SyncGroupRequestData sync = client.createSync(client, follower).setGenerationId(generation);
    byte[] assignment = createSync(PARTITIONS).assignments().getFirst().assignment();
    sync.assignments().forEach(entry -> entry.setAssignment(assignment));
    client.getConnection().send(sync, 5);
    cluster.runFor(Duration.ofMillis(100));
    cluster.crashNode(coordinatorId);
    cluster.runFor(Duration.ofSeconds(3));
    follower.connectVia((coordinatorId + 1) % KafkaCluster.NODE_COUNT);

    assertThat(follower.join().generationId()).isEqualTo(generation);
    assertThat(follower.heartbeat()).isEqualTo(Errors.NONE);
  }

  @ParameterizedTest
  @CsvSource({"false, false, 42", "false, true, 42", "true, false, 0", "true, true, 0"})
  void shouldRefuseFormerMemberOnlyInTopicOfItsAssignment(
      boolean wasAssigned, boolean hasReconnected, long expectedOffset) {
    rebalance(List.of(), wasAssigned ? PARTITIONS : List.of(new TopicPartition("other", 0)));
    if (hasReconnected) {
      client.connectTo(coordinatorId);
    }
    assertThat(client.heartbeat()).isEqualTo(Errors.NONE);
    client.leave();
    deleteTopic();
    createTopic();

    client
        .getConnection()
        .call(client.createCommit(42).setMemberId("").setGenerationIdOrMemberEpoch(-1), 8);

    assertThat(client.fetchOffset(0).committedOffset()).isEqualTo(expectedOffset);
  }

  @Test
  void shouldRefuseFormerMemberWhoseDeletedTopicWasRevokedBeforeItReconnected() {
    rebalance(List.of(), PARTITIONS);
    deleteTopic();
    rebalance(List.of(), List.of(new TopicPartition("other", 0)));
    client.connectTo(coordinatorId);
    assertThat(client.heartbeat()).isEqualTo(Errors.NONE);
    createTopic();
    client.leave();

    client
        .getConnection()
        .call(client.createCommit(42).setMemberId("").setGenerationIdOrMemberEpoch(-1), 8);

    assertThat(client.fetchOffset(0).committedOffset()).isZero();
  }

  /** franz-go keeps the first topic id that it learns for a name. */
  @Test
  void shouldServeRecreatedTopicToConsumerThatKeepsDeletedTopicId() {
    var request = Requests.createFetch(0, 100);
    request.topics().getFirst().setTopicId(ClusterView.getTopicId(oldStream));
    deleteTopic();
    createTopic();

    FetchResponseData response = cluster.connectToLeader(0).call(request, 16);

    short errorCode = Requests.getResult(response).errorCode();
    expectFailure("franz-go-keeps-deleted-topic-id", () -> assertError(errorCode, Errors.NONE));
  }

  /** Blocks the links from the voters to the coordinator. */
  private void createTopicUnknownToCoordinator() {
    for (String voter : List.of("node3", "node4", "node5")) {
      cluster.getSimulator().getNetwork().blockLink(voter, "node" + coordinatorId);
    }
    cluster
        .getNodes()
        .getNode((coordinatorId + 1) % KafkaCluster.NODE_COUNT)
        .metadataClient()
        .submit(
            new Command.CreateStream(TOPIC, oldStream.getShardCount(), oldStream.config(), false),
            _ -> {});
    cluster.runFor(Duration.ofMillis(100));
    assertThat(cluster.getStream().id()).isGreaterThan(oldStream.id());
  }

  private void rebalance(List<TopicPartition> owned, List<TopicPartition> assigned) {
    joinGroup(owned, assigned);
    syncGroup(assigned);
  }

  private void joinGroup(List<TopicPartition> owned, List<TopicPartition> subscribed) {
    List<String> topics = subscribed.stream().map(TopicPartition::topic).toList();
    client.setSubscription(
        Utils.toArray(
            ConsumerProtocol.serializeSubscription(new Subscription(topics, null, owned))));
    assertError(client.join().errorCode(), Errors.NONE);
  }

  private void syncGroup(List<TopicPartition> assigned) {
    SyncGroupResponseData response = client.getConnection().call(createSync(assigned), 5);
    assertError(response.errorCode(), Errors.NONE);
  }

  private SyncGroupRequestData createSync(List<TopicPartition> assigned) {
    SyncGroupRequestData sync = client.createSync(client);
    sync.assignments()
        .getFirst()
        .setAssignment(
            Utils.toArray(ConsumerProtocol.serializeAssignment(new Assignment(assigned))));
    return sync;
  }

  private void commitWithLeaderEpoch(int leaderEpoch) {
    var commit = client.createCommit(42);
    commit.topics().getFirst().partitions().getFirst().setCommittedLeaderEpoch(leaderEpoch);
    client.getConnection().call(commit, 8);
  }

  private void deleteTopic() {
    executeCommand(new Command.DeleteStream(oldStream.id()));
  }

  private void createTopic() {
    executeCommand(
        new Command.CreateStream(TOPIC, oldStream.getShardCount(), oldStream.config(), false));
    cluster.waitUntilWritable();
    appendValues(cluster.connectToLeader(0), Collections.nCopies(50, "new").toArray(String[]::new));
    cluster.runFor(Duration.ofMillis(100));
  }

  private void executeCommand(Command command) {
    assertThat(
            cluster.getNodes().getMetadataCluster().executeCommand(coordinatorId, command).isOk())
        .isTrue();
  }
}
