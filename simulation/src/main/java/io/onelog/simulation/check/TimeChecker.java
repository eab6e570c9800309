package io.onelog.simulation.check;

import io.onelog.core.ShardId;
import io.onelog.core.time.ClusterClock;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.clock.ClockState;
import io.onelog.replication.Replica;
import io.onelog.server.Node;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.History;
import io.onelog.simulation.history.SimulatedMessage;
import io.onelog.testkit.SimulatedHost;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;

/**
 * P8: with one wrong clock, nothing is deleted, expired or stamped by a wrong time. A refusal of a
 * correct timestamp already fails the {@link ProtocolChecker}.
 */
final class TimeChecker extends Checker {
  /** The allowed skew between agreeing clocks, plus the longest round trip of a valid sample. */
  private static final long TOLERANCE_MILLIS = 5_000;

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
    if (event instanceof Event.Expired) {
      coverage.increment("time.expiries_seen");
    }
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
    } else if (event instanceof Event.Expired(String subject, long startNanos, Duration lifetime)) {
      coverage.increment("time.expiries_checked");
      requireAge(subject, startNanos, lifetime.toMillis());
    } else if (event instanceof Event.AgedMessageDelivered(Duration minAge, Duration lifetime)) {
      coverage.increment("time.deliveries_checked");
      require(
          minAge.minus(lifetime).toMillis() <= TOLERANCE_MILLIS,
          "a message with lifetime=",
          lifetime,
          " was delivered at age=",
          minAge);
    }
  }

  private void pollNodes() {
    cluster.getSimulator().schedule(POLL_INTERVAL, this::pollNodes);
    hadSeveralWrongClocks |=
        cluster.getNodes().stream().filter(node -> node.getHost().isClockWrong()).count() > 1;
    for (SimulatedNode node : cluster.getNodes()) {
      Node running = node.getNode();
      if (running != null && node.isRunning() && !hadSeveralWrongClocks) {
        checkClock(node, running.getClockReport().state());
        checkRetention(node);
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

  private void checkRetention(SimulatedNode node) {
    long retentionMillis = cluster.getShape().getMinRetentionMillis();
    if (retentionMillis <= TOLERANCE_MILLIS || hadUndecidableTime) {
      return;
    }
    for (TopicPartition partition : cluster.getShape().getPartitions()) {
      StreamInfo stream = node.getMetadata().getStreamByName(partition.topic());
      Replica replica =
          stream == null ? null : node.getReplica(new ShardId(stream.id(), partition.partition()));
      SimulatedMessage deleted =
          replica == null ? null : history.getLog(partition).get(replica.getLogStartOffset() - 1);
      if (deleted != null) {
        coverage.increment("time.deletions_checked");
        requireAge(deleted, deleted.getSentNanos(), retentionMillis);
      }
    }
  }

  private void requireAge(Object subject, long startNanos, long lifetimeMillis) {
    long ageMillis = TimeUnit.NANOSECONDS.toMillis(history.getNowNanos() - startNanos);
    require(
        ageMillis >= lifetimeMillis - TOLERANCE_MILLIS,
        subject,
        " expired at ageMillis=",
        ageMillis,
        " of lifetimeMillis=",
        lifetimeMillis);
  }

  private long getTrueTimeMillis() {
    return SimulatedHost.toTrueTimeMillis(history.getNowNanos());
  }
}
