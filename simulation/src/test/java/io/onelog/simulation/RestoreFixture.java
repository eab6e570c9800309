package io.onelog.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.simulation.client.kafka.ScriptedKafkaClient;
import io.onelog.simulation.client.kafka.ScriptedTransactions;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.testkit.SimulatedHost;
import io.onelog.testkit.Simulator;
import io.onelog.tiering.layout.BackupKeys;
import io.onelog.tiering.layout.ShardDirectory;
import io.onelog.tiering.restore.RestorePlanner;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;

/** A source cluster with an object store, and the steps of the tests of restores. */
abstract class RestoreFixture extends TieringFixture {
  static final String TOPIC = "archive";
  static final TopicPartition PARTITION = new TopicPartition(TOPIC, 0);
  static final int RECORD_COUNT = 200;
  static final Duration BACKUP_DELAY = Duration.ofSeconds(4);

  RestoreFixture() {
    this(ClusterVersion.NEWEST);
  }

  RestoreFixture(ClusterVersion version) {
    super(addSessionShard(ClusterShape.createFixedShape()), version);
  }

  /** With two session shards, the nodes have no heap limit. */
  static ClusterShape addSessionShard(ClusterShape shape) {
    return new ClusterShape(
        shape.nodeRoles(), shape.shardCount(), 2, shape.rackCount(), shape.tuning());
  }

  static RestoredCluster restoreCluster(RestoredCluster restored) {
    restored.prepareVoters(false);
    restored.startNodes();
    restored.waitForPreferredLeaders();
    return restored;
  }

  /** Returns a running cluster with everything that the source has committed so far. */
  RestoredCluster backUpAndRestore() {
    waitForBackups();
    return restoreCluster(new RestoredCluster(cluster));
  }

  void waitForBackups() {
    waitForBackups(cluster);
  }

  /** Runs until a restore would have everything that {@code source} has committed so far. */
  static void waitForBackups(SimulatedCluster source) {
    Simulator simulator = source.getSimulator();
    long startNanos = simulator.getNowNanos();
    do {
      assertThat(Duration.ofNanos(simulator.getNowNanos() - startNanos)).isLessThan(TIMEOUT);
      simulator.runFor(Duration.ofMillis(250));
    } while (!hasBackupsAfter(source, SimulatedHost.toTrueTimeMillis(startNanos)));
  }

  private static boolean hasBackupsAfter(SimulatedCluster source, long timeMillis) {
    try {
      RestorePlanner.Report report =
          new RestorePlanner(
                  new BlockingMapStore(requireNonNull(source.getObjectStore()).getObjects()))
              .planRestore(true, RestorePlanner.Selection.CUT, timeMillis);
      return report.shardsWithoutBackup().isEmpty()
          && report.plan().point().isCut()
          && report.plan().point().timeMillis() > timeMillis
          && report.latestTimeMillis() > timeMillis;
    } catch (IOException _) {
      // The controller has yet to write its first backup.
      return false;
    }
  }

  static long appendValue(ScriptedKafkaClient client, TopicPartition partition, String value) {
    return client.appendRecord(partition, client.createRecord("key", value));
  }

  void createTopic(Map<String, String> settings) {
    kafka.createTopic(TOPIC, 0, settings);
    scenario.simulator.runFor(Duration.ofSeconds(1));
  }

  void createEvictedTopic() {
    createTopic(Map.of("local.retention.ms", "0"));
    appendRecords();
    ShardId archiveId = cluster.getShardId(PARTITION);
    runUntil(
        () ->
            requireNonNull(scenario.getLeader(archiveId).getReplica(archiveId))
                    .getLocalStartOffset()
                > RECORD_COUNT / 2);
  }

  void appendRecords() {
    for (int number = 0; number < RECORD_COUNT; number++) {
      appendValue(kafka, PARTITION, (number + " ").repeat(200));
      scenario.simulator.runFor(Duration.ofMillis(10));
    }
  }

  /** Commits one transaction, aborts one, and leaves one open. */
  ScriptedTransactions writeTransactions() {
    ScriptedTransactions transactions =
        new ScriptedTransactions(cluster, kafka, PARTITION, "billing");
    transactions.appendRecord("key", "committed");
    transactions.endTransaction(true);
    transactions.appendRecord("key", "aborted");
    transactions.endTransaction(false);
    transactions.appendRecord("key", "open");
    return transactions;
  }

  String getBackupPrefix() {
    return BackupKeys.formatShardPrefix(
        requireNonNull(ShardDirectory.find(cluster.getMetadata(), cluster.getShardId(PARTITION))));
  }

  /**
   * Replaces the objects of {@code restored} under {@code keyPrefix} by those of {@code objects},
   * and selects the latest backups.
   */
  static void replaceObjects(
      RestoredCluster restored, String keyPrefix, NavigableMap<String, byte[]> objects) {
    restored.selection = RestorePlanner.Selection.LATEST;
    restored.store.getObjects().subMap(keyPrefix, keyPrefix + "~").clear();
    restored.store.getObjects().putAll(objects.subMap(keyPrefix, keyPrefix + "~"));
  }

  NavigableMap<String, byte[]> backUpAndCopyObjects() {
    waitForBackups();
    return new TreeMap<>(store.getObjects());
  }
}
