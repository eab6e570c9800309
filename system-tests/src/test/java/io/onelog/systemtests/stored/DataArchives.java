package io.onelog.systemtests.stored;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;

/** Saves the data directories of three killed nodes in an archive, and starts nodes on one. */
record DataArchives(LocalCluster cluster) {
  private static final int FILLER_COUNT = 200;
  private static final String FILLER = "x".repeat(100_000);

  /** Small limits put data into segments and snapshots too. Nothing may expire in an archive. */
  static LocalCluster createCluster() {
    return new LocalCluster(
        0,
        Map.of(
            "ONELOG_CLUSTER_SESSION_SHARDS", "2",
            "ONELOG_TUNING_STORAGE_WAL_BYTES", "16MiB",
            "ONELOG_TUNING_STORAGE_SEGMENT_BYTES", "1MiB",
            "ONELOG_TUNING_REPLICATION_LIMITS_SNAPSHOT_INTERVAL_BYTES", "256",
            "ONELOG_TUNING_RAFT_SNAPSHOT_INTERVAL_ENTRIES", "16",
            "ONELOG_TUNING_SESSION_TIMEOUTS_MAX_SESSION_EXPIRY", "36500d"));
  }

  static List<Path> listArchives(Path directory) throws IOException {
    try (Stream<Path> archives = Files.list(directory)) {
      return archives.filter(Files::isRegularFile).sorted().toList();
    }
  }

  void disableRetention() throws Exception {
    AlterConfigOp change =
        new AlterConfigOp(new ConfigEntry("retention.ms", "-1"), AlterConfigOp.OpType.SET);
    try (Admin admin = new KafkaClients(cluster).createAdmin()) {
      for (String stream : List.of("readings", "commands", "mqtt")) {
        ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, stream);
        admin.incrementalAlterConfigs(Map.of(topic, List.of(change))).all().get();
      }
    }
  }

  /** Writes more than the write-ahead log holds, so earlier entries leave it. */
  void writeFiller() throws Exception {
    try (var producer = new KafkaClients(cluster).createProducer("none")) {
      for (int index = 0; index < FILLER_COUNT; index++) {
        producer.send(new ProducerRecord<>("readings", "filler", index + FILLER)).get();
      }
    }
  }

  /** Kills the nodes, and returns the archive of their data at {@code path}. */
  Path saveArchive(Path path) throws Exception {
    cluster.getNodes().parallelStream().forEach(ClusterNode::kill);
    Path archive = path.toAbsolutePath();
    Program.run(
        "tar --create --gzip --owner=0 --group=0 --file %s --directory %s node-0 node-1 node-2"
            .formatted(archive, cluster.getDirectory()));
    return archive;
  }

  void restoreArchive(Path archive) throws Exception {
    cluster.getNodes().parallelStream().forEach(ClusterNode::kill);
    for (ClusterNode node : cluster.getNodes()) {
      node.eraseData();
    }
    Program.run("tar --extract --file " + archive + " --directory " + cluster.getDirectory());
    restartNodes();
  }

  /** Returns the paths that {@link #restoreArchive} gives the segment files of {@code archive}. */
  List<Path> listSegmentFiles(Path archive) throws Exception {
    return Program.run("tar --list --file " + archive).stream()
        .filter(name -> name.endsWith(".segment"))
        .map(cluster.getDirectory()::resolve)
        .toList();
  }

  /** Kills the nodes that run, and starts all. */
  void restartNodes() throws IOException {
    cluster.getNodes().parallelStream().forEach(ClusterNode::kill);
    for (ClusterNode node : cluster.getNodes()) {
      node.restart();
    }
    cluster.awaitRecovery();
  }

  /** Reads what {@link #writeFiller} wrote, and requires that no node has found damage. */
  void verifyStorage() throws Exception {
    assertThat(new KafkaClients(cluster).readValues("readings", "filler"))
        .isEqualTo(IntStream.range(0, FILLER_COUNT).mapToObj(index -> index + FILLER).toList());
    for (ClusterNode node : cluster.getNodes()) {
      assertThat(node.fetchMetric("onelog_replication_damage_reports_total")).isZero();
      assertThat(node.fetchMetric("onelog_storage_snapshot_damaged_total")).isZero();
    }
  }
}
