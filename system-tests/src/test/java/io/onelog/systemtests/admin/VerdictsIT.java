package io.onelog.systemtests.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command reports success only if it is known to be true. */
class VerdictsIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(0);

  private final ClusterNode node = CLUSTER.getNode(0);
  private final Api api = new Api(node.getHttpAddress());
  private final Cli cli = new Cli(Map.of("ONELOG_CLI_SERVER", node.getHttpAddress().toString()));

  @Test
  void shouldNotCallClusterSettledWithoutQuorum() throws Exception {
    cli.readOutput("node", "wait");

    List.of(1, 2).parallelStream().map(CLUSTER::getNode).forEach(ClusterNode::kill);

    assertThat(cli.runCommand(1, "node", "wait", "--wait-timeout=0").errors())
        .contains("not complete");
  }

  @Test
  void shouldReportNothingAsAbsentWithoutQuorum() throws Exception {
    Map<String, String> lookups =
        Map.of(
            "GET /v1/streams/absent", "",
            "GET /v1/groups/absent", "",
            "GET /v1/shards?stream=absent", "",
            "POST /v1/streams/absent/read", "{}",
            "POST /v1/messages", "{'stream': 'absent', 'value': {'text': 'x'}}");
    Map<String, String> listings =
        Map.of(
            "GET /v1/streams", "", "GET /v1/groups", "", "GET /v1/users", "", "GET /v1/rules", "");
    assertStatuses(lookups, 404);
    assertStatuses(listings, 200);

    List.of(1, 2).parallelStream().map(CLUSTER::getNode).forEach(ClusterNode::kill);

    assertStatuses(lookups, 503);
    assertStatuses(listings, 503);
    assertStatuses(Map.of("GET /v1/streams/readings", "", "GET /v1/overview", ""), 200);
  }

  @Test
  void shouldListNothingAfterRestartWithoutQuorum() throws Exception {
    CLUSTER.getNodes().parallelStream().forEach(ClusterNode::kill);

    node.restart();
    await()
        .atMost(LocalCluster.TIMEOUT)
        .ignoreExceptions()
        .until(() -> api.sendRequest("GET /v1/health", "").status() == 200);

    for (String resource : List.of("overview", "cluster", "membership", "nodes", "shards")) {
      assertStatuses(Map.of("GET /v1/" + resource, ""), 503);
    }
    assertThat(cli.runCommand(3, "node", "status").errors()).contains("has not reached");
  }

  @Test
  void shouldReadEveryShardButReportNoEndWithoutQuorum() throws Exception {
    cli.readOutput("stream", "create", "orders", "--shards=3");
    cli.readOutput("node", "wait");
    try (var producer = new KafkaClients(CLUSTER).createProducer("none")) {
      for (int index = 0; index < 3; index++) {
        producer.send(new ProducerRecord<>("orders", index, "k", "v")).get();
      }
    }
    // A handover leaves every replica with the commit offset.
    for (ClusterNode restarted : CLUSTER.getNodes()) {
      restarted.terminate();
      restarted.restart();
      CLUSTER.awaitRecovery();
    }
    cli.readOutput("node", "wait");
    List.of(1, 2).parallelStream().map(CLUSTER::getNode).forEach(ClusterNode::kill);

    for (int index = 0; index < 3; index++) {
      JsonNode page =
          api.sendRequest("POST /v1/streams/orders/read", "{'offsets': {'" + index + "': -1}}")
              .parseJson();
      assertThat(page.get("is_at_end").asBoolean()).isFalse();
      assertThat(page.get("unavailable_shards")).hasSize(1);
    }
    JsonNode page = api.sendRequest("POST /v1/streams/orders/read", "{}").parseJson();
    assertThat(page.get("records")).hasSize(3);
    assertThat(page.get("is_at_end").asBoolean()).isFalse();
  }

  @Test
  void shouldNotVerifyLogThatIsOlderThanIdentity() throws Exception {
    String directory = node.getDataDirectory().toString();
    node.terminate();
    Program.run("cp -a %s/log %1$s-log".formatted(directory));
    node.restart();
    CLUSTER.awaitRecovery();
    cli.readOutput("publish", "devices/d1/readings", "--message=1");
    // The identity that this start writes covers the entries of the previous one.
    node.terminate();
    node.restart();
    CLUSTER.awaitRecovery();
    node.terminate();
    Program.run("rm -r %s/log".formatted(directory));
    Program.run("mv %s-log %1$s/log".formatted(directory));

    assertThat(cli.runCommand(1, "log", "verify", directory).output()).contains("durable end");
    assertThat(cli.runCommand(1, "log", "export", directory).errors()).contains("durable end");
  }

  @ParameterizedTest
  @ValueSource(strings = {"LANG=xx_XX.UTF-8", "LC_CTYPE=UTF-8", "LANG=C.UTF-8 LC_TIME=xx_XX.UTF-8"})
  void shouldKeepArgumentsIntactIfLocaleIsMissing(String variables) throws Exception {
    String key = "k" + variables.length() + variables.charAt(1);

    assertThat(publishBytes(variables, key, "20 \\302\\260C").exitCode()).isZero();

    assertThat(new KafkaClients(CLUSTER).readValues("commands", key)).containsExactly("20 °C");
  }

  @Test
  void shouldRefuseArgumentThatIsNotTextInLocale() throws Exception {
    Program.Result result = publishBytes("LANG=C.UTF-8", "k", "20 \\260C");

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errors()).contains("argument 4 is not valid UTF-8");
  }

  @Test
  void shouldExitWithRetriableCodeIfListenHostDoesNotResolve(@TempDir Path directory)
      throws Exception {
    // An invalid literal fails like an unknown name, and needs no name server.
    Path file =
        Files.writeString(
            directory.resolve("onelog.toml"),
            "node_id = 0\ndata_dir = '%s'\n[mqtt]\nlisten = '[1::2::3]:1883'\n"
                .formatted(directory));

    assertThat(cli.runCommand(1, "server", "--config", file.toString()).errors())
        .contains("cannot resolve host");
  }

  @Test
  void shouldLetOnlyOnePodPassPreStopHook() throws Exception {
    await().atMost(LocalCluster.TIMEOUT).until(() -> runPreStopHook(0) == 0);

    int exitCode = runPreStopHook(1);

    assertThat(exitCode).isNotZero();
    assertThat(cli.runCommand(1, "node", "can-stop", "1").output())
        .contains("node 0 holds a stop lease");

    cli.runCommand(0, "node", "reserve-stop", "1", "--force");
    assertThat(runPreStopHook(1)).isZero();

    cli.runCommand(0, "node", "cancel-stop", "0");
    cli.runCommand(0, "node", "cancel-stop", "1");
    cli.runCommand(0, "node", "can-stop", "2", "--wait");
  }

  private void assertStatuses(Map<String, String> bodiesByRequest, int expectedStatus) {
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Map<String, Future<Api.Reply>> replies = new TreeMap<>();
      bodiesByRequest.forEach(
          (request, body) ->
              replies.put(request, executor.submit(() -> api.sendRequest(request, body))));
      assertThat(replies)
          .allSatisfy(
              (request, reply) ->
                  assertThat(reply)
                      .as(request)
                      .succeedsWithin(LocalCluster.TIMEOUT)
                      .extracting(Api.Reply::status)
                      .isEqualTo(expectedStatus));
    }
  }

  private static int runPreStopHook(int nodeId) throws Exception {
    Path hook =
        Path.of(System.getProperty("basedir"))
            .resolveSibling("deploy/helm/onelog/files/wait-until-stoppable.sh");
    try (Program program =
        new Program(
            "timeout 40 bash %s http://%s localhost"
                .formatted(hook, CLUSTER.getNode(nodeId).getHttpAddress()))) {
      return program.awaitExit().exitCode();
    }
  }

  private Program.Result publishBytes(String variables, String key, String printfFormat)
      throws Exception {
    String command =
        "env -u LC_ALL -u LC_CTYPE %s %s publish devices/%s/commands -m \"$(printf '%s')\""
            .formatted(variables, System.getProperty("onelog.launcher"), key, printfFormat);
    try (Program program = new Program(List.of("sh", "-c", command), cli.environment())) {
      return program.awaitExit();
    }
  }
}
