package io.onelog.systemtests.cluster;

import static java.util.stream.Collectors.joining;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.onelog.systemtests.client.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Runs {@code bin/onelog local} with three storage nodes for the tests of one class. Register it in
 * a static field with {@code @RegisterExtension}.
 *
 * <p>A test fails if a node exits by itself. Nodes that a test leaves killed are restarted for the
 * next one. Logs stay in {@code target/clusters/CLASS}; data is deleted.
 */
public final class LocalCluster implements BeforeAllCallback, AfterEachCallback, AfterAllCallback {
  /** Bounds every wait. It is generous, because tests assert outcomes and never speed. */
  public static final Duration TIMEOUT = Duration.ofSeconds(60);

  public static final int SHARD_COUNT = 6;
  public static final int STORAGE_NODE_COUNT = 3;
  public static final int SITE_COUNT = 3;

  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  private final int gatewayCount;
  private final Map<String, String> environment;
  private final List<ClusterNode> nodes = new ArrayList<>();
  private final List<String> extraArguments = new ArrayList<>();
  private PortReservation ports;
  private Path directory;
  private Process launcher;
  private int storageNodeCount = STORAGE_NODE_COUNT;
  private int siteCount;
  private boolean isSecure;
  private ClusterCredentials credentials;

  /** Adds {@code gatewayCount} gateway-only nodes, whose ids follow those of the storage nodes. */
  public LocalCluster(int gatewayCount) {
    this(gatewayCount, Map.of());
  }

  /** Also passes the variables of {@code environment} to every node. */
  public LocalCluster(int gatewayCount, Map<String, String> environment) {
    this.gatewayCount = gatewayCount;
    this.environment = environment;
  }

  /** Makes the cluster start with {@code --secure}. */
  public LocalCluster enableSecurity() {
    isSecure = true;
    return this;
  }

  /** Assigns the nodes in turn to the sites a, b and c. */
  public LocalCluster enableSites() {
    siteCount = SITE_COUNT;
    return this;
  }

  /** Passes {@code argument} to {@code onelog local}. */
  public LocalCluster addArgument(String argument) {
    extraArguments.add(argument);
    return this;
  }

  /** Replaces {@link #STORAGE_NODE_COUNT}. Only the first three nodes are voters. */
  public void setStorageNodeCount(int count) {
    storageNodeCount = count;
  }

  /** Returns null unless security is enabled. */
  public ClusterCredentials getCredentials() {
    return credentials;
  }

  public Path getDirectory() {
    return directory;
  }

  public ClusterNode getNode(int nodeId) {
    return nodes.get(nodeId);
  }

  public List<ClusterNode> getNodes() {
    return List.copyOf(nodes);
  }

  public List<ClusterNode> getStorageNodes() {
    return nodes.stream().filter(ClusterNode::hasStorage).toList();
  }

  public String getBootstrapServers() {
    return getStorageNodes().stream()
        .map(node -> node.getKafkaAddress().toString())
        .collect(joining(","));
  }

  /** Returns every storage node's port for the clients of {@code site}. */
  public String getBootstrapServers(String site) {
    return getStorageNodes().stream()
        .map(node -> node.getKafkaAddress(site).toString())
        .collect(joining(","));
  }

  public boolean hasSites() {
    return siteCount > 0;
  }

  /** Waits until every node is ready and every shard has all of its replicas in sync. */
  public void awaitRecovery() {
    for (ClusterNode node : nodes) {
      await("readiness of " + node).atMost(TIMEOUT).until(node::isReady);
      await("full replication in the view of " + node)
          .atMost(TIMEOUT)
          .until(node::isFullyReplicated);
    }
  }

  /** Restarts the storage nodes with the library that {@link ClusterNode#injectDiskFault} needs. */
  public void enableDiskFaults() throws IOException, InterruptedException {
    Path library = directory.resolve("disk_faults.so");
    String source =
        System.getProperty("onelog.launcher")
            .replace("bin/onelog", "system-tests/src/test/c/disk_faults.c");
    Program.run("cc -shared -fPIC -o %s %s -ldl".formatted(library, source));
    for (ClusterNode node : getStorageNodes()) {
      node.setDiskFaultLibrary(library);
      node.kill();
      node.restart();
    }
    awaitRecovery();
  }

  /** Stops {@code onelog local} with SIGTERM and runs it again on the same directory. */
  public void reopen() throws IOException {
    stop();
    start();
  }

  @Override
  public void beforeAll(ExtensionContext context) throws IOException {
    create(
        Path.of(
            System.getProperty("onelog.clusters.directory"),
            context.getRequiredTestClass().getSimpleName()));
  }

  /** Starts a new cluster in {@code newDirectory}, whose previous contents are deleted. */
  public void create(Path newDirectory) throws IOException {
    directory = newDirectory;
    deleteRecursively(directory);
    Files.createDirectories(directory);
    ports =
        PortReservation.acquire(
            storageNodeCount + gatewayCount, storageNodeCount * (siteCount + 1) + gatewayCount);
    Runtime.getRuntime().addShutdownHook(new Thread(LocalCluster::killDescendants));
    start();
  }

  @Override
  public void afterEach(ExtensionContext context) throws IOException {
    nodes.forEach(ClusterNode::checkProcess);
    for (ClusterNode node : nodes) {
      if (node.isKilled()) {
        node.restart();
      }
    }
    awaitRecovery();
  }

  @Override
  public void afterAll(ExtensionContext context) throws IOException {
    destroy();
  }

  /** Kills the nodes and deletes their data. */
  public void destroy() throws IOException {
    nodes.forEach(ClusterNode::kill);
    if (launcher != null) {
      stop();
    }
    for (ClusterNode node : nodes) {
      node.eraseData();
    }
    if (ports != null) {
      ports.close();
    }
  }

  /** Starts {@code bin/onelog} with {@code arguments}, appending its output to {@code logFile}. */
  Process launch(Path logFile, List<String> commandPrefix, String... arguments) throws IOException {
    List<String> command = new ArrayList<>(commandPrefix);
    command.add(System.getProperty("onelog.launcher"));
    command.addAll(List.of(arguments));
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().putAll(environment);
    return builder
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
        .start();
  }

  public static void deleteRecursively(Path root) throws IOException {
    if (Files.exists(root)) {
      try (Stream<Path> paths = Files.walk(root)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  private void start() throws IOException {
    Path clusterFile = directory.resolve("cluster.json");
    Path logFile = directory.resolve("local.log");
    Files.deleteIfExists(clusterFile);
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "local",
                "--data-dir=" + directory,
                "--nodes=" + storageNodeCount,
                "--gateways=" + gatewayCount,
                "--sites=" + siteCount,
                "--shards=" + SHARD_COUNT,
                "--secure=" + isSecure,
                "--port-offset=" + ports.offset()));
    arguments.addAll(extraArguments);
    launcher = launch(logFile, List.of(), arguments.toArray(String[]::new));
    await("creation of " + clusterFile)
        .atMost(START_TIMEOUT)
        .failFast("onelog local has exited; see " + logFile, () -> !launcher.isAlive())
        .until(() -> Files.exists(clusterFile));
    nodes.clear();
    JsonNode document = new ObjectMapper().readTree(clusterFile.toFile());
    credentials = isSecure ? ClusterCredentials.read(document.get("security")) : null;
    for (JsonNode description : document.get("nodes")) {
      nodes.add(new ClusterNode(description, this));
    }
  }

  private void stop() {
    launcher.destroy();
    await("exit of onelog local").atMost(TIMEOUT).until(() -> !launcher.isAlive());
  }

  /** Leaves no node behind when the test JVM is interrupted. */
  private static void killDescendants() {
    ProcessHandle.current().descendants().toList().forEach(ProcessHandle::destroyForcibly);
  }
}
