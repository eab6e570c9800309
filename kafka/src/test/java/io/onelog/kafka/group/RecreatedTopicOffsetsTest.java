package io.onelog.kafka.group;

import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.kafka.testing.Requests.appendValues;
import static io.onelog.kafka.testing.Requests.assertError;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.kafka.testing.GroupClient;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.WireClient;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommittedOffset;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.TopicTemplate;
import io.onelog.metadata.testing.SimulatedMetadataCluster;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The coordinator's stale image, or a client's position, refers to a deleted stream. */
class RecreatedTopicOffsetsTest {
  private final KafkaCluster cluster = KafkaCluster.createWithSeparateController();
  private final SimulatedMetadataCluster metadata = cluster.getNodes().getMetadataCluster();
  private final int coordinatorId = GroupClient.findCoordinator(cluster, 0);
  private final int otherId = (coordinatorId + 1) % KafkaCluster.NODE_COUNT;
  private final GroupClient client = new GroupClient(cluster, null);
  private final StreamInfo oldStream = cluster.getStream();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldAcknowledgeCommitOnlyOnceItIsStoredInNewTopic(boolean isMember) {
    if (isMember) {
      GroupClient.formGroup(client);
    }
    recreateTopicWithoutCoordinator();

    assertError(commitWithStaleImage(0), Errors.COORDINATOR_LOAD_IN_PROGRESS);

    assertThat(client.fetchOffset(0).committedOffset()).isEqualTo(-1);
    assertThat(client.commitOffset(0)).isEqualTo(Errors.NONE);
    assertThat(client.fetchOffset(0).committedOffset()).isZero();
  }

  @Test
  void shouldNotAcknowledgeCommitInDeletedTopic() {
    blockMetadataUpdates();
    executeCommand(new Command.DeleteStream(oldStream.id()));

    assertError(commitWithStaleImage(42), Errors.COORDINATOR_LOAD_IN_PROGRESS);

    assertThat(client.commitOffset(42)).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
  }

  @Test
  void shouldAcknowledgeOffsetDeletionOnlyOnceItAppliesToNewTopic() {
    assertThat(client.commitOffset(1)).isEqualTo(Errors.NONE);
    recreateTopicWithoutCoordinator();
    ShardId newShardId = new ShardId(cluster.getStream().id(), 0);
    executeCommand(
        new Command.CommitOffsets(
            GroupClient.GROUP_ID, -1, Map.of(newShardId, new CommittedOffset(42, -1, ""))));
    OffsetDeleteRequestTopic topic = new OffsetDeleteRequestTopic().setName(TOPIC);
    topic.partitions().add(new OffsetDeleteRequestPartition());
    var deletion = new OffsetDeleteRequestData().setGroupId(GroupClient.GROUP_ID);
    deletion.topics().add(topic);

    OffsetDeleteResponseData response = callWithStaleImage(deletion, 0);

    assertError(response.errorCode(), Errors.NONE);
    assertThat(client.fetchOffset(0).committedOffset()).isEqualTo(-1);
  }

  @Test
  void shouldAcceptAssignmentOfNewTopicAtNextCoordinator() {
    recreateTopicWithRecords(5);
    GroupClient.formGroup(client);
    replaceCoordinator();

    assertThat(client.commitOffset(5)).isEqualTo(Errors.NONE);
    assertThat(client.heartbeat()).isEqualTo(Errors.NONE);
  }

  @Test
  void shouldStoreImportedOffsetInTopicWithoutPredecessor() {
    executeCommand(new Command.DeleteStream(oldStream.id()));
    executeCommand(new Command.CreateStream("imported", 1, oldStream.config(), false));
    awaitCoordinatorImage();
    var commit = client.createCommit(42);
    commit
        .topics()
        .getFirst()
        .setName("imported")
        .partitions()
        .getFirst()
        .setCommittedLeaderEpoch(1);
    var query = GroupClient.createOffsetFetch(0);
    query.topics().getFirst().setName("imported");

    client.getConnection().call(commit, 8);

    OffsetFetchResponseData response = client.getConnection().call(query, 7);
    assertThat(response.topics().getFirst().partitions().getFirst().committedOffset())
        .isEqualTo(42);
  }

  /** A consumer that has validated its position keeps the old epoch until it reads a record. */
  @Test
  void shouldStoreOffsetZeroWithLeaderEpochOfDeletedTopic() {
    int oldEpoch = getLeaderEpoch();
    recreateTopic();
    awaitCoordinatorImage();

    assertError(commitWithLeaderEpoch(0, oldEpoch), Errors.NONE);

    assertThat(client.fetchOffset(0).committedOffset()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0})
  void shouldStoreOffsetWithUnknownLeaderEpoch(int leaderEpoch) {
    recreateTopicWithRecords(42);

    assertError(commitWithLeaderEpoch(42, leaderEpoch), Errors.NONE);

    assertThat(client.fetchOffset(0).committedOffset()).isEqualTo(42);
  }

  @Test
  void shouldStoreOffsetAfterDeletionOfAnotherTopic() {
    var config =
        new StreamConfig(TopicTemplate.NONE, StreamConfig.UNLIMITED, StreamConfig.UNLIMITED, false);
    long streamId =
        metadata
            .executeCommand(otherId, new Command.CreateStream("other", 1, config, false))
            .value();
    executeCommand(new Command.DeleteStream(Math.toIntExact(streamId)));
    awaitCoordinatorImage();

    assertError(commitWithLeaderEpoch(42, getLeaderEpoch()), Errors.NONE);

    assertThat(client.fetchOffset(0).committedOffset()).isEqualTo(42);
  }

  private int getLeaderEpoch() {
    return cluster.getStream().shards().getFirst().leaderEpoch();
  }

  private void awaitCoordinatorImage() {
    // The barrier of OffsetFetch updates the coordinator's image.
    assertThat(client.fetchOffset(0).committedOffset()).isEqualTo(-1);
  }

  private short commitWithLeaderEpoch(long offset, int leaderEpoch) {
    var request = client.createCommit(offset);
    request.topics().getFirst().partitions().getFirst().setCommittedLeaderEpoch(leaderEpoch);
    OffsetCommitResponseData response = client.getConnection().call(request, 8);
    return response.topics().getFirst().partitions().getFirst().errorCode();
  }

  private void blockMetadataUpdates() {
    cluster
        .getSimulator()
        .getNetwork()
        .blockLink(
            metadata.getNode(metadata.getControllerLeaderId()).process().getHost().getName(),
            cluster.getProcess(coordinatorId).getHost().getName());
  }

  /** Returns at the commit of the creation, whose success would wait for the coordinator. */
  private void recreateTopicWithoutCoordinator() {
    blockMetadataUpdates();
    executeCommand(new Command.DeleteStream(oldStream.id()));
    MetadataClient other = metadata.getNode(otherId).getClient();
    other.submit(
        new Command.CreateStream(TOPIC, oldStream.getShardCount(), oldStream.config(), false),
        _ -> {});
    cluster
        .getSimulator()
        .runUntil(() -> other.getMetadata().getStreamByName(TOPIC) != null, Duration.ofSeconds(1));
  }

  private void recreateTopic() {
    executeCommand(new Command.DeleteStream(oldStream.id()));
    createTopic();
  }

  private void createTopic() {
    executeCommand(
        new Command.CreateStream(TOPIC, oldStream.getShardCount(), oldStream.config(), false));
  }

  private void recreateTopicWithRecords(int recordCount) {
    recreateTopic();
    appendRecords(recordCount);
  }

  private void appendRecords(int recordCount) {
    cluster.waitUntilWritable();
    appendValues(
        cluster.connectToLeader(0), Collections.nCopies(recordCount, "new").toArray(String[]::new));
    cluster.runFor(Duration.ofMillis(100));
  }

  private void replaceCoordinator() {
    cluster.crashNode(coordinatorId);
    cluster.runFor(Duration.ofSeconds(3));
    client.connectVia(otherId);
  }

  private void executeCommand(Command command) {
    assertThat(metadata.executeCommand(otherId, command).isOk()).isTrue();
  }

  private short commitWithStaleImage(long offset) {
    OffsetCommitResponseData response = callWithStaleImage(client.createCommit(offset), 8);
    return response.topics().getFirst().partitions().getFirst().errorCode();
  }

  /** Heals the network only after the coordinator has resolved the names in {@code request}. */
  private <T extends ApiMessage> T callWithStaleImage(ApiMessage request, int version) {
    WireClient.Call<T> call = client.getConnection().send(request, version);
    cluster.runFor(Duration.ofMillis(10));
    cluster.getSimulator().getNetwork().heal();
    return call.awaitResponse();
  }
}
