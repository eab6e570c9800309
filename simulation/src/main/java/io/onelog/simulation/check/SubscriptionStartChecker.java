package io.onelog.simulation.check;

import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.History;
import io.onelog.simulation.history.IncompleteBarriers;
import io.onelog.simulation.history.ObservedSubscription;
import io.onelog.simulation.history.SimulatedMessage;

/**
 * A subscription gets no message that was acknowledged before its SUBSCRIBE, unless a node
 * proceeded without the shard of that message between that SUBSCRIBE and its SUBACK, and by the
 * {@link AnnouncementModel} need not have known of its commit.
 */
final class SubscriptionStartChecker extends Checker {
  private final IncompleteBarriers incompleteBarriers;
  private final AnnouncementModel announcements;
  private final Coverage coverage;

  SubscriptionStartChecker(History history, SimulatedCluster cluster, Coverage coverage) {
    super("subscription-start");
    incompleteBarriers = history.getIncompleteBarriers();
    announcements = new AnnouncementModel(cluster, incompleteBarriers);
    this.coverage = coverage;
    incompleteBarriers.setRegistrySupplier(
        () ->
            cluster.getNodes().stream().map(node -> node.getProcess().getEnvironment().metrics()));
  }

  @Override
  public void onEvent(Event event) {
    incompleteBarriers.takeSample();
    announcements.takeSample();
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
}
