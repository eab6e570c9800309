package io.onelog.systemtests.tiering;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import io.onelog.systemtests.cluster.TieringTuning;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Follows the rehearsal in docs/operations/recovery.md, with security, on other ports and with
 * another CA.
 */
class RehearsalIT {
  private static final Path ROOT =
      Path.of(System.getProperty("onelog.clusters.directory"), "RehearsalIT");

  @Test
  void shouldServeUsersOfRunningOriginalAndLeaveItTheStore() throws Exception {
    LocalCluster.deleteRecursively(ROOT);
    Map<String, String> variables =
        TieringTuning.addTo(
            Map.of(
                "ONELOG_OBJECT_STORE_URL",
                Files.createDirectories(ROOT.resolve("store")).toUri().toString()));
    Map<String, String> readOnlyVariables = new HashMap<>(variables);
    readOnlyVariables.put(RestoreCommand.READ_ONLY_VARIABLE, "true");
    LocalCluster original = new LocalCluster(0, variables).enableSecurity();
    LocalCluster copy = new LocalCluster(0, readOnlyVariables).enableSecurity();
    try {
      copy.create(ROOT.resolve("copy"));
      copy.getNodes().forEach(ClusterNode::kill);
      original.create(ROOT.resolve("original"));
      rehearseRestore(original, copy, new RestoreCommand(readOnlyVariables));
    } finally {
      copy.destroy();
      original.destroy();
    }
  }

  private static void rehearseRestore(
      LocalCluster original, LocalCluster copy, RestoreCommand restore) throws Exception {
    String password = original.getCredentials().adminPassword();
    runCommand(original, password, "publish devices/d1/readings --message=before");
    restore.waitForBackup(original.getNode(0), Instant.now(), ROOT.resolve("probe"));

    for (ClusterNode node : copy.getNodes()) {
      node.eraseData();
      assertThat(restore.runCommand(node).output()).contains("This is a rehearsal");
      node.restart();
    }

    runCommand(copy, password, "node wait");
    runCommand(copy, password, "publish devices/d1/readings --message=copy");
    runCommand(original, password, "publish devices/d1/readings --message=original");
    assertThat(listReadings(copy, password)).containsExactly("before", "copy");
    assertThat(listReadings(original, password)).containsExactly("before", "original");
    assertThatThrownBy(() -> runCommand(copy, copy.getCredentials().adminPassword(), "user list"))
        .hasMessageContaining("password");
    restore.waitForBackup(original.getNode(0), Instant.now(), ROOT.resolve("probe"));
  }

  private static List<String> listReadings(LocalCluster cluster, String password) throws Exception {
    return runCommand(cluster, password, "tail readings --from-start --exit-at-end").stream()
        .map(line -> line.substring(line.lastIndexOf(' ') + 1))
        .toList();
  }

  private static List<String> runCommand(LocalCluster cluster, String password, String arguments)
      throws Exception {
    return Program.run(
        "%s %s --server %s --ca-file %s --user admin --password-file -"
            .formatted(
                System.getProperty("onelog.launcher"),
                arguments,
                cluster.getNode(0).getHttpAddress(),
                cluster.getCredentials().caFile()),
        password);
  }
}
