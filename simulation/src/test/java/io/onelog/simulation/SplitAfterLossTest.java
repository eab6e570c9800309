package io.onelog.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.NodeRole;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.tiering.layout.ShardDirectory;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** A group waits only for those records of a split's parent that still exist. */
class SplitAfterLossTest extends RestoreFixture {
  private static final TopicPartition CHILD = new TopicPartition(TOPIC, 1);
  private static final String MQTT_TOPIC = "$streams/" + TOPIC + "/meter";

  @Test
  void shouldHoldGroupOnlyForRecordsInBackupOfParent() {
    createTopic(Map.of());
    SimulatedNode gateway = cluster.getNodes(NodeRole.GATEWAY).getFirst();
    ScriptedDevice device =
        new ScriptedDevice(
            scenario.simulator, gateway.getHost().getAddress(ClusterShape.MQTT_PORT));
    assertThat(device.connect("meter", true, null)).isZero();
    assertThat(device.publish(MQTT_TOPIC, "read", false)).isZero();
    kafka.commitOffset(PARTITION, 1);
    assertThat(device.publish(MQTT_TOPIC, "unread", false)).isZero();
    NavigableMap<String, byte[]> earlierObjects = backUpAndCopyObjects();
    assertThat(device.publish(MQTT_TOPIC, "lost", false)).isZero();
    kafka.addPartitions(TOPIC, 2);
    runUntil(this::hasRecordEnds);
    appendValue(kafka, CHILD, "child");
    waitForBackups();
    RestoredCluster restored = new RestoredCluster(cluster);
    replaceObjects(restored, getBackupPrefix(), earlierObjects);

    restoreCluster(restored);

    assertThat(restored.kafka.readAllValues(PARTITION, 0).values())
        .containsExactly("read", "unread");
    assertThat(canFetchChild(restored)).as("before the commit of the unread record").isFalse();
    restored.kafka.commitOffset(PARTITION, 2);
    assertThat(canFetchChild(restored)).isTrue();
  }

  @Test
  void shouldReportEndsOfLaterSplitWhileRecordsOfEarlierOneAreUnreadable() {
    createEvictedTopic();
    RestoredCluster source = backUpAndRestore();
    publishAndSplit(source, 2);
    for (int number = 0; number < RECORD_COUNT; number++) {
      appendValue(source.kafka, PARTITION, (number + " ").repeat(200));
    }
    waitForBackups(source.cluster);
    source.simulator.runFor(BACKUP_DELAY);
    RestoredCluster restored = new RestoredCluster(source.cluster);
    restored.store.refuseDownloads(ShardDirectory.STREAMS_PREFIX);
    restoreCluster(restored);

    publishAndSplit(restored, 4);

    assertThat(
            requireNonNull(restored.cluster.getMetadata().getStreamByName(TOPIC))
                .growthSteps()
                .getLast()
                .recordEnds())
        .containsKey(0);
  }

  private static void publishAndSplit(RestoredCluster target, int shardCount) {
    ScriptedDevice device = target.openDevice(ClusterShape.MQTT_PORT);
    assertThat(device.connect("meter", true, null)).isZero();
    assertThat(device.publish(MQTT_TOPIC, "reading", false)).isZero();
    appendValue(target.kafka, PARTITION, "last");
    target.kafka.addPartitions(TOPIC, shardCount);
    target.simulator.runFor(BACKUP_DELAY);
  }

  private boolean hasRecordEnds() {
    return requireNonNull(cluster.getMetadata().getStreamByName(TOPIC)).growthSteps().stream()
        .anyMatch(step -> !step.recordEnds().isEmpty());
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
