package io.onelog.simulation.check;

import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.History;
import io.onelog.simulation.history.IncompleteBarriers;
import io.onelog.simulation.history.Message;
import io.onelog.simulation.history.Subscription;

/**
 * A subscription gets no message that was acknowledged before its SUBSCRIBE, unless a node
 * proceeded without an unavailable shard between that SUBSCRIBE and its SUBACK.
 */
final class SubscriptionStartChecker extends Checker {
  private final IncompleteBarriers incompleteBarriers;
  private final SimulatedCluster cluster;
  private final Coverage coverage;

  SubscriptionStartChecker(History history, SimulatedCluster cluster, Coverage coverage) {
    super("subscription-start");
    incompleteBarriers = history.getIncompleteBarriers();
    this.cluster = cluster;
    this.coverage = coverage;
    incompleteBarriers.setCountSupplier(this::countIncompleteBarriers);
  }

  @Override
  public void onEvent(Event event) {
    incompleteBarriers.takeSample();
    if (event instanceof Event.Delivered(Subscription subscription, Message message, _, _)
        && message.getAcknowledgedNanos() <= subscription.getRequestedNanos()
        && message.getTransmissionCount() <= 1) {
      require(
          incompleteBarriers.hasOccurred(
              subscription.getRequestedNanos(), subscription.getConfirmedNanos()),
          subscription,
          " received ",
          message,
          ", which was acknowledged before SUBSCRIBE");
      coverage.increment("check.early_delivery_after_incomplete_barrier");
    }
  }

  private long countIncompleteBarriers() {
    String name = "onelog.session.barriers.incomplete";
    long count = coverage.getCounts().getOrDefault(name, 0L);
    for (SimulatedNode node : cluster.getNodes()) {
      count += (long) node.getProcess().getEnvironment().metrics().counter(name).count();
    }
    return count;
  }
}
