package io.onelog.metadata.controller;

import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.protocol.CommandResponse;
import io.onelog.metadata.protocol.Heartbeat;
import io.onelog.metadata.protocol.MetadataDelta;
import io.onelog.metadata.protocol.UpdatePart;
import io.onelog.metadata.state.ControllerStateMachine;
import io.onelog.transport.Messenger;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends each node the difference between the state and what the node was last sent in this term.
 */
final class UpdatePublisher {
  /** What all subscriptions of a term share. */
  record Context(
      EventLoop loop,
      Messenger messenger,
      ControllerStateMachine stateMachine,
      long clusterId,
      long term,
      BiFunction<ClusterMetadata, ClusterMetadata, MetadataDelta> computeDelta) {}

  private record CachedDelta(ClusterMetadata base, ClusterMetadata target, MetadataDelta delta) {}

  private final Context context;
  private final SortedMap<Integer, ImageSubscription> subscriptions = new TreeMap<>();
  private @Nullable CachedDelta cached;

  UpdatePublisher(
      EventLoop loop,
      Messenger messenger,
      ControllerStateMachine stateMachine,
      long clusterId,
      long term) {
    context = new Context(loop, messenger, stateMachine, clusterId, term, this::computeDelta);
  }

  /** Answers a heartbeat: with a snapshot if the node has no base, and otherwise with a delta. */
  void answerHeartbeat(int nodeId, Heartbeat heartbeat) {
    ImageSubscription subscription = subscriptions.get(nodeId);
    if (subscription == null || !subscription.acceptHeartbeat(heartbeat)) {
      subscription = new ImageSubscription(context, nodeId, heartbeat);
      subscriptions.put(nodeId, subscription);
    }
    subscription.sendUpdate();
  }

  /** Updates the nodes whose images have changed and that {@code filter} accepts. */
  void publishChanges(IntPredicate filter) {
    subscriptions.forEach(
        (nodeId, subscription) -> {
          if (subscription.hasChanges() && filter.test(nodeId)) {
            subscription.sendUpdate();
          }
        });
  }

  /** Sends {@code response}, after the update that brings the node to its version. */
  void sendResponse(int nodeId, CommandResponse response) {
    ImageSubscription subscription = subscriptions.get(nodeId);
    if (subscription != null) {
      subscription.sendResponse(response);
    }
  }

  long getTerm() {
    return context.term();
  }

  void onAck(int nodeId, UpdatePart.Ack ack) {
    ImageSubscription subscription = subscriptions.get(nodeId);
    if (subscription != null) {
      subscription.onAck(ack);
    }
  }

  /** Most nodes have the same base, so the last delta is usually the next one too. */
  private MetadataDelta computeDelta(ClusterMetadata base, ClusterMetadata target) {
    if (cached == null || !cached.base().equals(base) || !cached.target().equals(target)) {
      cached = new CachedDelta(base, target, MetadataDelta.between(base, target));
    }
    return cached.delta();
  }
}
