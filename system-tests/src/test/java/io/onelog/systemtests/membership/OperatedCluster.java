package io.onelog.systemtests.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.LocalCluster;
import io.onelog.systemtests.cluster.PortReservation;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;

/**
 * Nodes that are started one by one, as an operator would. Every configuration names nodes 0 to 2
 * as the controllers, and none is ever edited.
 */
final class OperatedCluster implements AutoCloseable {
  /** The exit code and the combined output of a command. */
  record Result(int exitCode, String output) {}

  private static final int MAX_NODE_COUNT = 8;
  static final String LAUNCHER = System.getProperty("onelog.launcher");
  private static final String CONFIG =
      """
      node_id = %1$d
      roles = [%2$s]
      data_dir = "node-%1$d"
      cluster.listen = "%3$s"
      cluster.controllers = ["0@%4$s", "1@%5$s", "2@%6$s"]
      cluster.shards = 4
      cluster.session_shards = 4
      mqtt.listen = "%7$s"
      mqtt.threads = 1
      kafka.listen = "%8$s"
      http.listen = "%9$s"
      tuning.storage.wal_bytes = "16MiB"
      tuning.replication.timeouts.admission_delay = "300ms"
      tuning.replication.timeouts.preferred_leader_delay = "1s"
      """;

  private final HttpClient httpClient = HttpClient.newHttpClient();
  private final PortReservation ports = PortReservation.acquire(MAX_NODE_COUNT);
  private final Map<Integer, Process> processes = new ConcurrentSkipListMap<>();
  private final Path directory;
  private Map<String, String> nodeEnvironment = Map.of();
  private String nodeLauncher = LAUNCHER;
  private final Map<String, String> addedSettings = new TreeMap<>();

  OperatedCluster(String name) throws IOException {
    directory = Path.of(System.getProperty("onelog.clusters.directory"), name);
    LocalCluster.deleteRecursively(directory);
    Files.createDirectories(directory);
  }

  void addNode(int nodeId) throws IOException, InterruptedException {
    addNode(nodeId, "'gateway', 'storage', 'controller'");
  }

  void addNode(int nodeId, String roles) throws IOException, InterruptedException {
    Files.writeString(
        getPath(nodeId, ".toml"),
        CONFIG.formatted(
                nodeId,
                roles,
                getAddress(7070, nodeId),
                getAddress(7070, 0),
                getAddress(7070, 1),
                getAddress(7070, 2),
                getMqttAddress(nodeId),
                getKafkaAddress(nodeId),
                getAddress(8080, nodeId))
            + String.join("", addedSettings.values()));
    if (nodeId == 0 && Files.notExists(getPath(nodeId, ".log"))) {
      assertThat(runOnNode(nodeId, "cluster init").exitCode()).isZero();
    }
    startNode(nodeId);
  }

  /** Applies to the nodes that are added from now on. */
  void addSetting(String key, String value) {
    addedSettings.put(key, "%s = '%s'\n".formatted(key, value));
  }

  void signalNode(int nodeId, String signal) throws IOException, InterruptedException {
    Program.run("kill -%s %d".formatted(signal, processes.get(nodeId).pid()));
  }

  /** Makes the nodes that start from now on run {@code launcher}. */
  void selectBuild(String launcher) {
    nodeLauncher = launcher;
  }

  /** Gives the nodes that start from now on the variables of {@code environment}. */
  void setEnvironment(Map<String, String> environment) {
    nodeEnvironment = environment;
  }

  void startNode(int nodeId) throws IOException {
    processes.put(
        nodeId,
        launch(
            nodeLauncher,
            nodeEnvironment,
            getPath(nodeId, ".log"),
            "server --config " + getPath(nodeId, ".toml")));
  }

  /** Sends SIGTERM, and waits for the exit. */
  void stopNode(int nodeId) throws InterruptedException {
    processes.get(nodeId).destroy();
    waitForExit(nodeId);
  }

  void killNode(int nodeId) throws InterruptedException {
    processes.get(nodeId).destroyForcibly();
    waitForExit(nodeId);
  }

  int waitForExit(int nodeId) throws InterruptedException {
    Process process = processes.get(nodeId);
    assertThat(process.waitFor(LocalCluster.TIMEOUT)).as("exit of node %d", nodeId).isTrue();
    processes.remove(nodeId);
    return process.exitValue();
  }

  void eraseData(int nodeId) throws IOException {
    LocalCluster.deleteRecursively(getPath(nodeId, ""));
  }

  Path getPath(int nodeId, String suffix) {
    return directory.resolve("node-" + nodeId + suffix);
  }

  String getMqttAddress(int nodeId) {
    return getAddress(1883, nodeId);
  }

  String getKafkaAddress(int nodeId) {
    return getAddress(9092, nodeId);
  }

  /** Runs {@code onelog ARGUMENTS} against the running nodes, other than one that it removes. */
  Result runCommand(String arguments) throws IOException, InterruptedException {
    String servers =
        processes.keySet().stream()
            .filter(nodeId -> !arguments.equals("node remove " + nodeId))
            .map(nodeId -> "http://" + getAddress(8080, nodeId))
            .collect(Collectors.joining(","));
    return runProgram(arguments + " --server " + servers);
  }

  /** Runs a command that works on the data directory of {@code nodeId}. */
  Result runOnNode(int nodeId, String arguments) throws IOException, InterruptedException {
    return runProgram(arguments + " --config " + getPath(nodeId, ".toml"));
  }

  private static Result runProgram(String arguments) throws IOException, InterruptedException {
    try (Program program = new Program(LAUNCHER + " " + arguments)) {
      Program.Result result = program.awaitExit();
      return new Result(result.exitCode(), result.output() + result.errors());
    }
  }

  /** Gives {@code nodeId} another loopback address in its own configuration, and returns that. */
  String changeClusterAddress(int nodeId) throws IOException {
    String address = getAddress(7070, nodeId).replace("127.0.0.1", "127.0.0.2");
    Path file = getPath(nodeId, ".toml");
    Files.writeString(file, Files.readString(file).replace(getAddress(7070, nodeId), address));
    return address;
  }

  /** Returns the output of a command that must succeed. */
  String runSuccessfully(String arguments) throws IOException, InterruptedException {
    Result result = runCommand(arguments);
    assertThat(result.exitCode()).as("exit code of `%s`: %s", arguments, result.output()).isZero();
    return result.output();
  }

  /** Starts {@code onelog ARGUMENTS}, whose output goes to {@code outputFile}. */
  Process launch(Path outputFile, String arguments) throws IOException {
    return launch(LAUNCHER, Map.of(), outputFile, arguments);
  }

  private static Process launch(
      String launcher, Map<String, String> environment, Path outputFile, String arguments)
      throws IOException {
    ProcessBuilder builder = new ProcessBuilder((launcher + " " + arguments).split(" "));
    builder.environment().putAll(environment);
    return builder
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(outputFile.toFile()))
        .start();
  }

  Path getDirectory() {
    return directory;
  }

  HttpResponse<String> fetchPath(int nodeId, String path) throws IOException, InterruptedException {
    return httpClient.send(
        HttpRequest.newBuilder(URI.create("http://" + getAddress(8080, nodeId) + path))
            .timeout(LocalCluster.TIMEOUT)
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  JsonNode fetchDocument(int nodeId, String path) throws IOException, InterruptedException {
    return new ObjectMapper().readTree(fetchPath(nodeId, path).body());
  }

  void waitForProbe(int nodeId, String probe) {
    await(probe + " on node " + nodeId)
        .atMost(LocalCluster.TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            () -> fetchPath(nodeId, "/health/" + probe).statusCode() == HttpURLConnection.HTTP_OK);
  }

  @Override
  public void close() throws IOException {
    processes.values().forEach(process -> process.destroyForcibly().onExit().join());
    for (int nodeId = 0; nodeId < MAX_NODE_COUNT; nodeId++) {
      eraseData(nodeId);
    }
    httpClient.close();
    ports.close();
  }

  private String getAddress(int basePort, int nodeId) {
    return "127.0.0.1:" + (basePort + ports.offset() + nodeId);
  }
}
