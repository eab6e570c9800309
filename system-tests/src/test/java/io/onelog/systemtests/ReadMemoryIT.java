package io.onelog.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.Device;
import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.MqttLibrary;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Reads whose data, taken together, exceeds the heap. A node's exit fails the test. */
class ReadMemoryIT {
  @RegisterExtension
  static final LocalCluster CLUSTER =
      new LocalCluster(
          0,
          Map.of(
              "JAVA_OPTS",
              "-Xmx256m",
              "ONELOG_TUNING_STORAGE_WAL_BYTES",
              "16MiB",
              "ONELOG_CLUSTER_SESSION_SHARDS",
              "16"));

  private static final int BATCH_RECORD_COUNT = 10_000;
  private static final int READER_COUNT = 60;
  private static final int DEVICE_COUNT = 80;
  private static final int PROBE_COUNT = 8;
  private static final int COMMANDS_PER_DEVICE = 200;

  /** Keeps each batch below the decompressed size from which a node paces its producer. */
  private static final int COMMANDS_PER_FLUSH = 30;

  private static final String CORRELATION_SUFFIX = "c".repeat(60_000);

  @Test
  void shouldAnswerConcurrentReadsOfLargeCompressedBatches() throws Exception {
    try (KafkaProducer<String, String> producer = createProducer(15 << 20)) {
      for (int shard = 0; shard < LocalCluster.SHARD_COUNT; shard++) {
        List<Future<?>> results = new ArrayList<>();
        for (int number = 0; number < BATCH_RECORD_COUNT; number++) {
          results.add(
              producer.send(new ProducerRecord<>("readings", shard, "d", "r".repeat(1_000))));
        }
        producer.flush();
        results.getLast().get();
      }
    }
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create(
                    "http://" + CLUSTER.getNode(0).getHttpAddress() + "/v1/streams/readings/read"))
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString("{\"default_offset\": 0}"))
            .build();

    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      List<CompletableFuture<HttpResponse<Void>>> responses =
          IntStream.range(0, READER_COUNT)
              .mapToObj(_ -> client.sendAsync(request, HttpResponse.BodyHandlers.discarding()))
              .toList();

      assertThat(responses.stream().map(response -> response.join().statusCode()))
          .isSubsetOf(HttpURLConnection.HTTP_OK, HttpURLConnection.HTTP_UNAVAILABLE)
          .contains(HttpURLConnection.HTTP_OK);
    }
  }

  @Test
  void shouldReportOutcomesBehindCommandsWithLargeCorrelationData() throws Exception {
    List<String> deviceIds = new ArrayList<>();
    while (deviceIds.size() < DEVICE_COUNT + PROBE_COUNT) {
      try (Device device = MqttLibrary.HIVEMQ_5.createDevice()) {
        device.connect(CLUSTER.getNode(0));
        device.subscribe(device.getCommandsTopic(), 1);
        device.disconnect();
        deviceIds.add(device.getId());
      }
    }
    sendCommands(deviceIds.subList(PROBE_COUNT, deviceIds.size()), COMMANDS_PER_DEVICE, "3600");
    CLUSTER.getNodes().forEach(ClusterNode::kill);
    for (ClusterNode node : CLUSTER.getNodes()) {
      node.restart();
    }
    CLUSTER.awaitRecovery();

    // Their outcomes follow the lookup of the waiting commands.
    List<String> probeIds = deviceIds.subList(0, PROBE_COUNT);
    sendCommands(probeIds, 1, "1");

    KafkaClients clients = new KafkaClients(CLUSTER);
    for (String deviceId : probeIds) {
      List<String> outcomes =
          await()
              .atMost(LocalCluster.TIMEOUT.multipliedBy(2))
              .failFast(() -> !CLUSTER.getNodes().stream().allMatch(ClusterNode::isRunning))
              .until(
                  () -> clients.readValues("onelog.deliveries", deviceId),
                  values -> !values.isEmpty());
      assertThat(outcomes)
          .singleElement()
          .asString()
          .contains("expired", deviceId + CORRELATION_SUFFIX);
    }
  }

  private static void sendCommands(List<String> deviceIds, int countPerDevice, String expirySeconds)
      throws Exception {
    try (KafkaProducer<String, String> producer = createProducer(1 << 20)) {
      List<Future<?>> results = new ArrayList<>();
      for (int number = 0; number < countPerDevice; number++) {
        for (String deviceId : deviceIds) {
          ProducerRecord<String, String> command =
              new ProducerRecord<>("commands", deviceId, "stop");
          command
              .headers()
              .add("mqtt.correlation-data", (deviceId + CORRELATION_SUFFIX).getBytes(UTF_8));
          command.headers().add("mqtt.message-expiry", expirySeconds.getBytes(UTF_8));
          results.add(producer.send(command));
          if (results.size() % COMMANDS_PER_FLUSH == 0) {
            producer.flush();
          }
        }
      }
      producer.flush();
      for (Future<?> result : results) {
        result.get();
      }
    }
  }

  private static KafkaProducer<String, String> createProducer(int batchBytes) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            CLUSTER.getBootstrapServers(),
            "compression.type",
            "zstd",
            "max.request.size",
            batchBytes,
            "batch.size",
            batchBytes,
            "linger.ms",
            60_000);
    return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  }
}
