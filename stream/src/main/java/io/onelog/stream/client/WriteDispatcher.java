package io.onelog.stream.client;

import static io.onelog.core.Invariants.checkInvariant;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.Stage;
import io.onelog.core.StageSampler;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.loop.CoalescingTimer;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.NodeRole;
import io.onelog.stream.protocol.ChannelId;
import io.onelog.stream.protocol.ShardBatchResult;
import io.onelog.stream.protocol.WriteFrameBatcher;
import io.onelog.stream.protocol.WriteRequest;
import io.onelog.stream.protocol.WriteResponse;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import io.onelog.transport.PeerListener;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Connects all writers of one endpoint to the network. It sends one frame per storage node per
 * batch interval, routes results to their channels, and runs one timer while any channel is active.
 */
public final class WriteDispatcher {
  final StageSampler sendStage;
  final StageSampler roundTripStage;

  private final EventLoop loop;
  private final MeterRegistry metrics;
  private final PublishConfig config;
  private final MetadataView view;
  private final Messenger messenger;
  private final int nodeId;
  private final boolean isGateway;
  private final WriteFrameBatcher frames;
  private final CoalescingTimer sendTimer;
  private final Long2ObjectHashMap<Writer> writers = new Long2ObjectHashMap<>();
  private final ArrayDeque<Channel> sendQueue = new ArrayDeque<>();
  private final Writer publishWriter;
  private final PublishClient publishClient;
  private final Function<Writer, PublishClient> publishClientFactory;
  private final Counter deletedStreamOperations;
  private long inFlightShareBytes;
  private boolean isProgressCheckScheduled;

  /** An endpoint may have only one dispatcher per boot, because its sequences start at 0. */
  public WriteDispatcher(
      Environment environment, PublishConfig config, Messenger messenger, MetadataView view) {
    this.loop = environment.loop();
    this.metrics = environment.metrics();
    this.config = config;
    this.view = view;
    this.messenger = messenger;
    sendStage = new StageSampler(environment, Stage.PUBLISH_SEND);
    roundTripStage = new StageSampler(environment, Stage.PUBLISH_ROUND_TRIP);
    Endpoint endpoint = messenger.getLocalEndpoint();
    nodeId = endpoint.nodeId();
    isGateway = endpoint.isGateway();
    frames = new WriteFrameBatcher(messenger, WriteRequest::new, config.frameBytes());
    sendTimer = new CoalescingTimer(loop, config.batchInterval(), this::sendQueuedChannels);
    long incarnation = view.getMetadata().getIncarnation(nodeId);
    publishWriter = new Writer(this, ChannelId.getEndpointWriterId(endpoint), incarnation);
    writers.put(publishWriter.getId(), publishWriter);
    publishClientFactory = writer -> new BufferedPublishClient(environment, config, view, writer);
    publishClient = publishClientFactory.apply(publishWriter);
    deletedStreamOperations = metrics.counter("onelog.stream.client.dropped.stream.deleted");
    Gauge.builder("onelog.stream.client.buffered.bytes", publishWriter, Writer::getBufferedBytes)
        .tag("thread", Integer.toString(endpoint.instance()))
        .register(metrics);
    adaptToClusterSize(view.getMetadata());
    view.addListener(this::onMetadataChanged);
    messenger.register(WriteResponse.class, (_, response) -> onResponse(response));
    messenger.addListener(
        new PeerListener() {
          @Override
          public void onDisconnected(Endpoint peer) {
            copyChannels().forEach(channel -> channel.onDisconnected(peer));
          }
        });
  }

  public PublishClient getPublishClient() {
    return publishClient;
  }

  /** Returns the client of a new leader epoch of a session shard, and cancels the previous one. */
  public FenceClient createFenceClient(int sessionShardIndex, int leaderEpoch) {
    long writerId = ChannelId.getSessionShardWriterId(sessionShardIndex);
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

  Endpoint getShardEndpoint(int leaderId, ShardId shard) {
    return messenger.getShardEndpoint(leaderId, shard);
  }

  PublishConfig getConfig() {
    return config;
  }

  /** Returns this endpoint's share of {@link PublishConfig#inFlightBytesPerNode} on all nodes. */
  long getInFlightShareBytes() {
    return inFlightShareBytes;
  }

  void enqueueForSend(Channel channel) {
    sendQueue.add(channel);
    sendTimer.request();
  }

  WireWriter startShardBatch(Endpoint leader) {
    return frames.startItem(leader);
  }

  void countResend(ResendReason reason) {
    String tag = reason.name().toLowerCase(Locale.ROOT);
    metrics.counter("onelog.stream.client.resends", "reason", tag).increment();
  }

  void countDeletedStreamOperation() {
    deletedStreamOperations.increment();
  }

  private void sendQueuedChannels() {
    ClusterMetadata metadata = view.getMetadata();
    long nowNanos = loop.getMonotonicNanos();
    // Channels that a listener enqueues meanwhile wait for the next run.
    for (int count = sendQueue.size(); count > 0; count--) {
      sendQueue.remove().send(metadata, nowNanos);
    }
    frames.sendAll();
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
    for (Channel channel : copyChannels()) {
      if (channel.checkProgress(nowNanos)) {
        scheduleProgressCheck();
      }
    }
  }

  private void adaptToClusterSize(ClusterMetadata metadata) {
    long storageCount = Math.max(1, metadata.getLiveNodes(NodeRole.STORAGE).size());
    int gatewayCount = Math.max(1, metadata.getLiveNodes(NodeRole.GATEWAY).size());
    inFlightShareBytes = config.getInFlightBytesPerNode(gatewayCount) * storageCount / gatewayCount;
    if (isGateway) {
      sendTimer.setMinInterval(config.getGatewayBatchInterval(gatewayCount));
    }
  }

  private void onMetadataChanged(ClusterMetadata metadata) {
    adaptToClusterSize(metadata);
    publishWriter.initializeEpoch(metadata.getIncarnation(nodeId));
    copyChannels().forEach(channel -> channel.onMetadataChanged(metadata));
  }

  private void onResponse(WriteResponse response) {
    WireReader input = new WireReader(response.results());
    while (input.hasRemaining()) {
      ShardBatchResult result = ShardBatchResult.read(input);
      ChannelId id = result.channel();
      Writer writer = writers.get(id.writerId());
      boolean isCurrent = writer != null && writer.getEpoch() == id.writerEpoch();
      Channel channel = isCurrent ? writer.findChannel(id.shard()) : null;
      if (channel != null) {
        switch (result) {
          case ShardBatchResult.Committed committed -> channel.onCommitted(committed);
          case ShardBatchResult.Refused refused -> channel.onRefused(refused.attempt());
        }
      }
    }
  }

  private List<Channel> copyChannels() {
    List<Channel> channels = new ArrayList<>();
    writers.values().forEach(writer -> channels.addAll(writer.copyChannels()));
    return channels;
  }
}
