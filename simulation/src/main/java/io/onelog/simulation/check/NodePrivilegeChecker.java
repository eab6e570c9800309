package io.onelog.simulation.check;

import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.history.Event;
import java.util.Set;

/** A gateway's key allows every message that a gateway sends, so none is silently dropped. */
final class NodePrivilegeChecker extends Checker {
  private static final String COUNTER_PREFIX = "onelog.transport.unauthorized_messages";

  /** Those of a removed node, and the answer of a gateway that is asked for the voters. */
  private static final Set<String> EXPECTED_COUNTERS =
      Set.of(COUNTER_PREFIX + "{type=any}", COUNTER_PREFIX + "{type=VoterAnnouncement}");

  private final SimulatedCluster cluster;

  NodePrivilegeChecker(SimulatedCluster cluster) {
    super("node_privilege");
    this.cluster = cluster;
  }

  @Override
  public void onEvent(Event event) {}

  @Override
  public void checkHistory() {
    for (String name : cluster.listCounterNames(COUNTER_PREFIX)) {
      require(
          EXPECTED_COUNTERS.contains(name),
          name,
          " is not 0; a type that gateways send must implement GatewayMessage");
    }
  }
}
