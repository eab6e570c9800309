package io.onelog.kafka.transaction;

import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.kafka.testing.Requests.assertError;
import static io.onelog.kafka.testing.TransactionalProducer.TIMEOUT_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.testing.GroupClient;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.TransactionalProducer;
import io.onelog.kafka.testing.WireClient;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** A member loses its partition while the transaction's coordinator holds its offsets. */
class MemberFenceTest {
  private final KafkaCluster cluster = KafkaCluster.createWithSeparateController();
  private final int groupCoordinatorId = GroupClient.findCoordinator(cluster, 0);
  private final TransactionalProducer producer = startProducerAtOtherCoordinator();

  @Test
  void shouldRefuseOffsetsOfReplacedStaticMember() {
    GroupClient replaced = new GroupClient(cluster, "worker-0");
    GroupClient.formGroup(replaced);
    GroupClient successor = new GroupClient(cluster, "worker-0");

    Errors error =
        commitDuring(
            producer
                .createOffsetCommit(10)
                .setGroupInstanceId("worker-0")
                .setMemberId(replaced.getMemberId())
                .setGenerationIdOrMemberEpoch(replaced.getGeneration()),
            () -> assertThat(successor.join().generationId()).isEqualTo(replaced.getGeneration()));

    assertThat(error).isEqualTo(Errors.FENCED_INSTANCE_ID);
    assertError(producer.fetchOffset(true).errorCode(), Errors.NONE);
  }

  @Test
  void shouldRefuseOffsetsOfMemberThatHasSinceReleasedPartition() {
    ConsumerGroupHeartbeatRequestData owner = joinConsumerGroup("first");
    joinConsumerGroup("second");
    sendHeartbeat(owner);
    TxnOffsetCommitRequestData commit =
        producer
            .createOffsetCommit(10)
            .setMemberId("first")
            .setGenerationIdOrMemberEpoch(owner.memberEpoch());
    commit.topics().getFirst().partitions().getFirst().setPartitionIndex(2);

    Errors error = commitDuring(commit, () -> sendHeartbeat(owner.setTopicPartitions(List.of())));

    assertThat(error).isEqualTo(Errors.ILLEGAL_GENERATION);
    commit
        .setGenerationIdOrMemberEpoch(owner.memberEpoch())
        .topics()
        .getFirst()
        .partitions()
        .getFirst()
        .setPartitionIndex(0);
    assertThat(producer.commitOffsets(cluster.connect(groupCoordinatorId), commit))
        .isEqualTo(Errors.NONE);
  }

  private TransactionalProducer startProducerAtOtherCoordinator() {
    for (int index = 0; ; index++) {
      TransactionalProducer candidate =
          new TransactionalProducer(
              cluster, "billing-" + index, true, cluster.connect(groupCoordinatorId));
      assertThat(candidate.initProducer(TIMEOUT_MS)).isEqualTo(Errors.NONE);
      if (candidate.findCoordinatorId() != groupCoordinatorId) {
        return candidate;
      }
    }
  }

  /** Runs {@code action} after the group's check of {@code commit}, and before its staging. */
  private Errors commitDuring(TxnOffsetCommitRequestData commit, Runnable action) {
    var coordinator = cluster.getProcess(producer.findCoordinatorId());
    coordinator.pause();
    WireClient.Call<TxnOffsetCommitResponseData> call =
        cluster.connect(groupCoordinatorId).send(commit, 5);
    cluster.runFor(Duration.ofMillis(10));
    action.run();
    coordinator.resume();
    return Errors.forCode(
        call.awaitResponse().topics().getFirst().partitions().getFirst().errorCode());
  }

  private ConsumerGroupHeartbeatRequestData joinConsumerGroup(String memberId) {
    ConsumerGroupHeartbeatRequestData request =
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(GroupClient.GROUP_ID)
            .setMemberId(memberId)
            .setRebalanceTimeoutMs(10_000)
            .setSubscribedTopicNames(List.of(TOPIC))
            .setTopicPartitions(List.of());
    sendHeartbeat(request);
    // Without a list, it releases no partition.
    return request.setTopicPartitions(null);
  }

  private void sendHeartbeat(ConsumerGroupHeartbeatRequestData request) {
    ConsumerGroupHeartbeatResponseData response =
        cluster.connect(groupCoordinatorId).call(request, 1);
    assertError(response.errorCode(), Errors.NONE);
    request.setMemberEpoch(response.memberEpoch());
  }
}
