package io.onelog.transport;

import static java.util.Objects.requireNonNull;

import io.onelog.core.Environment;
import io.onelog.core.codec.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Passes frames and link events between a node's connections and one {@link AttachedMessenger}. It
 * belongs to the loop of the connections.
 */
final class EndpointRelay {
  /** A connection is not read while more of its node's bytes wait for the endpoint's loop. */
  private static final int MAX_TRANSIT_BYTES = 4 << 20;

  /** The same while all nodes' waiting bytes exceed their share of {@code maxQueuedBytes}. */
  private static final int MAX_CONGESTED_TRANSIT_BYTES = 64 << 10;

  private static final int TOTAL_TRANSIT_DIVISOR = 8;

  private final NetworkMessenger owner;
  private final AttachedMessenger endpoint;
  private final Int2ObjectHashMap<FrameQueue> inboundQueuesByNode = new Int2ObjectHashMap<>();

  /** Has a link once for each of its losses that the endpoint has yet to learn. */
  private final List<PeerLink> unreportedLosses = new ArrayList<>();

  EndpointRelay(NetworkMessenger owner, Environment environment, Endpoint localEndpoint) {
    this.owner = owner;
    this.endpoint = new AttachedMessenger(environment, localEndpoint, owner, this);
  }

  /** Writes what precedes each frame in the input of {@link #sendFrames}. */
  static WireWriter writeRoute(WireWriter output, int nodeId, Lane lane) {
    return output.writeInt(nodeId).writeBoolean(lane == Lane.BULK);
  }

  AttachedMessenger getEndpoint() {
    return endpoint;
  }

  /** Drops the frames that would follow a gap of which the endpoint did not know. */
  void sendFrames(ByteBuffer frames) {
    while (frames.hasRemaining()) {
      PeerLink link = owner.getLink(frames.getInt(), frames.get() == 0 ? Lane.LIVE : Lane.BULK);
      ByteBuffer frame = requireNonNull(Frames.readFrame(frames, Messenger.MAX_MESSAGE_BYTES));
      if (!unreportedLosses.contains(link)) {
        link.sendFrame(frame);
      }
    }
  }

  void forwardFrame(PeerConnection source, int nodeId, ByteBuffer frame) {
    FrameQueue queue = getInboundQueue(nodeId);
    queue.startFrame().writeRaw(frame);
    if (isFull(queue)) {
      source.setReadEnabled(false);
      queue.executeInOrder(() -> owner.getLoop().execute(() -> source.setReadEnabled(true)));
    }
  }

  void forwardEvent(PeerLink link, LinkEvent event) {
    int nodeId = link.getNodeId();
    if (event.isLoss()) {
      unreportedLosses.add(link);
    }
    getInboundQueue(nodeId)
        .executeInOrder(
            () -> {
              if (event.isLoss()) {
                endpoint.executeOnOwner(() -> unreportedLosses.remove(link));
              }
              endpoint.handleLinkEvent(nodeId, event);
            });
  }

  void forwardRefusalState(int nodeId, boolean isRefusing) {
    endpoint.getLoop().execute(() -> endpoint.setRefusingConnections(nodeId, isRefusing));
  }

  private boolean isFull(FrameQueue queue) {
    long transitBytes = queue.getTransitBytes();
    if (transitBytes <= MAX_CONGESTED_TRANSIT_BYTES) {
      return false;
    }
    long totalBytes = 0;
    for (FrameQueue inboundQueue : inboundQueuesByNode.values()) {
      totalBytes += inboundQueue.getTransitBytes();
    }
    return transitBytes > MAX_TRANSIT_BYTES
        || totalBytes > owner.getConfig().maxQueuedBytes() / TOTAL_TRANSIT_DIVISOR;
  }

  private FrameQueue getInboundQueue(int nodeId) {
    FrameQueue queue = inboundQueuesByNode.get(nodeId);
    if (queue == null) {
      queue = owner.createQueue(endpoint, nodeId, () -> owner.disconnectNode(nodeId));
      inboundQueuesByNode.put(nodeId, queue);
    }
    return queue;
  }
}
