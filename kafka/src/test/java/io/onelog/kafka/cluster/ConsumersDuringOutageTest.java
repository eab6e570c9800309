package io.onelog.kafka.cluster;

import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.kafka.testing.Requests.appendValues;
import static io.onelog.kafka.testing.Requests.describeTopic;
import static io.onelog.kafka.testing.Requests.fetch;
import static io.onelog.kafka.testing.Requests.getValues;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.testing.GroupClient;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.WireClient;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A running consumer keeps reading from a follower after the two other voters have failed. */
class ConsumersDuringOutageTest {
  private static final Duration DETECTION_TIME = Duration.ofSeconds(6);

  private final KafkaCluster cluster = new KafkaCluster();
  private final List<Integer> failedIds = cluster.getShard(0).replicas().subList(0, 2);
  private final int survivorId = cluster.getShard(0).replicas().getLast();
  private final GroupClient member = new GroupClient(cluster, null);

  @BeforeEach
  void commitRecordsAndFormGroup() {
    appendValues(cluster.connectToLeader(0), "a", "b");
    GroupClient.formGroup(member);
    cluster.runFor(Duration.ofSeconds(2));
  }

  @Test
  void shouldServePartitionsOfPausedLeaders() {
    failNodes(true);

    assertSurvivorIsAdvertised(survivorId);
    assertThat(getValues(fetch(cluster.connect(survivorId), 0))).containsExactly("a", "b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldAdvertiseSurvivorOnNodeWithoutReplica(boolean isPaused) {
    int nonVoterId = KafkaCluster.NODE_COUNT;
    cluster.setTopicSetting(TOPIC, "replicas.pinned", "true");
    cluster.restartNode(nonVoterId);
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(cluster.getShard(0).replicas()).doesNotContain(nonVoterId);

    failNodes(isPaused);

    assertSurvivorIsAdvertised(nonVoterId);
  }

  @Test
  void shouldKeepMemberConnectedAndRedirectItByEverySecondHeartbeat() {
    failNodes(true);
    member.connectTo(survivorId);

    for (int round = 0; round < 3; round++) {
      assertThat(member.commitOffset(1)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
      assertThat(member.heartbeat()).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
      assertThat(GroupClient.findCoordinator(cluster, survivorId)).isIn(failedIds);
      assertThat(member.commitOffset(1)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
      assertThat(member.heartbeat()).isEqualTo(Errors.NONE);
    }
    assertThat(member.heartbeat()).isEqualTo(Errors.NONE);
  }

  @Test
  void shouldConfirmOnlySavedGenerationAfterRestart() {
    restartSurvivorAlone();

    assertThat(member.heartbeatFor(GroupClient.SESSION_TIMEOUT.multipliedBy(3)))
        .isEqualTo(Errors.NONE);
    member.setGeneration(member.getGeneration() - 1);
    assertThat(member.heartbeat()).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
  }

  @Test
  void shouldNotConfirmRemovedMemberAfterRestart() {
    member.leave();

    restartSurvivorAlone();

    assertThat(member.heartbeat()).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
  }

  private void restartSurvivorAlone() {
    failNodes(false);
    cluster.crashNode(survivorId);
    cluster.restartNode(survivorId);
    cluster.runFor(DETECTION_TIME);
    member.connectTo(survivorId);
  }

  private void failNodes(boolean isPaused) {
    failedIds.forEach(isPaused ? id -> cluster.getProcess(id).pause() : cluster::crashNode);
    cluster.runFor(DETECTION_TIME);
  }

  /** Spans several silence timeouts, after each of which a paused node accepts a connection. */
  private void assertSurvivorIsAdvertised(int nodeId) {
    WireClient client = cluster.connect(nodeId);
    for (int count = 0; count < 20; count++) {
      assertThat(describeTopic(client, TOPIC).partitions())
          .allMatch(partition -> partition.leaderId() == survivorId);
      cluster.runFor(Duration.ofMillis(500));
    }
  }
}
