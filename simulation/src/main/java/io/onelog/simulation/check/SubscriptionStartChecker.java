package io.onelog.simulation.check;

import io.onelog.core.time.ClusterClock;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeRole;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.History;
import io.onelog.simulation.history.IncompleteBarriers;
import io.onelog.simulation.history.ObservedSubscription;
import io.onelog.simulation.history.SimulatedMessage;
import io.onelog.simulation.history.StartTimeLimits;
import java.util.ArrayList;
import java.util.List;

/**
 * A subscription gets no message that was acknowledged before its SUBSCRIBE, unless a node
 * proceeded without the shard of that message between that SUBSCRIBE and its SUBACK, and one of the
 * {@link StartTimeLimits} applies.
 */
final class SubscriptionStartChecker extends Checker {
  private final IncompleteBarriers incompleteBarriers;
  private final Coverage coverage;
  private final SimulatedCluster cluster;

  SubscriptionStartChecker(History history, SimulatedCluster cluster, Coverage coverage) {
    super("subscription-start");
    incompleteBarriers = history.getIncompleteBarriers();
    this.coverage = coverage;
    this.cluster = cluster;
    incompleteBarriers.setRegistrySupplier(
        () ->
            cluster.getNodes().stream().map(node -> node.getProcess().getEnvironment().metrics()));
  }

  @Override
  public void onEvent(Event event) {
    incompleteBarriers.takeSample();
    recordNodeStates();
    if (event
            instanceof
            Event.Delivered(ObservedSubscription subscription, SimulatedMessage message, _, _)
        && message.getAcknowledgedNanos() <= subscription.getRequestedNanos()
        && message.getTransmissionCount() <= 1) {
      require(
          incompleteBarriers.allowsEarlyDelivery(
              message.getOrigin().partition()::equals,
              message.getAcknowledgedNanos(),
              subscription.getRequestedNanos(),
              subscription.getConfirmedNanos()),
          subscription,
          " received ",
          message,
          ", which was acknowledged before SUBSCRIBE");
      coverage.increment("check.early_delivery_after_incomplete_barrier");
    }
  }

  private void recordNodeStates() {
    List<ClusterClock> clocks = new ArrayList<>();
    long minVersion = Long.MAX_VALUE;
    for (SimulatedNode node : cluster.getNodes()) {
      ClusterMetadata metadata = node.getMetadata();
      // A node without metadata leads no shard.
      if (node.hasRole(NodeRole.STORAGE) && metadata.getSessionStream() != null) {
        clocks.add(node.getProcess().getClock());
        minVersion = Math.min(minVersion, metadata.getVersion());
      }
    }
    StartTimeLimits limits = incompleteBarriers.getLimits();
    limits.recordMetadata(cluster.getMetadata(), minVersion);
    limits.recordClocks(clocks);
  }
}
