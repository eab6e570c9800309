package io.onelog.transport;

import static java.util.Objects.requireNonNull;

import io.onelog.core.Environment;
import io.onelog.core.codec.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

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

  /** Bounds the frames that one task of the endpoint handles, unless a single one is larger. */
  private static final int MAX_TASK_BYTES = 32 << 10;

  private final NetworkMessenger owner;
  private final AttachedMessenger endpoint;

  /**
   * Holds the frames of all nodes, each after its node's id and privilege. The owner's loop creates
   * it.
   */
  private @Nullable FrameQueue inboundQueue;

  /**
   * The bytes that each node has added since its reading was last resumed, and since {@link
   * #inboundQueue} last held at most {@link #MAX_CONGESTED_TRANSIT_BYTES}.
   */
  private final Int2IntHashMap backlogBytesByNode = new Int2IntHashMap(0);

  /** Has a link once for each of its losses that the endpoint has yet to learn. */
  private final List<PeerLink> unreportedLosses = new ArrayList<>();

  EndpointRelay(NetworkMessenger owner, Environment environment, Endpoint localEndpoint) {
    this.owner = owner;
    this.endpoint = new AttachedMessenger(environment, localEndpoint, owner, this);
  }

  /** Writes what precedes each frame in the input of {@link #sendFrames}. */
  static WireWriter writeRoute(WireWriter output, int nodeId, Lane lane, Message message) {
    return output
        .writeInt(nodeId)
        .writeBoolean(lane == Lane.BULK)
        .writeBoolean(message.isForwardable());
  }

  AttachedMessenger getEndpoint() {
    return endpoint;
  }

  /** Drops the frames that would follow a gap of which the endpoint did not know. */
  void sendFrames(ByteBuffer frames) {
    while (frames.hasRemaining()) {
      PeerLink link = owner.getLink(frames.getInt(), frames.get() == 0 ? Lane.LIVE : Lane.BULK);
      boolean isForwardable = frames.get() != 0;
      ByteBuffer frame = requireNonNull(Frames.readFrame(frames, Messenger.MAX_MESSAGE_BYTES));
      if (!unreportedLosses.contains(link)) {
        link.sendFrame(frame, isForwardable);
      }
    }
  }

  void forwardFrame(PeerConnection source, int nodeId, boolean isGateway, ByteBuffer frame) {
    FrameQueue queue = getInboundQueue();
    int frameBytes = frame.remaining();
    WireWriter frames = queue.startFrame().writeInt(nodeId).writeBoolean(isGateway).writeRaw(frame);
    if (frames.getSize() >= MAX_TASK_BYTES) {
      queue.flush();
    }
    if (addBacklog(nodeId, frameBytes, queue.getTransitBytes())) {
      source.setReadEnabled(false);
      queue.executeInOrder(() -> owner.getLoop().execute(() -> resumeReading(source, nodeId)));
    }
  }

  void forwardEvent(PeerLink link, LinkEvent event) {
    int nodeId = link.getNodeId();
    if (event.isLoss()) {
      unreportedLosses.add(link);
    }
    getInboundQueue()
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

  /** Returns whether {@code nodeId} has reached its limit. */
  private boolean addBacklog(int nodeId, int frameBytes, long transitBytes) {
    if (transitBytes <= MAX_CONGESTED_TRANSIT_BYTES) {
      backlogBytesByNode.clear();
      return false;
    }
    int backlogBytes = backlogBytesByNode.get(nodeId) + frameBytes;
    backlogBytesByNode.put(nodeId, backlogBytes);
    boolean isCongested = transitBytes > owner.getConfig().maxQueuedBytes() / TOTAL_TRANSIT_DIVISOR;
    return Math.min(backlogBytes, transitBytes)
        > (isCongested ? MAX_CONGESTED_TRANSIT_BYTES : MAX_TRANSIT_BYTES);
  }

  private void resumeReading(PeerConnection source, int nodeId) {
    backlogBytesByNode.remove(nodeId);
    source.setReadEnabled(true);
  }

  /** The queue needs no limit of its own, because {@link #forwardFrame} stops its sources. */
  private FrameQueue getInboundQueue() {
    if (inboundQueue == null) {
      inboundQueue = owner.createQueue(endpoint.getLoop(), this::handleFrames, null);
    }
    return inboundQueue;
  }

  /** Runs on the endpoint's loop. */
  private void handleFrames(ByteBuffer frames) {
    while (frames.hasRemaining()) {
      endpoint.handleFrame(
          frames.getInt(),
          frames.get() != 0,
          requireNonNull(Frames.readFrame(frames, Messenger.MAX_MESSAGE_BYTES)));
    }
  }
}
