package io.onelog.metadata.controller;

import static java.util.Objects.requireNonNull;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.GroupDirectory;
import io.onelog.metadata.protocol.CommandResponse;
import io.onelog.metadata.protocol.GroupDelta;
import io.onelog.metadata.protocol.Heartbeat;
import io.onelog.metadata.protocol.MetadataDelta;
import io.onelog.metadata.protocol.MetadataUpdate;
import io.onelog.metadata.state.ControllerStateMachine;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends each node the difference between the state and what the node was last sent in this term.
 */
@SuppressWarnings("ReferenceEquality") // An unchanged image is the same object.
final class UpdatePublisher {
  private final Messenger messenger;
  private final ControllerStateMachine stateMachine;
  private final long clusterId;
  private final long term;
  private final SortedMap<Integer, Subscription> subscriptions = new TreeMap<>();

  /** Most nodes have the same base, so the last delta of each kind is usually the next one too. */
  private final DeltaCache<ClusterMetadata, MetadataDelta> metadataDeltas =
      new DeltaCache<>(MetadataDelta::between);

  private final DeltaCache<GroupDirectory, GroupDelta> groupDeltas =
      new DeltaCache<>(GroupDelta::between);

  /** What one process has been sent. */
  private record Subscription(
      long bootId,
      boolean needsGroups,
      long version,
      ClusterMetadata metadata,
      GroupDirectory groups) {}

  private static final class DeltaCache<I, D> {
    private final BiFunction<I, I, D> computeDelta;
    private @Nullable I cachedBase;
    private @Nullable I cachedTarget;
    private @Nullable D delta;

    DeltaCache(BiFunction<I, I, D> computeDelta) {
      this.computeDelta = computeDelta;
    }

    @Nullable D getDelta(I base, I target) {
      if (base == target) {
        return null;
      }
      if (base != cachedBase || target != cachedTarget) {
        cachedBase = base;
        cachedTarget = target;
        delta = computeDelta.apply(base, target);
      }
      return delta;
    }
  }

  UpdatePublisher(
      Messenger messenger, ControllerStateMachine stateMachine, long clusterId, long term) {
    this.messenger = messenger;
    this.stateMachine = stateMachine;
    this.clusterId = clusterId;
    this.term = term;
  }

  /** Answers a heartbeat: with a snapshot if the node has no base, and otherwise with a delta. */
  void answerHeartbeat(int nodeId, Heartbeat heartbeat) {
    Subscription subscription = subscriptions.get(nodeId);
    if (subscription == null
        || subscription.bootId() != heartbeat.bootId()
        || heartbeat.needsSnapshot()) {
      subscriptions.put(
          nodeId,
          new Subscription(
              heartbeat.bootId(),
              heartbeat.needsGroups(),
              0,
              ClusterMetadata.EMPTY,
              GroupDirectory.EMPTY));
    }
    sendUpdate(nodeId);
  }

  /** Updates the nodes whose images have changed and that {@code filter} accepts. */
  void publishChanges(IntPredicate filter) {
    for (int nodeId : List.copyOf(subscriptions.keySet())) {
      Subscription sent = requireNonNull(subscriptions.get(nodeId));
      if ((sent.metadata() != stateMachine.getMetadata() || sent.groups() != getGroupsFor(sent))
          && filter.test(nodeId)) {
        sendUpdate(nodeId);
      }
    }
  }

  /** Sends {@code response}, after the update that brings the node to its version. */
  void sendResponse(int nodeId, CommandResponse response) {
    Subscription sent = subscriptions.get(nodeId);
    if (sent != null) {
      if (sent.version() < response.version()) {
        sendUpdate(nodeId);
      }
      messenger.send(Endpoint.ofNode(nodeId), response);
    }
  }

  private void sendUpdate(int nodeId) {
    Subscription sent = requireNonNull(subscriptions.get(nodeId));
    long version = stateMachine.getVersion();
    ClusterMetadata metadata = stateMachine.getMetadata();
    GroupDirectory groups = getGroupsFor(sent);
    messenger.send(
        Endpoint.ofNode(nodeId),
        new MetadataUpdate(
            clusterId,
            term,
            sent.version(),
            version,
            metadataDeltas.getDelta(sent.metadata(), metadata),
            groupDeltas.getDelta(sent.groups(), groups)));
    subscriptions.put(
        nodeId, new Subscription(sent.bootId(), sent.needsGroups(), version, metadata, groups));
  }

  private GroupDirectory getGroupsFor(Subscription subscription) {
    return subscription.needsGroups() ? stateMachine.getGroups() : GroupDirectory.EMPTY;
  }
}
