package io.onelog.systemtests.admin;

import static io.onelog.systemtests.cluster.HealthAssertions.DEGRADED_EXIT_CODE;
import static io.onelog.systemtests.cluster.HealthAssertions.awaitFindings;
import static io.onelog.systemtests.cluster.HealthAssertions.awaitNoProblems;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One record is damaged on every replica. */
class UnreadableEntriesIT {
  @RegisterExtension
  static final LocalCluster CLUSTER =
      new LocalCluster(0, Map.of("ONELOG_TUNING_STORAGE_WAL_BYTES", "16MiB"));

  private static final String DAMAGED_VALUE = "the-damaged-value";
  private static final int LARGE_VALUE_COUNT = 48;

  private final ClusterNode observer = CLUSTER.getNode(0);
  private final Cli cli =
      new Cli(Map.of("ONELOG_CLI_SERVER", observer.getHttpAddress().toString()));

  @Test
  void shouldReportDamagedEntryAndGiveUpNoOther() throws Exception {
    cli.readOutput("stream", "create", "damaged", "--shards=1");
    produceValues("before");
    produceValues(DAMAGED_VALUE);
    produceValues("after");
    // These move the earlier records from the write-ahead log to a segment.
    produceValues(
        Collections.nCopies(LARGE_VALUE_COUNT, "v".repeat(400_000)).toArray(String[]::new));
    cli.readOutput("node", "wait");
    CLUSTER.getNodes().forEach(ClusterNode::kill);
    for (ClusterNode node : CLUSTER.getNodes()) {
      damageValue(node);
      node.restart();
    }
    awaitFindings(observer, DEGRADED_EXIT_CODE, "entries_unreadable");

    CLUSTER.getNode(2).kill();
    awaitFindings(observer, DEGRADED_EXIT_CODE, "entries_unreadable", "nodes_dead");
    assertThat(cli.runCommand(1, "node", "accept-loss", "--unreadable-entries", "--yes").toString())
        .contains("dead nodes [2] may hold");
    CLUSTER.getNode(2).restart();
    cli.readOutput("node", "wait");
    cli.readOutput("node", "accept-loss", "--unreadable-entries", "--yes");

    awaitNoProblems(CLUSTER);
    verifyOffsets();
    CLUSTER.getNode(1).kill();
    CLUSTER.getNode(1).eraseData();
    CLUSTER.getNode(1).restart();
    awaitNoProblems(CLUSTER);
    verifyOffsets();
  }

  private void produceValues(String... values) throws Exception {
    Program.run("kcat -P -b %s -t damaged".formatted(observer.getKafkaAddress()), values);
  }

  private void verifyOffsets() throws Exception {
    try (Program consumer =
        new Program(
            "kcat -C -b %s -t damaged -e -q -f %%o\\n".formatted(observer.getKafkaAddress()))) {
      assertThat(consumer.awaitOutput())
          .isEqualTo(
              IntStream.range(0, 3 + LARGE_VALUE_COUNT)
                  .filter(offset -> offset != 1)
                  .mapToObj(Integer::toString)
                  .toList());
    }
  }

  private static void damageValue(ClusterNode node) throws IOException {
    try (Stream<Path> files = Files.list(node.getDataDirectory().resolve("log/shards"))) {
      for (Path file : files.filter(path -> path.toString().endsWith(".segment")).toList()) {
        String contents = Files.readString(file, ISO_8859_1);
        Files.writeString(
            file, contents.replace(DAMAGED_VALUE, "x".repeat(DAMAGED_VALUE.length())), ISO_8859_1);
      }
    }
  }
}
