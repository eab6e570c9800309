package io.onelog.systemtests.tiering;

import static io.onelog.systemtests.cluster.HealthAssertions.awaitNoProblems;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.onelog.systemtests.client.Device;
import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.MqttLibrary;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import io.onelog.systemtests.cluster.MinioServer;
import io.onelog.systemtests.cluster.TieringTuning;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;

/** Follows docs/operations/recovery.md with stock clients and a real S3 server. */
class RestoreIT {
  private static final Path ROOT =
      Path.of(System.getProperty("onelog.clusters.directory"), "RestoreIT");
  private static final int RECORD_COUNT = 2000;

  @Test
  void shouldRestoreDeletedStreamAndThenWholeCluster() throws Exception {
    try (MinioServer server = new MinioServer(ROOT.resolve("minio"))) {
      LocalCluster cluster = new LocalCluster(0, TieringTuning.addTo(server.getNodeEnvironment()));
      try {
        cluster.create(ROOT.resolve("cluster"));
        loseAndRestoreCluster(server, cluster);
      } finally {
        cluster.destroy();
      }
    }
  }

  private static void loseAndRestoreCluster(MinioServer server, LocalCluster cluster)
      throws Exception {
    KafkaClients clients = new KafkaClients(cluster);
    TieredTopic topic = new TieredTopic(cluster, "history", Map.of("local.retention.ms", "0"));
    topic.writeRecords(RECORD_COUNT);
    topic.waitForEviction();
    try (Device device = MqttLibrary.HIVEMQ_5.createDevice("offline")) {
      device.connect(cluster.getNode(0));
      device.subscribe(device.getCommandsTopic(), 1);
    }
    Instant requiredTime = Instant.now();
    RestoreCommand restore = new RestoreCommand(server.getNodeEnvironment());
    restore.waitForBackup(cluster.getNode(0), requiredTime, ROOT.resolve("rehearsal"));
    deleteAndRestoreStream(cluster, topic, requiredTime);
    try (Admin admin = clients.createAdmin()) {
      admin
          .alterConsumerGroupOffsets(
              "billing", Map.of(topic.getPartition(), new OffsetAndMetadata(500)))
          .all()
          .get();
    }
    runCommand(cluster, "publish devices/offline/commands --message=queued");
    runCommand(cluster, "device revoke stolen");
    Path password = Files.writeString(ROOT.resolve("password"), "a-password-of-the-test");
    runCommand(cluster, "user create operator --new-password-file=" + password);
    requiredTime = Instant.now();
    restore.waitForBackup(cluster.getNode(0), requiredTime, ROOT.resolve("rehearsal"));

    for (ClusterNode node : cluster.getNodes()) {
      node.kill();
    }
    assertThat(restore.runCommand(cluster.getNode(0), "--fence").errors())
        .contains("must be empty");
    for (ClusterNode node : cluster.getNodes()) {
      node.eraseData();
      assertThat(RestoreCommand.parseRestoredTime(restore.runCommand(node, "--fence")))
          .isAfter(requiredTime);
      node.restart();
    }
    cluster.awaitRecovery();

    topic.verifyRecords(0);
    try (Admin admin = clients.createAdmin()) {
      assertThat(
              admin
                  .listConsumerGroupOffsets("billing")
                  .partitionsToOffsetAndMetadata()
                  .get()
                  .get(topic.getPartition())
                  .offset())
          .isEqualTo(500);
    }
    waitForCounts(cluster, RECORD_COUNT, RECORD_COUNT - 500);
    assertThat(runCommand(cluster, "user list")).contains("operator");
    assertThatThrownBy(
            () -> MqttLibrary.HIVEMQ_5.createDevice("stolen").connect(cluster.getNode(1)))
        .hasStackTraceContaining("CONNACK");
    try (Device device = MqttLibrary.HIVEMQ_5.createDevice("offline")) {
      assertThat(device.connect(cluster.getNode(1))).as("session present").isTrue();
      runCommand(cluster, "publish devices/offline/commands --message=later");
      assertThat(device.takePayloads(2)).containsExactly("queued", "later");
      device.publish(device.getReadingsTopic(), 1, "reading");
    }
    assertThat(clients.readValues("readings", "offline")).containsExactly("reading");

    // This consumer had read records that the restore has lost.
    try (KafkaConsumer<String, String> consumer = topic.openConsumer(RECORD_COUNT + 100)) {
      topic.writeRecords(200);
      assertThat(KafkaClients.pollValues(consumer, "key", 200).getFirst())
          .startsWith(RECORD_COUNT + " ");
    }
    waitForCounts(cluster, RECORD_COUNT + 200, RECORD_COUNT + 200 - 500);
    awaitNoProblems(cluster);
  }

  /** The offsets that the two restores have skipped are not records. */
  private static void waitForCounts(LocalCluster cluster, long recordCount, long lag) {
    await()
        .atMost(LocalCluster.TIMEOUT)
        .untilAsserted(
            () -> {
              assertThat(fetchResource(cluster, "streams/history").path("record_count").asLong())
                  .isEqualTo(recordCount);
              assertThat(fetchResource(cluster, "groups/billing").path("lag").asLong())
                  .isEqualTo(lag);
            });
  }

  private static JsonNode fetchResource(LocalCluster cluster, String path) throws Exception {
    URI uri = URI.create("http://" + cluster.getNode(0).getHttpAddress() + "/v1/" + path);
    try (HttpClient client = HttpClient.newHttpClient()) {
      return new ObjectMapper()
          .readTree(
              client
                  .send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
                  .body());
    }
  }

  private static void deleteAndRestoreStream(
      LocalCluster cluster, TieredTopic topic, Instant requiredTime) throws Exception {
    runCommand(cluster, "stream delete history --yes");

    assertThat(RestoreCommand.findTime(runCommand(cluster, "stream restore history")))
        .isAfter(requiredTime);

    cluster.awaitRecovery();
    topic.verifyRecords(0);
  }

  private static String runCommand(LocalCluster cluster, String arguments) throws Exception {
    return String.join(
        "\n",
        Program.run(
            "%s %s %s"
                .formatted(
                    System.getProperty("onelog.launcher"),
                    arguments,
                    cluster.getNode(0).formatCliOptions())));
  }
}
