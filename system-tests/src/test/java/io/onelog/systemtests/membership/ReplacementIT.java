package io.onelog.systemtests.membership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Restarts every node in turn, and replaces dead ones. */
class ReplacementIT {
  private static final int GATEWAY_ID = 3;
  private static final int NEW_ID = 4;

  @Test
  void shouldRestartAndReplaceNodesUnderLoad() throws Exception {
    try (OperatedCluster cluster = new OperatedCluster("ReplacementIT")) {
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        cluster.addNode(nodeId);
      }
      cluster.addNode(GATEWAY_ID, "'gateway'");
      cluster.runSuccessfully("node wait 0 1 2 3");

      try (AuditedLoad load = new AuditedLoad(cluster)) {
        for (int nodeId = 0; nodeId <= GATEWAY_ID; nodeId++) {
          load.ensureRunning(0, 1, 2);
          cluster.waitForProbe(nodeId, "stoppable");
          cluster.stopNode(nodeId);
          cluster.startNode(nodeId);
          cluster.waitForProbe(nodeId, "synced");
        }
        load.ensureRunning(0, 1, 2);
        replaceDisk(cluster, 1);
        load.ensureRunning(0, 1, 2);
        replaceNode(cluster, 2);
        cluster.runSuccessfully("node drain %d --wait".formatted(GATEWAY_ID));
        cluster.runSuccessfully("node remove " + GATEWAY_ID);
        assertThat(cluster.waitForExit(GATEWAY_ID)).isNotZero();

        assertThat(load.finishAndAudit()).containsPattern("Devices: +[1-9][0-9,]* disconnects");
      }
      assertThat(cluster.runSuccessfully("node status")).contains("The cluster is settled.");
    }
  }

  private static void replaceDisk(OperatedCluster cluster, int nodeId) throws Exception {
    cluster.killNode(nodeId);
    cluster.eraseData(nodeId);
    cluster.startNode(nodeId);
    cluster.waitForProbe(nodeId, "synced");
  }

  private static void replaceNode(OperatedCluster cluster, int deadId) throws Exception {
    cluster.runSuccessfully("node can-stop %d --wait".formatted(deadId));
    cluster.killNode(deadId);
    cluster.addNode(NEW_ID);
    cluster.waitForProbe(NEW_ID, "writable");
    OperatedCluster.Result verdict = cluster.runCommand("node can-stop 0");
    assertThat(verdict.output()).contains("would lose its majority", "too few replicas in sync");
    assertThat(verdict.exitCode()).isOne();

    cluster.runSuccessfully("voter add %d --wait".formatted(NEW_ID));
    cluster.runSuccessfully("voter remove %d --wait".formatted(deadId));
    cluster.runSuccessfully("node drain %d --wait".formatted(deadId));
    cluster.runSuccessfully("node remove " + deadId);
    cluster.runSuccessfully("node wait");
  }
}
