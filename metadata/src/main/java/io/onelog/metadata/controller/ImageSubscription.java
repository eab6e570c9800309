package io.onelog.metadata.controller;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.GroupDirectory;
import io.onelog.metadata.protocol.CommandResponse;
import io.onelog.metadata.protocol.Heartbeat;
import io.onelog.metadata.protocol.MetadataDelta;
import io.onelog.metadata.protocol.MetadataUpdate;
import io.onelog.metadata.protocol.UpdatePart;
import io.onelog.metadata.state.CommandLane;
import io.onelog.transport.Endpoint;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one process's images up to date during one term. A large update is sent in parts, of which
 * a few are in flight. Changes that occur meanwhile are merged into the next update.
 */
@SuppressWarnings("ReferenceEquality") // An unchanged image is the same object.
final class ImageSubscription {
  private static final int MAX_UNACKNOWLEDGED_PARTS = 8;

  /** After this many heartbeats without an acknowledgment, a part must have been lost. */
  private static final int MAX_STALLED_HEARTBEATS = 5;

  private record Images(long version, ClusterMetadata metadata, GroupDirectory groups) {}

  /** An update whose last message has not been sent. */
  private static final class Transfer {
    final Images target;
    final @Nullable MetadataDelta metadataDelta;
    final UpdateSplitter splitter;
    final long heartbeatSentAtNanos;
    int partCount;
    int acknowledgedCount;
    int stalledHeartbeatCount;
    boolean isScheduled;

    Transfer(
        Images base,
        Images target,
        @Nullable MetadataDelta metadataDelta,
        long heartbeatSentAtNanos) {
      this.heartbeatSentAtNanos = heartbeatSentAtNanos;
      this.target = target;
      this.metadataDelta = metadataDelta;
      this.splitter =
          new UpdateSplitter(
              metadataDelta == null ? List.of() : metadataDelta.streams(),
              base.groups(),
              target.groups());
    }
  }

  private final UpdatePublisher.Context context;
  private final Endpoint peer;
  private final long bootId;
  private final boolean needsGroups;
  private final boolean isGatewayOnly;

  /** A lane has one batch in flight, so only its latest response matters. */
  private final Map<CommandLane, CommandResponse> responses = new EnumMap<>(CommandLane.class);

  private Images sent = new Images(0, ClusterMetadata.EMPTY, GroupDirectory.EMPTY);
  private @Nullable Transfer transfer;
  private long heartbeatSentAtNanos;

  ImageSubscription(UpdatePublisher.Context context, int nodeId, Heartbeat heartbeat) {
    this.context = context;
    this.peer = Endpoint.ofNode(nodeId);
    this.bootId = heartbeat.bootId();
    this.needsGroups = heartbeat.needsGroups();
    this.isGatewayOnly = heartbeat.isGatewayOnly();
    this.heartbeatSentAtNanos = heartbeat.sentAtNanos();
  }

  /** Returns false, and stops, if the sender of {@code heartbeat} needs a new subscription. */
  boolean acceptHeartbeat(Heartbeat heartbeat) {
    // A node asks for a snapshot until it has one, so a running transfer ignores that request.
    boolean isBroken =
        transfer == null
            ? heartbeat.needsSnapshot()
            : ++transfer.stalledHeartbeatCount > MAX_STALLED_HEARTBEATS;
    if (isBroken || heartbeat.bootId() != bootId || heartbeat.isGatewayOnly() != isGatewayOnly) {
      transfer = null;
      return false;
    }
    heartbeatSentAtNanos = heartbeat.sentAtNanos();
    return true;
  }

  boolean hasChanges() {
    return sent.metadata() != context.stateMachine().getMetadata()
        || sent.groups() != getCurrentGroups();
  }

  /** Sends an update, which may be empty, unless one is being sent. */
  void sendUpdate() {
    if (transfer == null) {
      ClusterMetadata metadata = context.stateMachine().getMetadata();
      Images target = new Images(context.stateMachine().getVersion(), metadata, getCurrentGroups());
      transfer =
          new Transfer(
              sent,
              target,
              metadata == sent.metadata() ? null : computeDelta(metadata),
              heartbeatSentAtNanos);
      sendNextMessage(transfer);
    }
  }

  /** Sends {@code response}, after the update that brings the node to its version. */
  void sendResponse(CommandResponse response) {
    if (response.bootId() == bootId) {
      responses.put(response.lane(), response);
      sendDueResponses();
    }
  }

  void onAck(UpdatePart.Ack ack) {
    if (transfer != null
        && ack.version() == transfer.target.version()
        && ack.index() == transfer.acknowledgedCount) {
      transfer.acknowledgedCount++;
      transfer.stalledHeartbeatCount = 0;
      scheduleNextMessage(transfer);
    }
  }

  /** The delta that activates version 4 also replaces the secrets that a gateway already has. */
  private MetadataDelta computeDelta(ClusterMetadata target) {
    MetadataDelta delta = context.computeDelta().apply(sent.metadata(), target);
    return isGatewayOnly
            && hidesSecrets(target)
            && (delta.accessControl() != null || !hidesSecrets(sent.metadata()))
        ? delta.withAccessControl(target.getAccessControl().withoutSecrets())
        : delta;
  }

  private static boolean hidesSecrets(ClusterMetadata image) {
    return image.getMembership().upgrade().isActive(ClusterVersion.V4);
  }

  private GroupDirectory getCurrentGroups() {
    return needsGroups ? context.stateMachine().getGroups() : GroupDirectory.EMPTY;
  }

  private void sendDueResponses() {
    for (CommandResponse response : List.copyOf(responses.values())) {
      if (response.version() <= sent.version()) {
        responses.remove(response.lane());
        context.messenger().send(peer, response);
      }
    }
    if (!responses.isEmpty()) {
      sendUpdate();
    }
  }

  private void sendNextMessage(Transfer running) {
    Images target = running.target;
    UpdateSplitter.Part part = running.splitter.takePart(context.loop().getWorkBudget());
    if (!running.splitter.isFinished()) {
      context
          .messenger()
          .send(
              peer,
              new UpdatePart(
                  context.term(),
                  sent.version(),
                  target.version(),
                  running.partCount++,
                  part.streams(),
                  part.groups()));
      scheduleNextMessage(running);
      return;
    }
    context
        .messenger()
        .send(
            peer,
            new MetadataUpdate(
                context.clusterId(),
                context.term(),
                sent.version(),
                target.version(),
                running.metadataDelta == null
                    ? null
                    : running.metadataDelta.withStreams(part.streams()),
                target.groups() == sent.groups() ? null : part.groups(),
                running.partCount,
                running.heartbeatSentAtNanos,
                context.loop().getMonotonicNanos()));
    sent = target;
    transfer = null;
    sendDueResponses();
    if (hasChanges()) {
      sendUpdate();
    }
  }

  private void scheduleNextMessage(Transfer running) {
    if (!running.isScheduled
        && running.partCount - running.acknowledgedCount < MAX_UNACKNOWLEDGED_PARTS) {
      running.isScheduled = true;
      context
          .loop()
          .executeInNextCycle(
              () -> {
                running.isScheduled = false;
                if (running == transfer) {
                  sendNextMessage(running);
                }
              });
    }
  }
}
