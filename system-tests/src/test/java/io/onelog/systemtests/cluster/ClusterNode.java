package io.onelog.systemtests.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.onelog.core.HostPort;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;

/** One node of {@code cluster.json} and its current process. */
public final class ClusterNode {
  private static final HttpClient HTTP_CLIENT = HttpClient.newHttpClient();
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private final JsonNode description;
  private final Path logFile;
  private ProcessHandle process;
  private boolean isKilled;

  ClusterNode(JsonNode description, Path clusterDirectory) throws IOException {
    this.description = description;
    this.logFile = clusterDirectory.resolve("node-" + getId() + ".log");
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

  /** Sends SIGKILL and waits until the process has exited. */
  public void kill() {
    isKilled = true;
    process.destroyForcibly();
    await().atMost(LocalCluster.TIMEOUT).until(() -> !process.isAlive());
  }

  /** Stops the process with SIGSTOP, which leaves its sockets open. */
  public void freeze() throws IOException, InterruptedException {
    sendSignal("STOP");
  }

  public void resume() throws IOException, InterruptedException {
    sendSignal("CONT");
  }

  /** Deletes the data directory of the killed node. */
  public void eraseData() throws IOException {
    assertThat(isKilled).as("%s is killed", this).isTrue();
    LocalCluster.deleteRecursively(getPath("data_dir"));
  }

  /** Starts the killed node again. It does not wait, because readiness may need other nodes. */
  public void restart() throws IOException {
    assertThat(isKilled).as("%s is killed", this).isTrue();
    process =
        LocalCluster.launch(logFile, "server", "--config", getPath("config").toString()).toHandle();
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

  @Override
  public String toString() {
    return "node " + getId();
  }

  boolean isKilled() {
    return isKilled;
  }

  boolean isReady() throws InterruptedException {
    checkProcess();
    try {
      return fetchPath("/health/ready").statusCode() == HttpURLConnection.HTTP_OK;
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns whether, in this node's view, every shard has a leader and all replicas in sync. */
  boolean isFullyReplicated() throws IOException, InterruptedException {
    return new ObjectMapper()
        .readTree(fetchPath("/v1/cluster").body()).findParents("isr").stream()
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

  private HttpResponse<String> fetchPath(String path) throws IOException, InterruptedException {
    URI uri = URI.create("http://" + description.get("http").asText() + path);
    return HTTP_CLIENT.send(
        HttpRequest.newBuilder(uri).timeout(REQUEST_TIMEOUT).build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private Path getPath(String key) {
    return Path.of(description.get(key).asText());
  }

  private void sendSignal(String signal) throws IOException, InterruptedException {
    Process kill =
        new ProcessBuilder("sh", "-c", "kill -s %s %d".formatted(signal, process.pid())).start();
    assertThat(kill.waitFor()).as("exit code of kill -s %s for %s", signal, this).isZero();
  }
}
