package io.onelog.systemtests.fault.injection;

import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.fault.history.Event.OutageEnded;
import io.onelog.systemtests.fault.history.Event.OutageStarted;
import io.onelog.systemtests.fault.history.History;
import io.onelog.systemtests.fault.load.Load;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/** A node loses commits, and returns while their only other holder is absent. */
record RollbackFault(Load load, History history, Random random) {
  /** Exceeds the time within which two stops count as one power loss. */
  static final Duration COPY_DELAY = Duration.ofSeconds(2);

  /** Exceeds a boot and the time for which two restarted voters wait for the third. */
  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(12);

  private static final List<List<String>> DIRECTORY_PARTS =
      List.of(List.of("log"), List.of("controller"), List.of("identity-0", "identity-1"));

  /** {@code nodes} are the holder, the node that loses the commits, and the one that lags. */
  void injectFault(FaultKind kind, List<ClusterNode> nodes) throws Exception {
    ClusterNode holder = nodes.get(0);
    ClusterNode target = nodes.get(1);
    ClusterNode lagging = nodes.get(2);
    lagging.kill();
    Thread.sleep(COPY_DELAY);
    target.freeze();
    Path copy = DataFiles.copyDirectory(target);
    target.resume();
    load.awaitProgress();

    boolean isHolderFrozen = random.nextBoolean();
    if (isHolderFrozen) {
      holder.freeze();
    } else {
      holder.kill();
    }
    target.kill();
    switch (kind) {
      case ZERO_WAL_WITHOUT_HOLDER -> DataFiles.zeroWalTail(target, copy);
      case RESTORE_FILES_WITHOUT_HOLDER ->
          DataFiles.restoreEntries(
              target, copy, DIRECTORY_PARTS.get(random.nextInt(DIRECTORY_PARTS.size())));
      default -> DataFiles.restoreDirectory(target, copy);
    }
    history.record(new OutageStarted());
    target.restart();
    lagging.restart();
    Thread.sleep(OUTAGE_DURATION);
    history.record(new OutageEnded());
    if (isHolderFrozen) {
      holder.resume();
    } else {
      holder.restart();
    }
  }
}
