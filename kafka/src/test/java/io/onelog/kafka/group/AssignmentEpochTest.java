package io.onelog.kafka.group;

import static io.onelog.kafka.testing.Requests.assertError;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.testing.GroupClient;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.metadata.Command;
import io.onelog.metadata.StreamInfo;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData.TopicPartitions;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Commits with an older member epoch. The owner gets partitions 0 to 2 in epoch 1. */
class AssignmentEpochTest {
  private final KafkaCluster cluster = new KafkaCluster();
  private int coordinatorId = GroupClient.findCoordinator(cluster, 0);
  private final ConsumerGroupHeartbeatRequestData owner = joinGroup("first", KafkaCluster.TOPIC);

  @Test
  void shouldAcceptOnlyEpochsSinceAssignment() {
    raiseOwnerEpoch();

    assertThat(List.of(commitOffsets(-1, 0), commitOffsets(0, 0), commitOffsets(3, 0)))
        .containsOnly(Errors.STALE_MEMBER_EPOCH);
    assertThat(commitOffsets(1, 0, 1, 2)).isEqualTo(Errors.NONE);
    assertThat(fetchOffset(2)).isEqualTo(42);
  }

  @Test
  void shouldAcceptOlderEpochUntilRevocationIsAcknowledged() {
    raiseOwnerEpoch();
    joinGroup("second", KafkaCluster.TOPIC);

    sendHeartbeats(owner);
    assertThat(commitOffsets(1, 0, 1, 2)).isEqualTo(Errors.NONE);
    sendHeartbeats(owner);
    assertThat(commitOffsets(1, 0, 1, 2)).isEqualTo(Errors.STALE_MEMBER_EPOCH);
  }

  @Test
  void shouldRefuseOlderEpochForPartitionThatHadAnotherOwner() {
    var second = joinGroup("second", KafkaCluster.TOPIC);
    sendHeartbeats(owner, owner, second);
    sendHeartbeats(second.setMemberEpoch(-1), owner);
    assertThat(owner.topicPartitions().getFirst().partitions()).containsExactly(0, 1, 2);

    assertThat(commitOffsets(1, 0, 1)).isEqualTo(Errors.NONE);
    assertThat(List.of(commitOffsets(1, 0, 2), commitOffsets(2, 2)))
        .containsOnly(Errors.STALE_MEMBER_EPOCH);
    assertThat(fetchOffset(2)).isEqualTo(-1);
    replaceCoordinator();
    assertThat(commitOffsets(2, 2)).isEqualTo(Errors.STALE_MEMBER_EPOCH);
  }

  @Test
  void shouldRefuseEpochFromBeforeTopicWasCreatedAgain() {
    raiseOwnerEpoch();
    StreamInfo deleted = cluster.getStream();
    var metadata = cluster.getNodes().getMetadataCluster();
    metadata.executeCommand(coordinatorId, new Command.DeleteStream(deleted.id()));
    metadata.executeCommand(
        coordinatorId,
        new Command.CreateStream(deleted.name(), deleted.getShardCount(), deleted.config(), false));
    cluster.waitUntilWritable();

    assertThat(commitOffsets(1, 0)).isEqualTo(Errors.STALE_MEMBER_EPOCH);
    sendHeartbeats(owner, owner, owner);
    assertThat(owner.topicPartitions()).isNotEmpty();
    assertThat(commitOffsets(2, 0)).isEqualTo(Errors.STALE_MEMBER_EPOCH);
  }

  @Test
  void shouldAcceptOlderEpochAtNewCoordinator() {
    raiseOwnerEpoch();
    replaceCoordinator();

    Errors error = commitOffsets(1, 0);

    assertThat(commitOffsets(2, 0)).isEqualTo(Errors.NONE);
    assertThat(error).isEqualTo(Errors.NONE);
  }

  @Test
  void shouldAcceptEpochThatNewCoordinatorLoaded() {
    replaceCoordinator();
    raiseOwnerEpoch();

    assertThat(commitOffsets(1, 0)).isEqualTo(Errors.NONE);
  }

  private void raiseOwnerEpoch() {
    joinGroup("unrelated", "other");
    sendHeartbeats(owner);
    assertThat(owner.memberEpoch()).isEqualTo(2);
  }

  private ConsumerGroupHeartbeatRequestData joinGroup(String memberId, String topicName) {
    var request =
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(GroupClient.GROUP_ID)
            .setMemberId(memberId)
            .setRebalanceTimeoutMs(10_000)
            .setSubscribedTopicNames(List.of(topicName))
            .setTopicPartitions(List.of());
    sendHeartbeats(request);
    return request;
  }

  /** Sends each of {@code requests}, and updates it with its response's epoch and assignment. */
  private void sendHeartbeats(ConsumerGroupHeartbeatRequestData... requests) {
    for (ConsumerGroupHeartbeatRequestData request : requests) {
      ConsumerGroupHeartbeatResponseData response = cluster.connect(coordinatorId).call(request, 1);
      assertError(response.errorCode(), Errors.NONE);
      request.setMemberEpoch(response.memberEpoch());
      if (response.assignment() != null) {
        request.setTopicPartitions(
            response.assignment().topicPartitions().stream()
                .map(
                    topic ->
                        new TopicPartitions()
                            .setTopicId(topic.topicId())
                            .setPartitions(topic.partitions()))
                .toList());
      }
    }
  }

  private Errors commitOffsets(int memberEpoch, int... partitionIndexes) {
    var topic = new OffsetCommitRequestTopic().setName(KafkaCluster.TOPIC);
    for (int index : partitionIndexes) {
      topic
          .partitions()
          .add(new OffsetCommitRequestPartition().setPartitionIndex(index).setCommittedOffset(42));
    }
    var request =
        new OffsetCommitRequestData()
            .setGroupId(GroupClient.GROUP_ID)
            .setMemberId(owner.memberId())
            .setGenerationIdOrMemberEpoch(memberEpoch)
            .setTopics(List.of(topic));
    OffsetCommitResponseData response = cluster.connect(coordinatorId).call(request, 9);
    return Errors.forCode(response.topics().getFirst().partitions().getFirst().errorCode());
  }

  private long fetchOffset(int partitionIndex) {
    return new GroupClient(cluster, null).fetchOffset(partitionIndex).committedOffset();
  }

  private void replaceCoordinator() {
    cluster.crashNode(coordinatorId);
    cluster.runFor(Duration.ofSeconds(3));
    coordinatorId =
        GroupClient.findCoordinator(cluster, (coordinatorId + 1) % KafkaCluster.NODE_COUNT);
  }
}
