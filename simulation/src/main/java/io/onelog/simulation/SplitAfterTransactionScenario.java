package io.onelog.simulation;

import io.onelog.metadata.NodeRole;
import io.onelog.simulation.client.kafka.ScriptedTransactions;
import io.onelog.simulation.cluster.Draws;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.IsolationLevel;

/**
 * A group gets a child's records exactly once it has committed the last record that it can read in
 * the parent, whichever markers, aborted records and open transactions precede the hand-off.
 */
final class SplitAfterTransactionScenario extends SplitScenario {
  SplitAfterTransactionScenario(Simulation simulation) {
    super("split-after-transaction", simulation);
  }

  @Override
  void runSteps() {
    createParent();
    kafka.commitOffset(STREAM_NAME, 0);
    IsolationLevel isolation = Draws.drawElement(random, List.of(IsolationLevel.values()));
    ScriptedTransactions producer = new ScriptedTransactions(cluster, kafka, PARENT, "valves");
    long lastVisibleOffset = 0;
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      long offset = 0;
      for (int recordCount = random.nextInt(1, 6); recordCount > 0; recordCount--) {
        offset = producer.appendRecord(MOVED_KEY, createValue());
      }
      boolean splitsWhileOpen = count == 1 && random.nextBoolean();
      if (splitsWhileOpen) {
        splitStream();
      }
      boolean isCommit = random.nextBoolean();
      producer.endTransaction(isCommit);
      if (isCommit || isolation == IsolationLevel.READ_UNCOMMITTED) {
        lastVisibleOffset = offset;
      }
      if (count == 1 && !splitsWhileOpen) {
        splitStream();
      }
    }
    kafka.appendRecord(CHILD, kafka.createRecord(MOVED_KEY, createValue()));
    long waitingOffset = kafka.readCommittedOffset(CHILD);

    kafka.commitOffset(STREAM_NAME, lastVisibleOffset);
    simulator.runFor(Duration.ofSeconds(2));
    require(
        !kafka.canFetchRecord(CHILD, waitingOffset, isolation),
        "a %s group gets the child before offset=%d".formatted(isolation, lastVisibleOffset));

    kafka.commitOffset(STREAM_NAME, lastVisibleOffset + 1);
    waitUntil(
        () -> kafka.canFetchRecord(CHILD, waitingOffset, isolation),
        () -> "a %s group still waits in %s".formatted(isolation, getStream().getRouting()));
  }

  private void splitStream() {
    startSplit();
    if (random.nextBoolean()) {
      simulator.runFor(Duration.ofMillis(random.nextInt(300)));
      stopNodes(List.of(Draws.drawElement(random, cluster.getNodes(NodeRole.STORAGE))));
      simulation.recover();
    }
    waitForHandoff();
  }
}
