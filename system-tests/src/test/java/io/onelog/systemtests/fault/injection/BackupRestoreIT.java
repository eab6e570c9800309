package io.onelog.systemtests.fault.injection;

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

/** Follows "Backup and restore" in {@code docs/operations.md}. */
class BackupRestoreIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(0);

  private final ClusterNode newest = CLUSTER.getNode(2);

  @Test
  void shouldContinueFromNewestCopyOfRollingBackup() throws Exception {
    List<Path> copies = new ArrayList<>();
    for (ClusterNode node : CLUSTER.getNodes()) {
      runKcat("-P", "before-copy-" + node.getId());
      runCommand("node can-stop " + node.getId() + " --wait");
      node.terminate();
      copies.add(DataFiles.copyDirectory(node));
      node.restart();
      CLUSTER.awaitRecovery();
    }
    runKcat("-P", "after-backup");

    CLUSTER.getNodes().forEach(ClusterNode::kill);
    for (ClusterNode node : CLUSTER.getNodes()) {
      DataFiles.restoreDirectory(node, copies.get(node.getId()));
      node.restart();
    }
    DiskRollbackIT.awaitHealthProblem(newest, "onelog node accept-loss 0 1");
    runCommand("node accept-loss 0 1 --yes");
    runCommand("node wait");

    runKcat("-P", "after-restore");
    assertThat(runKcat("-C -e -q"))
        .containsExactly("before-copy-0", "before-copy-1", "before-copy-2", "after-restore");
  }

  private void runCommand(String arguments) throws IOException, InterruptedException {
    Program.run(
        "%s %s --server %s"
            .formatted(System.getProperty("onelog.launcher"), arguments, newest.getHttpAddress()));
  }

  private List<String> runKcat(String options, String... inputLines)
      throws IOException, InterruptedException {
    return Program.run(
        "kcat -b %s -t readings -p 0 %s".formatted(newest.getKafkaAddress(), options), inputLines);
  }
}
