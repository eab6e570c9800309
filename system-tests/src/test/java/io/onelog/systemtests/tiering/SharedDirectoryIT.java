package io.onelog.systemtests.tiering;

import static io.onelog.systemtests.cluster.HealthAssertions.DEGRADED_EXIT_CODE;
import static io.onelog.systemtests.cluster.HealthAssertions.awaitFindings;
import static io.onelog.systemtests.cluster.HealthAssertions.awaitNoProblems;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import io.onelog.systemtests.cluster.TieringTuning;
import io.onelog.tiering.layout.StoreKeys;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code onelog local --object-store file:///...}, and the checks before any upload. */
class SharedDirectoryIT {
  private static final Path ROOT =
      Path.of(System.getProperty("onelog.clusters.directory"), "SharedDirectoryIT");
  private static final Path OBJECTS = ROOT.resolve("objects");

  @RegisterExtension
  static final LocalCluster CLUSTER =
      new LocalCluster(0, TieringTuning.addTo(Map.of()))
          .addArgument("--object-store=" + OBJECTS.toUri());

  @Test
  void shouldUploadOnlyToDirectoryThatAllNodesShareAndThisClusterOwns() throws Exception {
    Path owner = OBJECTS.resolve(StoreKeys.formatOwnerKey(1));
    await().atMost(LocalCluster.TIMEOUT).until(() -> Files.exists(owner));
    Path privateDirectory = Files.createDirectories(ROOT.resolve("private"));
    CLUSTER.getNodes().forEach(ClusterNode::kill);
    CLUSTER
        .getNode(2)
        .setCommandPrefix(List.of("env", "ONELOG_OBJECT_STORE_URL=" + privateDirectory.toUri()));
    for (ClusterNode node : CLUSTER.getNodes()) {
      node.restart();
    }
    CLUSTER.awaitRecovery();
    TieredTopic topic = new TieredTopic(CLUSTER, "history", Map.of("local.retention.bytes", "0"));
    topic.writeRecords(3000);

    awaitFindings(CLUSTER.getNode(0), DEGRADED_EXIT_CODE, "object_store_unusable");
    waitForMessage("nodes [2] have not written to this store");
    assertThat(OBJECTS.resolve("streams")).doesNotExist();
    assertThat(privateDirectory.resolve("streams")).doesNotExist();

    Path laterOwner = Files.writeString(OBJECTS.resolve(StoreKeys.formatOwnerKey(2)), "another");
    CLUSTER.getNode(2).kill();
    CLUSTER.getNode(2).setCommandPrefix(List.of());
    CLUSTER.getNode(2).restart();
    waitForMessage("on nodes [0, 1, 2], the store belongs to cluster 'another'");
    assertThat(OBJECTS.resolve("streams")).doesNotExist();

    Files.delete(laterOwner);
    topic.waitForEviction();
    topic.verifyRecords(0);
    awaitNoProblems(CLUSTER);
  }

  private static void waitForMessage(String text) {
    await()
        .atMost(LocalCluster.TIMEOUT)
        .untilAsserted(() -> assertThat(CLUSTER.getNode(0).fetchHealth()).contains(text));
  }
}
