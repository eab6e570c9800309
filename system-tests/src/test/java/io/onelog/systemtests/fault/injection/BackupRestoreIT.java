package io.onelog.systemtests.fault.injection;

import static io.onelog.systemtests.cluster.HealthAssertions.UNAVAILABLE_EXIT_CODE;
import static io.onelog.systemtests.cluster.HealthAssertions.awaitFindings;
import static io.onelog.systemtests.cluster.HealthAssertions.awaitNoProblems;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Follows "Backup and restore" in {@code docs/operations/recovery.md}. */
class BackupRestoreIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(0);

  private final ClusterNode newest = CLUSTER.getNode(2);

  @Test
  void shouldContinueFromNewestCopyOfRollingBackup() throws Exception {
    List<Path> copies = new ArrayList<>();
    for (ClusterNode node : CLUSTER.getNodes()) {
      runKcat("-p 0 -P", "before-copy-" + node.getId());
      runCommand("node can-stop " + node.getId() + " --wait");
      node.terminate();
      copies.add(DataFiles.copyDirectory(node));
      node.restart();
      CLUSTER.awaitRecovery();
    }
    runKcat("-p 0 -P", "after-backup");

    CLUSTER.getNodes().forEach(ClusterNode::kill);
    for (ClusterNode node : CLUSTER.getNodes()) {
      DataFiles.restoreDirectory(node, copies.get(node.getId()));
      node.restart();
    }
    DiskRollbackIT.awaitHealthProblem(newest, "onelog node accept-loss 0 1");
    awaitFindings(newest, UNAVAILABLE_EXIT_CODE, "disks_outdated");
    runCommand("node accept-loss 0 1 --yes");
    runCommand("node wait");

    runKcat("-p 0 -P", "after-restore");
    assertThat(runKcat("-p 0 -C -e -q"))
        .containsExactly("before-copy-0", "before-copy-1", "before-copy-2", "after-restore");
    awaitNoProblems(CLUSTER);
  }

  @Test
  void shouldContinueFromOnlyRemainingDirectory() throws Exception {
    runKcat("-p 1 -P", "before-loss");
    runCommand("node wait");
    for (ClusterNode node : CLUSTER.getNodes().subList(0, 2)) {
      node.terminate();
    }
    for (ClusterNode node : CLUSTER.getNodes().subList(0, 2)) {
      node.eraseData();
      node.restart();
    }

    DiskRollbackIT.awaitHealthProblem(newest, "onelog node accept-loss 0 1");
    awaitFindings(newest, UNAVAILABLE_EXIT_CODE, "disks_outdated");
    runCommand("node accept-loss 0 1 --yes");
    runCommand("node wait");

    newest.kill();
    runKcat("-p 1 -P", "after-loss");
    assertThat(runKcat("-p 1 -C -e -q")).containsExactly("before-loss", "after-loss");
    newest.restart();
    CLUSTER.awaitRecovery();
    awaitNoProblems(CLUSTER);
  }

  private void runCommand(String arguments) throws IOException, InterruptedException {
    Program.run(
        "%s %s --server %s"
            .formatted(System.getProperty("onelog.launcher"), arguments, newest.getHttpAddress()));
  }

  private List<String> runKcat(String options, String... inputLines)
      throws IOException, InterruptedException {
    return Program.run(
        "kcat -b %s -t readings %s".formatted(CLUSTER.getNode(0).getKafkaAddress(), options),
        inputLines);
  }
}
