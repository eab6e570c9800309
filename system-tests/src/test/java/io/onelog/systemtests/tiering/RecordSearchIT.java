package io.onelog.systemtests.tiering;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import io.onelog.systemtests.cluster.MinioServer;
import io.onelog.systemtests.cluster.TieringTuning;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code onelog tail --key --since --until} on the disks and in a real S3 server. */
class RecordSearchIT {
  private static final int PARTITION_COUNT = 3;
  private static final int METER_COUNT = 500;
  private static final int MINUTE_COUNT = 60;
  private static final String KEY = "meter-7";
  private static final Instant FIRST_TIME = Instant.now().minus(Duration.ofMinutes(MINUTE_COUNT));

  private static MinioServer server;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    Path directory = Path.of(System.getProperty("onelog.clusters.directory"), "RecordSearchIT");
    server = new MinioServer(directory.resolve("minio"));
    Map<String, String> variables = new HashMap<>(server.getNodeEnvironment());
    variables.put("ONELOG_TUNING_TIERING_KEYS_RANGE_KEY_COUNT", "1024");
    variables.put("ONELOG_TUNING_TIERING_KEYS_BLOCK_BYTES", "16KiB");
    variables.put("ONELOG_TUNING_TIERING_BLOCK_BYTES", "16KiB");
    cluster = new LocalCluster(0, TieringTuning.addTo(variables));
    cluster.create(directory.resolve("cluster"));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    try (MinioServer _ = server) {
      cluster.destroy();
    }
  }

  @ParameterizedTest
  @CsvSource({"false, none", "false, zstd", "true, none"})
  void shouldPrintEveryRecordOfKeyInPeriod(boolean isEvicted, String compression) throws Exception {
    String topic = "meters-" + isEvicted + "-" + compression;
    KafkaClients clients = new KafkaClients(cluster);
    try (Admin admin = clients.createAdmin()) {
      Map<String, String> settings =
          isEvicted ? Map.of("local.retention.ms", "0") : Map.of("remote.storage.enable", "false");
      admin
          .createTopics(List.of(new NewTopic(topic, PARTITION_COUNT, (short) 3).configs(settings)))
          .all()
          .get();
    }
    List<String> expected =
        new ArrayList<>(IntStream.range(20, 30).mapToObj(minute -> "minute-" + minute).toList());
    try (KafkaProducer<String, String> producer = clients.createProducer(compression)) {
      for (int minute = 0; minute < MINUTE_COUNT; minute++) {
        writeReadings(producer, topic, minute);
        // A late record, in the key's partition or in another.
        if (minute % 20 == 15) {
          int partition = minute / 20;
          expected.add("late-" + partition);
          producer
              .send(
                  new ProducerRecord<>(
                      topic, partition, getTime(25).toEpochMilli(), KEY, expected.getLast()))
              .get();
        }
      }
    }

    await()
        .atMost(LocalCluster.TIMEOUT)
        .until(
            () -> {
              assertThat(runTail(topic, "--since " + getTime(20) + " --until " + getTime(30)))
                  .containsExactlyInAnyOrderElementsOf(expected);
              return !isEvicted || countStoreRequests() > 0;
            });
    assertThat(runTail(topic, "--since 1d --exit-at-end")).hasSize(MINUTE_COUNT + PARTITION_COUNT);
    assertThat(runTail(topic, "--until 1d")).isEmpty();
  }

  private static void writeReadings(
      KafkaProducer<String, String> producer, String topic, int minute) throws Exception {
    List<Future<RecordMetadata>> results = new ArrayList<>();
    for (int meter = 0; meter < METER_COUNT; meter++) {
      String value = "minute-" + minute + (meter == 7 ? "" : "x".repeat(200));
      results.add(
          producer.send(
              new ProducerRecord<>(
                  topic, null, getTime(minute).toEpochMilli(), "meter-" + meter, value)));
    }
    for (Future<RecordMetadata> result : results) {
      result.get();
    }
  }

  private static Instant getTime(int minute) {
    return FIRST_TIME.plus(Duration.ofMinutes(minute));
  }

  /** Returns the values of the printed records. */
  private static List<String> runTail(String topic, String options) throws Exception {
    return Program.run(
            "%s tail %s --key %s %s %s"
                .formatted(
                    System.getProperty("onelog.launcher"),
                    topic,
                    KEY,
                    options,
                    cluster.getNode(0).formatCliOptions()))
        .stream()
        .map(line -> line.substring(line.lastIndexOf(' ') + 1))
        .toList();
  }

  private static double countStoreRequests() throws Exception {
    double count = 0;
    for (ClusterNode node : cluster.getNodes()) {
      count += node.fetchMetric("onelog_tiering_read_requests_total");
    }
    return count;
  }
}
