package io.onelog.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.Command;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.UnreadRecords;
import io.onelog.metadata.UnreadTotal.Cause;
import io.onelog.replication.RetentionHold;
import io.onelog.replication.node.ReplicationService;
import io.onelog.simulation.client.kafka.ScriptedKafkaClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The offsets that a restore skips are in no count of records. */
@Execution(ExecutionMode.CONCURRENT)
class RestoredCountsTest extends RestoreFixture {
  private static final Duration SEVERAL_CHECKS = Duration.ofSeconds(20);

  @Test
  void shouldCountOnlyRecordsAsDeletedUnread() {
    RestoredCluster restored = restoreThreeRecords(1);
    long offset = appendValue(restored.kafka, PARTITION, "new");

    restored.kafka.deleteRecords(TOPIC, offset + 1);

    assertThat(listUnreadCounts(restored, Cause.RECORDS_DELETED)).containsExactly(3L);
  }

  @ParameterizedTest
  @CsvSource({"1, 0, 2", "1, 2, 4", "3, 1, 1", "1000, 1, 1"})
  void shouldCountOnlyRecordsOfRemovedGroup(
      long committedOffset, int newRecordCount, long expectedCount) {
    RestoredCluster restored = restoreThreeRecords(committedOffset);
    for (int count = 0; count < newRecordCount; count++) {
      appendValue(restored.kafka, PARTITION, "new");
    }

    restored
        .cluster
        .getNodes(NodeRole.STORAGE)
        .getFirst()
        .submitCommand(new Command.DeleteGroup(ScriptedKafkaClient.GROUP_ID), _ -> {});

    assertThat(listUnreadCounts(restored, Cause.GROUP_REMOVED)).containsExactly(expectedCount);
  }

  @Test
  void shouldReportHoldOnlyWhileRecordsAreUnread() {
    RestoredCluster restored = restoreThreeRecords(1);

    restored.kafka.changeSetting(TOPIC, "retention.ms", "1000");

    assertThat(listHeldCounts(restored)).containsExactly(2L);
    restored.kafka.commitOffset(TOPIC, 3);
    assertThat(listHeldCounts(restored)).isEmpty();
  }

  private RestoredCluster restoreThreeRecords(long committedOffset) {
    createTopic(Map.of());
    List.of("a", "b", "c").forEach(value -> appendValue(kafka, PARTITION, value));
    kafka.commitOffset(TOPIC, committedOffset);
    return backUpAndRestore();
  }

  private static List<Long> listUnreadCounts(RestoredCluster restored, Cause cause) {
    restored.simulator.runFor(SEVERAL_CHECKS);
    return restored.cluster.getMetadata().getReaders().listUnreadRecords(cause).stream()
        .map(UnreadRecords::recordCount)
        .toList();
  }

  private static List<Long> listHeldCounts(RestoredCluster restored) {
    restored.simulator.runFor(SEVERAL_CHECKS);
    return requireNonNull(restored.cluster.findNode(restored.kafka.getLeaderId(TOPIC)))
        .listReplicaManagers()
        .stream()
        .flatMap(replicas -> ((ReplicationService) replicas).getRetentionHolds().stream())
        .filter(hold -> hold.shardId().equals(restored.cluster.getShardId(PARTITION)))
        .map(RetentionHold::getHeldRecordCount)
        .toList();
  }
}
