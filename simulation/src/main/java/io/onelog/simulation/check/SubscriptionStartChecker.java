package io.onelog.simulation.check;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.StreamInfo;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.History;
import io.onelog.simulation.history.IncompleteBarriers;
import io.onelog.simulation.history.ObservedSubscription;
import io.onelog.simulation.history.SimulatedMessage;
import org.apache.kafka.common.TopicPartition;

/**
 * A subscription gets no message that was acknowledged before its SUBSCRIBE, unless a node
 * proceeded without the shard of that message between that SUBSCRIBE and its SUBACK, and the commit
 * history could not order the two.
 */
final class SubscriptionStartChecker extends Checker {
  private final IncompleteBarriers incompleteBarriers;
  private final Coverage coverage;
  private final SimulatedCluster cluster;
  private long metadataVersion = -1;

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
    recordLeaderEpochs();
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

  private void recordLeaderEpochs() {
    ClusterMetadata metadata = cluster.getMetadata();
    if (metadata.getVersion() <= metadataVersion) {
      return;
    }
    metadataVersion = metadata.getVersion();
    for (StreamInfo stream : metadata.getStreams()) {
      for (int index = 0; index < stream.getShardCount(); index++) {
        incompleteBarriers.recordLeaderEpoch(
            new TopicPartition(stream.name(), index), stream.shards().get(index).leaderEpoch());
      }
    }
  }
}
