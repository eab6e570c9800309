package io.onelog.systemtests.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.onelog.core.HostPort;
import io.onelog.session.protocol.ClientIdPartitioner;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;

/** One node of {@code cluster.json} and its current process. */
public final class ClusterNode {
  private static final HttpClient HTTP_CLIENT = HttpClient.newHttpClient();
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final int CLUSTER_PORT_MINUS_MQTT_PORT = 7070 - 1883;

  private final JsonNode description;
  private final LocalCluster cluster;
  private final Path logFile;
  private final HttpClient httpClient;
  private List<String> commandPrefix = List.of();
  private ProcessHandle process;
  private boolean isKilled;
  private boolean hasAdjustableClock;
  private List<String> diskFaultPrefix = List.of();

  ClusterNode(JsonNode description, LocalCluster cluster) throws IOException {
    this.cluster = cluster;
    this.description = description;
    this.logFile = cluster.getDirectory().resolve("node-" + getId() + ".log");
    ClusterCredentials credentials = cluster.getCredentials();
    this.httpClient =
        credentials == null
            ? HTTP_CLIENT
            : HttpClient.newBuilder().sslContext(credentials.createClientContext()).build();
    long pid = Long.parseLong(Files.readString(getPath("pid_file")).strip());
    this.process = ProcessHandle.of(pid).orElseThrow();
  }

  public int getId() {
    return description.get("id").asInt();
  }

  public boolean hasStorage() {
    return description.hasNonNull("kafka");
  }

  public HostPort getMqttAddress() {
    return HostPort.parse(description.get("mqtt").asText());
  }

  public HostPort getKafkaAddress() {
    return HostPort.parse(description.get("kafka").asText());
  }

  public HostPort getKafkaAddress(String site) {
    return HostPort.parse(description.get("kafka_sites").get(site).asText());
  }

  public HostPort getHttpAddress() {
    return HostPort.parse(description.get("http").asText());
  }

  public int getClusterPort() {
    return getMqttAddress().port() + CLUSTER_PORT_MINUS_MQTT_PORT;
  }

  public Path getDataDirectory() {
    return getPath("data_dir");
  }

  /** Makes {@link #restart} run the node through {@code prefix}, a program that calls exec. */
  public void setCommandPrefix(List<String> prefix) {
    commandPrefix = prefix;
  }

  /**
   * Sets the node's wall clock to the true time plus {@code offset}, within a second. The first
   * call restarts a running node, so that it boots with that clock.
   */
  public void setClockOffset(Duration offset) throws IOException {
    Path temporaryFile = Path.of(getClockFile() + ".tmp");
    Files.writeString(temporaryFile, "%+d%n".formatted(offset.toSeconds()));
    Files.move(temporaryFile, getClockFile(), StandardCopyOption.ATOMIC_MOVE);
    boolean needsRestart = !hasAdjustableClock && !isKilled;
    hasAdjustableClock = true;
    if (needsRestart) {
      kill();
      restart();
    }
  }

  /**
   * Starts {@code fault}. It needs {@link LocalCluster#enableDiskFaults}, and outlasts restarts.
   */
  public void injectDiskFault(DiskFault fault) throws IOException {
    assertThat(diskFaultPrefix).as("disk fault library of %s", this).isNotEmpty();
    Files.createSymbolicLink(getDiskFaultLink(), Path.of(fault.name()));
  }

  public void clearDiskFault() throws IOException {
    Files.deleteIfExists(getDiskFaultLink());
  }

  public boolean isRunning() {
    return process.isAlive();
  }

  /** Sends SIGKILL and waits until the process has exited. */
  public void kill() {
    isKilled = true;
    process.destroyForcibly();
    await().atMost(LocalCluster.TIMEOUT).until(() -> !process.isAlive());
  }

  /** Sends SIGTERM and waits until the process has exited. */
  public void terminate() {
    isKilled = true;
    process.destroy();
    await("exit of " + this).atMost(LocalCluster.TIMEOUT).until(() -> !process.isAlive());
  }

  /** Stops the process with SIGSTOP, which leaves its sockets open. */
  public void freeze() throws IOException, InterruptedException {
    sendSignal("STOP");
  }

  public void resume() throws IOException, InterruptedException {
    sendSignal("CONT");
  }

  /** Empties the data directory of the killed node, which may be a mount point. */
  public void eraseData() throws IOException {
    assertThat(isKilled).as("%s is killed", this).isTrue();
    if (Files.exists(getDataDirectory())) {
      try (Stream<Path> children = Files.list(getDataDirectory())) {
        for (Path child : children.toList()) {
          LocalCluster.deleteRecursively(child);
        }
      }
    }
  }

  /** Starts the killed node again. It does not wait, because readiness may need other nodes. */
  public void restart() throws IOException {
    assertThat(isKilled).as("%s is killed", this).isTrue();
    List<String> prefix = new ArrayList<>(commandPrefix);
    prefix.addAll(diskFaultPrefix);
    if (hasAdjustableClock) {
      prefix.addAll(
          List.of(
              System.getProperty("onelog.launcher").replace("bin/onelog", "scripts/with-clock"),
              getClockFile().toString()));
    }
    process =
        cluster
            .launch(logFile, prefix, "server", "--config", getPath("config").toString())
            .toHandle();
    isKilled = false;
  }

  /** Returns the sum of the Prometheus samples of {@code name} that have all of {@code labels}. */
  public double fetchMetric(String name, String... labels)
      throws IOException, InterruptedException {
    return fetchPath("/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith(name + "{") || line.startsWith(name + " "))
        .filter(line -> Arrays.stream(labels).allMatch(line::contains))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }

  /** Returns the body of {@code /v1/health}. */
  public String fetchHealth() throws IOException, InterruptedException {
    return fetchPath("/v1/health").body();
  }

  /** Returns the id of the controller's leader in this node's view, or -1. */
  public int fetchControllerId() throws IOException, InterruptedException {
    return fetchStatus().path("controller_id").asInt(-1);
  }

  /** Returns the id of the node that leads the session shard of {@code clientId}, in this view. */
  public int fetchSessionLeaderId(String clientId) throws IOException, InterruptedException {
    // Streams are listed by id, and the session stream's is 0.
    JsonNode shards = fetchStatus().get("streams").get(0).get("shards");
    return shards
        .get(ClientIdPartitioner.getShardIndex(clientId, shards.size()))
        .get("leader")
        .asInt();
  }

  /** Returns the number of messages that wait for {@code clientId} or its acknowledgment. */
  public int fetchPendingCount(String clientId) throws IOException, InterruptedException {
    return new ObjectMapper()
        .readTree(fetchPath("/v1/sessions/" + clientId).body())
        .path("pending_count")
        .asInt(-1);
  }

  /** Returns whether {@code nodeId} leads the controller or a shard, in this node's view. */
  public boolean isLeading(int nodeId) throws IOException, InterruptedException {
    return fetchControllerId() == nodeId
        || fetchStatus().findParents("isr").stream()
            .anyMatch(shard -> shard.get("leader").asInt() == nodeId);
  }

  /** Returns whether this node leads every shard whose first replica it is. */
  public boolean isLeadingPreferredShards() throws IOException, InterruptedException {
    return fetchStatus().findParents("isr").stream()
        .filter(shard -> shard.get("replicas").get(0).asInt() == getId())
        .allMatch(shard -> shard.get("leader").asInt() == getId());
  }

  @Override
  public String toString() {
    return "node " + getId();
  }

  /** Makes {@link #restart} preload {@code library}, a build of {@code disk_faults.c}. */
  void setDiskFaultLibrary(Path library) throws IOException {
    diskFaultPrefix =
        List.of(
            "env",
            "LD_PRELOAD=" + library,
            "DISK_FAULT_LINK=" + getDiskFaultLink(),
            "DISK_FAULT_DIRECTORY=" + getDataDirectory().toRealPath() + "/");
  }

  /** Returns the options with which {@code onelog} calls this node, as the admin if it must. */
  public String formatCliOptions() {
    ClusterCredentials credentials = cluster.getCredentials();
    return credentials == null
        ? "--server " + getHttpAddress()
        : "--server %s --ca-file %s --user %s --password-file %s"
            .formatted(
                getHttpAddress(),
                credentials.caFile(),
                credentials.adminUser(),
                cluster.getDirectory().resolve("admin.password"));
  }

  boolean isKilled() {
    return isKilled;
  }

  boolean isReady() throws InterruptedException {
    checkProcess();
    try {
      return fetchPath("/health/writable").statusCode() == HttpURLConnection.HTTP_OK;
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns whether, in this node's view, every shard has a leader and all replicas in sync. */
  boolean isFullyReplicated() throws IOException, InterruptedException {
    // The body of an error has no shards.
    List<JsonNode> shards = fetchStatus().findParents("isr");
    return !shards.isEmpty()
        && shards.stream()
            .allMatch(
                shard ->
                    shard.get("leader").asInt() >= 0
                        && shard.get("isr").size() == shard.get("replicas").size());
  }

  /** Fails if the node has exited without having been killed. */
  void checkProcess() {
    if (!isKilled && !process.isAlive()) {
      throw new IllegalStateException(this + " has exited; see " + logFile);
    }
  }

  private JsonNode fetchStatus() throws IOException, InterruptedException {
    return new ObjectMapper().readTree(fetchPath("/v1/cluster").body());
  }

  private HttpResponse<String> fetchPath(String path) throws IOException, InterruptedException {
    ClusterCredentials credentials = cluster.getCredentials();
    URI uri =
        URI.create(
            (credentials == null ? "http://" : "https://")
                + description.get("http").asText()
                + path);
    HttpRequest.Builder request = HttpRequest.newBuilder(uri).timeout(REQUEST_TIMEOUT);
    if (credentials != null) {
      byte[] login = (credentials.adminUser() + ":" + credentials.adminPassword()).getBytes(UTF_8);
      request.header("Authorization", "Basic " + Base64.getEncoder().encodeToString(login));
    }
    return httpClient.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  private Path getDiskFaultLink() {
    return cluster.getDirectory().resolve("node-" + getId() + ".disk-fault");
  }

  private Path getClockFile() {
    return cluster.getDirectory().resolve("node-" + getId() + ".clock");
  }

  private Path getPath(String key) {
    return Path.of(description.get(key).asText());
  }

  private void sendSignal(String signal) throws IOException, InterruptedException {
    assertThat(process.isAlive()).as("%s still has its pid", this).isTrue();
    Process kill =
        new ProcessBuilder("sh", "-c", "kill -s %s %d".formatted(signal, process.pid())).start();
    assertThat(kill.waitFor()).as("exit code of kill -s %s for %s", signal, this).isZero();
  }

  public Path getConfigFile() {
    return getPath("config");
  }
}
