package io.onelog.simulation;

import io.onelog.metadata.ratis.SimulatedVoterFiles;
import java.io.IOException;

/**
 * A voter's vote, snapshots and segments need no free space, and survive any power loss. The
 * simulated nodes have a stand-in for Raft, so these files run beside the cluster.
 */
final class VoterFilesScenario extends FocusedScenario {
  private static final int RESTART_COUNT = 300;

  VoterFilesScenario(Simulation simulation) {
    super("voter-files", simulation);
  }

  @Override
  void runSteps() {
    try {
      SimulatedVoterFiles files = new SimulatedVoterFiles(random);
      for (int count = 0; count < RESTART_COUNT; count++) {
        files.runUntilRestart();
      }
    } catch (IOException e) {
      require(false, e + " at " + e.getStackTrace()[0]);
    }
  }
}
