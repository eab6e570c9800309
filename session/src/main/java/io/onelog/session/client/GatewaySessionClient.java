package io.onelog.session.client;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.session.CloseReason;
import io.onelog.session.ConnectOptions;
import io.onelog.session.SessionClient;
import io.onelog.session.SessionConfig;
import io.onelog.session.SessionHandle;
import io.onelog.session.SessionListener;
import io.onelog.session.protocol.ChannelHeartbeat;
import io.onelog.session.protocol.ClientIdPartitioner;
import io.onelog.session.protocol.ClientKeys;
import io.onelog.session.protocol.LargeDeliveryFrame;
import io.onelog.session.protocol.SessionRequest;
import io.onelog.session.protocol.ShardFrame;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import io.onelog.transport.PeerListener;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SessionClient} of one gateway. It keeps a channel to the leader of each session shard,
 * and replaces the channel when the leader changes, resets it or falls silent.
 */
public final class GatewaySessionClient implements SessionClient {
  /**
   * A backlog of readings keeps the connect window at its floor, and a device gets no command until
   * it has resumed. The floors of all gateways together leave resumes about a third of the cluster.
   */
  private static final int MIN_CONNECT_WINDOW_DIVISOR = 32;

  private final EventLoop loop;
  private final SessionConfig config;
  private final Messenger messenger;
  private final MetadataView metadataView;
  private final RequestSender sender;
  private final VersionGate versionGate;
  private final Map<Integer, ClientChannel> channels = new LinkedHashMap<>();
  private final LargePayloadCache largePayloads;
  private final Counter refusedConnects;
  private final Counter channelResets;
  private final Counter staleConnects;
  private final Counter expiredDeliveries;
  private final AdmissionWindow connectWindow = new AdmissionWindow();
  private final AdmissionWindow endWindow = new AdmissionWindow();
  private final CongestionDetector congestion = new CongestionDetector();
  private long lastConnectionId;
  private boolean reopenScheduled;

  /** Creates the client and registers it with {@code messenger} and {@code metadataView}. */
  public GatewaySessionClient(
      Environment environment,
      SessionConfig config,
      Messenger messenger,
      MetadataView metadataView) {
    this.loop = environment.loop();
    this.config = config;
    this.messenger = messenger;
    this.metadataView = metadataView;
    versionGate = environment.getVersionGate();
    sender = new RequestSender(loop, config.timeouts(), messenger);
    refusedConnects = environment.metrics().counter("onelog.session.connects.busy");
    staleConnects = environment.metrics().counter("onelog.session.connects.stale");
    expiredDeliveries =
        environment.metrics().counter("onelog.session.messages.dropped", "reason", "expired");
    channelResets = environment.metrics().counter("onelog.session.channel.resets");
    largePayloads = new LargePayloadCache(loop);
    messenger.register(LargeDeliveryFrame.class, this::handleLargeDelivery);
    messenger.register(ShardFrame.class, (_, frame) -> handleFrame(frame));
    messenger.register(ChannelHeartbeat.Reply.class, this::handleHeartbeatReply);
    messenger.addListener(
        new PeerListener() {
          @Override
          public void onDisconnected(Endpoint peer) {
            channels.values().stream()
                .filter(channel -> peer.equals(channel.getLeader()))
                .forEach(GatewaySessionClient.this::resetChannel);
          }
        });
    onMetadataChanged(metadataView.getMetadata());
    metadataView.addListener(this::onMetadataChanged);
    loop.schedulePeriodic(config.timeouts().heartbeatInterval(), this::sendHeartbeats);
  }

  /**
   * {@inheritDoc}
   *
   * <p>A connect is refused as {@link CloseReason#SERVER_BUSY} if too many are waiting, or if the
   * cluster has not created its session shards yet.
   */
  @Override
  public SessionHandle connect(ConnectOptions options, SessionListener listener) {
    StreamInfo sessionStream = metadataView.getMetadata().getSessionStream();
    ClientChannel channel = getChannel(sessionStream, options.clientId());
    SessionConnection connection =
        new SessionConnection(loop, channel, ++lastConnectionId, options, listener);
    if (sessionStream == null || !channel.addConnection(connection, listener.getArrivalNanos())) {
      refusedConnects.increment();
      loop.execute(() -> connection.close(CloseReason.SERVER_BUSY));
    }
    return connection;
  }

  @Override
  public Cancellable announceConnect(String clientId, long turnStartNanos) {
    ClientChannel channel = getChannel(metadataView.getMetadata().getSessionStream(), clientId);
    long clientKey = ClientKeys.computeClientKey(clientId);
    channel.sendRequest(new SessionRequest.AnnounceConnect(clientKey, turnStartNanos, false));
    return () ->
        channel.sendRequest(new SessionRequest.AnnounceConnect(clientKey, turnStartNanos, true));
  }

  @Override
  public Cancellable reportQueuedConnect(String clientId, long arrivalNanos) {
    return getChannel(metadataView.getMetadata().getSessionStream(), clientId)
        .getWaitingConnects()
        .addUpstreamConnect(arrivalNanos);
  }

  @Override
  public boolean flushEndReports() {
    boolean isComplete = true;
    for (ClientChannel channel : channels.values()) {
      isComplete &= channel.flushEndReports();
    }
    return isComplete;
  }

  private void onMetadataChanged(ClusterMetadata metadata) {
    // A CONNECT needs an epoch limit from before its arrival, so no channel waits for its first
    // use.
    StreamInfo sessionStream = metadata.getSessionStream();
    if (sessionStream != null) {
      int maxWindowSize =
          config.limits().computeConnectWindow(metadata.getLiveNodes(NodeRole.GATEWAY).size());
      connectWindow.setBounds(
          Math.ceilDiv(maxWindowSize, MIN_CONNECT_WINDOW_DIVISOR),
          maxWindowSize,
          sessionStream.getShardCount());
      endWindow.setBounds(1, maxWindowSize, sessionStream.getShardCount());
      IntStream.range(0, sessionStream.getShardCount()).forEach(this::getChannel);
    }
    channels.forEach(this::followLeader);
  }

  private ClientChannel getChannel(@Nullable StreamInfo sessionStream, String clientId) {
    return getChannel(
        sessionStream == null
            ? 0
            : ClientIdPartitioner.getShardIndex(clientId, sessionStream.getShardCount()));
  }

  private ClientChannel getChannel(int shardIndex) {
    ClientChannel channel = channels.get(shardIndex);
    if (channel == null) {
      channel =
          new ClientChannel(
              shardIndex,
              loop,
              config,
              connectWindow,
              endWindow,
              sender,
              versionGate,
              staleConnects,
              expiredDeliveries);
      channels.put(shardIndex, channel);
      followLeader(shardIndex, channel);
    }
    return channel;
  }

  /** Opens a channel to the current leader, unless the shard has one or has no leader. */
  private void followLeader(int shardIndex, ClientChannel channel) {
    StreamInfo sessionStream = metadataView.getMetadata().getSessionStream();
    if (sessionStream == null) {
      return;
    }
    ShardInfo shard = sessionStream.shards().get(shardIndex);
    if (!shard.hasLeader()) {
      channel.close();
    } else if (channel.getLeader() == null || channel.getLeaderEpoch() != shard.leaderEpoch()) {
      channel.open(
          ClientIdPartitioner.getShardEndpoint(messenger, shard.leaderId(), shardIndex),
          shard.leaderEpoch());
    }
  }

  private void handleFrame(ShardFrame frame) {
    for (ShardFrame.EventBatch batch : frame.batches()) {
      ClientChannel channel = channels.get(batch.shardIndex());
      if (channel != null && !channel.handleBatch(batch)) {
        resetChannel(channel);
      }
    }
  }

  private void handleLargeDelivery(Endpoint node, LargeDeliveryFrame frame) {
    ShardFrame.EventBatch batch = largePayloads.resolveBatch(node, frame);
    ClientChannel channel = channels.get(frame.batch().shardIndex());
    if (channel != null && (batch == null || !channel.handleBatch(batch))) {
      resetChannel(channel);
    }
  }

  private void resetChannel(ClientChannel channel) {
    if (channel.isOpen()) {
      channelResets.increment();
    }
    channel.close();
    if (!reopenScheduled) {
      reopenScheduled = true;
      loop.schedule(
          config.timeouts().retryDelay(),
          () -> {
            reopenScheduled = false;
            channels.forEach(this::followLeader);
          });
    }
  }

  /** Counts heartbeats and not time, so that a pause of this process resets no channel. */
  private void sendHeartbeats() {
    largePayloads.removeIdlePayloads();
    sender.setPaced(congestion.endInterval() && versionGate.isActive(ClusterVersion.V4));
    checkUnreachableLeaders();
    SessionConfig.Timeouts timeouts = config.timeouts();
    long maxUnanswered = timeouts.requestTimeout().dividedBy(timeouts.heartbeatInterval());
    Map<Endpoint, List<ClientChannel>> channelsByLeader = new LinkedHashMap<>();
    for (ClientChannel channel : channels.values()) {
      channel.checkConnectProgress();
      Endpoint leader = channel.getLeader();
      if (leader != null && channel.countHeartbeat() >= maxUnanswered) {
        resetChannel(channel);
      } else if (leader != null) {
        channel.getWaitingConnects().refreshReport();
        // An ownership epoch must follow the replay of the channel's connections.
        channel.flushBatch();
        channelsByLeader.computeIfAbsent(leader, _ -> new ArrayList<>()).add(channel);
      }
    }
    sender.sendFrames();
    channelsByLeader.forEach(this::sendHeartbeat);
  }

  /** A leader that works but does not hear this gateway lets its connections' sessions expire. */
  private void checkUnreachableLeaders() {
    StreamInfo sessionStream = metadataView.getMetadata().getSessionStream();
    if (sessionStream == null) {
      return;
    }
    boolean isUpToDate = metadataView.isUpToDate();
    for (int index = 0; index < sessionStream.getShardCount(); index++) {
      if (isUpToDate && !sessionStream.shards().get(index).hasLeader()) {
        getChannel(index).restartLeaderTimeout();
      } else {
        getChannel(index).countSilentInterval(isUpToDate);
      }
    }
  }

  private void sendHeartbeat(Endpoint leader, List<ClientChannel> leaderChannels) {
    ChannelHeartbeat heartbeat =
        ChannelHeartbeat.createEmpty(
            loop.getMonotonicNanos(), leaderChannels.size(), sender.isPaced());
    for (int index = 0; index < leaderChannels.size(); index++) {
      leaderChannels.get(index).fillHeartbeat(heartbeat, index);
    }
    messenger.send(leader, heartbeat);
  }

  private void handleHeartbeatReply(Endpoint leader, ChannelHeartbeat.Reply reply) {
    long queueNanos =
        reply.sentAtNanos() == 0
            ? 0
            : congestion.recordRoundTrip(
                leader.nodeId(), loop.getMonotonicNanos() - reply.sentAtNanos());
    for (int index = 0; index < reply.shardIndexes().length; index++) {
      ClientChannel channel = channels.get(reply.shardIndexes()[index]);
      if (channel != null) {
        channel.recordHeartbeatDelay(queueNanos);
      }
      if (channel != null
          && !channel.handleHeartbeatReply(
              reply.channelIds()[index], reply.nextSequences()[index])) {
        resetChannel(channel);
      }
    }
  }
}
