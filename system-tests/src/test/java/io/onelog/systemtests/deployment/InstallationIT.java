package io.onelog.systemtests.deployment;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.cluster.LocalCluster;
import io.onelog.systemtests.deployment.Installation.Job;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Follows docs/operations/installation.md and docs/operations/maintenance.md with the release
 * archive and its example files: a secured cluster behind HAProxy grows to five nodes, replaces a
 * dead one and restarts.
 */
class InstallationIT {
  private static final int LAST_NODE_ID = 5;
  private static final String LOAD_BALANCER = "broker-99";
  private static final String DEVICE_OPTIONS =
      " -h "
          + LOAD_BALANCER
          + " -p 8883 --cafile tls/ca.pem -i d42 -u d42 -P 7hT2kq9XvB4mWz8LcR5n -c -q 2";
  private static final String KCAT =
      "kcat -q -b broker-0:9092,broker-1:9092 -X security.protocol=SASL_SSL -X ssl.ca.location=tls/ca.pem"
          + " -X sasl.mechanism=SCRAM-SHA-256 -X sasl.password=$(cat service.password) -X sasl.username=";
  private static final Pattern METRIC_NAME =
      Pattern.compile("\\b(onelog|disk|process|jvm)_[a-z_]+");

  private final Map<Integer, Job> nodes = new TreeMap<>();
  private Installation shell;

  @BeforeEach
  void installArchive() throws Exception {
    shell =
        new Installation(
            Path.of(System.getProperty("onelog.clusters.directory"), "InstallationIT"));
  }

  @AfterEach
  void stopProcesses() throws IOException {
    shell.close();
  }

  @Test
  @Timeout(value = 15, unit = TimeUnit.MINUTES)
  void shouldLoseNothingWhileSecuredClusterGrowsReplacesNodeAndRestarts() throws Exception {
    startCluster();
    startLoadBalancer();
    createCredentials();
    shell.runCommand("mosquitto_sub" + DEVICE_OPTIONS + " -t devices/d42/commands -E");
    publishAndConsumeReading("before");
    shell.runCommand("echo 'd42:stop charging' | " + KCAT + "dispatch -P -t commands -K:");

    runUnderLoad(this::growToFiveNodes);
    runUnderLoad(this::replaceDeadNode);
    runUnderLoad(this::restartEveryNode);

    assertThat(shell.runCommand("mosquitto_sub" + DEVICE_OPTIONS + " -t devices/d42/commands -C 1"))
        .isEqualTo("stop charging\n");
    publishAndConsumeReading("after");
    shell.runCommand("onelog health");
    verifyMetricNames();
    assertThat(nodes.values()).allMatch(node -> node.process().isAlive());
  }

  private void startCluster() throws Exception {
    shell.runCommand("onelog tls create-ca && head -c 24 /dev/urandom | base64 >admin.password");
    for (int id = 0; id <= LAST_NODE_ID; id++) {
      shell.runCommand(
          "onelog tls issue node %d --host broker-%1$d,%s".formatted(id, LOAD_BALANCER));
      shell.writeFile(
          "node-%d.toml".formatted(id),
          shell
              .readFile("onelog/deploy/onelog.toml")
              .replace("node_id = 0", "node_id = " + id)
              .replace("\"broker-0:", "\"broker-%d:".formatted(id))
              .replace("node-0.", "node-%d.".formatted(id))
              .replace("/var/lib/onelog", "data/" + id)
              .replace("[cluster]", "[cluster]\nshards = 6\nsession_shards = 6")
              .replace("[mqtt]", "[mqtt]\nproxy_protocol = true"));
    }
    for (int id = 0; id < 3; id++) {
      startNode(id);
    }
    shell.runCommand("onelog cluster init --config node-0.toml; onelog node wait 0 1 2");
  }

  private void startLoadBalancer() throws Exception {
    shell.writeFile(
        "haproxy.cfg",
        shell
                .readFile("onelog/deploy/haproxy/haproxy.cfg")
                .replace("bind :8883", "bind " + LOAD_BALANCER + ":8883")
                .replace("/etc/onelog/", "")
            + IntStream.rangeClosed(3, LAST_NODE_ID)
                .mapToObj("    server broker-%1$d broker-%1$d:8883 port 8080\n"::formatted)
                .collect(joining()));
    shell.runCommand("haproxy -c -f haproxy.cfg");
    shell.startCommand("exec haproxy -f haproxy.cfg");
  }

  private void createCredentials() throws Exception {
    shell.writeFile("devices.csv", "client_id,password\r\nd42,7hT2kq9XvB4mWz8LcR5n\r\n");
    shell.runCommand(
        """
        onelog device import devices.csv
        head -c 24 /dev/urandom | base64 >service.password
        onelog user create billing --new-password-file service.password
        onelog rule add user:billing read stream:readings 'group:billing*'
        onelog user create dispatch --new-password-file service.password
        onelog rule add user:dispatch write stream:commands
        onelog user create prometheus --roles metrics --new-password-file service.password
        """);
  }

  /** The group must continue at its committed offsets, and so see only the new reading. */
  private void publishAndConsumeReading(String reading) throws Exception {
    shell.runCommand("mosquitto_pub" + DEVICE_OPTIONS + " -t devices/d42/readings -m " + reading);
    assertThat(
            shell.runCommand(
                KCAT
                    + "billing -X auto.offset.reset=earliest -e -f '%k %s\\n' -G billing readings | grep -a '^d42 '"))
        .isEqualTo("d42 " + reading + "\n");
  }

  private String growToFiveNodes() throws Exception {
    startNode(3);
    startNode(4);
    return shell.runCommand(
        "onelog node wait 3 4; onelog voter add 3 --wait; onelog voter add 4 --wait");
  }

  private String replaceDeadNode() throws Exception {
    nodes.remove(2).process().destroyForcibly().waitFor();
    startNode(LAST_NODE_ID);
    return shell.runCommand(
        """
        until onelog node status | grep '^5 '; do sleep 1; done
        onelog voter add 5 --wait
        onelog voter remove 2 --wait
        onelog node drain 2 --wait
        onelog node remove 2
        onelog node wait 5
        """);
  }

  private String restartEveryNode() throws Exception {
    for (int id : List.copyOf(nodes.keySet())) {
      shell.runCommand("onelog node can-stop %d --wait".formatted(id));
      nodes.get(id).process().destroy();
      nodes.get(id).process().waitFor();
      startNode(id);
      shell.runCommand("onelog node wait " + id);
    }
    return shell.runCommand("onelog node status");
  }

  /** Runs one audited benchmark after another, from before {@code operation} to its end. */
  private void runUnderLoad(Callable<String> operation) throws Exception {
    Job load = startLoad();
    FutureTask<String> task = new FutureTask<>(operation);
    Thread.ofVirtual().start(task);
    while (true) {
      assertThat(load.awaitSuccess()).contains("Result: audit clean");
      if (task.isDone()) {
        break;
      }
      load = startLoad();
    }
    task.get();
  }

  private Job startLoad() throws IOException {
    Job load =
        shell.startCommand(
            "exec onelog bench dense --mqtt "
                + LOAD_BALANCER
                + ":8883 --kafka broker-0:9092,broker-1:9092,broker-3:9092"
                + " --http broker-0:8080 --ca-file tls/ca.pem --user admin --password-file admin.password"
                + " --devices 200 --rate 1000 --command-rate 100 --groups 2 --warmup 0 --duration 30");
    await("the first row of progress")
        .atMost(LocalCluster.TIMEOUT)
        .until(() -> !load.process().isAlive() || load.readOutput().matches("(?s).*\\n *1 .*"));
    return load;
  }

  private void startNode(int id) throws IOException {
    nodes.put(id, shell.startCommand("exec onelog server --config node-%d.toml".formatted(id)));
  }

  /**
   * Every metric that an alert or a panel names must exist. Two have series only while a group is
   * stopped, and {@code GroupProtectionIT} checks those. A third exists only where tokens are
   * configured, and {@code JwtTest} checks it.
   */
  private void verifyMetricNames() throws Exception {
    String exported =
        shell.runCommand(
            "curl --silent --show-error --fail --cacert tls/ca.pem --user prometheus:$(cat service.password) "
                + nodes.keySet().stream()
                    .map("https://broker-%d:8080/metrics"::formatted)
                    .collect(joining(" ")));
    assertThat(
            findMetricNames(
                exported
                    + "\nonelog_group_idle_lag_records\nonelog_retention_holder_bytes"
                    + "\nonelog_security_jwt_reloads_failed_total"))
        .containsAll(findMetricNames(shell.readFile("onelog/deploy/prometheus/alerts.yml")))
        .containsAll(findMetricNames(shell.readFile("onelog/deploy/grafana/onelog.json")));
  }

  private static List<String> findMetricNames(String text) {
    return METRIC_NAME.matcher(text).results().map(MatchResult::group).distinct().toList();
  }
}
