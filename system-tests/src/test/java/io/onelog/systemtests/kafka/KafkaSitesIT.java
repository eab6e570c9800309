package io.onelog.systemtests.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stock Kafka clients in site a, which is that of node 0, while a node is frozen. */
class KafkaSitesIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(0).enableSites();

  private static final String TOPIC = "commands";

  /** Below the clients' default request timeouts, so it shows that none of those has expired. */
  private static final Duration MAX_RECOVERY_TIME = Duration.ofSeconds(20);

  /** Longer than a node keeps an idle connection from another site. */
  private static final Duration SETTLE_TIME = Duration.ofSeconds(3);

  /** The timeouts of docs/reference/kafka.md. */
  private static final Map<String, Object> JAVA_TIMEOUTS =
      Map.of(
          "request.timeout.ms",
          1_500,
          "socket.connection.setup.timeout.ms",
          1_000L,
          "socket.connection.setup.timeout.max.ms",
          1_000L,
          "heartbeat.interval.ms",
          1_000);

  private static final String KCAT_TIMEOUTS =
      " -X socket.timeout.ms=1500 -X socket.connection.setup.timeout.ms=1000 -X heartbeat.interval.ms=1000";

  @ParameterizedTest
  @CsvSource({"1, classic", "2, consumer"})
  void shouldServeClientsAtTheirDefaultsWhileOtherSiteIsSilent(int frozenId, String protocol)
      throws Exception {
    exchangeRecordsDuringFreeze(frozenId, Map.of("group.protocol", protocol), "");
  }

  @Test
  void shouldLeaveFrozenNodeOfOwnSiteWithRecommendedTimeouts() throws Exception {
    exchangeRecordsDuringFreeze(0, JAVA_TIMEOUTS, KCAT_TIMEOUTS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldReadFromNodeInClientRack(boolean usesKcat) throws Exception {
    String key = "rack-" + usesKcat;
    try (KafkaProducer<String, String> producer = createProducer(Map.of())) {
      sendToEachPartition(producer, key, "v");
    }
    double otherBytes = countFetchedBytes(0) + countFetchedBytes(2);

    if (usesKcat) {
      assertThat(
              Program.run(
                  "kcat -b %s -t %s -C -e -q -X client.rack=b -f %%k\\n"
                      .formatted(CLUSTER.getBootstrapServers(), TOPIC)))
          .filteredOn(key::equals)
          .hasSize(LocalCluster.SHARD_COUNT);
    } else {
      try (KafkaConsumer<String, String> consumer =
          createConsumer(
              key,
              Map.of("bootstrap.servers", CLUSTER.getBootstrapServers(), "client.rack", "b"))) {
        KafkaClients.pollValues(consumer, key, LocalCluster.SHARD_COUNT);
      }
    }

    assertThat(countFetchedBytes(0) + countFetchedBytes(2)).isEqualTo(otherBytes);
  }

  @Test
  void shouldShowAdministratorsAllNodesAndOnOrdinaryPortActualLeaders() throws Exception {
    try (Admin ordinary = Admin.create(Map.of("bootstrap.servers", CLUSTER.getBootstrapServers()));
        Admin inSite =
            Admin.create(Map.of("bootstrap.servers", CLUSTER.getBootstrapServers("a")))) {
      await()
          .atMost(LocalCluster.TIMEOUT)
          .untilAsserted(() -> assertThat(listLeaderIds(ordinary)).containsOnly(0, 1, 2));
      assertThat(listLeaderIds(inSite)).containsOnly(0);
      assertThat(inSite.describeCluster().nodes().get())
          .extracting(node -> node.rack())
          .containsExactlyInAnyOrder("a", "b", "c");
      assertThat(inSite.listGroups().all().get())
          .containsExactlyInAnyOrderElementsOf(ordinary.listGroups().all().get());
    }
  }

  /** A Java producer and kcat write, and a Java group and kcat read all that both have written. */
  private static void exchangeRecordsDuringFreeze(
      int frozenId, Map<String, Object> javaSettings, String kcatOptions) throws Exception {
    String key = "frozen" + frozenId;
    String kcat = "kcat -b " + CLUSTER.getBootstrapServers("a") + kcatOptions;
    try (KafkaProducer<String, String> producer = createProducer(javaSettings);
        KafkaConsumer<String, String> consumer = createConsumer(key, javaSettings);
        Program kcatConsumer =
            new Program(
                kcat
                    + " -E -q -u -f %k:%s\\n -X auto.offset.reset=earliest -G kcat-"
                    + key
                    + " "
                    + TOPIC)) {
      sendToEachPartition(producer, key, "before");
      KafkaClients.pollValues(consumer, key, LocalCluster.SHARD_COUNT);
      awaitLines(kcatConsumer, key + ":before", LocalCluster.SHARD_COUNT);
      int generation = consumer.groupMetadata().generationId();
      assertThat(consumer.poll(SETTLE_TIME).records(TOPIC))
          .noneMatch(record -> record.key().equals(key));

      CLUSTER.getNode(frozenId).freeze();
      try {
        long startNanos = System.nanoTime();
        sendToEachPartition(producer, key, "during");
        long producedNanos = System.nanoTime();
        assertThat(KafkaClients.pollValues(consumer, key, LocalCluster.SHARD_COUNT))
            .containsOnly("during");
        consumer.commitSync();
        awaitLines(kcatConsumer, key + ":during", LocalCluster.SHARD_COUNT);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(MAX_RECOVERY_TIME);
        System.out.printf(
            "Node %d frozen: produced in %d ms, consumed in %d ms%n",
            frozenId,
            (producedNanos - startNanos) / 1_000_000,
            (System.nanoTime() - startNanos) / 1_000_000);

        ClusterNode liveNode = CLUSTER.getNode(frozenId == 0 ? 1 : 0);
        Program.run(
            "kcat -b %s -P -t %s -k %s".formatted(liveNode.getKafkaAddress("a"), TOPIC, key),
            "from-kcat");
        assertThat(KafkaClients.pollValues(consumer, key, 1)).containsExactly("from-kcat");
      } finally {
        CLUSTER.getNode(frozenId).resume();
      }

      CLUSTER.awaitRecovery();
      sendToEachPartition(producer, key, "after");
      assertThat(KafkaClients.pollValues(consumer, key, LocalCluster.SHARD_COUNT))
          .containsOnly("after");
      awaitLines(kcatConsumer, key + ":after", LocalCluster.SHARD_COUNT);
      consumer.commitSync();
      assertThat(consumer.groupMetadata().generationId()).isEqualTo(generation);
      assertThat(kcatConsumer.readOutput())
          .filteredOn(line -> line.startsWith(key))
          .hasSize(3 * LocalCluster.SHARD_COUNT + 1);
    }
  }

  private static void sendToEachPartition(
      KafkaProducer<String, String> producer, String key, String value) throws Exception {
    for (var result :
        IntStream.range(0, LocalCluster.SHARD_COUNT)
            .mapToObj(index -> producer.send(new ProducerRecord<>(TOPIC, index, key, value)))
            .toList()) {
      result.get(LocalCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }
  }

  private static void awaitLines(Program program, String line, int count) {
    await()
        .atMost(LocalCluster.TIMEOUT)
        .untilAsserted(
            () -> assertThat(program.readOutput()).filteredOn(line::equals).hasSize(count));
  }

  private static double countFetchedBytes(int nodeId) throws Exception {
    return CLUSTER.getNode(nodeId).fetchMetric("onelog_kafka_fetch_bytes_total");
  }

  private static List<Integer> listLeaderIds(Admin admin) throws Exception {
    return admin
        .describeTopics(List.of(TOPIC))
        .allTopicNames()
        .get()
        .get(TOPIC)
        .partitions()
        .stream()
        .map(partition -> partition.leader() == null ? -1 : partition.leader().id())
        .toList();
  }

  private static KafkaProducer<String, String> createProducer(Map<String, Object> overrides) {
    Map<String, Object> settings = new HashMap<>(overrides);
    settings.put("bootstrap.servers", CLUSTER.getBootstrapServers("a"));
    return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  }

  private static KafkaConsumer<String, String> createConsumer(
      String groupId, Map<String, Object> overrides) {
    Map<String, Object> settings =
        new HashMap<>(
            Map.of(
                "bootstrap.servers",
                CLUSTER.getBootstrapServers("a"),
                "group.id",
                groupId,
                "auto.offset.reset",
                "earliest"));
    settings.putAll(overrides);
    KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    consumer.subscribe(List.of(TOPIC));
    return consumer;
  }
}
