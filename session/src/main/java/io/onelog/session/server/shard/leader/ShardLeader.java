package io.onelog.session.server.shard.leader;

import io.onelog.core.ShardId;
import io.onelog.core.loop.BudgetedJob;
import io.onelog.metadata.capacity.StateBudget;
import io.onelog.replication.Replica;
import io.onelog.session.CredentialChange;
import io.onelog.session.EndReason;
import io.onelog.session.protocol.ChannelHeartbeat;
import io.onelog.session.protocol.CredentialRequest;
import io.onelog.session.protocol.GatewayFrame;
import io.onelog.session.protocol.SessionRequest;
import io.onelog.session.server.protocol.UnreadOffsetsQuery;
import io.onelog.session.server.shard.GrowthWindow;
import io.onelog.session.server.shard.MemoryAdmission;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionClock;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.shard.connection.AttachRequester;
import io.onelog.session.server.shard.connection.Attachment;
import io.onelog.session.server.shard.connection.AttachmentTable;
import io.onelog.session.server.shard.connection.ConnectArbiter;
import io.onelog.session.server.shard.connection.ConnectHandler;
import io.onelog.session.server.shard.connection.CredentialHandler;
import io.onelog.session.server.shard.connection.DeferredRequests;
import io.onelog.session.server.shard.connection.DeliveryControl;
import io.onelog.session.server.shard.connection.GatewayChannel;
import io.onelog.session.server.shard.connection.OwnershipConfirmer;
import io.onelog.session.server.shard.connection.Predecessors;
import io.onelog.session.server.shard.connection.PublishDrains;
import io.onelog.session.server.shard.connection.SessionLifecycle;
import io.onelog.session.server.shard.connection.SilenceTimer;
import io.onelog.session.server.shard.connection.StreamAnnouncer;
import io.onelog.session.server.shard.connection.UsedShardManager;
import io.onelog.session.server.shard.connection.WillPublisher;
import io.onelog.session.server.shard.connection.WillReserver;
import io.onelog.session.server.shard.delivery.DeliveryGuard;
import io.onelog.session.server.shard.delivery.Dispatcher;
import io.onelog.session.server.shard.delivery.EntryReserver;
import io.onelog.session.server.shard.delivery.ExpiryResolver;
import io.onelog.session.server.shard.delivery.InboxPolicy;
import io.onelog.session.server.shard.delivery.InboxRouter;
import io.onelog.session.server.shard.delivery.MessageCache;
import io.onelog.session.server.shard.delivery.ReceiverTable;
import io.onelog.session.server.shard.delivery.StreamCursors;
import io.onelog.session.server.shard.delivery.SubscribeHandler;
import io.onelog.session.server.shard.listing.SessionLister;
import io.onelog.session.server.shard.outbox.Outbox;
import io.onelog.session.server.shard.outbox.OutcomeRecorder;
import io.onelog.session.server.shard.outbox.RoutingRecorder;
import io.onelog.session.server.shard.outcome.DeliveryParts;
import io.onelog.session.server.shard.outcome.LeaderEvents;
import io.onelog.session.server.shard.retention.ExpirySweeper;
import io.onelog.session.server.shard.retention.HoldReporter;
import io.onelog.session.server.shard.sharing.ShareGroups;
import io.onelog.session.server.shard.sharing.ShareMembers;
import io.onelog.session.server.shard.sharing.ShareTransport;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.stream.client.FenceClient;
import io.onelog.transport.Endpoint;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One term of leadership of a session shard: its channels, and the parts that serve them. */
public final class ShardLeader implements ShareTransport.Leader {
  private final SessionShardContext context;
  private final LeaderServices services;
  private final Replica replica;
  private final SessionShardState state;
  private final int leaderEpoch;
  private final OperationLog log;
  private final MessageCache cache;
  private final AttachRequester attachRequester;
  private final ReceiverTable receivers;
  private final MemoryAdmission memory;
  private final StreamCursors cursors;
  private final Dispatcher dispatcher;
  private final EntryReserver reserver;
  private final InboxRouter inboxRouter;
  private final WillPublisher wills;
  private final UsedShardManager usedShards;
  private final SessionLifecycle lifecycle;
  private final ConnectArbiter arbiter;
  private final WillReserver willReserver;
  private final PublishDrains drains;
  private final ConnectHandler connects;
  private final OwnershipConfirmer ownership;
  private final SubscribeHandler subscribes;
  private final CredentialHandler credentials;
  private final ShareMembers members;
  private final ShareGroups groups;
  private final DeferredDeletions deletions;
  private final SessionAdministration administration;
  private final SessionLister lister;
  private final ExpirySweeper sweeper;
  private final HoldReporter holds;
  private final LeaderEvents events;
  private final SilenceTimer silenceTimer;
  private final StreamAnnouncer streams;
  private final BudgetedJob deferredRequestJob;
  private final GrowthWindow growthWindow;
  private final BudgetedJob lifecycleJob;
  private final Map<Endpoint, GatewayChannel> channels = new TreeMap<>();
  private boolean closed;

  ShardLeader(
      SessionShardContext context,
      LeaderServices services,
      Replica replica,
      SessionShardState state,
      MemoryAdmission memory,
      StateBudget.Account inboxAccount) {
    this.services = services;
    this.memory = memory;
    this.context = context;
    this.replica = replica;
    this.state = state;
    leaderEpoch = replica.getLeaderEpoch();
    log = createLog(context, replica, state);
    Outbox outbox = new Outbox(context, services.events(), state, log, memory, leaderEpoch);
    OutcomeRecorder outcomes =
        new OutcomeRecorder(context, services.events().commands(), state, log, outbox);
    cache = new MessageCache(services.cacheCapacity());
    attachRequester = new AttachRequester(context, state);
    receivers = new ReceiverTable(cache, attachRequester);
    InboxPolicy policy = new InboxPolicy(context, state, inboxAccount, memory, receivers);
    cursors = new StreamCursors(context, state, log, policy);

    dispatcher = createDispatcher(policy, outcomes);
    reserver = new EntryReserver(context, state, log, cursors, receivers, dispatcher, outcomes);
    members = createShareMembers(policy);
    groups =
        new ShareGroups(
            context, services.shareTransport(), replica, state, log, cursors, policy, outcomes);
    inboxRouter = createInboxRouter(policy, new RoutingRecorder(context, log, outbox, outcomes));

    DeliveryControl deliveries = new LeaderDeliveryControl(receivers, dispatcher, members);
    AttachmentTable attachments = new AttachmentTable(deliveries, attachRequester);
    FenceClient fences =
        context.fenceClients().createFenceClient(state.getShardIndex(), leaderEpoch);
    Predecessors predecessors = new Predecessors();
    usedShards = new UsedShardManager(state, log, fences, predecessors);
    ownership = new OwnershipConfirmer(state, log);
    wills = new WillPublisher(context, state, log, fences, usedShards, predecessors);
    drains = new PublishDrains(context, state, log, predecessors, wills, usedShards);
    arbiter = new ConnectArbiter(context, state, attachments, this::admitRequest);
    willReserver = new WillReserver(context, state, log, fences, predecessors, arbiter);
    lifecycle =
        new SessionLifecycle(
            context, state, log, attachments, arbiter, wills, usedShards, deliveries);
    connects =
        new ConnectHandler(
            context,
            replica,
            state,
            memory,
            log,
            attachments,
            arbiter,
            willReserver,
            lifecycle,
            predecessors,
            drains,
            deliveries);
    credentials = new CredentialHandler(context, state, memory, log, lifecycle, connects);
    deletions =
        new DeferredDeletions(
            context, services.controller(), replica, state, log, lifecycle, connects);
    administration =
        new SessionAdministration(
            replica,
            state,
            log,
            attachments,
            receivers,
            dispatcher,
            lifecycle,
            connects,
            deletions);
    lister = new SessionLister(context.loop(), services.listings(), replica, state, log);
    subscribes =
        new SubscribeHandler(context, state, memory, log, cursors, dispatcher, reserver, members);
    sweeper = new ExpirySweeper(context, replica, state, log, cursors, outcomes);
    events =
        new LeaderEvents(
            context,
            services.events(),
            replica,
            state,
            log,
            outbox,
            outcomes,
            new DeliveryParts(cursors, dispatcher, sweeper, memory));
    holds = new HoldReporter(context, state, cursors::isPinned, sweeper::startSweeps);
    silenceTimer = new SilenceTimer(context.config().timeouts());
    streams = new StreamAnnouncer(context, replica.getShardId(), leaderEpoch, channels.values());
    deferredRequestJob = new BudgetedJob(context.loop(), this::handleDeferredRequests);
    growthWindow = new GrowthWindow(memory, log, deferredRequestJob::runSteps);
    lifecycleJob = new BudgetedJob(context.loop(), this::runLifecycleStep);
  }

  private boolean runLifecycleStep() {
    return !closed
        && replica.isWritable()
        && (lifecycle.checkNextSession() || willReserver.checkNextClient());
  }

  public LeaderEvents getEvents() {
    return events;
  }

  /** Returns the number of sessions in the shard, connected or not. */
  public int getSessionCount() {
    return state.getSessions().size();
  }

  /** Returns the number of devices in the shard that have a password or are revoked. */
  public int getCredentialCount() {
    return state.getCredentials().getSize();
  }

  /** Answers {@code request}, or ignores it if it is for another leader or cannot be written. */
  public void changeCredentials(
      CredentialRequest request, Consumer<CredentialRequest.Reply> replySender) {
    boolean isRemoval =
        request.changes().stream()
            .noneMatch(change -> change.kind() == CredentialChange.Kind.SET_PASSWORD);
    if (request.leaderEpoch() == leaderEpoch
        && (replica.isWritable() || (isRemoval && replica.isAvailableForRemovals()))) {
      credentials.handleRequest(request, replySender);
    }
  }

  /** Returns the number of references in the shard's inboxes. */
  public long getReferenceCount() {
    return state.getReferenceCount();
  }

  /** Processes the next requests of a channel, or resets it if they are not the next. */
  public void handleBatch(Endpoint gateway, long gatewayId, GatewayFrame.RequestBatch batch) {
    if (batch.sequence() == 0 && batch.leaderEpoch() == leaderEpoch) {
      closeChannel(gateway);

      GatewayChannel opened =
          new GatewayChannel(
              gateway,
              gatewayId,
              batch,
              context,
              state,
              silenceTimer,
              services.eventSender(),
              services.deliveryWindow());
      channels.put(gateway, opened);
      streams.onChannelOpened(opened);
      drains.onChannelOpened(opened);
      attachRequester.onChannelOpened(opened);
      lifecycle.onChannelOpened(opened);
    }
    GatewayChannel channel = channels.get(gateway);
    if (channel == null || channel.getChannelId() != batch.channelId()) {
      services.eventSender().sendReset(gateway, batch.shardIndex(), batch.channelId());
    } else if (channel.acceptBatch(batch)) {

      batch.requests().forEach(request -> admitRequest(channel, request));
      dispatcher.resumeChannel(channel);
    } else {
      closeChannel(gateway);
    }
  }

  /** Handles element {@code index} of {@code heartbeat}, and returns its element of the reply. */
  public long handleHeartbeat(Endpoint gateway, ChannelHeartbeat heartbeat, int index) {
    GatewayChannel channel = channels.get(gateway);
    if (channel == null || channel.getChannelId() != heartbeat.channelIds()[index]) {
      return ChannelHeartbeat.UNKNOWN_CHANNEL;
    }
    if (!channel.acceptHeartbeat(heartbeat.nextSequences()[index], heartbeat.sentAtNanos())) {
      closeChannel(gateway);
      return ChannelHeartbeat.UNKNOWN_CHANNEL;
    }
    channel.setPaced(heartbeat.isPaced());
    if (heartbeat.ownershipEpochs()[index] < state.getLastConnectionEpoch()) {
      ownership.addRequest(channel);
    }
    // The end of the node window's congestion widens a channel's window without any batch.
    dispatcher.resumeChannel(channel);
    return channel.getNextSendSequence();
  }

  /** Closes the channel to {@code gateway}, and stops waiting for its pending publishes. */
  public void onGatewayDisconnected(Endpoint gateway) {
    GatewayChannel channel = channels.get(gateway);
    if (channel != null) {
      closeChannel(gateway);
      drains.completeDrains(channel.getGatewayId());
    }
  }

  /** Closes the channel to {@code gateway}, if any, and starts its connections' grace period. */
  private void closeChannel(Endpoint gateway) {
    GatewayChannel channel = channels.remove(gateway);
    if (channel != null) {
      channel.close();
      receivers.onChannelClosed(channel);
      attachRequester.onChannelClosed(channel);
      lifecycle.startGracePeriod(channel);
    }
  }

  /** Answers {@code query}, unless leadership cannot be confirmed or the log cannot commit. */
  public void reportUnreadOffsets(
      UnreadOffsetsQuery query, Consumer<UnreadOffsetsQuery.Reply> replySender) {
    replica.confirmLeadership(
        confirmed -> {
          if (confirmed && !closed) {
            cursors.checkpointAllStreams();
            holds.reportHolds(query, reply -> log.runAfterCommit(() -> replySender.accept(reply)));
          }
        });
  }

  public void onMetadataChanged() {
    streams.announceChanges();
    events.applySettings();
  }

  /** Runs the timers. */
  public void onTick() {
    silenceTimer
        .countTick(channels.values())
        .forEach(channel -> closeChannel(channel.getGateway()));
    deletions.applyDeletions();
    drains.onTick(silenceTimer);
    streams.announceChanges();
    arbiter.onTick();
    lifecycle.onTick(replica.isWritable());
    if (replica.isWritable()) {
      lifecycleJob.runSteps();
      reserver.onTick();
      cursors.onTick();
      dispatcher.resumeRefills();
      members.onTick();
      groups.onTick();
      if (memory.tryResumeRouting()) {
        context.router().restartPolls(inboxRouter);
      }
    }
    events.onTick();
    ownership.answerRequests(replica.isWritable());
    log.onTick();
  }

  SessionLister getLister() {
    return lister;
  }

  SessionAdministration getAdministration() {
    return administration;
  }

  @Override
  public ShareMembers getShareMembers() {
    return members;
  }

  @Override
  public ShareGroups getShareGroups() {
    return groups;
  }

  /** Starts the term, whose log begins with {@code firstOperations}. */
  void start(List<SessionOperation> firstOperations) {
    events.start();
    firstOperations.forEach(log::appendOperation);
    LossRecorder.recordLoss(context.metadataView().getMetadata(), replica, state, log);
    cursors.reconcileStreams();
    context.router().addTarget(state.getShardIndex(), inboxRouter);
    events.applySettings();
    usedShards.closeEndedSessions();
    wills.publishDueWills();
    attachRequester.requestAttachments(state.listSessionsWithUnreadMessages());
  }

  void flush() {
    log.flush();
  }

  void onCommit() {
    log.runCommittedWaiters();
  }

  void onWritable() {
    context.router().restartPolls(inboxRouter);
    channels.values().forEach(dispatcher::resumeChannel);
    deferredRequestJob.runSteps();
  }

  void close() {
    closed = true;
    log.close();
    lister.releaseIndex();
    sweeper.close();
    events.close();
    channels.values().forEach(GatewayChannel::close);
    context.router().removeTarget(state.getShardIndex());
    cache.close();
    members.close();
    groups.close();
    cursors.close();
    wills.close();
    usedShards.close();
  }

  /** Handles one request of each channel, and returns false if it can handle none. */
  private boolean handleDeferredRequests() {
    boolean handled = false;
    for (GatewayChannel channel : channels.values()) {
      DeferredRequests deferred = channel.getDeferredRequests();
      if (!closed && !deferred.isEmpty() && replica.isWritable() && growthWindow.isOpen()) {
        deferred.handleOldestRequest(channel, request -> handleRequest(channel, request));
        handled = true;
      }
    }
    return handled;
  }

  private void evictConnection(Session session) {
    connects.endConnection(session, EndReason.ACCESS_CHANGED);
  }

  private void reportToGroups(Session session) {
    members.requestReports(session);
  }

  private void admitRequest(GatewayChannel channel, SessionRequest request) {
    DeferredRequests deferred = channel.getDeferredRequests();
    if (DeferredRequests.isDeferrable(request)
        && (deferred.hasPredecessor(request) || !replica.isWritable() || !growthWindow.isOpen())) {
      // A conflict is reported at once, while the gateway may still raise the epoch limit.
      if (!(request instanceof SessionRequest.Connect connect)
          || arbiter.admitConnect(channel, connect)) {
        deferred.addRequest(request);
      }
      return;
    }
    if (request instanceof SessionRequest.Disconnect) {
      deferred.removeRequest(request.connectionId());
    }
    handleRequest(channel, request);
  }

  private void handleRequest(GatewayChannel channel, SessionRequest request) {
    switch (request) {
      case SessionRequest.Connect connect -> {
        deletions.applyDeletions();
        connects.handleConnect(channel, connect);
      }
      case SessionRequest.AnnounceConnect announcement ->
          arbiter.handleAnnouncement(channel, announcement);
      case SessionRequest.ReportWaitingConnects report ->
          lifecycle.onConnectsWaiting(channel, report);
      case SessionRequest.Attach attach -> connects.handleAttach(channel, attach);
      case SessionRequest.Disconnect disconnect -> connects.handleDisconnect(channel, disconnect);
      case SessionRequest.Drain drain -> drains.handleReport(channel, drain);
      case SessionRequest.ContinueIdle idle -> attachRequester.handleContinueIdle(channel, idle);
      case SessionRequest.ConfirmOwnership _ -> ownership.addRequest(channel);
      default -> {
        // Without an attachment the connection has lost its session, and is about to be told.
        Attachment attachment = channel.findAttachment(request.connectionId());
        if (attachment != null) {
          handleSessionRequest(attachment, request);
        }
      }
    }
  }

  private void handleSessionRequest(Attachment attachment, SessionRequest request) {
    switch (request) {
      case SessionRequest.CountExpiredDelivery _ ->
          dispatcher.countExpiredEntry(attachment.session);
      case SessionRequest.Complete complete ->
          dispatcher.handleComplete(receivers.getReceiver(attachment), complete.sequence());
      case SessionRequest.MarkReceived received ->
          dispatcher.handleReceived(receivers.getReceiver(attachment), received.sequence());
      case SessionRequest.ConfirmPacketIds confirm ->
          dispatcher.handlePacketIdConfirmation(
              receivers.getReceiver(attachment), confirm.endSequence());
      case SessionRequest.ReportFailure report ->
          dispatcher.handleFailure(receivers.getReceiver(attachment), report.failure());
      case SessionRequest.SetWritable change ->
          dispatcher.setWritable(receivers.getReceiver(attachment), change.writable());
      case SessionRequest.Subscribe subscribe ->
          subscribes.handleSubscribe(receivers.getReceiver(attachment), subscribe);
      case SessionRequest.Unsubscribe unsubscribe ->
          subscribes.handleUnsubscribe(receivers.getReceiver(attachment), unsubscribe);
      case SessionRequest.AwaitPredecessors _ -> connects.handleAwaitPredecessors(attachment);
      case SessionRequest.AllowTakeover allow -> {
        lifecycle.recordSentEntries(attachment.session, allow.position());
        arbiter.handleTakeoverAnswer(attachment, true);
      }
      case SessionRequest.DelayTakeover _ -> arbiter.handleTakeoverAnswer(attachment, false);
      case SessionRequest.ReopenShards _ -> usedShards.reopenShards(attachment.session);
      case SessionRequest.UseShard use -> handleUseShard(attachment, use.shard());
      default -> throw new IllegalArgumentException("request=" + request + " needs no attachment");
    }
  }

  private void handleUseShard(Attachment attachment, ShardId shard) {
    if (memory.admitUsedShard(attachment.session, shard)) {
      usedShards.handleUseShard(attachment, shard);
    } else {
      connects.endConnection(attachment.session, EndReason.MEMORY_LIMIT);
    }
  }

  private Dispatcher createDispatcher(InboxPolicy policy, OutcomeRecorder outcomes) {
    return new Dispatcher(
        context,
        services.deliveryWindow(),
        receivers,
        replica,
        log,
        cache,
        state,
        cursors,
        policy,
        this::reportToGroups,
        new DeliveryGuard(context, state, this::evictConnection),
        new ExpiryResolver(context.logReader(), state.getDefaultExpiries(), log),
        outcomes);
  }

  private InboxRouter createInboxRouter(InboxPolicy policy, RoutingRecorder recorder) {
    return new InboxRouter(
        context,
        replica,
        state,
        log,
        cursors,
        policy,
        memory,
        receivers,
        dispatcher,
        reserver,
        groups::onRouted,
        recorder);
  }

  private ShareMembers createShareMembers(InboxPolicy policy) {
    return new ShareMembers(
        context,
        services.shareTransport(),
        state,
        log,
        receivers,
        policy,
        dispatcher::dispatchAfterCommit,
        this::evictConnection,
        leaderEpoch);
  }

  private static OperationLog createLog(
      SessionShardContext context, Replica replica, SessionShardState state) {
    SessionClock clock =
        new SessionClock(
            context.loop().getClock(),
            state.getEndedConnections(),
            context.config().timeouts().tickInterval(),
            replica.isWritable());
    return new OperationLog(
        context.loop(),
        replica,
        state,
        clock,
        context.router().getSessionShardCount(),
        context.maxEntryBytes());
  }
}
