package io.onelog.cli;

import static java.util.Objects.requireNonNull;

import io.onelog.cli.membership.ClusterCommand;
import io.onelog.metadata.NodeRefusedException;
import io.onelog.server.api.ClusterStatus;
import io.onelog.server.http.Json;
import io.onelog.transport.tls.JdkTls;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Runs each node of a {@link LocalLayout} as its own process, and stops them when this JVM exits.
 */
final class LocalCluster implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final LocalLayout layout;
  private final FileChannel lockFile;
  private final Map<Integer, Process> processes = new ConcurrentHashMap<>();
  private final HttpClient httpClient;

  private LocalCluster(LocalLayout layout, FileChannel lockFile) throws IOException {
    this.layout = layout;
    this.lockFile = lockFile;
    LocalSecurity security = layout.getSecurity();
    HttpClient.Builder builder = HttpClient.newBuilder();
    if (security != null) {
      builder.sslContext(JdkTls.createClientContext(Path.of(security.caFile()), null, null));
    }
    this.httpClient = builder.build();
  }

  /** Starts the nodes, waits until every shard is writable, and writes {@code cluster.json}. */
  static LocalCluster start(LocalLayout layout) throws IOException, InterruptedException {
    Files.createDirectories(layout.directory());
    Path objectDirectory = layout.getObjectDirectory();
    if (objectDirectory != null) {
      Files.createDirectories(objectDirectory);
    }
    FileChannel lockFile =
        FileChannel.open(
            layout.directory().resolve("local.lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    if (lockFile.tryLock() == null) {
      lockFile.close();
      throw new IOException("another `onelog local` is using " + layout.directory());
    }
    Files.deleteIfExists(layout.getClusterFile());
    if (layout.isSecure()) {
      LocalSecurity.createFiles(layout.directory(), layout.listNodes());
    }
    ClusterCommand.declareNewClusterUnlessFormed(
        layout.listNodes().stream().map(node -> Path.of(node.dataDir())).toList());
    LocalCluster cluster = new LocalCluster(layout, lockFile);
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::stopNodes, "shutdown"));
    for (LocalLayout.Node node : layout.listNodes()) {
      Files.writeString(Path.of(node.config()), layout.formatConfig(node));
      Files.deleteIfExists(Path.of(node.pidFile()));
      cluster.startNode(node);
    }
    cluster.awaitReadiness();
    String json =
        Json.MAPPER
            .writerWithDefaultPrettyPrinter()
            .writeValueAsString(
                new LocalLayout.ClusterFile(cluster.listNodes(), layout.getSecurity()));
    AtomicFiles.writeString(layout.getClusterFile(), json + "\n");
    return cluster;
  }

  void startNode(LocalLayout.Node node) throws IOException {
    String launcher =
        requireNonNull(
            System.getProperty("onelog.launcher"), "onelog.launcher is not set; run bin/onelog");
    processes.put(
        node.id(),
        new ProcessBuilder(launcher, "server", "--config", node.config())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(layout.getLogFile(node.id()).toFile()))
            .start());
  }

  Process getProcess(int nodeId) {
    return requireNonNull(processes.get(nodeId));
  }

  /** Returns the nodes of the layout that have not been removed from the cluster. */
  List<LocalLayout.Node> listNodes() {
    return layout.listNodes().stream().filter(node -> processes.containsKey(node.id())).toList();
  }

  ClusterStatus fetchStatus(LocalLayout.Node node) throws IOException, InterruptedException {
    return Json.MAPPER.readValue(fetchPath(node, "/v1/cluster").body(), ClusterStatus.class);
  }

  private void awaitReadiness() throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    for (LocalLayout.Node node : layout.listNodes()) {
      while (processes.containsKey(node.id()) && !isReady(node)) {
        checkProcesses();
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException(
              "node %d was not ready within %d s; see %s"
                  .formatted(node.id(), START_TIMEOUT.toSeconds(), layout.getLogFile(node.id())));
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private void checkProcesses() throws IOException {
    for (Map.Entry<Integer, Process> entry : Map.copyOf(processes).entrySet()) {
      if (!entry.getValue().isAlive()) {
        Path logFile = layout.getLogFile(entry.getKey());
        String lastLine =
            Files.readAllLines(logFile).reversed().stream()
                .filter(line -> !line.startsWith("\t"))
                .findFirst()
                .orElse("");
        if (lastLine.contains(NodeRefusedException.describeRemoval(entry.getKey()))) {
          processes.remove(entry.getKey());
          continue;
        }
        throw new IOException(
            "node %d exited with code %d; %s ends with:%n%s"
                .formatted(entry.getKey(), entry.getValue().exitValue(), logFile, lastLine));
      }
    }
  }

  /**
   * The pid file shows that the answer comes from this cluster's node and not from another program
   * on its port.
   */
  private boolean isReady(LocalLayout.Node node) throws InterruptedException {
    try {
      return Files.exists(Path.of(node.pidFile()))
          && fetchPath(node, "/health/writable").statusCode() == HttpURLConnection.HTTP_OK;
    } catch (IOException _) {
      return false;
    }
  }

  private HttpResponse<String> fetchPath(LocalLayout.Node node, String path)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create((layout.isSecure() ? "https://" : "http://") + node.http() + path))
            .timeout(REQUEST_TIMEOUT)
            .build();
    return httpClient.send(request, HttpResponse.BodyHandlers.ofString());
  }

  /**
   * Stops this object's processes, and nodes that were restarted by hand from the same
   * configuration.
   */
  private void stopNodes() {
    List<ProcessHandle> handles =
        Stream.concat(
                processes.values().stream().map(Process::toHandle),
                layout.listNodes().stream().flatMap(node -> findRunningNode(node).stream()))
            .distinct()
            .toList();
    handles.forEach(ProcessHandle::destroy);
    CompletableFuture.allOf(
            handles.stream().map(ProcessHandle::onExit).toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> true)
        .completeOnTimeout(false, STOP_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .join();
    handles.forEach(ProcessHandle::destroyForcibly);
  }

  private static Optional<ProcessHandle> findRunningNode(LocalLayout.Node node) {
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(Path.of(node.pidFile())).strip()))
          .filter(process -> process.info().commandLine().orElse("").endsWith(node.config()));
    } catch (IOException | NumberFormatException _) {
      return Optional.empty();
    }
  }

  @Override
  public void close() throws IOException {
    stopNodes();
    httpClient.close();
    lockFile.close();
  }
}
