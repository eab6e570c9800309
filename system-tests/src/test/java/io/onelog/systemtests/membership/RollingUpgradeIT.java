package io.onelog.systemtests.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.systemtests.client.KafkaClients;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

class RollingUpgradeIT {
  private static final List<Integer> NODE_IDS = List.of(0, 1, 2);
  private static final String NEW_BUILD = OperatedCluster.LAUNCHER;
  private static final int NEW_VERSION = ClusterVersion.NEWEST.getNumber();

  @Test
  void shouldUpgradeRollBackAndFinalizeUnderLoad() throws Exception {
    try (OperatedCluster cluster = new OperatedCluster("RollingUpgradeIT");
        AuditedLoad load = new AuditedLoad(cluster)) {
      String oldBuild =
          PreviousBuild.createLauncher(
              cluster.getDirectory().resolve("previous"), ClusterVersion.OLDEST);
      cluster.selectBuild(oldBuild);
      for (int nodeId : NODE_IDS) {
        cluster.addNode(nodeId);
      }
      cluster.runSuccessfully("node wait 0 1 2");
      int oldVersion = cluster.fetchDocument(0, "/v1/upgrade").get("active_version").asInt();
      assertThat(oldVersion).isBetween(1, NEW_VERSION - 1);

      restartNodes(cluster, load, NEW_BUILD, List.of(0));
      assertThat(cluster.runCommand("health --json").output()).contains("builds_differ");
      assertRefusal(
          cluster, "upgrade finalize", "node 1 runs build", "cluster versions up to " + oldVersion);
      restartNodes(cluster, load, NEW_BUILD, List.of(1));
      killAndRestartNode(cluster, load, NEW_BUILD, 0);
      restartNodes(cluster, load, NEW_BUILD, List.of(2));
      if (oldVersion < 2) {
        assertRefusal(cluster, "node reserve-stop 0", "a stop lease needs cluster version 2");
      }

      killAndRestartNode(cluster, load, oldBuild, 0);
      restartNodes(cluster, load, oldBuild, List.of(1, 2));
      assertThat(cluster.runSuccessfully("upgrade status"))
          .endsWith("The cluster version is " + oldVersion + ".\n");

      restartNodes(cluster, load, NEW_BUILD, NODE_IDS);
      assertThat(cluster.runSuccessfully("upgrade status"))
          .contains("finalize` raises it to " + NEW_VERSION);
      assertThat(cluster.runCommand("health --json").output()).contains("upgrade_pending");
      load.ensureRunning(0, 1, 2);
      if (oldVersion < 3) {
        assertThatThrownBy(() -> commitTransaction(cluster))
            .hasStackTraceContaining("transactions need cluster version 3");
      }
      if (oldVersion < 4) {
        assertThatThrownBy(() -> createTopicWithLargeBatches(cluster))
            .hasMessageContaining("needs cluster version 4");
      }
      assertThat(cluster.runSuccessfully("upgrade finalize"))
          .contains("The cluster version is " + NEW_VERSION);

      commitTransaction(cluster);
      cluster.runSuccessfully("node reserve-stop 0 --wait");
      killAndRestartNode(cluster, load, NEW_BUILD, 1);
      assertThat(cluster.fetchDocument(1, "/v1/membership").get("stop_leases")).hasToString("[0]");
      assertRefusal(cluster, "node reserve-stop 2", "node 0 holds a stop lease");
      cluster.stopNode(0);
      assertDirectoryIsRefused(cluster, oldBuild, oldVersion, 0);
      startNode(cluster, NEW_BUILD, 0);
      cluster.runSuccessfully("node reserve-stop 2 --wait");

      assertThat(load.finishAndAudit()).containsPattern("Devices: +[1-9][0-9,]* disconnects");
    }
  }

  private static void commitTransaction(OperatedCluster cluster) {
    try (var producer =
        KafkaClients.createTransactionalProducer(cluster.getKafkaAddress(0), "billing")) {
      producer.initTransactions();
      producer.beginTransaction();
      var _ = producer.send(new ProducerRecord<>("mqtt", "bills/1", "1"));
      producer.commitTransaction();
    }
  }

  private static void createTopicWithLargeBatches(OperatedCluster cluster) throws Exception {
    NewTopic topic =
        new NewTopic("large", 1, (short) 3).configs(Map.of("max.message.bytes", "10485760"));
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", cluster.getKafkaAddress(0)))) {
      admin.createTopics(List.of(topic)).all().get();
    }
  }

  private static void restartNodes(
      OperatedCluster cluster, AuditedLoad load, String build, List<Integer> nodeIds)
      throws Exception {
    for (int nodeId : nodeIds) {
      cluster.waitForProbe(nodeId, "stoppable");
      load.ensureRunning(0, 1, 2);
      assertThat(cluster.fetchPath(nodeId, "/metrics").body())
          .doesNotContain(
              "onelog_transport_malformed_frames", "onelog_transport_incompatible_peers");
      cluster.stopNode(nodeId);
      startNode(cluster, build, nodeId);
    }
  }

  private static void killAndRestartNode(
      OperatedCluster cluster, AuditedLoad load, String build, int nodeId) throws Exception {
    cluster.waitForProbe(nodeId, "synced");
    load.ensureRunning(0, 1, 2);
    cluster.killNode(nodeId);
    startNode(cluster, build, nodeId);
  }

  private static void startNode(OperatedCluster cluster, String build, int nodeId)
      throws IOException {
    cluster.selectBuild(build);
    cluster.startNode(nodeId);
    cluster.waitForProbe(nodeId, "synced");
  }

  private static void assertRefusal(
      OperatedCluster cluster, String command, String... expectedTexts) throws Exception {
    OperatedCluster.Result result = cluster.runCommand(command);
    assertThat(result.output()).contains(expectedTexts);
    assertThat(result.exitCode()).isEqualTo(1);
  }

  private static void assertDirectoryIsRefused(
      OperatedCluster cluster, String build, int buildVersion, int nodeId) throws Exception {
    Map<Path, Long> expectedTimes = readModificationTimes(cluster.getPath(nodeId, ""));
    cluster.selectBuild(build);
    cluster.startNode(nodeId);

    assertThat(cluster.waitForExit(nodeId)).isEqualTo(2);
    assertThat(cluster.getPath(nodeId, ".log"))
        .content()
        .containsPattern(
            "has cluster version "
                + NEW_VERSION
                + ", and build .* supports versions up to "
                + buildVersion);
    assertThat(readModificationTimes(cluster.getPath(nodeId, ""))).isEqualTo(expectedTimes);
  }

  private static Map<Path, Long> readModificationTimes(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths
          .filter(Files::isRegularFile)
          .collect(Collectors.toMap(path -> path, path -> path.toFile().lastModified()));
    }
  }
}
