package io.onelog.transport;

import static io.onelog.core.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.onelog.core.Environment;
import io.onelog.core.LoopCounter;
import io.onelog.core.codec.DecodeException;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.loop.EventLoop;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One endpoint's handlers and listeners, and its messages to the endpoints of its own process. */
abstract sealed class EndpointMessenger implements Messenger
    permits NetworkMessenger, AttachedMessenger {
  private static final Logger LOGGER = LoggerFactory.getLogger(EndpointMessenger.class);
  private static final String FRAMES_METER = "onelog.transport.frames.sent";
  private static final String UNAUTHORIZED_METER = "onelog.transport.unauthorized_messages";
  private static final Duration REFUSAL_LOG_INTERVAL = Duration.ofSeconds(5);
  private static final Duration BUFFER_CHECK_INTERVAL = Duration.ofSeconds(2);
  private static final int KEPT_BUFFER_DIVISOR = 16;

  /**
   * What the endpoints of one process share.
   *
   * @param endpoints a thread-safe map from instance to messenger
   */
  record ProcessContext(TransportConfig config, Map<Integer, EndpointMessenger> endpoints) {}

  private record Registration<M>(
      Class<M> type, RecordCodec<M> codec, BiConsumer<Endpoint, M> handler) {}

  private final Environment environment;
  private final VersionGate versionGate;
  private final Endpoint localEndpoint;
  private final ProcessContext process;
  private final Int2ObjectHashMap<Registration<?>> registrations = new Int2ObjectHashMap<>();
  private final Int2ObjectHashMap<FrameQueue> localQueues = new Int2ObjectHashMap<>();
  private final Long2ObjectHashMap<Endpoint> knownPeers = new Long2ObjectHashMap<>();
  private final IntHashSet connectedNodeIds = new IntHashSet();
  private final IntHashSet silentNodeIds = new IntHashSet();
  private final List<PeerListener> listeners = new ArrayList<>();
  private final LoopCounter localFrames;
  private final LoopCounter remoteFrames;
  private final List<FrameQueue> queues = new ArrayList<>();
  private long keptBufferBytes;
  private long earliestRefusalLogNanos;
  private @Nullable PeerFilter peerFilter;

  EndpointMessenger(Environment environment, Endpoint localEndpoint, ProcessContext process) {
    this.environment = environment;
    this.versionGate = environment.getVersionGate();
    this.localEndpoint = localEndpoint;
    this.process = process;
    this.localFrames = LoopCounter.register(environment.metrics(), FRAMES_METER, "peer", "local");
    this.remoteFrames = LoopCounter.register(environment.metrics(), FRAMES_METER, "peer", "remote");
    environment
        .loop()
        .schedulePeriodic(
            BUFFER_CHECK_INTERVAL, () -> queues.forEach(FrameQueue::freeOversizedBuffers));
  }

  abstract void sendToOtherNode(Endpoint peer, Lane lane, Message message);

  /** Closes the connections of {@code nodeId}, which has sent a malformed message. */
  abstract void disconnectNode(int nodeId);

  @Override
  public final Endpoint getLocalEndpoint() {
    return localEndpoint;
  }

  @Override
  public final int getShardLoopCount() {
    return process.config().shardLoopCount();
  }

  @Override
  public final void send(Endpoint peer, Lane lane, Message message) {
    trackPeer(peer.nodeId(), peer.instance());
    if (peer.nodeId() != localEndpoint.nodeId()) {
      remoteFrames.increment();
      sendToOtherNode(peer, lane, message);
      return;
    }
    localFrames.increment();
    FrameQueue queue = findLocalQueue(peer.instance());
    if (queue == null) {
      countEvent("unhandled_messages");
    } else {
      writeFrame(queue.startFrame(), peer, message);
    }
  }

  @Override
  public final <M extends Message> void register(Class<M> type, BiConsumer<Endpoint, M> handler) {
    int typeId = RecordCodec.getTypeId(type);
    Registration<?> previous =
        registrations.put(typeId, new Registration<>(type, RecordCodec.of(type), handler));
    checkInvariant(previous == null, "typeId=%d already has a handler", typeId);
  }

  @Override
  public final void addListener(PeerListener listener) {
    listeners.add(listener);
  }

  @Override
  public final void setPeerFilter(PeerFilter filter) {
    peerFilter = filter;
  }

  final @Nullable Message createHandshakeMessage() {
    return peerFilter == null ? null : peerFilter.createHandshakeMessage();
  }

  final void writeFrame(WireWriter output, Endpoint peer, Message message) {
    output.setClusterVersion(versionGate.getActiveVersion());
    Frames.writeFrame(output, localEndpoint.instance(), peer.instance(), message);
  }

  /** Returns the queue to an endpoint of this process, or null if there is no such endpoint. */
  final @Nullable FrameQueue findLocalQueue(int instance) {
    FrameQueue queue = localQueues.get(instance);
    if (queue == null) {
      EndpointMessenger target = process.endpoints().get(instance);
      if (target != null) {
        queue = createLocalQueue(target);
        localQueues.put(instance, queue);
      }
    }
    return queue;
  }

  private FrameQueue createLocalQueue(EndpointMessenger target) {
    return createQueue(
        target.getLoop(),
        frames -> {
          while (frames.hasRemaining()) {
            target.handleFrame(
                localEndpoint.nodeId(),
                false,
                requireNonNull(Frames.readFrame(frames, MAX_MESSAGE_BYTES)));
          }
        },
        () -> reportLocalLoss(target));
  }

  final FrameQueue createQueue(
      EventLoop targetLoop, Consumer<ByteBuffer> receiver, @Nullable Runnable overflowHandler) {
    FrameQueue queue = new FrameQueue(this, targetLoop, receiver, overflowHandler);
    queues.add(queue);
    return queue;
  }

  /** {@code isGateway} says that the sender has only {@link PeerPrivilege#GATEWAY}. */
  final void handleFrame(int nodeId, boolean isGateway, ByteBuffer frame) {
    Endpoint sender = trackPeer(nodeId, Frames.getSourceInstance(frame));
    if (!checkFilter(sender, frame)) {
      return;
    }
    Registration<?> registration = registrations.get(Frames.getTypeId(frame));
    if (registration == null) {
      countEvent("unhandled_messages");
    } else if (isGateway && !GatewayMessage.class.isAssignableFrom(registration.type())) {
      refuseMessage(nodeId, PeerPrivilege.GATEWAY, registration.type().getName());
    } else {
      callHandler(registration, sender, isGateway, frame);
    }
  }

  /** Records that a message of {@code typeName} exceeded the {@code privilege} of its sender. */
  void refuseMessage(int nodeId, PeerPrivilege privilege, String typeName) {
    String type = typeName.substring(typeName.lastIndexOf('.') + 1);
    environment.metrics().counter(UNAUTHORIZED_METER, "type", type).increment();
    if (getLoop().getMonotonicNanos() >= earliestRefusalLogNanos) {
      earliestRefusalLogNanos = getLoop().getMonotonicNanos() + REFUSAL_LOG_INTERVAL.toNanos();
      LOGGER.warn(
          "Dropping a message of type={} from nodeId={}, whose key has privilege={}",
          type,
          nodeId,
          privilege);
    }
  }

  /** Returns whether the filter accepts {@code frame}, and counts a refusal. */
  final boolean checkFilter(Endpoint sender, ByteBuffer frame) {
    if (peerFilter == null || peerFilter.isAccepted(sender, Frames.getTypeId(frame))) {
      return true;
    }
    countEvent("filtered_messages");
    return false;
  }

  /** Tells the listeners. A loss is also reported for each known endpoint of {@code nodeId}. */
  void handleLinkEvent(int nodeId, LinkEvent event) {
    if (event == LinkEvent.SILENT) {
      silentNodeIds.add(nodeId);
    } else if (event == LinkEvent.RESUMED || event == LinkEvent.DISCONNECTED) {
      silentNodeIds.remove(nodeId);
    }
    if (event == LinkEvent.CONNECTED) {
      connectedNodeIds.add(nodeId);
    } else if (event == LinkEvent.DISCONNECTED && connectedNodeIds.remove(nodeId)) {
      getLoop().prepareForBurst();
    }
    NavigableSet<Endpoint> peers = new TreeSet<>(List.of(Endpoint.ofNode(nodeId)));
    if (event.isLoss()) {
      knownPeers.values().stream().filter(peer -> peer.nodeId() == nodeId).forEach(peers::add);
    }
    peers.forEach(peer -> notifyListeners(peer, event));
  }

  @Override
  public final boolean isConnected(int nodeId) {
    return connectedNodeIds.contains(nodeId);
  }

  @Override
  public final boolean isSilent(int nodeId) {
    return silentNodeIds.contains(nodeId);
  }

  /** Returns the nodes of the endpoints that this one has sent to or received from. */
  final List<Integer> listKnownNodeIds() {
    return knownPeers.values().stream().map(Endpoint::nodeId).distinct().toList();
  }

  final void countEvent(String name) {
    environment.metrics().counter("onelog.transport." + name).increment();
  }

  final EventLoop getLoop() {
    return environment.loop();
  }

  final VersionGate getVersionGate() {
    return versionGate;
  }

  final ProcessContext getProcess() {
    return process;
  }

  final TransportConfig getConfig() {
    return process.config();
  }

  /** Returns whether a queue may keep a buffer of {@code bytes}, and if so counts it. */
  final boolean tryKeepBufferBytes(int bytes) {
    if (keptBufferBytes + bytes > getConfig().maxQueuedBytes() / KEPT_BUFFER_DIVISOR) {
      return false;
    }
    keptBufferBytes += bytes;
    return true;
  }

  final void releaseBufferBytes(int bytes) {
    keptBufferBytes -= bytes;
  }

  private void notifyListeners(Endpoint peer, LinkEvent event) {
    List.copyOf(listeners).forEach(listener -> event.notifyListener(listener, peer));
  }

  private void reportLocalLoss(EndpointMessenger target) {
    for (LinkEvent loss : List.of(LinkEvent.DISCONNECTED, LinkEvent.BULK_DISCONNECTED)) {
      target.getLoop().execute(() -> target.notifyListeners(localEndpoint, loss));
      notifyListeners(target.localEndpoint, loss);
    }
  }

  private <M> void callHandler(
      Registration<M> registration, Endpoint sender, boolean isGateway, ByteBuffer frame) {
    M message;
    try {
      message = registration.codec().read(Frames.openMessage(frame, versionGate));
    } catch (DecodeException e) {
      LOGGER.debug("Closing the connections of node {}", sender.nodeId(), e);
      countEvent("malformed_frames");
      disconnectNode(sender.nodeId());
      return;
    }
    if (isGateway && !((GatewayMessage) message).isAllowedFromGateway(sender.nodeId())) {
      refuseMessage(sender.nodeId(), PeerPrivilege.GATEWAY, registration.type().getName());
    } else {
      registration.handler().accept(sender, message);
    }
  }

  private Endpoint trackPeer(int nodeId, int instance) {
    long key = ((long) nodeId << Integer.SIZE) | Integer.toUnsignedLong(instance);
    Endpoint peer = knownPeers.get(key);
    if (peer == null) {
      peer = new Endpoint(nodeId, instance);
      knownPeers.put(key, peer);
    }
    return peer;
  }
}
