package io.onelog.simulation.check;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.time.ClusterClock;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.clock.ClockState;
import io.onelog.replication.Replica;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.History;
import io.onelog.simulation.history.SimulatedMessage;
import io.onelog.testkit.SimulatedHost;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;

/**
 * P8: no record, message or session ends early, and no message is delivered late, whatever a
 * producer's timestamp is and however many wall clocks step.
 */
final class AgeChecker extends Checker {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final History history;
  private final SimulatedCluster cluster;
  private final Coverage coverage;

  /** Every error that a wall clock has had. */
  private final NavigableSet<Long> clockErrorsMillis = new TreeSet<>(List.of(0L));

  /** Rises with each change of a wall clock that is small enough to pass as elapsed time. */
  private long toleranceMillis = TimeChecker.TOLERANCE_MILLIS;

  /** A node's elapsed time was wrong, and no right monotonic clock could have shown it. */
  private boolean isUndecidable;

  /** The boot of each host in which its node last agreed on the time. */
  private final Map<SimulatedHost, String> agreedBootIds = new HashMap<>();

  /** The hosts whose last cluster time had a step, so that a right wall clock differs from it. */
  private final Set<SimulatedHost> steppedHosts = new HashSet<>();

  /**
   * Most voters have rebooted while most voters' wall clocks were wrong, and a rebooted host has
   * yet to agree on the time again.
   */
  private boolean hadRebootWithWrongClock;

  private boolean areVolumesMissing;
  private boolean wereTimelinesLost;

  AgeChecker(History history, SimulatedCluster cluster, Coverage coverage) {
    super("P8");
    this.history = history;
    this.cluster = cluster;
    this.coverage = coverage;
    pollNodes();
  }

  @Override
  public void onEvent(Event event) {
    wereTimelinesLost |= event instanceof Event.TimelinesLost;
    areVolumesMissing =
        event instanceof Event.VolumesMissing
            || (areVolumesMissing && !(event instanceof Event.FaultsRepaired));
    if (event instanceof Event.Expired(String subject, long startNanos, Duration lifetime)) {
      coverage.increment("time.expiries_seen");
      if (!isUndecidable) {
        coverage.increment("time.expiries_checked");
        requireAge(subject, startNanos, lifetime.toMillis());
      }
    } else if (event instanceof Event.AgedMessageDelivered(Duration minAge, Duration lifetime)
        && !isUndecidable) {
      coverage.increment("time.deliveries_checked");
      require(
          minAge.minus(lifetime).toMillis() <= toleranceMillis,
          "a message with lifetime=",
          lifetime,
          " was delivered at age=",
          minAge);
    }
  }

  private void pollNodes() {
    cluster.getSimulator().schedule(POLL_INTERVAL, this::pollNodes);
    cluster.getNodes().forEach(node -> recordClockError(node.getHost()));
    List<SimulatedNode> runningNodes =
        cluster.getNodes().stream()
            .filter(node -> node.getNode() != null && node.isRunning())
            .toList();
    // The clocks may have stepped, and the rebooted nodes agreed, since the last poll.
    recordRebootWithWrongClock();
    runningNodes.stream()
        .filter(node -> node.getProcess().getClock().hasSeenAgreement())
        .forEach(this::recordAgreement);
    recordRebootWithWrongClock();
    runningNodes.forEach(this::checkElapsedTime);
    runningNodes.forEach(this::checkRetention);
    hadRebootWithWrongClock &= countHosts(this::hasRebooted) > 0;
  }

  private void recordRebootWithWrongClock() {
    hadRebootWithWrongClock |=
        isVoterMajority(host -> host.isClockWrong() || steppedHosts.contains(host))
            && isVoterMajority(this::hasRebooted);
  }

  private boolean hasRebooted(SimulatedHost host) {
    return !agreedBootIds.getOrDefault(host, host.getBootId()).equals(host.getBootId());
  }

  /** A node may start with any earlier set of voters, so two of those that can vote suffice. */
  private boolean isVoterMajority(Predicate<SimulatedHost> condition) {
    return cluster.getNodes(NodeRole.CONTROLLER).stream()
            .map(SimulatedNode::getHost)
            .filter(condition)
            .count()
        > 1;
  }

  private void recordAgreement(SimulatedNode node) {
    SimulatedHost host = node.getHost();
    agreedBootIds.put(host, host.getBootId());
    if (node.getProcess().getClock().getStepOffsetMillis() == 0) {
      steppedHosts.remove(host);
    } else {
      steppedHosts.add(host);
    }
  }

  private void recordClockError(SimulatedHost host) {
    long errorMillis = host.getClockErrorMillis();
    if (!host.hadWrongClockRate() && clockErrorsMillis.add(errorMillis)) {
      long maxSkewMillis = TimeChecker.TOLERANCE_MILLIS;
      NavigableSet<Long> nearby =
          clockErrorsMillis.subSet(
              errorMillis - maxSkewMillis, true, errorMillis + maxSkewMillis, true);
      toleranceMillis += cluster.hasSeveralWrongClocks() ? nearby.last() - nearby.first() : 0;
    }
  }

  /** The cluster starts with right clocks, so its elapsed time must remain the true time. */
  private void checkElapsedTime(SimulatedNode node) {
    ClusterClock clock = node.getProcess().getClock();
    long errorMillis =
        clock.getElapsedMillis() - SimulatedHost.toTrueTimeMillis(history.getNowNanos());
    // Such nodes have lost the sum of all steps. They serve nothing before they register.
    boolean isUnformed =
        (wereTimelinesLost || (areVolumesMissing && node.hasRole(NodeRole.CONTROLLER)))
            && node.getMetadata().getNodes().isEmpty();
    if (isUndecidable || !clock.hasBounds() || isUnformed) {
      return;
    }
    if (Math.abs(errorMillis) > TimeChecker.TOLERANCE_MILLIS / 2 && lacksMonotonicClock(node)) {
      coverage.increment("time.undecidable_ages");
      isUndecidable = true;
      return;
    }
    if (clock.getStepOffsetMillis() != 0) {
      coverage.increment("time.stepped_clocks_checked");
    }
    require(
        Math.abs(errorMillis) <= toleranceMillis,
        node,
        " has an elapsed time with errorMillis=",
        errorMillis);
  }

  /**
   * Returns whether the elapsed time of {@code node} may rest on wall clocks, or on a wrong rate.
   */
  private boolean lacksMonotonicClock(SimulatedNode node) {
    return requireNonNull(node.getNode()).getClockReport().state() == ClockState.UNSYNCHRONIZED
        || hadRebootWithWrongClock
        || cluster.getNodes().stream().anyMatch(each -> each.getHost().hadWrongClockRate());
  }

  private void checkRetention(SimulatedNode node) {
    long retentionMillis = cluster.getShape().getMinRetentionMillis();
    if (retentionMillis <= toleranceMillis || isUndecidable) {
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
        ageMillis >= lifetimeMillis - toleranceMillis,
        subject,
        " expired at ageMillis=",
        ageMillis,
        " of lifetimeMillis=",
        lifetimeMillis);
  }

  private long countHosts(Predicate<SimulatedHost> condition) {
    return cluster.getNodes().stream().map(SimulatedNode::getHost).filter(condition).count();
  }
}
