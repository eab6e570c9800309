package io.onelog.session.server.shard.connection;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.loop.EventLoop;
import io.onelog.session.protocol.ChannelHeartbeat;
import io.onelog.session.protocol.GatewayFrame;
import io.onelog.session.protocol.MessageSizes;
import io.onelog.session.protocol.SessionEvent;
import io.onelog.session.protocol.SessionFrameBatcher;
import io.onelog.session.protocol.ShardFrame;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.transport.Endpoint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A leader's end of the channel to one gateway. See {@link GatewayFrame}. */
public final class GatewayChannel {
  /** The bound on the delivery bytes of all of a node's channels. */
  public interface NodeWindow {
    boolean isCongested();

    void addInFlightBytes(long deltaBytes);
  }

  private final EventLoop loop;
  private final VersionGate versionGate;
  private final Endpoint gateway;
  private final long gatewayId;
  private final int shardIndex;
  private final long channelId;
  private final long openedAtNanos;
  private final int windowBytes;
  private final EventSender sender;
  private final NodeWindow nodeWindow;
  private final SessionShardState state;
  private final SilenceTimer silenceTimer;
  private final Long2ObjectHashMap<Attachment> attachmentsByConnectionId =
      new Long2ObjectHashMap<>();
  private final SequencedSet<Attachment> waitingForWindow = new LinkedHashSet<>();
  private final SequencedSet<Attachment> queueReaders = new LinkedHashSet<>();
  private final DeferredRequests deferredRequests = new DeferredRequests();
  private final GatewayClock clock = new GatewayClock();

  private long nextReceiveSequence;
  private long nextSendSequence;
  private long sentBytes;
  private long receivedBytes;
  private long bytesInNodeWindow;
  private long contactTick;
  private long contactNanos;
  private long reportedConnectionEpoch;
  private long closedAtNanos;
  private boolean closed;
  private boolean isPaced;

  /** Null while no batch is due. */
  private @Nullable List<SessionEvent> events;

  private long eventBytes;

  public GatewayChannel(
      Endpoint gateway,
      long gatewayId,
      GatewayFrame.RequestBatch first,
      SessionShardContext context,
      SessionShardState state,
      SilenceTimer silenceTimer,
      EventSender sender,
      NodeWindow nodeWindow) {
    this.loop = context.loop();
    this.versionGate = context.versionGate();
    this.gateway = gateway;
    this.gatewayId = gatewayId;
    this.shardIndex = first.shardIndex();
    this.channelId = first.channelId();
    this.openedAtNanos = loop.getMonotonicNanos();
    this.windowBytes = context.config().limits().channelWindowBytes();
    this.sender = sender;
    this.nodeWindow = nodeWindow;
    this.silenceTimer = silenceTimer;
    contactTick = silenceTimer.getCurrentTick();
    this.state = state;
    sender.onChannelOpened(gateway);
  }

  public Endpoint getGateway() {
    return gateway;
  }

  public long getGatewayId() {
    return gatewayId;
  }

  public long getChannelId() {
    return channelId;
  }

  public long getNextSendSequence() {
    return nextSendSequence;
  }

  public DeferredRequests getDeferredRequests() {
    return deferredRequests;
  }

  public GatewayClock getClock() {
    return clock;
  }

  boolean isOpen() {
    return !closed;
  }

  /** Takes the header of {@code batch}, and returns false if it is out of sequence. */
  public boolean acceptBatch(GatewayFrame.RequestBatch batch) {
    if (batch.sequence() != nextReceiveSequence++) {
      return false;
    }
    recordContact(batch.sentAtNanos());
    receivedBytes = batch.receivedBytes();
    updateNodeWindow();
    if (batch.sequence() == 0) {
      startBatch();
    }
    return true;
  }

  /** See {@link ChannelHeartbeat#isPaced}. */
  public void setPaced(boolean isPaced) {
    this.isPaced = isPaced;
  }

  /** Takes a heartbeat, and returns false if it shows that a batch was lost. */
  public boolean acceptHeartbeat(long nextSequence, long sentAtNanos) {
    if (nextSequence != nextReceiveSequence) {
      return false;
    }
    recordContact(sentAtNanos);
    if (reportedConnectionEpoch != state.getNextConnectionEpoch()) {
      startBatch();
    }
    return true;
  }

  /** Returns the {@link SilenceTimer}'s tick at the latest batch or heartbeat. */
  long getContactTick() {
    return contactTick;
  }

  /** Returns the gateway's monotonic time at the send of its latest batch or heartbeat. */
  public long getContactNanos() {
    return contactNanos;
  }

  long getOpenedAtNanos() {
    return openedAtNanos;
  }

  /** Requires a closed channel. */
  long getClosedAtNanos() {
    return closedAtNanos;
  }

  /** Ends the channel and tells the gateway. Its attachments become inactive. */
  public void close() {
    closed = true;
    closedAtNanos = loop.getMonotonicNanos();
    updateNodeWindow();
    events = null;
    waitingForWindow.clear();
    queueReaders.clear();
    sender.sendReset(gateway, shardIndex, channelId);
  }

  public @Nullable Attachment findAttachment(long connectionId) {
    return attachmentsByConnectionId.get(connectionId);
  }

  public Collection<Attachment> getAttachments() {
    return attachmentsByConnectionId.values();
  }

  void addAttachment(Attachment attachment) {
    attachmentsByConnectionId.put(attachment.connectionId, attachment);
  }

  void removeAttachment(Attachment attachment) {
    attachmentsByConnectionId.remove(attachment.connectionId);
    waitingForWindow.remove(attachment);
    queueReaders.remove(attachment);
  }

  /** Returns whether another delivery, of any size, may be sent. */
  public boolean hasWindow() {
    // A small message then waits for this gateway, and not behind the large ones of all gateways.
    return nodeWindow.isCongested()
        ? hasWindowForQueuedRecords()
        : sentBytes - receivedBytes < windowBytes;
  }

  /** Returns whether so little is unconfirmed that a command would not wait behind a broadcast. */
  public boolean hasWindowForQueuedRecords() {
    return sentBytes - receivedBytes < 2 * ShardFrame.computeWindowStep(windowBytes);
  }

  /**
   * Returns the connections that wait for a turn of the {@code QueueReader}, which changes the set.
   */
  public SequencedSet<Attachment> getQueueReaders() {
    return queueReaders;
  }

  public void addQueueReader(Attachment attachment) {
    if (attachment.isActive()) {
      queueReaders.add(attachment);
    }
  }

  /** Returns whether a delivery of {@code sizeBytes} needs no room in the {@link NodeWindow}. */
  public boolean fitsInReserve(long sizeBytes) {
    return sentBytes - receivedBytes + sizeBytes <= getReserveBytes();
  }

  /** It exceeds what a gateway may leave unconfirmed, and what a broadcast may have in flight. */
  private long getReserveBytes() {
    return 3 * ShardFrame.computeWindowStep(windowBytes);
  }

  private void updateNodeWindow() {
    long excessBytes = closed ? 0 : Math.max(0, sentBytes - receivedBytes - getReserveBytes());
    nodeWindow.addInFlightBytes(excessBytes - bytesInNodeWindow);
    bytesInNodeWindow = excessBytes;
  }

  public void awaitWindow(Attachment attachment) {
    if (attachment.isActive()) {
      waitingForWindow.add(attachment);
    }
  }

  public boolean hasWaitingAttachments() {
    return !waitingForWindow.isEmpty();
  }

  /** Returns the attachment that has waited longest, if there is one and the window has room. */
  public @Nullable Attachment pollWaitingAttachment() {
    return waitingForWindow.isEmpty() || !hasWindow() ? null : waitingForWindow.removeFirst();
  }

  public void sendDelivery(SessionEvent.Deliver deliver) {
    byte[] payload = deliver.delivery().message().payload();
    boolean isLarge = payload.length >= windowBytes;
    if (isLarge) {
      flushBatch();
    }
    int sizeBytes = MessageSizes.estimateBytes(deliver.delivery().message());
    sentBytes += sizeBytes;
    updateNodeWindow();
    if (!isLarge) {
      eventBytes += sizeBytes;
      sendEvent(deliver);
    } else if (!closed) {
      sender.sendLargeBatch(gateway, createBatch(List.of(deliver)), payload);
    }
  }

  /** See {@link SessionEvent.ConnectHeld}. */
  void reportHeldConnect(long connectionId, boolean awaitsStream) {
    if (versionGate.isActive(ClusterVersion.V4)) {
      sendEvent(new SessionEvent.ConnectHeld(connectionId, awaitsStream));
    }
  }

  /** Queues {@code event}, unless the channel is closed. */
  public void sendEvent(SessionEvent event) {
    if (closed) {
      return;
    }
    List<SessionEvent> batch = startBatch();
    batch.add(event);
    if (isPaced && batch.size() == ChannelHeartbeat.MAX_PACED_BATCH_SIZE) {
      sender.scheduleFlush(this);
    }
    eventBytes += MessageSizes.OVERHEAD_BYTES;
    if (eventBytes >= SessionFrameBatcher.TARGET_FRAME_BYTES) {
      flushBatch();
    }
  }

  void flushBatch() {
    if (events != null) {
      sender.sendBatch(gateway, createBatch(events), eventBytes);
      events = null;
      eventBytes = 0;
    }
  }

  private void recordContact(long sentAtNanos) {
    contactTick = silenceTimer.getCurrentTick();
    contactNanos = sentAtNanos;
    clock.recordSample(sentAtNanos, loop.getMonotonicNanos());
  }

  private ShardFrame.EventBatch createBatch(List<SessionEvent> batchEvents) {
    reportedConnectionEpoch = state.getNextConnectionEpoch();
    return new ShardFrame.EventBatch(
        shardIndex, channelId, nextSendSequence++, sentBytes, reportedConnectionEpoch, batchEvents);
  }

  private List<SessionEvent> startBatch() {
    if (events == null) {
      events = new ArrayList<>();
      if (isPaced) {
        sender.schedulePacedFlush(this);
      } else {
        sender.scheduleFlush(this);
      }
    }
    return events;
  }
}
