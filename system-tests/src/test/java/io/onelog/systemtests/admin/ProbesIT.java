package io.onelog.systemtests.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The probes of load balancers and of the Helm chart, on five storage nodes and a gateway. */
class ProbesIT {
  private static final int STORAGE_NODE_COUNT = 5;
  private static final String API_SERVICE = "kubernetes.default.svc";
  private static final String RELEASE_SERVICE = "onelog.grid.svc";

  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(1);

  static {
    CLUSTER.setStorageNodeCount(STORAGE_NODE_COUNT);
  }

  private final ClusterNode gateway = CLUSTER.getNode(STORAGE_NODE_COUNT);
  private Path mockDirectory;

  @BeforeEach
  void createMockResolver(@TempDir Path directory) throws IOException {
    mockDirectory = directory;
    Path getent =
        Files.writeString(
            directory.resolve("getent"), "#!/bin/sh\ngrep -qxF \"$2\" \"$0.names\"\n");
    Files.setPosixFilePermissions(getent, PosixFilePermissions.fromString("rwx------"));
    setResolvableNames(API_SERVICE, RELEASE_SERVICE);
  }

  @Test
  void shouldStayReadyAndDelayStopWhileSomeShardsAreDown() throws Exception {
    CLUSTER.getNode(3).kill();
    CLUSTER.getNode(2).kill();
    await()
        .atMost(LocalCluster.TIMEOUT)
        .until(() -> gateway.fetchMetric("onelog_cluster_nodes_dead") == 2);
    await()
        .atMost(LocalCluster.TIMEOUT)
        .until(() -> fetchStatus(CLUSTER.getNode(4), "writable") == 503);

    assertThat(fetchStatus(gateway, "ready")).isEqualTo(200);
    assertThat(fetchStatus(CLUSTER.getNode(4), "ready")).isEqualTo(200);

    Process hook = startPreStopHook(CLUSTER.getNode(0));
    try {
      assertThat(hook.waitFor(Duration.ofSeconds(2))).isFalse();

      CLUSTER.getNode(2).restart();
      CLUSTER.getNode(3).restart();

      assertThat(hook.waitFor(LocalCluster.TIMEOUT)).isTrue();
      assertThat(hook.exitValue()).isZero();
    } finally {
      hook.destroy();
    }
  }

  @Test
  void shouldTakeLeaseAtAddressOnWhichMainProcessListens() throws Exception {
    String configFile = gateway.getConfigFile().toString();
    long processId =
        ProcessHandle.current()
            .descendants()
            .filter(process -> process.info().commandLine().orElse("").contains(configFile))
            .findFirst()
            .orElseThrow()
            .pid();
    ProcessBuilder builder = createHook("https://127.0.0.9:" + gateway.getHttpAddress().port());
    builder.environment().put("MAINPID", Long.toString(processId));

    Process hook = builder.start();
    try {
      assertThat(hook.waitFor(LocalCluster.TIMEOUT)).isTrue();
      assertThat(
              new Api(gateway.getHttpAddress())
                  .sendRequest("GET /v1/membership", "")
                  .parseJson()
                  .get("stop_leases"))
          .hasToString("[" + gateway.getId() + "]");
    } finally {
      hook.destroy();
      new Api(gateway.getHttpAddress())
          .sendRequest("DELETE /v1/nodes/" + gateway.getId() + "/stop-lease", "");
    }
  }

  @Test
  void shouldEndStopDelayOnlyWhenDnsShowsThatReleaseIsUninstalled() throws Exception {
    CLUSTER.getNode(2).kill();
    await()
        .atMost(LocalCluster.TIMEOUT)
        .until(() -> CLUSTER.getNode(0).fetchMetric("onelog_cluster_nodes_dead") == 1);
    setResolvableNames();

    Process hook = startPreStopHook(CLUSTER.getNode(0));
    try {
      assertThat(hook.waitFor(Duration.ofSeconds(12))).as("exited during a DNS outage").isFalse();
      setResolvableNames(API_SERVICE);
      assertThat(hook.waitFor(LocalCluster.TIMEOUT)).isTrue();
      assertThat(hook.exitValue()).isZero();
    } finally {
      hook.destroy();
    }
  }

  @Test
  void shouldStayReadyWithoutControllerUntilNoSessionShardAnswers() throws Exception {
    CLUSTER.getNode(0).kill();
    CLUSTER.getNode(1).kill();
    await()
        .atMost(LocalCluster.TIMEOUT)
        .until(() -> gateway.fetchMetric("onelog_node_controller_reachable") == 0);

    await().atMost(LocalCluster.TIMEOUT).until(() -> fetchStatus(gateway, "ready") == 200);

    CLUSTER.getStorageNodes().forEach(ClusterNode::kill);

    assertThat(fetchStatus(gateway, "ready")).isEqualTo(503);
  }

  private static int fetchStatus(ClusterNode node, String probe) throws IOException {
    return new Api(node.getHttpAddress()).sendRequest("GET /health/" + probe, "").status();
  }

  private void setResolvableNames(String... names) throws IOException {
    Files.write(mockDirectory.resolve("getent.names"), List.of(names));
  }

  private Process startPreStopHook(ClusterNode node) throws IOException {
    return createHook("http://" + node.getHttpAddress()).start();
  }

  private ProcessBuilder createHook(String url) {
    Path script =
        Path.of(System.getProperty("onelog.launcher"))
            .getParent()
            .resolveSibling("deploy/helm/onelog/files/wait-until-stoppable.sh");
    ProcessBuilder hook = new ProcessBuilder("bash", script.toString(), url, RELEASE_SERVICE);
    hook.environment().put("PATH", mockDirectory + ":" + System.getenv("PATH"));
    return hook;
  }
}
