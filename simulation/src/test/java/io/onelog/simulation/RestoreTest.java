package io.onelog.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.NodeRole;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.tiering.layout.ShardDirectory;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** A cluster that is formed from the store alone has everything up to the reported point. */
class RestoreTest extends TieringFixture {
  private static final String TOPIC = "archive";
  private static final TopicPartition PARTITION = new TopicPartition(TOPIC, 0);
  private static final int RECORD_COUNT = 200;
  private static final Duration BACKUP_DELAY = Duration.ofSeconds(4);

  RestoreTest() {
    super(ClusterShape.createFixedShape());
  }

  @Test
  void shouldKeepOffsetsAndNeverReuseLostOnes() throws IOException {
    createEvictedTopic();
    kafka.commitOffset(TOPIC, 7);
    NavigableMap<Long, String> expected = kafka.readAllValues(PARTITION, 0);
    long producerId = kafka.initProducerId();
    scenario.simulator.runFor(BACKUP_DELAY);
    RestoredCluster restored = new RestoredCluster(cluster);
    long lostOffset = kafka.appendRecord(PARTITION, kafka.createRecord("key", "lost"));

    restored.downloadBackups(false);
    restored.startNodes();

    assertThat(restored.kafka.readAllValues(PARTITION, 0)).isNotEmpty().isEqualTo(expected);
    assertThat(restored.kafka.readCommittedOffset(TOPIC)).isEqualTo(7);
    assertThat(restored.kafka.initProducerId()).isGreaterThan(producerId);
    long newOffset =
        restored.kafka.appendRecord(PARTITION, restored.kafka.createRecord("key", "new"));
    assertThat(restored.kafka.readAllValues(PARTITION, lostOffset + 1))
        .isEqualTo(Map.of(newOffset, "new"));
    restored.kafka.commitOffset(TOPIC, 3);

    restored.simulator.runFor(BACKUP_DELAY.multipliedBy(2));
    RestoredCluster second = new RestoredCluster(restored.cluster);
    second.downloadBackups(false);
    second.startNodes();

    NavigableMap<Long, String> values = second.kafka.readAllValues(PARTITION, 0);
    assertThat(values.headMap(newOffset)).isEqualTo(expected);
    assertThat(values.tailMap(newOffset)).isEqualTo(Map.of(newOffset, "new"));
    assertThat(second.kafka.readCommittedOffset(TOPIC)).isEqualTo(3);
  }

  @Test
  void shouldRestoreCompactedStreamAndSettingsOfLocalOne() throws IOException {
    TopicPartition compacted = new TopicPartition("compacted", 0);
    TopicPartition local = new TopicPartition("local", 0);
    kafka.createTopic(
        compacted.topic(), 0, Map.of("cleanup.policy", "compact", "segment.ms", "1000"));
    kafka.createTopic(local.topic(), 1, Map.of("remote.storage.enable", "false"));
    scenario.simulator.runFor(Duration.ofSeconds(1));
    for (int number = 0; number < 200; number++) {
      kafka.appendRecord(compacted, kafka.createRecord("key-" + number % 20, "value-" + number));
      scenario.simulator.runFor(Duration.ofMillis(20));
    }
    long localOffset = kafka.appendRecord(local, kafka.createRecord("key", "local"));
    scenario.simulator.runFor(BACKUP_DELAY.multipliedBy(2));
    NavigableMap<Long, String> expected = kafka.readAllValues(compacted, 180);
    RestoredCluster restored = new RestoredCluster(cluster);

    restored.downloadBackups(false);
    restored.startNodes();

    assertThat(restored.kafka.readAllValues(compacted, 0).tailMap(180L))
        .hasSize(20)
        .isEqualTo(expected);
    assertThat(restored.kafka.readStartOffset(local.topic())).isGreaterThan(localOffset);
  }

  @Test
  void shouldContinueFromLatestDownloadAndChangeNoObjectInRehearsal() throws IOException {
    createEvictedTopic();
    NavigableMap<String, byte[]> earlierObjects = new TreeMap<>(store.getObjects());
    appendRecords();
    scenario.simulator.runFor(BACKUP_DELAY);
    NavigableMap<Long, String> expected = kafka.readAllValues(PARTITION, 0);
    RestoredCluster restored = new RestoredCluster(cluster);
    Map<String, byte[]> expectedObjects = Map.copyOf(restored.objects);

    for (SimulatedNode node : restored.cluster.getNodes(NodeRole.STORAGE)) {
      restored.downloadBackup(node, node.getId() == 2 ? restored.objects : earlierObjects, true);
    }
    restored.startNodes();
    restored.kafka.appendRecord(PARTITION, restored.kafka.createRecord("key", "new"));
    restored.simulator.runFor(BACKUP_DELAY);

    assertThat(restored.kafka.readAllValues(PARTITION, 0))
        .containsAllEntriesOf(expected)
        .hasSize(expected.size() + 1);
    assertThat(restored.objects).isEqualTo(expectedObjects);
  }

  @Test
  void shouldKeepObjectsThatLatestBackupNeedsAfterDeletionOfRecords() throws IOException {
    createEvictedTopic();
    scenario.simulator.runFor(BACKUP_DELAY);
    long startOffset = RECORD_COUNT / 2;
    NavigableMap<Long, String> expected = kafka.readAllValues(PARTITION, startOffset);
    String firstKey =
        store
            .getObjects()
            .ceilingKey(
                requireNonNull(
                        ShardDirectory.find(cluster.getMetadata(), cluster.getShardId(PARTITION)))
                    .getPrefix());
    kafka.deleteRecords(TOPIC, startOffset);
    runUntil(() -> !store.getObjects().containsKey(firstKey));
    RestoredCluster restored = new RestoredCluster(cluster);

    restored.downloadBackups(false);
    restored.startNodes();

    assertThat(restored.kafka.readAllValues(PARTITION, restored.kafka.readStartOffset(TOPIC)))
        .isEqualTo(expected);
  }

  @Test
  void shouldStopWritesAndDeletionsOfFencedCluster() throws IOException {
    createEvictedTopic();
    RestoredCluster restored = new RestoredCluster(cluster);

    restored.downloadBackup(restored.cluster.getNodes().getFirst(), store.getObjects(), false);
    scenario.simulator.runFor(BACKUP_DELAY);
    Map<String, byte[]> expectedObjects = Map.copyOf(store.getObjects());
    appendRecords();
    kafka.deleteRecords(TOPIC, RECORD_COUNT);
    scenario.simulator.runFor(BACKUP_DELAY);

    assertThat(store.getObjects()).isEqualTo(expectedObjects);
  }

  private void createEvictedTopic() {
    kafka.createTopic(TOPIC, 0, Map.of("local.retention.ms", "0"));
    scenario.simulator.runFor(Duration.ofSeconds(1));
    appendRecords();
    ShardId archiveId = cluster.getShardId(PARTITION);
    runUntil(
        () ->
            requireNonNull(scenario.getLeader(archiveId).getReplica(archiveId))
                    .getLocalStartOffset()
                > RECORD_COUNT / 2);
  }

  private void appendRecords() {
    for (int number = 0; number < RECORD_COUNT; number++) {
      kafka.appendRecord(PARTITION, kafka.createRecord("key", (number + " ").repeat(200)));
      scenario.simulator.runFor(Duration.ofMillis(10));
    }
  }
}
