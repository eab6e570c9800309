package io.onelog.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeRole;
import io.onelog.simulation.client.kafka.ScriptedTransactions;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.stream.protocol.TransactionCheck;
import io.onelog.testkit.SimulatedHost;
import io.onelog.tiering.layout.BackupKeys;
import io.onelog.tiering.restore.RestorePlanner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Nothing that is restored depends on anything that is not. */
@Execution(ExecutionMode.CONCURRENT)
class CutRestoreTest extends RestoreFixture {
  private static final TopicPartition OUTPUT = new TopicPartition("output", 0);
  private static final int CUT_COUNT = 6;

  CutRestoreTest() {
    kafka.createTopic(OUTPUT.topic(), 1, Map.of());
    createTopic(Map.of());
  }

  @Test
  void shouldRestoreNoOffsetWithoutItsOutputAndNoOutputWithoutItsInput() {
    List<RestoredCluster> copies =
        copyStoreAtEachCut(
            number -> {
              appendValue(kafka, PARTITION, "value-" + number);
              appendValue(kafka, OUTPUT, "value-" + number);
              kafka.commitOffset(TOPIC, number + 1);
            });

    for (RestoredCluster restored : copies) {
      restoreCluster(restored);
      long offset = restored.kafka.readCommittedOffset(TOPIC);
      int outputCount = restored.kafka.readAllValues(OUTPUT, 0).size();
      long inputCount = restored.kafka.readAllValues(PARTITION, 0).size();
      assertThat(offset).isPositive();
      assertThat(List.of(offset, (long) outputCount, inputCount, offset + 1)).isSorted();
    }
  }

  @Test
  void shouldRestoreEachTransactionWithItsOffsetsOrNotAtAll() {
    ScriptedTransactions job = new ScriptedTransactions(cluster, kafka, OUTPUT, "job");
    List<RestoredCluster> copies =
        copyStoreAtEachCut(
            number -> {
              job.appendRecord("key", "value-" + number);
              job.stageOffset(PARTITION, number + 1);
              job.endTransaction(true);
            });

    for (RestoredCluster restored : copies) {
      restoreCluster(restored);
      ScriptedTransactions successor =
          new ScriptedTransactions(restored.cluster, restored.kafka, OUTPUT, "job");
      successor.appendRecord("key", "new");
      successor.endTransaction(true);
      int offset = (int) restored.kafka.readCommittedOffset(TOPIC);

      assertThat(offset).isPositive();
      List<String> expected = new ArrayList<>(listValues(offset));
      expected.add("new");
      assertThat(successor.readCommittedValues(0)).isEqualTo(expected);
      assertThat(successor.getProducerId()).isNotEqualTo(job.getProducerId());
    }
  }

  @Test
  void shouldRestoreTransactionThatWasAcknowledgedBeforeReportedTime() {
    // The first producer has the coordinators created.
    new ScriptedTransactions(cluster, kafka, OUTPUT, "first").restartProducer();
    int leaderId = cluster.getMetadata().getLeaderId(cluster.getShardId(PARTITION));
    String transactionalId =
        IntStream.range(0, 100)
            .mapToObj(number -> "job" + number)
            .filter(id -> getCoordinatorId(id) != leaderId)
            .findFirst()
            .orElseThrow();
    waitForBackups();
    ScriptedTransactions job = new ScriptedTransactions(cluster, kafka, PARTITION, transactionalId);
    job.appendRecord("key", "acknowledged");
    scenario
        .simulator
        .getNetwork()
        .blockLink(
            ClusterShape.getHostName(getCoordinatorId(transactionalId)),
            ClusterShape.getHostName(leaderId));
    job.endTransaction(true);
    long commitMillis = SimulatedHost.toTrueTimeMillis(scenario.simulator.getNowNanos());
    RestoredCluster restored;
    RestorePlanner.Report report;
    do {
      scenario.simulator.runFor(Duration.ofMillis(100));
      restored = new RestoredCluster(cluster);
      restored.selection = RestorePlanner.Selection.LATEST;
      report = restored.prepareVoters(false);
    } while (report.latestTimeMillis() <= commitMillis);

    restored.startNodes();
    restored.waitForPreferredLeaders();
    List<String> values =
        new ScriptedTransactions(restored.cluster, restored.kafka, PARTITION, "reader")
            .readCommittedValues(0);

    assertThat(report.plan().point().timeMillis() < commitMillis || values.contains("acknowledged"))
        .isTrue();
  }

  private int getCoordinatorId(String transactionalId) {
    ClusterMetadata metadata = cluster.getMetadata();
    return metadata.getLeaderId(
        requireNonNull(TransactionCheck.findCoordinatorShard(metadata, transactionalId)));
  }

  @Test
  void shouldRedeliverEachMessageWhoseEffectIsNotRestored() {
    String topic = "$streams/" + TOPIC + "/worker";
    ScriptedDevice worker = connectDevice(cluster, "worker");
    worker.subscribe(topic);
    worker.disconnect(false);
    ScriptedDevice dispatcher = connectDevice(cluster, "dispatcher");
    List<RestoredCluster> copies =
        copyStoreAtEachCut(
            number -> {
              dispatcher.publish(topic, "value-" + number, false);
              appendValue(kafka, OUTPUT, "value-" + number);
              ScriptedDevice resumed = connectDevice(cluster, "worker");
              runUntil(() -> resumed.getPayloads().contains("value-" + number));
              resumed.disconnect(false);
            });

    for (RestoredCluster restored : copies) {
      restoreCluster(restored);
      Collection<String> outputs = restored.kafka.readAllValues(OUTPUT, 0).values();
      List<String> unprocessed =
          new ArrayList<>(restored.kafka.readAllValues(PARTITION, 0).values());
      assertThat(unprocessed).isNotEmpty().containsAll(outputs);
      unprocessed.removeAll(outputs);
      ScriptedDevice resumed = connectDevice(restored.cluster, "worker");
      restored.simulator.runUntil(() -> resumed.getPayloads().containsAll(unprocessed), TIMEOUT);
    }
  }

  @Test
  void shouldKeepLastCutAndOfferLatestBackupsWhileCutsFail() {
    appendValue(kafka, PARTITION, "early");
    var earlierObjects = backUpAndCopyObjects();
    appendValue(kafka, PARTITION, "late");
    waitForBackups();
    RestoredCluster restored = new RestoredCluster(cluster);
    RestoredCluster latest = new RestoredCluster(cluster);
    restored.store.getObjects().keySet().removeIf(key -> key.startsWith(BackupKeys.CUTS_PREFIX));
    earlierObjects.forEach(restored.store.getObjects()::putIfAbsent);
    latest.store.getObjects().clear();
    latest.store.getObjects().putAll(restored.store.getObjects());
    latest.selection = RestorePlanner.Selection.LATEST;

    assertThat(restoreCluster(restored).kafka.readAllValues(PARTITION, 0).values())
        .containsExactly("early");
    assertThat(restoreCluster(latest).kafka.readAllValues(PARTITION, 0).values())
        .containsExactly("early", "late");
  }

  @Test
  void shouldLoadLatestBackupsInRehearsalWhoseCutHasBeenReplaced() {
    appendValue(kafka, PARTITION, "early");
    waitForBackups();
    RestoredCluster restored = new RestoredCluster(cluster);
    restored.prepareVoters(true);
    appendValue(kafka, PARTITION, "late");
    waitForBackups();
    scenario.simulator.runFor(Duration.ofSeconds(1));
    restored.store.getObjects().clear();
    restored.store.getObjects().putAll(store.getObjects());

    restored.startNodes();

    assertThat(restored.kafka.readAllValues(PARTITION, 0).values()).contains("early");
  }

  @Test
  void shouldWriteNoBackupAsDeposedLeader() {
    appendValue(kafka, PARTITION, "early");
    waitForBackups();
    scenario.simulator.runFor(BACKUP_DELAY);
    ShardId archiveId = cluster.getShardId(PARTITION);
    SimulatedNode deposed = scenario.getLeader(archiveId);
    scenario
        .simulator
        .getNetwork()
        .partition(
            List.of(deposed.getHost().getName()),
            cluster.getNodes().stream()
                .filter(node -> !node.equals(deposed))
                .map(node -> node.getHost().getName())
                .toList());
    deposed.getProcess().pause();
    scenario.simulator.runFor(BACKUP_DELAY);
    assertThat(scenario.getLeader(archiveId)).isNotSameAs(deposed);

    appendValue(kafka, PARTITION, "late");
    scenario.simulator.runFor(BACKUP_DELAY);

    deposed.getProcess().resume();

    // BackupChecker compares the time of every head with the commits.
    scenario.simulator.runFor(BACKUP_DELAY);
    scenario.simulator.getNetwork().heal();
    scenario.simulation.recover();
  }

  /**
   * Runs {@code step} with 0, 1, 2 and so on. The first cuts, which may precede it, are omitted.
   */
  private List<RestoredCluster> copyStoreAtEachCut(IntConsumer step) {
    List<RestoredCluster> copies = new ArrayList<>();
    String cutKey = "";
    int cutCount = 0;
    for (int number = 0; copies.size() < CUT_COUNT; number++) {
      assertThat(number).isLessThan(20_000);
      step.accept(number);
      String latestKey = store.getObjects().lowerKey(BackupKeys.CUTS_PREFIX + "~");
      if (!latestKey.equals(cutKey) && ++cutCount > 2) {
        copies.add(new RestoredCluster(cluster));
      }
      cutKey = latestKey;
    }
    return copies;
  }

  private static List<String> listValues(int count) {
    return IntStream.range(0, count).mapToObj(number -> "value-" + number).toList();
  }

  private static ScriptedDevice connectDevice(SimulatedCluster target, String clientId) {
    ScriptedDevice device =
        new ScriptedDevice(
            target.getSimulator(),
            target
                .getNodes(NodeRole.GATEWAY)
                .getFirst()
                .getHost()
                .getAddress(ClusterShape.MQTT_PORT));
    assertThat(device.connect(clientId, false, null)).isZero();
    return device;
  }
}
