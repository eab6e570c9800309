package io.onelog.metadata.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * The process of {@link VoterFullDiskTest}, in which a thread takes every block that becomes free.
 */
final class FullDiskScenario extends VoterGroupTestBase {
  private FullDiskScenario() {}

  /**
   * The argument is the mount point of a small file system. Exits with 0 if every step succeeds.
   */
  public static void main(String[] arguments) throws IOException {
    Thread.currentThread()
        .setUncaughtExceptionHandler(
            (_, failure) -> {
              LoggerFactory.getLogger(FullDiskScenario.class)
                  .error("The scenario has failed", failure);
              Runtime.getRuntime().halt(1);
            });
    FullDiskScenario scenario = new FullDiskScenario();
    scenario.startVoters(Path.of(arguments[0]));
    scenario.runSteps();
    Runtime.getRuntime().halt(0);
  }

  private void runSteps() throws IOException {
    commitEntries(1);
    waitForConvergence();
    waitUntil(() -> FOUNDERS.keySet().stream().allMatch(this::hasAllocatedSpares));
    Thread.ofPlatform().daemon().start(this::fillDisk);
    waitUntil(() -> directory.toFile().getFreeSpace() == 0);

    // An election, and several times the entries that the allocated segments hold.
    int stoppedId = waitForLeader();
    TestVoter stopped = stopVoter(stoppedId);
    commitEntries(200);

    TestVoter returned = startVoter(stoppedId, stopped.voterId, stopped.state.index());
    waitForConvergence();
    assertThat(returned.hasLoadedSnapshot).isTrue();

    stopVoters();
    FOUNDERS.forEach((nodeId, voterId) -> startVoter(nodeId, voterId, 200));
    commitEntries(50);
    waitForConvergence();
    assertThat(voters.values()).allMatch(voter -> voter.logFailure == null && !voter.isDamaged);
  }

  private boolean hasAllocatedSpares(int nodeId) {
    try {
      return Stream.concat(
                  listFiles(nodeId, "spare-segment").stream(),
                  listFiles(nodeId, "pending-snapshot").stream())
              .filter(path -> path.toFile().length() > 0)
              .count()
          == 4;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void fillDisk() {
    while (true) {
      try {
        Files.write(
            directory.resolve("filler"),
            new byte[4096],
            StandardOpenOption.CREATE,
            StandardOpenOption.APPEND);
      } catch (IOException _) {
        LockSupport.parkNanos(100_000);
      }
    }
  }
}
