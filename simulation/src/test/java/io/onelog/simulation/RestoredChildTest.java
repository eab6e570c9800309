package io.onelog.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.Command;
import io.onelog.metadata.CommittedOffset;
import io.onelog.metadata.NodeRole;
import io.onelog.simulation.client.kafka.ScriptedKafkaClient;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.tiering.layout.BackupKeys;
import io.onelog.tiering.layout.ShardDirectory;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A group waits for a split's parent although only a restore's gap precedes the child's log start.
 */
class RestoredChildTest extends RestoreFixture {
  private static final TopicPartition CHILD = new TopicPartition(TOPIC, 1);
  private static final String MQTT_TOPIC = "$streams/" + TOPIC + "/meter";

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void shouldHoldGroupInChildWhoseLogStartsAfterGap(
      boolean hasBackup, boolean isResetAfterRestore) {
    createTopic(Map.of());
    assertThat(connectMeter().publish(MQTT_TOPIC, "unread", false)).isZero();
    if (!isResetAfterRestore) {
      kafka.commitOffset(PARTITION, 0);
    }
    kafka.addPartitions(TOPIC, 2);
    scenario.simulation.recover();
    waitForBackups();
    RestoredCluster restored = new RestoredCluster(cluster, cluster.getShape().withSiteCount(3), 1);
    if (!hasBackup) {
      ShardDirectory child = ShardDirectory.find(cluster.getMetadata(), cluster.getShardId(CHILD));
      replaceObjects(
          restored, BackupKeys.formatShardPrefix(requireNonNull(child)), new TreeMap<>());
    }
    restoreCluster(restored);
    restored.simulator.runFor(Duration.ofSeconds(3));
    restored.kafka.deleteRecords(CHILD, appendValue(restored.kafka, CHILD, "child"));

    if (isResetAfterRestore) {
      restored.kafka.commitOffsets(
          Map.of(PARTITION, 0L, CHILD, restored.kafka.readStartOffset(CHILD)));
    }

    assertThat(canFetchChild(restored)).as("before the commit of the unread record").isFalse();
    waitForBackups(restored.cluster);
    assertThat(canFetchChild(restoreCluster(new RestoredCluster(restored.cluster))))
        .as("after another restore")
        .isFalse();
    long waitingOffset = restored.kafka.readCommittedOffset(CHILD);
    // The wait ends while a follower holds the Fetch.
    int leaderId = restored.cluster.getMetadata().getLeaderId(restored.cluster.getShardId(CHILD));
    SimulatedNode follower = restored.cluster.getNodes().get((leaderId + 1) % 3);
    Command commit =
        new Command.CommitOffsets(
            ScriptedKafkaClient.GROUP_ID,
            -1,
            Map.of(restored.cluster.getShardId(PARTITION), new CommittedOffset(1, -1, "", null)));
    restored.simulator.schedule(
        Duration.ofMillis(200), () -> follower.submitCommand(commit, _ -> {}));
    assertThat(restored.kafka.fetchFromNode(follower.getId(), CHILD, waitingOffset).errorCode())
        .isZero();
    assertThat(restored.kafka.readAllValues(CHILD, waitingOffset).values())
        .containsExactly("child");
  }

  private ScriptedDevice connectMeter() {
    SimulatedNode gateway = cluster.getNodes(NodeRole.GATEWAY).getFirst();
    ScriptedDevice device =
        new ScriptedDevice(
            scenario.simulator, gateway.getHost().getAddress(ClusterShape.MQTT_PORT));
    assertThat(device.connect("meter", true, null)).isZero();
    return device;
  }

  private static boolean canFetchChild(RestoredCluster restored) {
    restored.simulator.runFor(Duration.ofSeconds(3));
    restored.kafka.closeConnections();
    long waitingOffset = restored.kafka.readCommittedOffset(CHILD);
    boolean canFetch =
        restored.kafka.canFetchRecord(CHILD, waitingOffset, IsolationLevel.READ_UNCOMMITTED);
    restored.kafka.closeConnections();
    return canFetch;
  }
}
