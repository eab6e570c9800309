package io.onelog.systemtests.admin;

import static io.onelog.systemtests.cluster.HealthAssertions.DEGRADED_EXIT_CODE;
import static io.onelog.systemtests.cluster.HealthAssertions.UNAVAILABLE_EXIT_CODE;
import static io.onelog.systemtests.cluster.HealthAssertions.awaitFindings;
import static io.onelog.systemtests.cluster.HealthAssertions.awaitNoProblems;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.DiskFault;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Health reports each finding during its fault, and no node reports a problem afterwards. */
class HealthFindingsIT {
  @RegisterExtension
  static final LocalCluster CLUSTER =
      new LocalCluster(0, Map.of("ONELOG_TUNING_STORAGE_WAL_BYTES", "16MiB"));

  static {
    // A shard can then lose two replicas while the controller keeps its quorum.
    CLUSTER.setStorageNodeCount(4);
  }

  /** The documented codes that no system test produces. */
  private static final List<String> UNTESTED_CODES =
      List.of(
          "not_formed",
          "clock_ambiguous",
          "nodes_without_controller",
          "voters_share_rack",
          "links_cut");

  private final ClusterNode observer = CLUSTER.getNode(0);
  private final Cli cli =
      new Cli(Map.of("ONELOG_CLI_SERVER", observer.getHttpAddress().toString()));

  @BeforeAll
  static void enableDiskFaults() throws Exception {
    CLUSTER.enableDiskFaults();
    Program.run(
        "%s node wait --server %s"
            .formatted(System.getProperty("onelog.launcher"), CLUSTER.getNode(0).getHttpAddress()));
  }

  @AfterEach
  void verifyRecovery() throws Exception {
    for (ClusterNode node : CLUSTER.getNodes()) {
      node.clearDiskFault();
    }
    awaitNoProblems(CLUSTER);
    cli.readOutput("node", "wait");
  }

  @Test
  void shouldHaveSystemTestForEveryDocumentedCode() throws IOException {
    Path module = Path.of(System.getProperty("basedir"));
    String manual = Files.readString(module.resolveSibling("docs/operations/runbooks.md"));
    List<String> codes =
        manual
            .substring(manual.indexOf("## Unavailable"), manual.indexOf("## Alerts"))
            .lines()
            .filter(line -> line.startsWith("|"))
            .flatMap(row -> Pattern.compile("`(\\w+_\\w+)`").matcher(row.split("\\|")[1]).results())
            .map(match -> match.group(1))
            .toList();
    StringBuilder sources = new StringBuilder();
    try (Stream<Path> files = Files.walk(module.resolve("src/test/java"))) {
      for (Path file : files.filter(path -> path.toString().endsWith("IT.java")).toList()) {
        sources.append(Files.readString(file));
      }
    }

    assertThat(codes).containsAll(UNTESTED_CODES);
    assertThat(sources).contains(codes);
  }

  @Test
  void shouldReportFullDisks() throws Exception {
    long minFreeBytes = 100 * Files.getFileStore(observer.getDataDirectory()).getUsableSpace();
    List<String> prefix = List.of("env", "ONELOG_TUNING_STORAGE_MIN_FREE_BYTES=" + minFreeBytes);

    restartWithPrefix(CLUSTER.getNode(3), prefix);
    awaitFindings(observer, DEGRADED_EXIT_CODE, "disks_full");
    restartWithPrefix(CLUSTER.getNode(2), prefix);
    awaitFindings(observer, UNAVAILABLE_EXIT_CODE, "disks_full", "shards_unwritable");

    restartWithPrefix(CLUSTER.getNode(2), List.of());
    restartWithPrefix(CLUSTER.getNode(3), List.of());
  }

  @Test
  void shouldReportShardsThatWaitForDeadNodesAndThenForErasedOnes() throws Exception {
    List<ClusterNode> nodes = CLUSTER.getNodes().subList(2, 4);

    // The first kill is noticed at once, and the other node must not react to it.
    for (ClusterNode node : nodes) {
      node.freeze();
    }
    nodes.forEach(ClusterNode::kill);
    awaitFindings(observer, UNAVAILABLE_EXIT_CODE, "shards_waiting", "nodes_dead");
    for (ClusterNode node : nodes) {
      node.eraseData();
      node.restart();
    }
    awaitFindings(observer, UNAVAILABLE_EXIT_CODE, "shards_damaged");

    cli.readOutput("node", "accept-loss", "2", "3", "--yes");
  }

  @Test
  void shouldReportNodeWithOtherShardLoopCount() throws Exception {
    ClusterNode node = CLUSTER.getNode(3);

    restartWithPrefix(node, List.of("env", "ONELOG_TUNING_TRANSPORT_SHARD_LOOP_COUNT=7"));
    awaitFindings(observer, DEGRADED_EXIT_CODE, "node_incompatible");

    restartWithPrefix(node, List.of());
  }

  @Test
  void shouldReportVoterThatCannotOpenItsLog() throws Exception {
    ClusterNode voter = CLUSTER.getNode(2);
    Path directory = voter.getDataDirectory().resolve("controller");
    voter.terminate();
    LocalCluster.deleteRecursively(directory);
    Files.createFile(directory);

    voter.restart();
    awaitFindings(observer, DEGRADED_EXIT_CODE, "voter_log_failed");

    Files.delete(directory);
  }

  @Test
  void shouldReportVoterWhoseDiskHangs() throws Exception {
    ClusterNode voter = CLUSTER.getNode(2);

    voter.injectDiskFault(DiskFault.HUNG);
    awaitFindings(observer, DEGRADED_EXIT_CODE, "voters_lagging");
    cli.runCommand(1, "node", "can-stop", "1");
  }

  @Test
  void shouldReportReadThatHangs() throws Exception {
    ClusterNode leader = CLUSTER.getNode(3);
    cli.readOutput("stream", "create", "cold", "--shards=4");
    cli.readOutput("node", "wait");
    // The later records displace the first one of each shard from the tail cache.
    String[] largeValues = Collections.nCopies(24, "v".repeat(400_000)).toArray(String[]::new);
    for (String[] values : List.of(new String[] {"first"}, largeValues)) {
      for (int index = 0; index < 4; index++) {
        Program.run(
            "kcat -P -b %s -t cold -p %d".formatted(observer.getKafkaAddress(), index), values);
      }
    }
    cli.readOutput("node", "wait");

    leader.injectDiskFault(DiskFault.HUNG);

    try (Program consumer =
        new Program(
            "kcat -C -b %s -t cold -e -q -f %%o\\n".formatted(observer.getKafkaAddress()))) {
      awaitFindings(observer, DEGRADED_EXIT_CODE, "disks_stalled");
      assertThat(consumer.awaitOutput()).hasSizeGreaterThanOrEqualTo(4 * (1 + largeValues.length));
    }
  }

  private static void restartWithPrefix(ClusterNode node, List<String> prefix) throws IOException {
    node.kill();
    node.setCommandPrefix(prefix);
    node.restart();
  }
}
