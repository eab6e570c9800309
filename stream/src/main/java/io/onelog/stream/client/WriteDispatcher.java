package io.onelog.stream.client;

import static io.onelog.core.Invariants.checkInvariant;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.Stage;
import io.onelog.core.StageSampler;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.codec.WireReader;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.NodeRole;
import io.onelog.stream.protocol.ChannelHeader;
import io.onelog.stream.protocol.PhaseProbe;
import io.onelog.stream.protocol.RelayConfig;
import io.onelog.stream.protocol.RelayProbe;
import io.onelog.stream.protocol.RelayResponse;
import io.onelog.stream.protocol.ShardBatchResult;
import io.onelog.stream.protocol.WriteFrameBatcher;
import io.onelog.stream.protocol.WriteRequest;
import io.onelog.stream.protocol.WriteResponse;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import io.onelog.transport.PeerListener;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Connects all writers of one endpoint to the network. It sends one frame per leading endpoint per
 * batch interval, routes results to their channels, and runs one timer while any channel is active.
 */
public final class WriteDispatcher {
  final VersionGate versionGate;
  final StageSampler sendStage;
  final StageSampler roundTripStage;
  final InFlightLimit inFlightLimit = new InFlightLimit();
  private final BatchingDelays delays = new BatchingDelays();
  private final ShardBatchResult result = new ShardBatchResult();

  private final EventLoop loop;
  private final MeterRegistry metrics;
  private final PublishConfig config;
  private final MetadataView view;
  private final Messenger messenger;
  private final int nodeId;

  private final WriteFrameBatcher frames;
  private final SendSchedule sendSchedule;
  private final Long2ObjectHashMap<Writer> writers = new Long2ObjectHashMap<>();
  private final ArrayDeque<Channel> sendQueue = new ArrayDeque<>();
  private final Writer publishWriter;
  private final PublishClient publishClient;
  private final Function<Writer, BufferedPublishClient> publishClientFactory;
  private final Counter deletedStreamOperations;

  private final List<PublishListener> prefetchedListeners = new ArrayList<>();
  private @Nullable RelayClient relay;
  private boolean isProgressCheckScheduled;
  private long accessVersion;
  private Runnable beforeSendHook = () -> {};

  @SuppressWarnings("UnusedVariable") // Keeps the loads of prefetchListeners.
  private int prefetchSum;

  /**
   * Creates the dispatcher of a gateway, which may write through a relay. It has no fence clients.
   */
  public WriteDispatcher(
      Environment environment,
      PublishConfig config,
      RelayConfig relayConfig,
      Messenger messenger,
      MetadataView view) {
    this(environment, config, messenger, view);
    RelayClient client =
        new RelayClient(
            environment,
            relayConfig,
            messenger,
            view,
            delays,
            inFlightLimit,
            sendSchedule,
            config.frameBytes(),
            frame -> copyChannels().forEach(channel -> channel.onRelayFailed(frame)));
    relay = client;
    messenger.register(RelayProbe.class, client::onProbeReturned);
    messenger.register(PhaseProbe.Reply.class, (_, reply) -> sendSchedule.recordReply(reply));
    messenger.register(
        RelayResponse.class,
        (sender, response) -> {
          client.onResponse(sender);
          onResults(response.results());
          for (int leaderId : response.failedLeaderIds()) {
            copyChannels().forEach(channel -> channel.onRelayDisconnected(sender, leaderId));
          }
        });
  }

  /** An endpoint may have only one dispatcher per boot, because its sequences start at 0. */
  public WriteDispatcher(
      Environment environment, PublishConfig config, Messenger messenger, MetadataView view) {
    this.loop = environment.loop();
    versionGate = environment.getVersionGate();
    this.metrics = environment.metrics();
    this.config = config;
    this.view = view;
    this.messenger = messenger;
    sendStage = new StageSampler(environment, Stage.PUBLISH_SEND);
    roundTripStage = new StageSampler(environment, Stage.PUBLISH_ROUND_TRIP);
    Endpoint endpoint = messenger.getLocalEndpoint();
    nodeId = endpoint.nodeId();

    frames =
        new WriteFrameBatcher(
            messenger,
            items -> new WriteRequest(items, delays.getFlushDelayNanos()),
            config.frameBytes());
    sendSchedule = new SendSchedule(loop, this::sendQueuedChannels);
    long incarnation = view.getMetadata().getIncarnation(nodeId);
    publishWriter = new Writer(this, ChannelHeader.getEndpointWriterId(endpoint), incarnation);
    writers.put(publishWriter.getId(), publishWriter);
    publishClientFactory =
        writer -> new BufferedPublishClient(environment, config, view, writer, delays);
    publishClient = publishClientFactory.apply(publishWriter);
    deletedStreamOperations = metrics.counter("onelog.stream.client.dropped.stream.deleted");
    environment
        .gauges()
        .registerSum("onelog.stream.client.buffered.bytes", publishWriter::getBufferedBytes);
    adaptToClusterSize(view.getMetadata());
    view.addListener(this::onMetadataChanged);
    messenger.register(WriteResponse.class, (_, response) -> onResults(response.results()));
    messenger.addListener(
        new PeerListener() {
          @Override
          public void onConnected(Endpoint peer) {
            if (relay != null) {
              relay.invalidateChoice();
            }
          }

          @Override
          public void onDisconnected(Endpoint peer) {
            if (relay != null && peer.isRelay()) {
              relay.excludeRelay(peer);
              return;
            }
            inFlightLimit.forgetRoundTrip(peer.nodeId());
            copyChannels().forEach(channel -> channel.onDisconnected(peer));
          }
        });
  }

  public PublishClient getPublishClient() {
    return publishClient;
  }

  /** Runs {@code hook} before each round of sends. It may call {@link #cancelPublishes}. */
  public void setBeforeSendHook(Runnable hook) {
    beforeSendHook = hook;
  }

  /**
   * Cancels the buffered publishes of {@link #getPublishClient}. Those that their shard has not
   * executed yet end with {@link PublishOutcome#OWNERSHIP_EXPIRED} once it is reachable.
   */
  public void cancelPublishes() {
    publishWriter.copyChannels().forEach(Channel::cancelPublishes);
  }

  /** Returns whether a publish from before the last change of users or rules has no outcome yet. */
  public boolean hasPublishesUnderOlderAccess() {
    return publishWriter.copyChannels().stream().anyMatch(Channel::hasPublishesUnderOlderAccess);
  }

  /** Returns the client of a new leader epoch of a session shard, and cancels the previous one. */
  public FenceClient createFenceClient(int sessionShardIndex, int leaderEpoch) {
    long writerId = ChannelHeader.getSessionShardWriterId(sessionShardIndex);
    Writer writer = new Writer(this, writerId, leaderEpoch);
    Writer previous = writers.put(writerId, writer);
    if (previous != null) {
      checkInvariant(
          leaderEpoch > previous.getEpoch(),
          "leaderEpoch=%d does not exceed previousEpoch=%d, sessionShardIndex=%s",
          leaderEpoch,
          previous.getEpoch(),
          sessionShardIndex);
      previous.cancel();
    }
    return new BufferedFenceClient(writer, publishClientFactory.apply(writer));
  }

  EventLoop getLoop() {
    return loop;
  }

  ChannelPath createPath(int leaderId, ShardId shard) {
    return new ChannelPath(frames.getFrame(messenger.getShardEndpoint(leaderId, shard)), relay);
  }

  PublishConfig getConfig() {
    return config;
  }

  void enqueueForSend(Channel channel) {
    sendQueue.add(channel);
    sendSchedule.requestSend();
  }

  void countResend(ResendReason reason) {
    String tag = reason.name().toLowerCase(Locale.ROOT);
    metrics.counter("onelog.stream.client.resends", "reason", tag).increment();
  }

  void countDeletedStreamOperation() {
    deletedStreamOperations.increment();
  }

  private void sendQueuedChannels() {
    beforeSendHook.run();
    ClusterMetadata metadata = view.getMetadata();
    long nowNanos = loop.getCycleNanos();
    // Channels that a listener enqueues meanwhile wait for the next run.
    for (int count = sendQueue.size(); count > 0; count--) {
      sendQueue.remove().send(metadata, nowNanos);
    }
    frames.sendAll();
    long maxIntervalNanos = config.maxBatchInterval().toNanos();
    if (relay != null) {
      relay.sendFrames(nowNanos);
      inFlightLimit.setBatchingDelay(relay.getMaxDelayNanos());
      inFlightLimit.setSparse(relay.isSparse());
      inFlightLimit.recordSubmissions(publishWriter.getSubmittedBytes(), nowNanos);
      relay.alignSends(maxIntervalNanos);
    }
    // A storm makes the polls frequent, but a relay forwards only once per round.
    sendSchedule.setMinInterval(
        relay != null && relay.isSparse()
            ? Math.min(maxIntervalNanos, delays.getFlushDelayNanos())
            : delays.getSendIntervalNanos(maxIntervalNanos));
    scheduleProgressCheck();
  }

  private void scheduleProgressCheck() {
    if (!isProgressCheckScheduled) {
      isProgressCheckScheduled = true;
      loop.schedule(config.resendTimeout().dividedBy(2), this::checkProgress);
    }
  }

  private void checkProgress() {
    isProgressCheckScheduled = false;
    long nowNanos = loop.getMonotonicNanos();
    for (Writer writer : writers.values()) {
      boolean isActive = false;
      for (Channel channel : writer.copyChannels()) {
        isActive |= channel.checkProgress(nowNanos);
      }
      if (isActive) {
        scheduleProgressCheck();
      } else {
        writer.shrinkIfEmpty();
      }
    }
  }

  private void adaptToClusterSize(ClusterMetadata metadata) {
    long storageCount = Math.max(1, metadata.getLiveNodes(NodeRole.STORAGE).size());
    int gatewayCount = Math.max(1, metadata.getLiveNodes(NodeRole.GATEWAY).size());
    inFlightLimit.setBounds(
        config.minInFlightBytesPerNode() * storageCount / gatewayCount,
        config.inFlightBytesPerNode() * storageCount / gatewayCount);
  }

  private void onMetadataChanged(ClusterMetadata metadata) {
    adaptToClusterSize(metadata);
    if (relay != null) {
      relay.invalidateChoice();
    }
    if (accessVersion != metadata.getAccessControl().version()) {
      accessVersion = metadata.getAccessControl().version();
      publishWriter.copyChannels().forEach(Channel::onAccessChanged);
    }
    publishWriter.initializeEpoch(metadata.getIncarnation(nodeId));
    writers.values().forEach(writer -> writer.rerouter.applyMetadata(metadata));
    copyChannels().forEach(channel -> channel.onMetadataChanged(metadata));
  }

  /** Leaves the position of {@code results}. */
  private void prefetchListeners(WireReader results) {
    int startPosition = results.getBuffer().position();
    while (results.hasRemaining()) {
      result.read(results);
      Channel channel = findChannel(result);
      if (channel != null && result.isCommitted()) {
        channel.collectListeners(result.getEndSequence(), prefetchedListeners);
      }
    }
    results.getBuffer().position(startPosition);
    int sum = 0;
    for (int index = 0; index < prefetchedListeners.size(); index++) {
      sum += prefetchedListeners.get(index).prefetchState();
    }
    prefetchSum = sum;
    prefetchedListeners.clear();
  }

  private void onResults(ByteBuffer results) {
    WireReader input = new WireReader(results);
    prefetchListeners(input);
    long nowNanos = loop.getCycleNanos();
    while (input.hasRemaining()) {
      result.read(input);
      Channel channel = findChannel(result);
      if (channel != null && result.isCommitted()) {
        channel.onCommitted(result, nowNanos);
      } else if (channel != null) {
        channel.onRefused(result);
      }
    }
  }

  private @Nullable Channel findChannel(ChannelHeader header) {
    long writerId = header.getWriterId();
    Writer writer = writerId == publishWriter.getId() ? publishWriter : writers.get(writerId);
    return writer != null && writer.getEpoch() == header.getWriterEpoch()
        ? writer.findChannel(header.getStreamId(), header.getShardIndex())
        : null;
  }

  private List<Channel> copyChannels() {
    List<Channel> channels = new ArrayList<>();
    writers.values().forEach(writer -> channels.addAll(writer.copyChannels()));
    return channels;
  }
}
