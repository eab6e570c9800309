package io.onelog.session.server;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.CommandSubmitter;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.capacity.HeapShare;
import io.onelog.metadata.capacity.StateBudget;
import io.onelog.replication.Replica;
import io.onelog.replication.ReplicaManager;
import io.onelog.replication.ShardStateMachine;
import io.onelog.session.SessionConfig;
import io.onelog.session.protocol.ChannelHeartbeat;
import io.onelog.session.protocol.CredentialRequest;
import io.onelog.session.protocol.GatewayFrame;
import io.onelog.session.server.protocol.MatchQuery;
import io.onelog.session.server.protocol.ResolvedOffsetsQuery;
import io.onelog.session.server.protocol.UnreadOffsetsQuery;
import io.onelog.session.server.routing.LogReader;
import io.onelog.session.server.routing.Router;
import io.onelog.session.server.shard.SessionAccess;
import io.onelog.session.server.shard.SessionMetrics;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.shard.connection.EventSender;
import io.onelog.session.server.shard.delivery.DeliveryWindow;
import io.onelog.session.server.shard.delivery.MessageCache;
import io.onelog.session.server.shard.leader.LeaderServices;
import io.onelog.session.server.shard.leader.SessionShard;
import io.onelog.session.server.shard.leader.ShardLeader;
import io.onelog.session.server.shard.listing.ListingQueue;
import io.onelog.session.server.shard.outbox.CommandCache;
import io.onelog.session.server.shard.outbox.EventEncoder;
import io.onelog.session.server.shard.outbox.EventServices;
import io.onelog.session.server.shard.outcome.LeaderEvents;
import io.onelog.session.server.shard.sharing.ShareTransport;
import io.onelog.session.server.source.CommitOffsetAnnouncer;
import io.onelog.session.server.source.CommitOffsetConfirmer;
import io.onelog.session.server.source.SourceService;
import io.onelog.session.server.state.SubscriptionIndex;
import io.onelog.stream.protocol.EventBatch;
import io.onelog.stream.record.Decompressor;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import io.onelog.transport.PeerListener;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * The session module on one shard loop: it creates the state machines of session shards, serves
 * gateways, and routes records.
 */
public final class SessionService {
  private final Messenger messenger;
  private final ReplicaManager replicas;
  private final SessionShardContext context;
  private final LeaderServices services;
  private final SourceService source;

  private final Map<Integer, ShardLeader> leaders = new TreeMap<>();
  private final Map<Integer, SessionShard> shards = new TreeMap<>();

  // Gauges are read from other threads.
  private final AtomicLong sessionCount = new AtomicLong();
  private final AtomicLong credentialCount = new AtomicLong();
  private final AtomicLong referenceCount = new AtomicLong();
  private final AtomicLong eventBacklogCount = new AtomicLong();

  /** Creates and starts the service, for logs whose entries may have {@code maxEntryBytes}. */
  public SessionService(
      Environment environment,
      SessionConfig config,
      Messenger messenger,
      MetadataView metadataView,
      CommandSubmitter controller,
      ReplicaManager replicas,
      SessionShardContext.FenceClientFactory fenceClients,
      Decompressor decompressor,
      int maxEntryBytes) {
    this.messenger = messenger;
    this.replicas = replicas;
    SubscriptionIndex index = new SubscriptionIndex(environment.loop().getRandom().nextLong());
    ShareTransport shareTransport =
        new ShareTransport(environment.loop(), messenger, metadataView, leaders);
    services =
        new LeaderServices(
            new EventSender(environment, messenger),
            shareTransport,
            environment.getShared(
                MessageCache.Capacity.class,
                () -> new MessageCache.Capacity(config.limits().messageCacheBytes())),
            new DeliveryWindow(environment, config.limits().nodeWindowBytes()),
            new EventServices(
                messenger,
                new CommandCache(
                    config.limits().messageCacheBytes()
                        / 4
                        / Math.max(1, messenger.getShardLoopCount())),
                new EventEncoder()),
            new ListingQueue(environment.loop()),
            controller);
    context =
        new SessionShardContext(
            environment.loop(),
            environment.getVersionGate(),
            config,
            new SessionMetrics(environment),
            metadataView,
            new SessionAccess(metadataView),
            index,
            new Router(environment, config, messenger, metadataView, controller, index),
            new LogReader(environment, config, messenger, metadataView, controller, index),
            new CommitOffsetConfirmer(environment, messenger, metadataView, replicas),
            fenceClients,
            new StateBudget(
                HeapShare.SESSIONS, StreamInfo::holdsSessions, metadataView, environment),
            new StateBudget(
                HeapShare.INBOXES, StreamInfo::holdsSessions, metadataView, environment),
            maxEntryBytes);

    source =
        new SourceService(environment, config, messenger, metadataView, replicas, decompressor);

    environment.gauges().registerSum("onelog.session.stored", sessionCount::get);
    environment.gauges().registerSum("onelog.session.credentials.stored", credentialCount::get);
    environment.gauges().registerSum("onelog.session.inbox.references", referenceCount::get);
    registerEventHandlers(environment, metadataView);
    RequestBatchQueue batches =
        new RequestBatchQueue(
            environment.loop(), config.limits().requestsPerCycle(), this::handleBatch);
    messenger.register(GatewayFrame.class, batches::addFrame);
    messenger.register(
        ChannelHeartbeat.class,
        (gateway, heartbeat) ->
            batches.addHeartbeat(gateway, heartbeat, () -> handleHeartbeat(gateway, heartbeat)));
    messenger.register(UnreadOffsetsQuery.class, this::handleQuery);
    messenger.register(CredentialRequest.class, this::handleCredentialRequest);
    messenger.addListener(
        new PeerListener() {
          @Override
          public void onDisconnected(Endpoint peer) {
            batches.removeBatches(peer);
            leaders.values().forEach(leader -> leader.onGatewayDisconnected(peer));
          }
        });
    environment.loop().schedulePeriodic(config.timeouts().tickInterval(), this::onTick);
    environment
        .loop()
        .schedulePeriodic(
            config.timeouts().heartbeatInterval(),
            new CommitOffsetAnnouncer(messenger, metadataView, replicas)::announceOffsets);
  }

  /** Creates the state machine of {@code replica}, which belongs to the session stream. */
  public ShardStateMachine createStateMachine(Replica replica) {
    SessionShard shard = new SessionShard(context, services, replica, leaders);
    shards.put(replica.getShardId().index(), shard);
    return shard;
  }

  /** Must follow the creation of the router, whose listener has to see each image first. */
  private void registerEventHandlers(Environment environment, MetadataView metadataView) {
    environment.gauges().registerSum("onelog.session.events.backlog", eventBacklogCount::get);
    metadataView.addListener(_ -> leaders.values().forEach(ShardLeader::onMetadataChanged));
    messenger.register(
        EventBatch.Reply.class,
        (_, reply) ->
            runIfLeader(
                reply.sessionShardIndex(), events -> events.getOutbox().handleReply(reply)));
    messenger.register(
        MatchQuery.class,
        (sender, query) -> {
          for (int shardIndex : query.shardIndexes()) {
            runIfLeader(shardIndex, events -> events.getResolver().handleQuery(sender, query));
          }
        });
    messenger.register(
        ResolvedOffsetsQuery.class,
        (sender, query) -> {
          for (int shardIndex : query.shardIndexes()) {
            runIfLeader(shardIndex, events -> events.getResolver().handleQuery(sender, query));
          }
        });
    messenger.register(
        ResolvedOffsetsQuery.Reply.class,
        (_, reply) ->
            runIfLeader(
                reply.senderShardIndex(), events -> events.getResolver().handleReply(reply)));
    messenger.register(
        MatchQuery.Reply.class,
        (_, reply) ->
            runIfLeader(
                reply.senderShardIndex(), events -> events.getResolver().handleReply(reply)));
  }

  private void runIfLeader(int shardIndex, Consumer<LeaderEvents> action) {
    ShardLeader leader = leaders.get(shardIndex);
    if (leader != null) {
      action.accept(leader.getEvents());
    }
  }

  private void handleBatch(Endpoint gateway, long gatewayId, GatewayFrame.RequestBatch batch) {
    ShardLeader leader = leaders.get(batch.shardIndex());
    if (leader == null) {
      services.eventSender().sendReset(gateway, batch.shardIndex(), batch.channelId());
    } else {
      leader.handleBatch(gateway, gatewayId, batch);
    }
  }

  private void handleHeartbeat(Endpoint gateway, ChannelHeartbeat heartbeat) {
    long[] nextSequences = new long[heartbeat.shardIndexes().length];
    for (int index = 0; index < nextSequences.length; index++) {
      ShardLeader leader = leaders.get(heartbeat.shardIndexes()[index]);
      nextSequences[index] =
          leader == null
              ? ChannelHeartbeat.UNKNOWN_CHANNEL
              : leader.handleHeartbeat(gateway, heartbeat, index);
    }
    services
        .eventSender()
        .sendHeartbeatReply(
            gateway,
            new ChannelHeartbeat.Reply(
                heartbeat.shardIndexes(),
                heartbeat.channelIds(),
                nextSequences,
                context.versionGate().isActive(ClusterVersion.V4) ? heartbeat.sentAtNanos() : 0));
  }

  private void handleQuery(Endpoint peer, UnreadOffsetsQuery query) {
    Consumer<UnreadOffsetsQuery.Reply> replySender = reply -> messenger.send(peer, reply);
    if (query.needsConfirmation()) {
      query.sessionShardIndexes().stream()
          .map(leaders::get)
          .filter(Objects::nonNull)
          .forEach(leader -> leader.reportUnreadOffsets(query, replySender));
      return;
    }
    for (int shardIndex : query.sessionShardIndexes()) {
      Replica replica = replicas.getReplica(new ShardId(StreamInfo.SESSION_STREAM_ID, shardIndex));
      if (replica != null && replica.getStateMachine() instanceof SessionShard shard) {
        shard.reportUnconfirmedOffsets(query, replySender);
      }
    }
  }

  private void handleCredentialRequest(Endpoint peer, CredentialRequest request) {
    ShardLeader leader = leaders.get(request.shardIndex());
    if (leader != null) {
      leader.changeCredentials(request, reply -> messenger.send(peer, reply));
    }
  }

  private void onTick() {
    shards.values().removeIf(SessionShard::isClosed);
    int nodeId = messenger.getLocalEndpoint().nodeId();
    shards.values().forEach(shard -> shard.updateCatchUpState(nodeId));
    long sessions = 0;
    long credentials = 0;
    long references = 0;
    long events = 0;
    for (ShardLeader leader : leaders.values()) {
      leader.onTick();
      sessions += leader.getSessionCount();
      credentials += leader.getCredentialCount();
      references += leader.getReferenceCount();
      events += leader.getEvents().getOutbox().getBacklogCount();
    }
    sessionCount.set(sessions);
    credentialCount.set(credentials);
    referenceCount.set(references);
    eventBacklogCount.set(events);
    context.router().onTick();
    context.logReader().onTick();
    context.offsetConfirmer().onTick();
    services.deliveryWindow().onTick();
    source.onTick();
  }
}
