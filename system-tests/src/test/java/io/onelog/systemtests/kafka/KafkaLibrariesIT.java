package io.onelog.systemtests.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Each client library produces and consumes while every node is killed in turn, so each loses
 * partition leaders and its group coordinator. The libraries run side by side, on a topic each.
 *
 * <p>A client takes the arguments {@code produce|consume BROKERS TOPIC}. A producer sends each line
 * of its input, and exits with 0 once all are acknowledged. A consumer joins the group named like
 * the topic, commits automatically, and prints each value until it is killed.
 */
class KafkaLibrariesIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(0);

  private static final int PARTITION_COUNT = 3;

  /** Enough lines for every partition to get some, and to fill the input buffer of kcat. */
  private static final int LINES_PER_PHASE = 50;

  private final List<String> lines = new ArrayList<>();
  private final List<Library> libraries = new ArrayList<>();

  private record Library(String name, boolean isIdempotent, Program producer, Program consumer) {}

  @AfterEach
  void stopClients() throws IOException {
    for (Library library : libraries) {
      library.producer().close();
      library.consumer().close();
    }
  }

  @Test
  void shouldLoseNothingWhileEachNodeIsKilled() throws Exception {
    try (Admin admin = new KafkaClients(CLUSTER).createAdmin()) {
      startLibraries(admin);
      feedUntilConsumed();
      for (ClusterNode node : CLUSTER.getStorageNodes()) {
        writeLine();
        node.kill();
        feedUntilConsumed();
        node.restart();
        CLUSTER.awaitRecovery();
      }
      for (Library library : libraries) {
        library.producer().closeInput();
      }
      for (Library library : libraries) {
        library.producer().awaitOutput();
        assertEverythingConsumed(library, admin);
      }
    }
  }

  private void startLibraries(Admin admin) throws Exception {
    String javaClient = JavaClient.class.getName();
    startLibrary(admin, "java-4", true, Programs.formatJava(javaClient));
    startLibrary(
        admin,
        "java-4-consumer-protocol",
        true,
        Programs.formatJava("-Dgroup.protocol=consumer " + javaClient));
    startLibrary(admin, "java-3", true, Programs.formatJavaWithKafka3(javaClient));
    startLibrary(
        admin, "confluent-kafka-python", true, Programs.formatPython("confluent_client.py"));
    startLibrary(admin, "kafka-python", false, Programs.formatPython("kafka_python_client.py"));
    startLibrary(admin, "kafkajs", false, "node " + Programs.getScript("kafkajs_client.js"));
    createTopic(admin, "kcat");
    // Without -E, kcat exits when the only nodes that it has connected to so far are down.
    String kcat = "kcat -E -b " + CLUSTER.getBootstrapServers();
    libraries.add(
        new Library(
            "kcat",
            true,
            new Program(kcat + " -P -t kcat -X enable.idempotence=true"),
            new Program(kcat + " -u -q -G kcat -X auto.offset.reset=earliest kcat")));
  }

  private void startLibrary(Admin admin, String name, boolean isIdempotent, String command)
      throws Exception {
    createTopic(admin, name);
    String arguments = CLUSTER.getBootstrapServers() + " " + name;
    libraries.add(
        new Library(
            name,
            isIdempotent,
            new Program(command + " produce " + arguments),
            new Program(command + " consume " + arguments)));
  }

  private static void createTopic(Admin admin, String name) throws Exception {
    admin.createTopics(List.of(new NewTopic(name, PARTITION_COUNT, (short) 3))).all().get();
  }

  /** Goes on writing until every consumer has printed the first lines of this phase. */
  private void feedUntilConsumed() throws IOException {
    for (int count = 0; count < LINES_PER_PHASE; count++) {
      writeLine();
    }
    List<String> expected = List.copyOf(lines);
    for (Library library : libraries) {
      await(library.name())
          .atMost(LocalCluster.TIMEOUT)
          .until(
              () -> {
                writeLine();
                return Set.copyOf(library.consumer().readOutput()).containsAll(expected);
              });
    }
  }

  private void writeLine() throws IOException {
    lines.add("%0200d".formatted(lines.size()));
    for (Library library : libraries) {
      library.producer().writeLine(lines.getLast());
    }
  }

  private void assertEverythingConsumed(Library library, Admin admin) throws Exception {
    String name = library.name();
    long recordCount =
        admin
            .listOffsets(
                IntStream.range(0, PARTITION_COUNT)
                    .boxed()
                    .collect(
                        Collectors.toMap(
                            index -> new TopicPartition(name, index), _ -> OffsetSpec.latest())))
            .all()
            .get()
            .values()
            .stream()
            .mapToLong(result -> result.offset())
            .sum();
    if (library.isIdempotent()) {
      assertThat(recordCount).as("records from %s", name).isEqualTo(lines.size());
    }
    await("commits of " + name)
        .atMost(LocalCluster.TIMEOUT)
        .until(
            () ->
                admin
                        .listConsumerGroupOffsets(name)
                        .partitionsToOffsetAndMetadata()
                        .get()
                        .values()
                        .stream()
                        .mapToLong(OffsetAndMetadata::offset)
                        .sum()
                    == recordCount);
    assertThat(library.consumer().readOutput()).as("output of %s", name).containsAll(lines);
  }
}
