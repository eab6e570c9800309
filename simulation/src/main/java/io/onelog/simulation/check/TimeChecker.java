package io.onelog.simulation.check;

import io.onelog.core.time.ClusterClock;
import io.onelog.metadata.clock.ClockState;
import io.onelog.server.Node;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.History;
import io.onelog.simulation.history.SimulatedMessage;
import io.onelog.testkit.SimulatedHost;
import java.time.Duration;

/**
 * P8: with one wrong clock, cluster time and timestamps stay right. A refusal of a correct
 * timestamp already fails the {@link ProtocolChecker}.
 */
final class TimeChecker extends Checker {
  /** The allowed skew between agreeing clocks, plus the longest round trip of a valid sample. */
  static final long TOLERANCE_MILLIS = 5_000;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final History history;
  private final SimulatedCluster cluster;
  private final Coverage coverage;

  /** Two clocks were wrong at once, so the promise no longer applies. */
  private boolean hadSeveralWrongClocks;

  /** A node had no evidence for the right time, so only deletions must still be right. */
  private boolean hadUndecidableTime;

  TimeChecker(History history, SimulatedCluster cluster, Coverage coverage) {
    super("P8");
    this.history = history;
    this.cluster = cluster;
    this.coverage = coverage;
    pollNodes();
  }

  @Override
  public void onEvent(Event event) {
    if (hadSeveralWrongClocks || hadUndecidableTime) {
      return;
    }
    if (event instanceof Event.TimestampSeen(SimulatedMessage message, long seenMillis)) {
      long timestampMillis = seenMillis - message.getOrigin().getClockErrorMillis();
      long earliestMillis = SimulatedHost.toTrueTimeMillis(message.getSentNanos());
      require(
          timestampMillis >= earliestMillis - TOLERANCE_MILLIS
              && timestampMillis <= getTrueTimeMillis() + TOLERANCE_MILLIS,
          message,
          " was sent at ",
          earliestMillis,
          " and has timestampMillis=",
          timestampMillis);
    }
  }

  private void pollNodes() {
    cluster.getSimulator().schedule(POLL_INTERVAL, this::pollNodes);
    hadSeveralWrongClocks |= cluster.hasSeveralWrongClocks();
    for (SimulatedNode node : cluster.getNodes()) {
      Node running = node.getNode();
      if (running != null && node.isRunning() && !hadSeveralWrongClocks) {
        checkClock(node, running.getClockReport().state());
      }
    }
  }

  private void checkClock(SimulatedNode node, ClockState state) {
    ClusterClock clock = node.getProcess().getClock();
    long trueMillis = getTrueTimeMillis();
    long leadMillis = clock.getAgreedMillis() - trueMillis;
    require(leadMillis <= TOLERANCE_MILLIS, node, " deletes early by leadMillis=", leadMillis);
    long errorMillis = clock.getTimeMillis() - trueMillis;
    if (Math.abs(errorMillis) <= TOLERANCE_MILLIS / 2 || !clock.hasBounds()) {
      return;
    }
    if (cluster.getNodes().stream().noneMatch(each -> each.getHost().hadWrongClockRate())) {
      boolean isUnsynchronized = state == ClockState.UNSYNCHRONIZED;
      require(
          (isUnsynchronized || Math.abs(errorMillis) <= TOLERANCE_MILLIS)
              && clock.getEarliestMillis() <= trueMillis + TOLERANCE_MILLIS
              && clock.getLatestMillis() >= trueMillis - TOLERANCE_MILLIS,
          node,
          " has errorMillis=",
          errorMillis,
          " in state=",
          state);
      if (!isUnsynchronized) {
        return;
      }
    }
    if (!hadUndecidableTime) {
      coverage.increment("time.undecidable");
    }
    hadUndecidableTime = true;
  }

  private long getTrueTimeMillis() {
    return SimulatedHost.toTrueTimeMillis(history.getNowNanos());
  }
}
