package io.onelog.kafka.group;

import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.kafka.testing.Requests.EARLIEST;
import static io.onelog.kafka.testing.Requests.appendValues;
import static io.onelog.kafka.testing.Requests.assertError;
import static io.onelog.kafka.testing.Requests.createFetch;
import static io.onelog.kafka.testing.Requests.fetch;
import static io.onelog.kafka.testing.Requests.getValues;
import static io.onelog.kafka.testing.Requests.listOffset;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.kafka.testing.GroupClient;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.WireClient;
import io.onelog.replication.Replica;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A record that the leader shows after a rewind was acknowledged is held by that rewind. */
class RewindDuringDeletionTest {
  private static final Duration SYNC_LATENCY = Duration.ofMillis(100);

  private final KafkaCluster cluster = KafkaCluster.createWithSeparateController();
  private final GroupClient administrator = new GroupClient(cluster, null);
  private final WireClient reader = cluster.connectToLeader(0);
  private final int leaderId = cluster.getShard(0).leaderId();
  private final Replica leader =
      requireNonNull(cluster.getNodes().findLeader(new ShardId(cluster.getStream().id(), 0)));

  @BeforeEach
  void expireReadRecords() {
    appendValues(reader, "a", "b");
    assertThat(administrator.commitOffset(2)).isEqualTo(Errors.NONE);
    cluster.setTopicSetting(TOPIC, "retention.ms", "1000");
  }

  @Test
  void shouldNotServeRecordsWhoseDeletionPrecedesRewind() {
    rewindBeforeDeletionIsCommitted();

    assertError(fetch(reader, createFetch(0, 5_000)).errorCode(), Errors.OFFSET_OUT_OF_RANGE);
  }

  @ParameterizedTest
  @CsvSource({"-2, 2", "0, -1"})
  void shouldNotListOffsetWhoseDeletionPrecedesRewind(long timestamp, long expectedOffset) {
    rewindBeforeDeletionIsCommitted();

    var result = listOffset(reader, timestamp);

    assertError(result.errorCode(), Errors.NONE);
    assertThat(result.offset()).isEqualTo(expectedOffset);
  }

  @Test
  void shouldResumeReadsAfterRewindHasCancelledDeletion() {
    cluster.getNodes().delayMetadata(leaderId);
    cluster
        .getSimulator()
        .runUntil(() -> leader.getPendingLogStartOffset() > 0, KafkaCluster.TIMEOUT);
    assertThat(administrator.commitOffset(0)).isEqualTo(Errors.NONE);
    assertThat(getValues(fetch(reader, 0))).isEmpty();

    cluster.getNodes().deliverDelayedMetadata(leaderId);

    assertThat(getValues(fetch(reader, 0))).containsExactly("a", "b");
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(listOffset(reader, EARLIEST).offset()).isZero();
  }

  @Test
  void shouldServeReadsAfterDeletionThatOnlyControllerHasCommitted() {
    appendValues(reader, "c");
    cluster.getShard(0).replicas().stream()
        .filter(id -> id != leaderId)
        .forEach(cluster::crashNode);

    cluster.getSimulator().runUntil(() -> leader.getLogStartOffset() == 2, KafkaCluster.TIMEOUT);

    assertThat(listOffset(reader, EARLIEST).offset()).isEqualTo(2);
    assertError(fetch(reader, 0).errorCode(), Errors.OFFSET_OUT_OF_RANGE);
    assertThat(getValues(fetch(reader, 2))).containsExactly("c");
  }

  @Test
  void shouldServeReadsWhileDeletionHasNoQuorum() {
    rewindBeforeDeletionIsCommitted();
    cluster.crashAllExcept(leaderId);

    assertThat(listOffset(reader, EARLIEST).offset()).isZero();
    assertThat(getValues(fetch(reader, 0))).containsExactly("a", "b");
  }

  @Test
  void shouldServeCommittedRecordsOnIsolatedNodeUntilItLearnsOfTheirDeletion() {
    int followerId = cluster.getShard(0).replicas().getLast();
    List<String> otherHosts =
        cluster.getNodes().getMetadataCluster().getRunningNodes().stream()
            .filter(node -> node.id() != followerId)
            .map(node -> node.process().getHost().getName())
            .toList();
    cluster
        .getSimulator()
        .getNetwork()
        .partition(List.of(cluster.getProcess(followerId).getHost().getName()), otherHosts);
    cluster.runFor(Duration.ofSeconds(40));
    assertThat(listOffset(reader, EARLIEST).offset()).isEqualTo(2);

    List<String> values = getValues(fetch(cluster.connect(followerId), 0));

    assertThat(values).containsExactly("a", "b");
    cluster.getSimulator().getNetwork().heal();
    cluster.runFor(Duration.ofSeconds(10));
    cluster.crashAllExcept(followerId);
    assertThat(Errors.forCode(fetch(cluster.connect(followerId), 0).errorCode()))
        .isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
  }

  private void rewindBeforeDeletionIsCommitted() {
    for (int nodeId = 0; nodeId < KafkaCluster.NODE_COUNT; nodeId++) {
      cluster.getProcess(nodeId).getHost().getDisk().setLatency(SYNC_LATENCY, SYNC_LATENCY);
    }
    long lastIndex = leader.getLastIndex();
    cluster.getSimulator().runUntil(() -> leader.getLastIndex() > lastIndex, KafkaCluster.TIMEOUT);
    assertThat(administrator.commitOffset(0)).isEqualTo(Errors.NONE);
    assertThat(leader.getCommitIndex()).isEqualTo(lastIndex);
  }
}
