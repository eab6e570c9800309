package io.onelog.systemtests.tiering;

import static io.onelog.systemtests.cluster.HealthAssertions.DEGRADED_EXIT_CODE;
import static io.onelog.systemtests.cluster.HealthAssertions.awaitFindings;
import static io.onelog.systemtests.cluster.HealthAssertions.awaitNoProblems;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import io.onelog.systemtests.cluster.MinioServer;
import io.onelog.systemtests.cluster.TieringTuning;
import io.onelog.tiering.layout.ObjectName;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Tiering with stock clients and a real S3 server. */
class ObjectStoreIT {
  private static final Map<String, String> NO_LOCAL_RETENTION = Map.of("local.retention.ms", "0");
  private static final int RECORD_COUNT = 4000;

  private static MinioServer server;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    Path directory = Path.of(System.getProperty("onelog.clusters.directory"), "ObjectStoreIT");
    server = new MinioServer(directory.resolve("minio"));
    cluster = new LocalCluster(0, TieringTuning.addTo(server.getNodeEnvironment()));
    cluster.create(directory.resolve("cluster"));
  }

  @AfterEach
  void verifyHealth() throws IOException {
    cluster.afterEach(null);
    awaitNoProblems(cluster);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    try (MinioServer _ = server) {
      cluster.destroy();
    }
  }

  @Test
  void shouldReplayHistoryAfterRestartAndDeleteItsObjects() throws Exception {
    TieredTopic topic = new TieredTopic(cluster, "replayed", NO_LOCAL_RETENTION);
    topic.writeRecords(RECORD_COUNT);
    topic.waitForEviction();

    cluster.reopen();
    topic.verifyRecords(0);

    deleteRecords(topic, RECORD_COUNT / 2);
    String prefix = topic.getKeyPrefix();
    await("the deletion of expired objects")
        .atMost(LocalCluster.TIMEOUT)
        .until(
            () ->
                ObjectName.parseKey(server.openStore().listKeys(prefix).getFirst()).endOffset()
                    > RECORD_COUNT / 2);
    topic.verifyRecords(RECORD_COUNT / 2);
  }

  @Test
  void shouldRebuildEmptyNodeWithoutCopyingUploadedRecords() throws Exception {
    TieredTopic topic = new TieredTopic(cluster, "rebuilt", Map.of("local.retention.ms", "-1"));
    // A follower would get a smaller log from the leader's memory.
    topic.writeRecords(5 * RECORD_COUNT);
    topic.waitForUpload();
    topic.writeRecords(RECORD_COUNT / 20);
    ClusterNode node = cluster.getNode(topic.fetchShard().at("/replicas/0").asInt());

    node.kill();
    node.eraseData();
    node.restart();
    cluster.awaitRecovery();
    await().atMost(LocalCluster.TIMEOUT).until(node::isLeadingPreferredShards);

    topic.waitForEviction();
    topic.verifyRecords(0);
  }

  @Test
  void shouldTakeWritesAndDelayReplayWhileStoreIsDown() throws Exception {
    TieredTopic topic = new TieredTopic(cluster, "outage", NO_LOCAL_RETENTION);
    topic.writeRecords(RECORD_COUNT);
    topic.waitForEviction();

    server.kill();
    try (KafkaConsumer<String, String> replay = topic.openConsumer(0);
        KafkaConsumer<String, String> live = topic.openConsumer(RECORD_COUNT)) {
      try {
        topic.writeRecords(RECORD_COUNT);
        topic.verifyRemainingRecords(live);
        assertThat(replay.poll(Duration.ofSeconds(3))).isEmpty();
        awaitFindings(cluster.getNode(0), DEGRADED_EXIT_CODE, "object_store_unusable");
        await()
            .atMost(LocalCluster.TIMEOUT)
            .until(
                () ->
                    cluster
                        .getNode(0)
                        .fetchHealth()
                        .contains("records stay on the disks (a disk fills in"));
        assertThat(topic.fetchShard().get("local_start_offset").asLong())
            .isLessThanOrEqualTo(RECORD_COUNT);
      } finally {
        server.start();
      }
      topic.verifyRemainingRecords(replay);
    }
    topic.waitForEviction();
  }

  @Test
  void shouldReportMissingObjectAndNeverSkipIt() throws Exception {
    TieredTopic topic = new TieredTopic(cluster, "damaged", NO_LOCAL_RETENTION);
    topic.writeRecords(RECORD_COUNT);
    topic.waitForEviction();
    String key = server.openStore().listKeys(topic.getKeyPrefix()).getFirst();

    server.openStore().deleteObjects(key);

    awaitFindings(cluster.getNode(0), DEGRADED_EXIT_CODE, "objects_missing");
    try (KafkaConsumer<String, String> consumer = topic.openConsumer(0)) {
      assertThat(consumer.poll(Duration.ofSeconds(3))).isEmpty();
    }
    long endOffset = ObjectName.parseKey(key).endOffset();
    deleteRecords(topic, endOffset);
    topic.verifyRecords(endOffset);
  }

  @Test
  void shouldUploadOnlyOnceRemoteStorageIsEnabled() throws Exception {
    TieredTopic local = new TieredTopic(cluster, "local", Map.of("remote.storage.enable", "false"));
    TieredTopic tiered = new TieredTopic(cluster, "tiered", Map.of());
    local.writeRecords(RECORD_COUNT);
    tiered.writeRecords(RECORD_COUNT);
    tiered.waitForUpload();
    assertThat(server.openStore().listKeys(local.getKeyPrefix())).isEmpty();
    assertThat(tiered.fetchShard().get("local_start_offset").asLong()).isZero();

    Program.run(
        "%s stream alter local --remote-storage=true --local-retention-size=256KiB %s"
            .formatted(
                System.getProperty("onelog.launcher"), cluster.getNode(0).formatCliOptions()));

    local.waitForEviction();
    local.verifyRecords(0);
  }

  private static void deleteRecords(TieredTopic topic, long offset) throws Exception {
    try (Admin admin = new KafkaClients(cluster).createAdmin()) {
      admin
          .deleteRecords(Map.of(topic.getPartition(), RecordsToDelete.beforeOffset(offset)))
          .all()
          .get();
    }
  }
}
