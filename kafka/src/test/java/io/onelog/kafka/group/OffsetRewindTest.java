package io.onelog.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.testing.GroupClient;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.WireClient;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deliberate rewind succeeds at its first request. */
class OffsetRewindTest {
  private static final Duration FAILOVER_TIME = Duration.ofSeconds(3);

  private final KafkaCluster cluster = new KafkaCluster();
  private final int coordinatorId = GroupClient.findCoordinator(cluster, 0);
  private final int otherId = (coordinatorId + 1) % KafkaCluster.NODE_COUNT;
  private final GroupClient client = new GroupClient(cluster, null);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldRewindOnePartitionPerRequest(boolean isMember) {
    commitEachPartition(cluster.connect(coordinatorId), 100);
    if (isMember) {
      GroupClient.formGroup(client);
    }

    commitEachPartition(client.getConnection(), 10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldRewindOnConnectionThatPrecedesCoordinatorChange(boolean isMember) {
    List<WireClient> connections =
        IntStream.range(0, KafkaCluster.NODE_COUNT).mapToObj(cluster::connect).toList();
    commitEachPartition(client.getConnection(), 100);
    if (isMember) {
      GroupClient.formGroup(client);
    }
    cluster.crashNode(coordinatorId);
    cluster.runFor(FAILOVER_TIME);
    client.connectVia(otherId);

    commitEachPartition(connections.get(GroupClient.findCoordinator(cluster, otherId)), 10);
  }

  @Test
  void shouldLetMemberSeekBackAfterAnotherNodeHasFailed() {
    GroupClient.formGroup(client);
    commitEachPartition(client.getConnection(), 100);
    cluster.crashNode(otherId);
    cluster.runFor(FAILOVER_TIME);

    commitEachPartition(client.getConnection(), 10);
  }

  @Test
  void shouldLetMemberSeekBackAtNewCoordinator() {
    GroupClient.formGroup(client);
    commitEachPartition(client.getConnection(), 100);
    cluster.crashNode(coordinatorId);
    cluster.runFor(FAILOVER_TIME);
    client.connectVia(otherId);

    commitEachPartition(client.getConnection(), 10);
  }

  @Test
  void shouldDiscardRewindThatArrivesWithTheCloseOfItsConnection() {
    WireClient abandoned = cluster.connect(coordinatorId);
    commitEachPartition(abandoned, 10);
    commitEachPartition(client.getConnection(), 100);

    cluster.getProcess(coordinatorId).pause();
    abandoned.send(client.createCommit(20), 8);
    cluster.runFor(Duration.ofMillis(10));
    abandoned.close();
    cluster.runFor(Duration.ofMillis(10));
    cluster.getProcess(coordinatorId).resume();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(client.fetchOffset(0).committedOffset()).isEqualTo(100);
    assertThat(cluster.getCount(coordinatorId, "onelog.metadata.commands.refused")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 200, 450})
  void shouldDiscardOutsideCommitsThatPrecedeTheCloseOfTheirConnection(int closeDelayMs) {
    WireClient abandoned = cluster.connect(coordinatorId);
    commitEachPartition(abandoned, 10);
    commitEachPartition(client.getConnection(), 100);

    abandoned.send(client.createCommit(20), 8);
    abandoned.send(client.createCommit(30), 8);
    cluster.runFor(Duration.ofMillis(closeDelayMs));
    abandoned.close();
    cluster.runFor(FAILOVER_TIME);

    assertThat(client.fetchOffset(0).committedOffset()).isEqualTo(100);
  }

  @Test
  void shouldDiscardOutsideCommitWhoseCloseIsLostInNetwork() {
    WireClient abandoned = cluster.connect(coordinatorId);
    commitEachPartition(abandoned, 10);
    commitEachPartition(client.getConnection(), 100);

    abandoned.send(client.createCommit(20), 8);
    cluster.runFor(Duration.ofMillis(10));
    cluster
        .getSimulator()
        .getNetwork()
        .blockLink("client", cluster.getProcess(coordinatorId).getHost().getName());
    abandoned.close();
    cluster.runFor(Duration.ofSeconds(30));
    cluster.getSimulator().getNetwork().heal();
    cluster.runFor(FAILOVER_TIME);

    assertThat(client.fetchOffset(0).committedOffset()).isEqualTo(100);
  }

  /** A proxy keeps its own socket open for 1 s after it has forwarded the request. */
  @Test
  void shouldStoreOutsideCommitAsRewindIfItsConnectionStaysOpen() {
    WireClient abandoned = cluster.connect(coordinatorId);
    commitEachPartition(abandoned, 10);
    commitEachPartition(client.getConnection(), 100);

    abandoned.send(client.createCommit(20), 8);
    cluster.runFor(Duration.ofSeconds(1));
    abandoned.close();
    cluster.runFor(FAILOVER_TIME);

    long offset = client.fetchOffset(0).committedOffset();
    assertThat(offset).isEqualTo(20);
  }

  @Test
  void shouldRewindRepeatedlyOnConnectionThatIsOlderThanTheConsumers() {
    WireClient administrator = cluster.connect(coordinatorId);
    for (int offset = 10; offset <= 30; offset += 10) {
      commitEachPartition(client.getConnection(), 100);

      commitEachPartition(administrator, offset);
    }
  }

  private void commitEachPartition(WireClient connection, long offset) {
    for (int partition = 0; partition < KafkaCluster.PARTITION_COUNT; partition++) {
      OffsetCommitRequestData request = client.createCommit(offset);
      request.topics().getFirst().partitions().getFirst().setPartitionIndex(partition);
      connection.call(request, 8);
      assertThat(client.fetchOffset(partition).committedOffset()).isEqualTo(offset);
    }
  }
}
