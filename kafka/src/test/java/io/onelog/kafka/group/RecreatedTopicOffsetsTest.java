package io.onelog.kafka.group;

import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.kafka.testing.Requests.EARLIEST;
import static io.onelog.kafka.testing.Requests.appendValues;
import static io.onelog.kafka.testing.Requests.assertError;
import static io.onelog.kafka.testing.Requests.listOffset;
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
import io.onelog.testkit.ExpectedFailure;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    assertThat(client.fetchOffset(0).committedOffset()).isEqualTo(42);
    assertError(response.errorCode(), Errors.COORDINATOR_LOAD_IN_PROGRESS);
    response = client.getConnection().call(deletion, 0);
    assertError(response.errorCode(), Errors.NONE);
    assertThat(client.fetchOffset(0).committedOffset()).isEqualTo(-1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldRefuseOffsetWithLeaderEpochOfDeletedTopic(boolean isMember) {
    if (isMember) {
      GroupClient.formGroup(client);
    }
    int oldEpoch = getLeaderEpoch();
    recreateTopicWithRecords(50);
    Errors expectedError = isMember ? Errors.REBALANCE_IN_PROGRESS : Errors.OFFSET_OUT_OF_RANGE;

    assertError(commitWithLeaderEpoch(42, oldEpoch), expectedError);
    assertThat(client.fetchOffset(0).committedOffset()).isEqualTo(isMember ? 0 : -1);

    assertError(commitWithLeaderEpoch(3, getLeaderEpoch()), Errors.NONE);
    assertError(commitWithLeaderEpoch(42, oldEpoch), expectedError);
    assertThat(client.fetchOffset(0).committedOffset()).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"5, false", "50, false", "50, true"})
  void shouldRestartMemberWithoutEpochAtStartOfNewTopic(int recordCount, boolean losesCoordinator) {
    GroupClient.formGroup(client);
    int oldGeneration = client.getGeneration();
    recreateTopicWithRecords(recordCount);
    if (losesCoordinator) {
      replaceCoordinator();
    }

    assertThat(client.commitOffset(42)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);

    assertThat(client.heartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    GroupClient.formGroup(client);
    assertThat(client.getGeneration()).isGreaterThan(oldGeneration);
    assertThat(client.fetchOffset(0).committedOffset()).isZero();
    assertThat(client.commitOffset(recordCount)).isEqualTo(Errors.NONE);
  }

  @Test
  void shouldRefusePositionInDeletedTopicFromOutsideGroup() {
    assertThat(client.commitOffset(42)).isEqualTo(Errors.NONE);
    recreateTopicWithRecords(50);

    client.commitOffset(42);

    long storedOffset = client.fetchOffset(0).committedOffset();
    ExpectedFailure.expectFailure(
        "recreated-topic-position-outside-group", () -> assertThat(storedOffset).isNotPositive());
  }

  /** aiokafka commits without a generation once it has lost its membership. */
  @ParameterizedTest
  @ValueSource(strings = {"expiry", "leave", "reconnect"})
  void shouldRefusePositionInDeletedTopicFromFormerMember(String cause) {
    GroupClient.formGroup(client);
    assertThat(client.heartbeat()).isEqualTo(Errors.NONE);
    recreateTopicWithRecords(50);
    if (cause.equals("leave")) {
      client.leave();
    } else {
      cluster.runFor(GroupClient.SESSION_TIMEOUT.multipliedBy(2));
      if (cause.equals("reconnect")) {
        client.connectTo(coordinatorId);
      }
      assertThat(client.heartbeat()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    }

    assertError(commitWithoutGeneration(42), Errors.UNKNOWN_MEMBER_ID);

    assertThat(client.fetchOffset(0).committedOffset()).isZero();
    assertError(commitWithoutGeneration(7), Errors.NONE);
  }

  @Test
  void shouldStorePositionOfFormerMemberThatWasAssignedNewTopic() {
    recreateTopicWithRecords(50);
    GroupClient.formGroup(client);
    assertThat(client.heartbeat()).isEqualTo(Errors.NONE);
    client.leave();

    assertError(commitWithoutGeneration(42), Errors.NONE);
  }

  @ParameterizedTest
  @CsvSource({
    "true, true, NONE",
    "false, true, UNKNOWN_MEMBER_ID",
    "false, false, UNKNOWN_MEMBER_ID"
  })
  void shouldStorePositionOfFormerConsumerProtocolMemberOnlyIfTopicIsOlder(
      boolean isTopicOlder, boolean hasCommitted, Errors expectedError) {
    if (isTopicOlder) {
      recreateTopicWithRecords(50);
    }
    var commit = client.createCommit(40).setMemberId("member");
    var heartbeat =
        new ConsumerGroupHeartbeatRequestData().setGroupId(commit.groupId()).setMemberId("member");
    var join =
        heartbeat
            .duplicate()
            .setRebalanceTimeoutMs(60_000)
            .setSubscribedTopicNames(List.of(TOPIC))
            .setTopicPartitions(List.of());
    ConsumerGroupHeartbeatResponseData joined = client.getConnection().call(join, 1);
    assertError(joined.errorCode(), Errors.NONE);
    if (hasCommitted) {
      client.getConnection().call(commit.setGenerationIdOrMemberEpoch(joined.memberEpoch()), 9);
    }
    if (!isTopicOlder) {
      recreateTopicWithRecords(50);
    }
    client.getConnection().call(heartbeat.setMemberEpoch(-1), 1);

    assertError(commitWithoutGeneration(42), expectedError);
  }

  @Test
  void shouldStoreValidPositionOfFormerMemberThatHasReconnected() {
    recreateTopicWithRecords(50);
    GroupClient.formGroup(client);
    client.connectTo(coordinatorId);
    assertThat(client.heartbeat()).isEqualTo(Errors.NONE);
    client.leave();

    assertError(commitWithoutGeneration(42), Errors.NONE);
  }

  @Test
  void shouldStoreValidPositionOfFormerMemberThatExpiredBeforeItReconnected() {
    recreateTopicWithRecords(50);
    GroupClient.formGroup(client);
    cluster.runFor(GroupClient.SESSION_TIMEOUT.multipliedBy(2));
    client.connectTo(coordinatorId);
    assertThat(client.heartbeat()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);

    short errorCode = commitWithoutGeneration(42);

    ExpectedFailure.expectFailure(
        "former-member-commit-refused", () -> assertError(errorCode, Errors.NONE));
  }

  @Test
  void shouldRefuseFormerMemberThatHasNotAcknowledgedNewTopic() {
    var heartbeat = receiveRecreatedAssignment();
    assertThat(heartbeat.topicPartitions()).hasSize(1);
    sendHeartbeat(heartbeat.setMemberEpoch(-1).setTopicPartitions(null));

    assertError(commitWithoutGeneration(42), Errors.UNKNOWN_MEMBER_ID);
    assertThat(client.fetchOffset(0).committedOffset()).isZero();
  }

  @Test
  void shouldRefuseMemberOfDeletedTopicUntilItHasAcknowledgedNewTopic() {
    var heartbeat = receiveRecreatedAssignment();
    assertThat(heartbeat.topicPartitions()).hasSize(1);

    assertError(commitAsMember(heartbeat), Errors.UNKNOWN_MEMBER_ID);

    sendHeartbeat(heartbeat);
    assertError(commitAsMember(heartbeat), Errors.NONE);
  }

  @Test
  void shouldRecordAcknowledgmentWhileControllerIsUnreachable() {
    var heartbeat = receiveRecreatedAssignment();
    MetadataClient coordinator = metadata.getNode(coordinatorId).getClient();
    blockMetadataUpdates();
    cluster
        .getSimulator()
        .runUntil(() -> !coordinator.isControllerReachable(), Duration.ofSeconds(5));

    sendHeartbeat(heartbeat);
    cluster.getSimulator().getNetwork().heal();
    cluster.getSimulator().runUntil(coordinator::isControllerReachable, Duration.ofSeconds(5));

    assertError(commitAsMember(heartbeat), Errors.NONE);
  }

  @Test
  void shouldRefuseUnacknowledgedMemberAfterReloadOfGroup() {
    var heartbeat = receiveRecreatedAssignment();
    replaceCoordinator();

    short errorCode = commitAsMember(heartbeat);

    assertThat(Errors.forCode(errorCode)).isIn(Errors.NONE, Errors.UNKNOWN_MEMBER_ID);
    ExpectedFailure.expectFailure(
        "older-java-member-keeps-position", () -> assertError(errorCode, Errors.UNKNOWN_MEMBER_ID));
  }

  private ConsumerGroupHeartbeatRequestData receiveRecreatedAssignment() {
    var heartbeat = joinConsumerGroup(TOPIC);
    executeCommand(new Command.DeleteStream(oldStream.id()));
    acknowledgeAssignments(heartbeat);
    createTopic();
    appendRecords(50);
    sendHeartbeat(heartbeat);
    return heartbeat;
  }

  private short commitAsMember(ConsumerGroupHeartbeatRequestData heartbeat) {
    var request =
        client
            .createCommit(42)
            .setMemberId(heartbeat.memberId())
            .setGenerationIdOrMemberEpoch(heartbeat.memberEpoch());
    OffsetCommitResponseData response = client.getConnection().call(request, 9);
    return response.topics().getFirst().partitions().getFirst().errorCode();
  }

  @Test
  void shouldStorePositionOfFormerMemberWhoseOtherTopicRemainsDeleted() {
    var config =
        new StreamConfig(TopicTemplate.NONE, StreamConfig.UNLIMITED, StreamConfig.UNLIMITED, false);
    var creation = new Command.CreateStream("other", 1, config, false);
    int otherStreamId = Math.toIntExact(metadata.executeCommand(otherId, creation).value());
    var heartbeat = joinConsumerGroup(TOPIC, "other");
    assertThat(heartbeat.topicPartitions()).hasSize(2);
    fetchSubscribedOffsets(heartbeat);
    executeCommand(new Command.DeleteStream(otherStreamId));
    recreateTopicWithRecords(50);
    acknowledgeAssignments(heartbeat);
    fetchSubscribedOffsets(heartbeat);
    sendHeartbeat(heartbeat.setMemberEpoch(-1).setTopicPartitions(null));

    assertError(commitWithoutGeneration(42), Errors.NONE);
  }

  private ConsumerGroupHeartbeatRequestData joinConsumerGroup(String... topics) {
    var heartbeat =
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(GroupClient.GROUP_ID)
            .setMemberId("member")
            .setRebalanceTimeoutMs(60_000)
            .setSubscribedTopicNames(List.of(topics))
            .setTopicPartitions(List.of());
    acknowledgeAssignments(heartbeat);
    return heartbeat;
  }

  /** Sends enough heartbeats for a revocation, an assignment and its acknowledgment. */
  private void acknowledgeAssignments(ConsumerGroupHeartbeatRequestData heartbeat) {
    for (int index = 0; index < 3; index++) {
      cluster.runFor(Duration.ofMillis(500));
      sendHeartbeat(heartbeat);
    }
  }

  /** Copies the response's epoch and assignment into {@code heartbeat}. */
  private void sendHeartbeat(ConsumerGroupHeartbeatRequestData heartbeat) {
    ConsumerGroupHeartbeatResponseData response = client.getConnection().call(heartbeat, 1);
    assertError(response.errorCode(), Errors.NONE);
    heartbeat.setMemberEpoch(response.memberEpoch());
    if (response.assignment() != null) {
      heartbeat.setTopicPartitions(
          response.assignment().topicPartitions().stream()
              .map(
                  topic ->
                      new ConsumerGroupHeartbeatRequestData.TopicPartitions()
                          .setTopicId(topic.topicId())
                          .setPartitions(topic.partitions()))
              .toList());
    }
  }

  private void fetchSubscribedOffsets(ConsumerGroupHeartbeatRequestData heartbeat) {
    var group =
        new OffsetFetchRequestData.OffsetFetchRequestGroup()
            .setGroupId(heartbeat.groupId())
            .setMemberId(heartbeat.memberId())
            .setMemberEpoch(heartbeat.memberEpoch());
    for (String name : heartbeat.subscribedTopicNames()) {
      group
          .topics()
          .add(
              new OffsetFetchRequestData.OffsetFetchRequestTopics()
                  .setName(name)
                  .setPartitionIndexes(List.of(0)));
    }
    client.getConnection().call(new OffsetFetchRequestData().setGroups(List.of(group)), 9);
  }

  private short commitWithoutGeneration(long offset) {
    var request = client.createCommit(offset).setMemberId("").setGenerationIdOrMemberEpoch(-1);
    OffsetCommitResponseData response = client.getConnection().call(request, 2);
    return response.topics().getFirst().partitions().getFirst().errorCode();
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
  void shouldNotReleaseRecordsThatAreWrittenAfterCommit() {
    recreateTopicWithRecords(5);
    assertThat(client.commitOffset(0)).isEqualTo(Errors.NONE);

    Errors error = client.commitOffset(6);
    appendValues(cluster.connectToLeader(0), "unread");
    cluster.setTopicSetting(TOPIC, "retention.ms", "1000");
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(listOffset(cluster.connectToLeader(0), EARLIEST).offset()).isZero();
    assertThat(error).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
  }

  @Test
  void shouldAnswerRetriablyWhileEndOfNewTopicIsUnknown() {
    recreateTopicWithRecords(5);
    cluster.crashAllExcept(coordinatorId);

    assertThat(client.commitOffset(6)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(client.fetchOffset(0).committedOffset()).isEqualTo(-1);
    assertThat(client.commitOffset(5)).isEqualTo(Errors.NONE);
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
