package io.onelog.stream.client;

import static io.onelog.core.codec.ClusterVersion.V4;
import static io.onelog.core.codec.ClusterVersion.V5;

import io.onelog.core.Environment;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.stream.protocol.PhaseProbe;
import io.onelog.stream.protocol.RelayConfig;
import io.onelog.stream.protocol.RelayProbe;
import io.onelog.stream.protocol.RelayRequest;
import io.onelog.stream.protocol.WriteFrameBatcher;
import io.onelog.stream.protocol.WriteFrameBatcher.Frame;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a gateway loop writes through a relay, chooses that relay, and detects its
 * failure. See journal/2820-write-relay.md.
 */
final class RelayClient {
  private static final long WINDOW_NANOS = Duration.ofMillis(500).toNanos();

  /** Outlasts the time that the controller needs to declare a frozen node dead. */
  private static final long EXCLUSION_NANOS = Duration.ofSeconds(3).toNanos();

  /** A gateway leaves its relay only once it exceeds the byte rate by this factor. */
  private static final int RATE_HYSTERESIS = 2;

  /** The same for the other limits. After a failure, devices send their backlogs without a gap. */
  private static final int HYSTERESIS = 8;

  /** Congestion delays a probe as it does a commit, and must not cause resends. */
  private static final int ROUND_TRIPS_PER_SILENCE = 2;

  /** A gateway without a round of sends in such an interval has no packets to share. */
  private static final Duration IDLE_CHECK_INTERVAL = Duration.ofSeconds(1);

  private static final long NEVER = Long.MAX_VALUE;

  private final EventLoop loop;
  private final VersionGate versionGate;
  private final RelayConfig config;
  private final Messenger messenger;
  private final MetadataView view;
  private final BatchingDelays delays;
  private final InFlightLimit inFlightLimit;
  private final SendSchedule sendSchedule;
  private final WriteFrameBatcher frames;
  private final Consumer<Frame> failureListener;
  private final int nodeId;
  private final RelaySelector selector = new RelaySelector();
  private final Map<Integer, Long> exclusionEndsByNodeId = new HashMap<>();

  private @Nullable Frame relayFrame;
  private boolean isChoiceStale = true;
  private boolean isSparse;
  private int sharedRelayId = Messenger.NO_RELAY;
  private boolean hasSentSinceIdleCheck;
  private boolean isIdleCheckScheduled;

  private long windowStartNanos;
  private long windowRoundCount;
  private long windowBatchCount;
  private long windowBytes;

  /** When the first request after the relay's last response was sent. */
  private long unansweredSinceNanos = NEVER;

  private @Nullable Cancellable probeTimeout;

  /** {@code failureListener} gets the frame of a relay whose requests must be resent. */
  RelayClient(
      Environment environment,
      RelayConfig config,
      Messenger messenger,
      MetadataView view,
      BatchingDelays delays,
      InFlightLimit inFlightLimit,
      SendSchedule sendSchedule,
      int frameBytes,
      Consumer<Frame> failureListener) {
    this.loop = environment.loop();
    this.versionGate = environment.getVersionGate();
    this.config = config;
    this.messenger = messenger;
    this.view = view;
    this.delays = delays;
    this.inFlightLimit = inFlightLimit;
    this.sendSchedule = sendSchedule;
    this.failureListener = failureListener;
    nodeId = messenger.getLocalEndpoint().nodeId();
    frames = new WriteFrameBatcher(messenger, this::createRequest, frameBytes);
  }

  /** Returns the relay's frame if the batches for {@code leaderId} belong there, or null. */
  @Nullable Frame findPreferredFrame(int leaderId) {
    if (!isReachable(leaderId)) {
      return findBypassFrame(leaderId);
    }
    return isSparse ? findFrame() : null;
  }

  /** Returns the frame of a relay that avoids the link to {@code leaderId}, or null. */
  @Nullable Frame findBypassFrame(int leaderId) {
    if (leaderId == nodeId) {
      return null;
    }
    Frame frame = findFrame();
    if (frame != null && frame.getPeer().nodeId() == leaderId) {
      markExcluded(leaderId);
      return findFrame();
    }
    return frame;
  }

  /** Returns whether the gateway meets the limits of {@link RelayConfig}. */
  boolean isSparse() {
    return isSparse;
  }

  boolean isReachable(int peerId) {
    return peerId == nodeId || (messenger.isConnected(peerId) && !messenger.isSilent(peerId));
  }

  /** Counts a shard batch on either path. */
  void countBatch(int sizeBytes) {
    windowBatchCount++;
    windowBytes += sizeBytes;
  }

  @Since(V4)
  WireWriter startAddressedBatch(Frame frame, int leaderId) {
    versionGate.requireActive(V4, "a relay");
    return frame.startItem().writeUnsignedVarint(leaderId);
  }

  /** Returns how long a relay may delay a round trip on purpose: once in each direction. */
  long getMaxDelayNanos() {
    return isSparse && relayFrame != null ? 2 * config.maxResultDelay().toNanos() : 0;
  }

  /** Aligns the sends with the relay, unless they go directly or cannot wait for its period. */
  void alignSends(long maxIntervalNanos) {
    long maxPeriodNanos =
        isSparse && relayFrame != null
            ? Math.min(maxIntervalNanos, delays.getFlushDelayNanos() / RelayRequest.STAGE_COUNT)
            : 0;
    sendSchedule.updateAlignment(
        config.minPeriod().toNanos(), maxPeriodNanos, inFlightLimit.getMeanRoundTripNanos());
  }

  /** Ends a round of sends. */
  void sendFrames(long nowNanos) {
    frames.sendAll();
    probePhase();
    windowRoundCount++;
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      isSparse = meetsLimits(nowNanos - windowStartNanos, isSparse);
      windowStartNanos = nowNanos;
      windowRoundCount = 0;
      windowBatchCount = 0;
      windowBytes = 0;
      isChoiceStale |= relayFrame == null || !exclusionEndsByNodeId.isEmpty();
      probeNextSite();
    }
    hasSentSinceIdleCheck = true;
    shareRelay();
  }

  /** Lets session frames share the packets to and from a relay that carries all writes. */
  private void shareRelay() {
    int relayId =
        hasSentSinceIdleCheck && isSparse && relayFrame != null
            ? relayFrame.getPeer().nodeId()
            : Messenger.NO_RELAY;
    if (relayId != sharedRelayId) {
      sharedRelayId = relayId;
      messenger.setRelayId(relayId);
    }
    if (relayId != Messenger.NO_RELAY && !isIdleCheckScheduled) {
      isIdleCheckScheduled = true;
      loop.schedule(IDLE_CHECK_INTERVAL, this::checkIdleness);
    }
  }

  private void checkIdleness() {
    isIdleCheckScheduled = false;
    shareRelay();
    hasSentSinceIdleCheck = false;
  }

  @Since(V5)
  private void probePhase() {
    if (isSparse && relayFrame != null && versionGate.isActive(V5)) {
      PhaseProbe probe = sendSchedule.createProbeIfDue();
      if (probe != null) {
        messenger.send(relayFrame.getPeer(), probe);
      }
    }
  }

  private void probeNextSite() {
    NodeInfo node =
        isSparse && relayFrame != null ? selector.selectProbedNode(view.getMetadata()) : null;
    if (node != null && isReachable(node.id())) {
      sendProbe(Endpoint.ofRelay(node.id()));
    }
  }

  private void sendProbe(Endpoint relay) {
    messenger.send(relay, new RelayProbe(loop.getMonotonicNanos()));
  }

  void onProbeReturned(Endpoint relay, RelayProbe probe) {
    onResponse(relay);
    long nowNanos = loop.getMonotonicNanos();
    NodeInfo node = view.getMetadata().getNode(relay.nodeId());
    // The probe of an earlier process may have a time from another boot of the host.
    if (node != null && probe.sentAtNanos() <= nowNanos) {
      isChoiceStale |= selector.recordRoundTrip(node, nowNanos - probe.sentAtNanos(), nowNanos);
    }
  }

  void onResponse(Endpoint relay) {
    if (relayFrame != null && relayFrame.getPeer().equals(relay)) {
      stopWaiting();
    }
  }

  /** Call it when the metadata or a link has changed. */
  void invalidateChoice() {
    isChoiceStale = true;
  }

  /** Stops using {@code relay}, which has not answered or whose connection has broken. */
  void excludeRelay(Endpoint relay) {
    markExcluded(relay.nodeId());
    onResponse(relay);
    failureListener.accept(frames.getFrame(relay));
  }

  private void markExcluded(int relayId) {
    exclusionEndsByNodeId.put(relayId, loop.getMonotonicNanos() + EXCLUSION_NANOS);
    isChoiceStale = true;
  }

  /** A storage node's own gateway shares its segments with replication, and gains nothing. */
  private boolean meetsLimits(long elapsedNanos, boolean hasMetThem) {
    ClusterMetadata metadata = view.getMetadata();
    NodeInfo node = metadata.getNode(nodeId);
    if (node == null || node.hasRole(NodeRole.STORAGE)) {
      return false;
    }
    double maxBytes =
        elapsedNanos
            / 1e9
            * config.maxBytesPerSecondPerNode()
            * metadata.getLiveNodes(NodeRole.STORAGE).size();
    int tolerance = hasMetThem ? HYSTERESIS : 1;
    return windowBytes < maxBytes * (hasMetThem ? RATE_HYSTERESIS : 1)
        && windowBatchCount * tolerance >= windowRoundCount * config.minBatchesPerRound()
        && delays.getMeanGapNanos() * tolerance >= config.minPublishGap().toNanos();
  }

  private @Nullable Frame findFrame() {
    if (isChoiceStale) {
      isChoiceStale = false;
      chooseRelay();
    }
    return relayFrame;
  }

  /** Leaders refuse the relayed batches of a gateway that the controller has declared dead. */
  private void chooseRelay() {
    long nowNanos = loop.getMonotonicNanos();
    exclusionEndsByNodeId.values().removeIf(endNanos -> endNanos <= nowNanos);
    ClusterMetadata metadata = view.getMetadata();
    NodeInfo node = metadata.getNode(nodeId);
    NodeInfo choice =
        node == null || !node.alive() || !versionGate.isActive(V4)
            ? null
            : selector.selectRelay(
                metadata, node, id -> isReachable(id) && !exclusionEndsByNodeId.containsKey(id));
    Frame previous = relayFrame;
    // The batches of this round for the previous relay must not count as requests to the next.
    frames.sendAll();
    relayFrame = choice == null ? null : frames.getFrame(Endpoint.ofRelay(choice.id()));
    if (previous == null || previous.equals(relayFrame)) {
      return;
    }
    stopWaiting();
    int previousId = previous.getPeer().nodeId();
    if (!metadata.isAlive(previousId) || !isReachable(previousId)) {
      loop.execute(() -> failureListener.accept(previous));
    }
  }

  /** Results may be late because of their leaders, so only an unanswered probe is a failure. */
  private RelayRequest createRequest(ByteBuffer addressedBatches) {
    long nowNanos = loop.getCycleNanos();
    unansweredSinceNanos = Math.min(unansweredSinceNanos, nowNanos);
    long silenceNanos =
        Math.max(
            config.silenceTimeout().toNanos(),
            ROUND_TRIPS_PER_SILENCE * inFlightLimit.getMeanRoundTripNanos());
    if (probeTimeout == null
        && relayFrame != null
        && nowNanos - unansweredSinceNanos >= silenceNanos / 2) {
      Endpoint relay = relayFrame.getPeer();
      sendProbe(relay);
      probeTimeout = loop.schedule(Duration.ofNanos(silenceNanos / 2), () -> excludeRelay(relay));
    }
    long periodNanos = sendSchedule.getPeriodNanos();
    return new RelayRequest(
        addressedBatches,
        periodNanos == 0 ? delays.getFlushDelayNanos() : RelayRequest.STAGE_COUNT * periodNanos);
  }

  private void stopWaiting() {
    unansweredSinceNanos = NEVER;
    if (probeTimeout != null) {
      probeTimeout.cancel();
      probeTimeout = null;
    }
  }
}
