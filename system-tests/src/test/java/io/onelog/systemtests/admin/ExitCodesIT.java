package io.onelog.systemtests.admin;

import static io.onelog.systemtests.cluster.HealthAssertions.awaitFindings;
import static io.onelog.systemtests.cluster.HealthAssertions.awaitNoProblems;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.cli.OnelogCommand;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.nio.file.Files;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import picocli.CommandLine;

/** The exit code of every command under each fault, and the health findings during and after it. */
class ExitCodesIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(0);

  private static final int MAX_CONCURRENT_COMMANDS = 6;

  /** Without a quorum, most commands wait for a timeout of the server. */
  private static final int MAX_CONCURRENT_COMMANDS_WITHOUT_QUORUM = 20;

  /** The exit code of timeout(1) if the command was still running. */
  private static final int TIMEOUT_EXIT_CODE = 124;

  /** They start nodes or generate load, and have tests of their own. */
  private static final List<String> LONG_RUNNING_COMMANDS =
      List.of("demo", "local", "server", "bench");

  /**
   * Each row has one exit code per {@link Fault}, or W for a command that keeps waiting, then the
   * arguments. $ID is unique per fault. A withdrawal of access is pending while a node is absent,
   * also if the user or rule is gone.
   */
  private static final List<String> ROWS =
      """
      1 1 1 3 3 health
      1 0 0 0 3 nodes
      1 0 0 0 3 shards
      1 0 0 3 3 stream list
      1 0 0 0 3 stream describe readings
      1 0 0 3 3 stream create new-$ID --shards=1
      1 0 0 3 3 stream alter readings --retention-time=1${ID}d
      1 0 0 3 3 stream delete old-$ID --yes
      5 5 5 3 3 stream restore absent
      1 0 0 3 3 group list
      5 5 5 3 3 group describe absent
      5 5 5 3 3 group protect absent
      5 5 5 3 3 group release absent --yes
      5 5 5 3 3 group delete absent --yes
      1 0 0 3 3 transaction list
      5 5 5 3 3 transaction describe absent
      5 5 5 3 3 transaction abort absent --yes
      1 0 0 3 3 device list
      5 5 5 3 3 device show absent
      5 5 5 3 3 device disconnect absent
      5 5 5 3 3 device delete-session absent --yes
      1 0 0 W 3 device import devices.csv
      1 0 0 3 3 device set-password new-$ID --generate
      1 0 0 3 3 device revoke revoked-$ID
      1 0 0 3 3 device restore restored-$ID
      1 0 0 3 3 device delete old-$ID --yes
      1 0 0 3 3 publish devices/d/readings --message=1
      1 0 0 W 3 tail commands --from-start --exit-at-end
      1 0 0 0 3 node status
      1 1 1 1 3 node wait --wait-timeout=0
      1 1 1 3 3 node drain 1
      1 0 0 3 3 node undrain 1
      1 1 1 3 3 node remove 1
      1 1 1 1 3 node accept-loss 0 --yes
      1 1 1 1 3 node set-address 0 127.0.0.1:1 --wait-timeout=0
      1 0 0 0 0 node restore --data-dir=backup
      1 0 0 0 0 cluster init --data-dir=backup
      2 2 2 2 2 restore --fence
      1 1 1 1 3 cluster start-without 0 --wait-timeout=0
      1 1 1 1 3 node can-stop 0
      1 1 1 1 3 node can-stop 0 --wait --wait-timeout=0
      5 5 5 3 3 node reserve-stop 9
      1 0 0 3 3 node cancel-stop 0
      1 0 0 3 3 upgrade status
      1 0 0 3 3 upgrade finalize
      1 0 0 3 3 node balance on
      1 0 0 3 3 node move readings 0 --to=0,1,2
      1 0 0 0 3 voter list
      1 0 0 3 3 voter add 1
      5 5 5 3 3 voter remove 9
      1 0 0 3 3 user list
      1 0 0 3 3 user create new-$ID --new-password-file=password
      5 5 5 3 3 user update absent --roles=metrics
      5 5 5 3 3 user set-password absent --new-password-file=password
      5 3 3 3 3 user delete absent
      1 0 0 3 3 rule list
      1 0 0 3 3 rule add role:device read stream:new-$ID
      5 3 3 3 3 rule remove role:device read stream:absent
      1 1 1 3 3 rule check device:d publish devices/other/readings
      1 0 0 0 0 log inspect backup
      1 0 0 0 0 log verify backup
      1 0 0 0 0 log export backup
      1 0 0 0 0 log export-controller backup
      1 0 0 0 0 tls create-ca --dir=tls-$ID
      1 0 0 0 0 tls issue device d$ID
      1 0 0 0 0 tls show tls/ca.pem
      """
          .lines()
          .toList();

  /** The columns of {@link #ROWS}, with the codes that health must report. */
  private enum Fault {
    UNWRITABLE_OUTPUT(0, 0, ""),
    DEAD_NODE(1, 1, "nodes_dead shards_under_replicated"),
    PAUSED_NODE(2, 1, "nodes_dead shards_under_replicated"),
    NO_QUORUM(3, 2, "controller_unreachable voters_silent nodes_unreachable shards_leaderless"),
    NO_NODE(4, 3, "");

    private final int nodeCount;
    private final int column;
    private final String findings;

    Fault(int column, int nodeCount, String findings) {
      this.column = column;
      this.nodeCount = nodeCount;
      this.findings = findings;
    }
  }

  @BeforeAll
  static void createInputFiles() throws Exception {
    String password = "0123456789abcdefghij\n";
    Files.writeString(CLUSTER.getDirectory().resolve("password"), password);
    Files.writeString(
        CLUSTER.getDirectory().resolve("devices.csv"), "client_id,password\nimported," + password);
    assertSuccess("tls create-ca");
    assertSuccess("user create admin --roles=admin --new-password-file=password");
    assertSuccess("publish devices/d/commands --message=1");
    // An empty listing writes nothing, so it could not fail on an unwritable output.
    Program.run(
        "mosquitto_sub -h 127.0.0.1 -p %d -i listed -c -q 1 -t devices/listed/commands -E"
            .formatted(CLUSTER.getNode(0).getMqttAddress().port()));
    assertThat(assertSuccess("device list")).contains("listed");
    assertSuccess("node wait");
    ClusterNode node = CLUSTER.getNode(2);
    node.terminate();
    Program.run("cp -a %s %s/backup".formatted(node.getDataDirectory(), CLUSTER.getDirectory()));
    node.restart();
    CLUSTER.awaitRecovery();
  }

  @Test
  void shouldHaveRowForEveryCommand() {
    assertThat(listCommandNames(OnelogCommand.createCommandLine()))
        .isNotEmpty()
        .filteredOn(
            name -> ROWS.stream().noneMatch(row -> (getArguments(row) + " ").startsWith(name)))
        .as("commands without a row")
        .isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void shouldExitWithListedCode(Fault fault) throws Exception {
    assertSuccess("stream create --shards=1 old-" + fault.column);
    assertSuccess("node wait");
    List<ClusterNode> nodes = CLUSTER.getNodes().reversed().subList(0, fault.nodeCount);
    if (fault == Fault.PAUSED_NODE) {
      nodes.getFirst().freeze();
    } else {
      nodes.parallelStream().forEach(ClusterNode::kill);
    }
    try {
      if (!fault.findings.isEmpty()) {
        awaitFindings(
            CLUSTER.getNode(0), getExitCode(ROWS.getFirst(), fault), fault.findings.split(" "));
      }
      assertExitCodes(fault);
    } finally {
      for (ClusterNode node : nodes) {
        if (fault == Fault.PAUSED_NODE) {
          node.resume();
        } else {
          node.restart();
        }
      }
    }

    awaitNoProblems(CLUSTER);
    if (fault.nodeCount <= 1) {
      assertThat(assertSuccess("stream list"))
          .contains("new-" + fault.column)
          .doesNotContain("old-" + fault.column);
      assertThat(assertSuccess("user list")).contains("new-" + fault.column);
      assertThat(assertSuccess("rule list")).contains("new-" + fault.column);
    }
  }

  private static void assertExitCodes(Fault fault) throws Exception {
    Map<String, Future<Program.Result>> results = new LinkedHashMap<>();
    String redirection = fault == Fault.UNWRITABLE_OUTPUT ? " >/dev/full" : "";
    int threadCount =
        fault == Fault.NO_QUORUM ? MAX_CONCURRENT_COMMANDS_WITHOUT_QUORUM : MAX_CONCURRENT_COMMANDS;
    try (var executor = Executors.newFixedThreadPool(threadCount);
        var logExecutor = Executors.newSingleThreadExecutor()) {
      for (String row : ROWS) {
        String arguments =
            getArguments(row).replaceAll("\\$\\{?ID}?", String.valueOf(fault.column)) + redirection;
        String prefix = getExitCode(row, fault) == TIMEOUT_EXIT_CODE ? "timeout 20" : "";
        // The log commands lock their directory.
        results.put(
            row,
            (arguments.startsWith("log ") ? logExecutor : executor)
                .submit(() -> runCommand(prefix, arguments)));
      }
    }
    SoftAssertions assertions = new SoftAssertions();
    for (var entry : results.entrySet()) {
      Program.Result result = entry.getValue().get();
      String description = "%s, row `%s`: %s".formatted(fault, entry.getKey(), result);
      assertions
          .assertThat(result.exitCode())
          .as(description)
          .isEqualTo(getExitCode(entry.getKey(), fault));
      assertions.assertThat(result.errors()).as(description).doesNotContain("\tat ");
    }
    assertions.assertAll();
  }

  private static int getExitCode(String row, Fault fault) {
    char cell = row.charAt(2 * fault.column);
    return cell == 'W' ? TIMEOUT_EXIT_CODE : Character.getNumericValue(cell);
  }

  private static String getArguments(String row) {
    return row.substring(2 * Fault.values().length);
  }

  /** Returns the names of the leaves below {@code command}, each with a trailing space. */
  private static Stream<String> listCommandNames(CommandLine command) {
    return command.getSubcommands().isEmpty()
        ? Stream.of("")
        : command.getSubcommands().values().stream()
            .filter(child -> !LONG_RUNNING_COMMANDS.contains(child.getCommandName()))
            .flatMap(
                child -> listCommandNames(child).map(name -> child.getCommandName() + " " + name));
  }

  private static String assertSuccess(String arguments) throws Exception {
    Program.Result result = runCommand("", arguments);
    assertThat(result.exitCode()).as("%s: %s", arguments, result).isZero();
    return result.output();
  }

  private static Program.Result runCommand(String prefix, String arguments) throws Exception {
    String script =
        "cd %s && exec %s %s %s"
            .formatted(
                CLUSTER.getDirectory(), prefix, System.getProperty("onelog.launcher"), arguments);
    try (Program program =
        new Program(
            List.of("sh", "-c", script),
            Map.of("ONELOG_CLI_SERVER", CLUSTER.getNode(0).getHttpAddress().toString()))) {
      program.closeInput();
      return program.awaitExit();
    }
  }
}
