package io.onelog.systemtests.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Grouped;
import org.apache.kafka.streams.kstream.KGroupedStream;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Kafka Streams and Kafka Connect, which keep their state in compacted topics. */
class KafkaFrameworksIT {
  /** Small segments and frequent checks let compaction run within a test. */
  @RegisterExtension
  static final LocalCluster CLUSTER =
      new LocalCluster(
          0,
          Map.of(
              "ONELOG_TUNING_STORAGE_SEGMENT_BYTES",
              "8KiB",
              "ONELOG_TUNING_REPLICATION_TIMEOUTS_RETENTION_INTERVAL",
              "200ms"));

  private static final int RECORD_COUNT = 2_000;

  private final KafkaClients clients = new KafkaClients(CLUSTER);

  @Test
  void shouldRestoreStreamsStateFromCompactedChangelog(@TempDir Path directory) throws Exception {
    try (Admin admin = clients.createAdmin()) {
      admin
          .createTopics(
              List.of(new NewTopic("charges", 3, (short) 3), new NewTopic("totals", 1, (short) 3)))
          .all()
          .get();
    }
    try (KafkaStreams _ = startCounting(directory.resolve("first"))) {
      // The count of the first key is written once, so it survives only if compaction keeps it.
      sendValues("charges", List.of("early"));
      sendValues(
          "charges",
          IntStream.range(0, RECORD_COUNT).mapToObj(index -> "depot" + index % 10).toList());
      awaitTotal("depot9", RECORD_COUNT / 10);
      await()
          .atMost(LocalCluster.TIMEOUT)
          .until(
              () ->
                  clients.readRecords("counter-totals-changelog", "depot9").size()
                      < RECORD_COUNT / 10);
      CLUSTER.getNode(0).kill();
      sendValues("charges", List.of("depot9"));
      awaitTotal("depot9", RECORD_COUNT / 10 + 1);
    }

    try (KafkaStreams _ = startCounting(directory.resolve("second"))) {
      sendValues("charges", List.of("early", "depot9"));

      awaitTotal("early", 2);
      awaitTotal("depot9", RECORD_COUNT / 10 + 2);
    }
  }

  @Test
  void shouldArchiveWithConnectFileSinkThroughNodeKillAndWorkerRestart(@TempDir Path directory)
      throws Exception {
    Path archive = directory.resolve("archive.txt");
    int port;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    try (Program _ = startWorker(directory, port)) {
      createFileSink(port, archive);
      assertArchived(archive, "before");
      CLUSTER.getNode(1).kill();
      assertArchived(archive, "during");
    }
    // The new worker finds the connector in the compacted configuration topic.
    try (Program _ = startWorker(directory, port)) {
      assertArchived(archive, "after");
    }
  }

  @Test
  void shouldCopyExpiredCommandWithStreams(@TempDir Path directory) throws Exception {
    try (Admin admin = clients.createAdmin()) {
      admin
          .createTopics(
              List.of(new NewTopic("mirrored", 1, (short) 3), new NewTopic("audit", 1, (short) 3)))
          .all()
          .get();
    }
    var command = new ProducerRecord<>("mirrored", 0, 1L, "k", "stop");
    command.headers().add("mqtt.retain", new byte[] {'1'});
    command.headers().add("mqtt.message-expiry", new byte[] {'5'});
    Properties settings = new Properties();
    settings.put("bootstrap.servers", CLUSTER.getBootstrapServers());
    settings.put("client.id", "connector-producer-MirrorSourceConnector-0");
    try (var mirror =
        new KafkaProducer<>(settings, Serdes.String().serializer(), Serdes.String().serializer())) {
      mirror.send(command).get();
    }

    StreamsBuilder builder = new StreamsBuilder();
    builder.stream("mirrored", Consumed.with(Serdes.String(), Serdes.String())).to("audit");
    settings.put("client.id", "auditor");
    settings.put("application.id", "auditor");
    settings.put("state.dir", directory.toString());
    try (KafkaStreams streams = new KafkaStreams(builder.build(), settings)) {
      streams.start();
      await()
          .atMost(LocalCluster.TIMEOUT)
          .until(() -> clients.readValues("audit", "k").contains("stop"));
    }
  }

  /** Counts records by value, in total and per window, through a repartition topic. */
  private static KafkaStreams startCounting(Path stateDirectory) {
    StreamsBuilder builder = new StreamsBuilder();
    KGroupedStream<String, String> byValue =
        builder.<String, String>stream("charges")
            .groupBy((_, value) -> value, Grouped.as("by-value"));
    byValue
        .count(Materialized.as("totals"))
        .toStream()
        .mapValues(count -> Long.toString(count))
        .to("totals");
    byValue.windowedBy(TimeWindows.ofSizeWithNoGrace(Duration.ofMinutes(1))).count();
    Properties settings = new Properties();
    settings.putAll(
        Map.of(
            "application.id",
            "counter",
            "bootstrap.servers",
            CLUSTER.getBootstrapServers(),
            "state.dir",
            stateDirectory.toString(),
            "default.key.serde",
            Serdes.StringSerde.class,
            "default.value.serde",
            Serdes.StringSerde.class,
            "statestore.cache.max.bytes",
            0,
            "producer.batch.size",
            1_000,
            "commit.interval.ms",
            200,
            "session.timeout.ms",
            6_000));
    KafkaStreams streams = new KafkaStreams(builder.build(), settings);
    streams.start();
    return streams;
  }

  private void awaitTotal(String key, int expected) {
    await()
        .atMost(LocalCluster.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(clients.readValues("totals", key)).endsWith(Integer.toString(expected)));
  }

  private static Program startWorker(Path directory, int port) throws IOException {
    Path settings =
        Files.writeString(
            directory.resolve("worker.properties"),
            """
            bootstrap.servers=%s
            listeners=http://127.0.0.1:%d
            group.id=connect
            config.storage.topic=connect-configs
            offset.storage.topic=connect-offsets
            status.storage.topic=connect-status
            key.converter=org.apache.kafka.connect.storage.StringConverter
            value.converter=org.apache.kafka.connect.storage.StringConverter
            plugin.discovery=service_load
            offset.flush.interval.ms=200
            scheduled.rebalance.max.delay.ms=0
            session.timeout.ms=6000
            consumer.session.timeout.ms=6000
            """
                .formatted(CLUSTER.getBootstrapServers(), port));
    return new Program(Programs.formatConnectWorker(settings));
  }

  private static void createFileSink(int port, Path archive) {
    String settings =
        """
        {"connector.class": "FileStreamSink", "topics": "readings", "file": "%s"}
        """
            .formatted(archive);
    Programs.createConnector(port, "archiver", settings);
  }

  private void assertArchived(Path archive, String prefix) throws Exception {
    List<String> values = IntStream.range(0, 100).mapToObj(index -> prefix + index).toList();
    sendValues("readings", values);
    await()
        .atMost(LocalCluster.TIMEOUT)
        .until(() -> Files.exists(archive) && Files.readAllLines(archive).containsAll(values));
  }

  private void sendValues(String topic, List<String> values) throws Exception {
    try (KafkaProducer<String, String> producer = clients.createProducer("lz4")) {
      for (Future<RecordMetadata> result :
          values.stream()
              .map(value -> producer.send(new ProducerRecord<>(topic, value, value)))
              .toList()) {
        result.get();
      }
    }
  }
}
