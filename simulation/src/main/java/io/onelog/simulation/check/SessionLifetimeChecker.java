package io.onelog.simulation.check;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.Replica;
import io.onelog.session.protocol.ClientIdPartitioner;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.Event;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/**
 * A session ends only after its shard has been writable for its expiry interval, and a CONNECT with
 * a negative CONNACK has no effect on it.
 */
final class SessionLifetimeChecker extends Checker {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** A leader notices each outage only at its next tick. */
  private static final Duration TOLERANCE = Duration.ofSeconds(1);

  /** A monotonic clock with a wrong rate can also lead the agreed time. */
  private static final Duration WRONG_RATE_TOLERANCE = Duration.ofSeconds(4);

  private final SimulatedCluster cluster;
  private final Coverage coverage;
  private final Map<String, Duration> writableTimesByClientId = new TreeMap<>();

  SessionLifetimeChecker(SimulatedCluster cluster, Coverage coverage) {
    super("session-lifetime");
    this.cluster = cluster;
    this.coverage = coverage;
    pollShards();
  }

  @Override
  public void onEvent(Event event) {
    switch (event) {
      case Event.SessionRequested(String clientId) ->
          writableTimesByClientId.put(clientId, Duration.ZERO);
      case Event.SessionAbandoned(String clientId) -> writableTimesByClientId.remove(clientId);
      case Event.SessionProbed probe -> checkProbe(probe);
      default -> {}
    }
  }

  private void checkProbe(Event.SessionProbed probe) {
    Duration writableTime = requireNonNull(writableTimesByClientId.remove(probe.clientId()));
    if (probe.isPresent()) {
      return;
    }
    coverage.increment("session.expiries_checked");
    require(
        !probe.wasCleanStartRefused(),
        "a refused CONNECT has ended the session of ",
        probe.clientId());
    boolean hadWrongRate =
        cluster.getNodes().stream().anyMatch(node -> node.getHost().hadWrongClockRate());
    require(
        writableTime.plus(hadWrongRate ? WRONG_RATE_TOLERANCE : TOLERANCE).compareTo(probe.expiry())
            >= 0,
        probe,
        " has ended after writableTime=",
        writableTime);
  }

  private void pollShards() {
    cluster.getSimulator().schedule(POLL_INTERVAL, this::pollShards);
    writableTimesByClientId.replaceAll(
        (clientId, time) ->
            cluster.getNodes().stream().anyMatch(node -> isWritableLeader(node, clientId))
                ? time.plus(POLL_INTERVAL)
                : time);
  }

  private static boolean isWritableLeader(SimulatedNode node, String clientId) {
    StreamInfo sessions = node.getNode() == null ? null : node.getMetadata().getSessionStream();
    Replica replica =
        sessions == null
            ? null
            : node.getReplica(
                new ShardId(
                    sessions.id(),
                    ClientIdPartitioner.getShardIndex(clientId, sessions.getShardCount())));
    return replica != null && replica.isAvailableForWrites();
  }
}
