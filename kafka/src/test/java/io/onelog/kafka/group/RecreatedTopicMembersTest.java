package io.onelog.kafka.group;

import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.kafka.testing.Requests.appendValues;
import static io.onelog.kafka.testing.Requests.assertError;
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
import java.util.Set;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.LogContext;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A classic member outlives its topic, which had 50 records. So has the new topic. */
class RecreatedTopicMembersTest {
  private static final List<TopicPartition> PARTITIONS = List.of(new TopicPartition(TOPIC, 0));

  private final KafkaCluster cluster = KafkaCluster.createWithSeparateController();
  private final int coordinatorId = GroupClient.findCoordinator(cluster, 0);
  private final GroupClient client = new GroupClient(cluster, null);
  private final StreamInfo oldStream = cluster.getStream();

  @BeforeEach
  void readOldTopic() {
    appendValues(cluster.connectToLeader(0), Collections.nCopies(50, "old").toArray(String[]::new));
    rebalance(List.of(), PARTITIONS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"eager", "cooperative", "failover", "leave", "expiry"})
  void shouldAcceptEveryCommitAndSkipNothing(String history) {
    int oldEpoch = cluster.getShard(0).leaderEpoch();
    deleteTopic();
    createTopic();
    switch (history) {
      case "cooperative" -> rebalance(PARTITIONS, PARTITIONS);
      case "failover" -> {
        cluster.crashNode(coordinatorId);
        cluster.runFor(Duration.ofSeconds(3));
        client.connectVia((coordinatorId + 1) % KafkaCluster.NODE_COUNT);
      }
      case "leave" -> {
        client.leave();
        client.setGeneration(-1);
      }
      case "expiry" -> {
        cluster.runFor(GroupClient.SESSION_TIMEOUT.multipliedBy(2));
        client.connectTo(coordinatorId);
        assertThat(client.heartbeat()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        client.setGeneration(-1);
      }
      default -> assertThat(client.heartbeat()).isEqualTo(Errors.NONE);
    }

    for (int leaderEpoch : List.of(-1, oldEpoch)) {
      commitOffset(42, leaderEpoch);
      assertThat(fetchValues(client.fetchOffset(0).committedOffset()))
          .hasSize(50)
          .containsOnly("new");
    }
    for (int leaderEpoch : List.of(cluster.getShard(0).leaderEpoch(), -1)) {
      commitOffset(92, leaderEpoch);
      assertThat(client.fetchOffset(0).committedOffset()).isEqualTo(92);
    }
  }

  @Test
  void shouldContinueOffsetsForConsumerOutsideGroup() {
    client.leave();
    executeCommand(new Command.DeleteGroup(GroupClient.GROUP_ID));
    client.setGeneration(-1);
    commitOffset(42, -1);
    deleteTopic();
    createTopic();

    commitOffset(42, -1);

    assertThat(client.fetchOffset(0).committedOffset()).isEqualTo(50);
    assertThat(fetchValues(42)).hasSize(50).containsOnly("new");
    assertThat(listOffset(Requests.EARLIEST)).isEqualTo(50);
    assertThat(listOffset(Requests.LATEST)).isEqualTo(100);
  }

  @Test
  void shouldNotReleaseNewRecordsByOldPosition() {
    deleteTopic();
    createTopic();
    commitOffset(50, -1);

    cluster.setTopicSetting(TOPIC, "retention.ms", "1000");
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(fetchValues(0)).hasSize(50);
  }

  @Test
  void shouldRefuseOldPositionOnceRetentionHasPassedTheBase() {
    deleteTopic();
    createTopic();
    commitOffset(100, -1);
    cluster.setTopicSetting(TOPIC, "retention.ms", "1000");
    cluster.runFor(Duration.ofSeconds(20));

    FetchResponseData response = cluster.connectToLeader(0).call(Requests.createFetch(42, 100), 12);

    assertError(Requests.getResult(response).errorCode(), Errors.OFFSET_OUT_OF_RANGE);
  }

  @Test
  void shouldEndEpochsOfDeletedTopicAtTheBase() {
    int oldEpoch = cluster.getShard(0).leaderEpoch();
    deleteTopic();
    createTopic();

    assertThat(Requests.findEpochEnd(cluster.connectToLeader(0), oldEpoch).endOffset())
        .isEqualTo(50);
  }

  @Test
  void shouldStartAtTheBaseAfterRebalanceWithoutTheTopic() {
    deleteTopic();
    rebalance(List.of(), List.of());
    createTopic();

    assertThat(client.fetchOffset(0).committedOffset()).isEqualTo(50);
    assertThat(client.fetchOffset(2).committedOffset()).isZero();
  }

  @Test
  void shouldStartAtZeroOnceTheGroupIsDeleted() {
    deleteTopic();
    client.leave();
    executeCommand(new Command.DeleteGroup(GroupClient.GROUP_ID));
    createTopic();

    assertThat(listOffset(Requests.EARLIEST)).isZero();
  }

  @Test
  void shouldAwaitEndOfPartitionThatHadNoLeaderAtTheDeletion() {
    cluster.crashAllExcept((cluster.getShard(0).leaderId() + 1) % KafkaCluster.NODE_COUNT);
    int survivorId = cluster.getNodes().getRunningNodes().getFirst().id();
    var nodes = cluster.getNodes().getMetadataCluster();
    nodes.executeCommand(survivorId, new Command.DeleteStream(oldStream.id()));
    nodes.executeCommand(
        survivorId,
        new Command.CreateStream(TOPIC, oldStream.getShardCount(), oldStream.config(), false));
    assertThat(cluster.getStream().getBaseOffset(0).isPending()).isTrue();

    cluster.restartNode((survivorId + 1) % KafkaCluster.NODE_COUNT);
    cluster.restartNode((survivorId + 2) % KafkaCluster.NODE_COUNT);
    cluster.waitUntilWritable();

    assertThat(listOffset(Requests.EARLIEST)).isEqualTo(50);
    assertThat(listOffset(Requests.LATEST)).isEqualTo(50);
    assertThat(cluster.getNodes().getMetadata().getSealedStreams()).isEmpty();
  }

  /** A pattern consumer would fetch the offsets of that name, which throws in the client. */
  @Test
  void shouldNotGiveJavaClientEmptyNameForDeletedTopicId() {
    var topicId = ClusterView.getTopicId(oldStream);
    deleteTopic();

    MetadataResponseData response =
        client
            .getConnection()
            .call(MetadataRequest.Builder.forTopicIds(Set.of(topicId)).build().data(), 12);

    try (Metadata metadata =
        new Metadata(0, 0, 0, new LogContext(), new ClusterResourceListeners())) {
      metadata.updateWithCurrentRequestVersion(
          new MetadataResponse(response, (short) 12), false, 0);
      assertThat(metadata.topicNames().get(topicId)).isNull();
    }
  }

  /**
   * franz-go keeps the first topic id that it learns for a name, and gets this error as in Kafka.
   */
  @Test
  void shouldRefuseDeletedTopicId() {
    var request = Requests.createFetch(0, 100);
    request.topics().getFirst().setTopicId(ClusterView.getTopicId(oldStream));
    deleteTopic();
    createTopic();

    FetchResponseData response = cluster.connectToLeader(0).call(request, 16);

    short errorCode = Requests.getResult(response).errorCode();
    assertError(errorCode, Errors.UNKNOWN_TOPIC_ID);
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

  private void commitOffset(long offset, int leaderEpoch) {
    var commit = client.createCommit(offset);
    commit.topics().getFirst().partitions().getFirst().setCommittedLeaderEpoch(leaderEpoch);
    OffsetCommitResponseData response = client.getConnection().call(commit, 8);
    assertError(response.topics().getFirst().partitions().getFirst().errorCode(), Errors.NONE);
  }

  private List<String> fetchValues(long offset) {
    return Requests.getValues(Requests.fetch(cluster.connectToLeader(0), offset));
  }

  private long listOffset(long timestamp) {
    return Requests.listOffset(cluster.connectToLeader(0), timestamp).offset();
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
