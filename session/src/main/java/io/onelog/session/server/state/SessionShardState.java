package io.onelog.session.server.state;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.core.ShardId;
import io.onelog.core.codec.WireWriter;
import io.onelog.replication.SlicedTask;
import io.onelog.session.Subscription;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of one session shard and its cursors in the streams that they subscribe to, as of
 * the end of the log. The leader, followers and recovery all change it through {@link #apply}.
 */
public final class SessionShardState {
  private final int shardIndex;
  private final SubscriptionIndex index;
  private final SessionTable sessions;
  private final SortedMap<Integer, long[]> cursorsByStreamId = new TreeMap<>();
  private final SortedMap<Long, EndedSession> endedSessions = new TreeMap<>();
  private final EndedConnections endedConnections = new EndedConnections(this);
  private final SessionStateIndex stateIndex;
  private final ShareState shares = new ShareState(this);
  private final CredentialTable credentials = new CredentialTable();
  private final DefaultExpiries defaultExpiries = new DefaultExpiries();
  private final WillReservationTable willReservations = new WillReservationTable();
  private final EntryReservationTable entryReservations = new EntryReservationTable();
  private final EventState events = new EventState();
  private final FilterQueues queues;
  final StateSize size = new StateSize();

  private long lastConnectionEpoch;
  private long referenceCount;
  private int snapshotNumber;
  private SessionOperation.@Nullable SetTakeoverBounds takeoverBounds;
  private @Nullable SessionEncoder encoder;
  private @Nullable ClientIdIndex clientIdIndex;

  /** Creates an empty shard that keeps its subscriptions in the loop's {@code index}. */
  public SessionShardState(int shardIndex, SubscriptionIndex index) {
    this.shardIndex = shardIndex;
    this.index = index;
    sessions = new SessionTable(index.getHashSeed());
    stateIndex = new SessionStateIndex(sessions);
    queues = new FilterQueues(this, index);
    index.addShard(this);
  }

  public int getShardIndex() {
    return shardIndex;
  }

  /** Returns the epoch that the next {@link SessionOperation.Connect} must carry. */
  public long getNextConnectionEpoch() {
    return SessionIds.getNextId(lastConnectionEpoch, shardIndex);
  }

  /** Returns the session of {@code clientId}, if there is one. */
  public @Nullable Session findSession(String clientId) {
    return sessions.findSession(clientId);
  }

  /** Returns the session with {@code sessionId}, unless it has ended. */
  public @Nullable Session findSession(long sessionId) {
    return sessions.findSession(sessionId);
  }

  public CredentialTable getCredentials() {
    return credentials;
  }

  public DefaultExpiries getDefaultExpiries() {
    return defaultExpiries;
  }

  public WillReservationTable getWillReservations() {
    return willReservations;
  }

  public EntryReservationTable getEntryReservations() {
    return entryReservations;
  }

  public EventState getEvents() {
    return events;
  }

  public ShareState getShares() {
    return shares;
  }

  public SessionStateIndex getStateIndex() {
    return stateIndex;
  }

  public EndedConnections getEndedConnections() {
    return endedConnections;
  }

  public SessionOperation.@Nullable SetTakeoverBounds getTakeoverBounds() {
    return takeoverBounds;
  }

  public FilterQueues getQueues() {
    return queues;
  }

  /** Returns a new list of the sessions that have inbox entries or backlog cursors. */
  public List<Session> listSessionsWithUnreadMessages() {
    return sessions.listSessionsWithUnreadMessages();
  }

  /** Returns whether some session has its own cursor in the stream. */
  public boolean hasBacklogCursors(int streamId) {
    return size.hasCursors(streamId);
  }

  /** Returns a view, which may be iterated while sessions are added and removed. */
  public Collection<Session> getSessions() {
    return sessions;
  }

  /** Returns the index, which every new and ended session updates until it is dropped. */
  public ClientIdIndex getOrCreateClientIdIndex() {
    if (clientIdIndex == null) {
      clientIdIndex = new ClientIdIndex(getSessions(), clientId -> findSession(clientId) != null);
    }
    return clientIdIndex;
  }

  public void dropClientIdIndex() {
    clientIdIndex = null;
  }

  public int getBacklogCursorCount() {
    return size.getCursorCount();
  }

  /** Returns the estimated heap of everything except inboxes and queues. */
  public long getSizeBytes() {
    return size.getTotalBytes()
        + credentials.getSizeBytes()
        + willReservations.getSizeBytes()
        + (long) endedSessions.size() * StateSize.USED_SHARD_BYTES;
  }

  void addBytes(long deltaBytes) {
    size.addBytes(deltaBytes);
  }

  /** Returns the number of entries in all inboxes. */
  public long getReferenceCount() {
    return referenceCount;
  }

  /** Returns, by stream id, the next offset to route in each shard. Callers do not modify them. */
  public SortedMap<Integer, long[]> getCursors() {
    return Collections.unmodifiableSortedMap(cursorsByStreamId);
  }

  /** Returns the ended sessions whose used shards have yet to be closed, by session id. */
  public SortedMap<Long, EndedSession> getEndedSessions() {
    return Collections.unmodifiableSortedMap(endedSessions);
  }

  /** Applies {@code operation}, which must be valid in the current state. */
  public void apply(SessionOperation operation) {
    switch (operation) {
      case SessionOperation.Route route -> applyRoute(route);
      case SessionOperation.ReserveEntry reserve -> entryReservations.reserveEntry(reserve, this);
      case SessionOperation.DeferOutcome defer -> entryReservations.deferOutcome(defer);
      case SessionOperation.EndReservation end ->
          entryReservations.removeReservation(end.source(), end.offset());
      case SessionOperation.Enqueue enqueue -> {
        getStreamCursors(enqueue.source())[enqueue.source().index()] = enqueue.offset() + 1;
        queues.applyEnqueue(enqueue);
      }
      case SessionOperation.Dequeue dequeue -> queues.applyDequeue(dequeue);
      case SessionOperation.CompactQueue compact -> queues.applyCompact(compact);
      case SessionOperation.ReleaseQueued release -> queues.applyRelease(release);
      case SessionOperation.CompleteDelivery complete ->
          completeEntry(getSession(complete.sessionId()), complete.sequence());
      case SessionOperation.MarkReceived received ->
          getSession(received.sessionId()).getInbox().markReceived(received.sequence());
      case SessionOperation.Refill refill -> applyRefill(refill);
      case SessionOperation.RefillFilters refill -> refillFilters(refill);
      case SessionOperation.BypassQueues bypass -> queues.applyBypass(bypass);
      case SessionOperation.SkipUsedPacketIds skip ->
          getSession(skip.sessionId()).getInbox().skipUsedPacketIds();
      case SessionOperation.StartRetainedScan start -> startRetainedScan(start);
      case SessionOperation.RefillRetained refill -> refillRetained(refill);
      case SessionOperation.ChangeEvents change -> events.apply(change.change());
      case SessionOperation.Share share -> shares.apply(share.change());
      case SessionOperation.Connect connect -> applyConnect(connect);
      case SessionOperation.EndConnection end -> endConnection(end);
      case SessionOperation.StartTimers start ->
          endedConnections.changeTimers(
              getDisconnectedSession(start.sessionId()), each -> each.startTimers(start.next()));
      case SessionOperation.SetExpiry set ->
          endedConnections.changeTimers(
              getSession(set.sessionId()), each -> each.setExpirySeconds(set.expirySeconds()));
      case SessionOperation.AdvanceClock advance ->
          endedConnections.advanceClock(advance.clockMs());
      case SessionOperation.StartDrain start -> endedConnections.addDrain(start.drain());
      case SessionOperation.CompleteDrain complete ->
          endedConnections.removeDrain(complete.connectionEpoch());
      case SessionOperation.RecordFinalPosition position -> recordFinalPosition(position);
      case SessionOperation.MarkSent sent ->
          updateInbox(sent.sessionId(), inbox -> inbox.markSent(sent.sequences()));
      case SessionOperation.CountExpiredEntry count ->
          getSession(count.sessionId()).getInbox().countExpiredEntry();
      case SessionOperation.SetDefaultExpiry set -> defaultExpiries.applyChange(set, this);
      case SessionOperation.EndSession end -> endSession(getDisconnectedSession(end.sessionId()));
      case SessionOperation.TriggerWill trigger ->
          endedConnections.triggerWill(getSession(trigger.sessionId()));
      case SessionOperation.MarkWill mark -> endedConnections.markWill(mark);
      case SessionOperation.CompleteWill complete -> completeWill(complete);
      case SessionOperation.Subscribe subscribe ->
          subscribe(getSession(subscribe.sessionId()), subscribe.subscription());
      case SessionOperation.ReplaceSubscription replace ->
          replaceSubscription(getSession(replace.sessionId()), replace.subscription());
      case SessionOperation.Unsubscribe unsubscribe ->
          unsubscribe(getSession(unsubscribe.sessionId()), unsubscribe.filter());
      case SessionOperation.RecordUnsubscribe answer ->
          getSession(answer.sessionId()).setLastUnsubscribe(answer);
      case SessionOperation.UseShard use ->
          getSession(use.sessionId()).addUsedShard(use.shard(), use.open());
      case SessionOperation.CompleteClose complete -> endedSessions.remove(complete.sessionId());
      case SessionOperation.SetCursors set ->
          cursorsByStreamId.put(set.streamId(), set.offsets().clone());
      case SessionOperation.PutCredential put -> credentials.putEntry(put.entry());
      case SessionOperation.DiscardWill discard -> discardWill(getSession(discard.sessionId()));
      case SessionOperation.PutWillReservation put ->
          willReservations.putReservation(put.reservation());
      case SessionOperation.RemoveWillReservation remove ->
          willReservations.removeReservation(remove.clientId(), remove.reservationId());
      case SessionOperation.SetTakeoverBounds bounds -> takeoverBounds = bounds;
      case SessionOperation.Barrier _ -> {}
      case SessionOperation.SkipEpoch _ -> consumeId(getNextConnectionEpoch());
      case SessionOperation.SkipIds skip -> consumeId(skip.lastId());
      case SessionOperation.LimitRestoredConnections _ ->
          sessions.forEach(
              each ->
                  prepareChange(each).limitLatestConnection(each.getLatestConnectionEndSequence()));
      case SessionOperation.InvalidatePacketIds _ ->
          sessions.forEach(each -> prepareChange(each).invalidatePacketIds());
      case SessionOperation.ConfirmPacketIds confirm ->
          getSession(confirm.sessionId()).confirmPacketIds(confirm.endSequence());
      case SessionOperation.DropBacklog drop ->
          dropBacklog(getSession(drop.sessionId()), drop.streamId());
      case SessionOperation.DropCursors drop -> cursorsByStreamId.remove(drop.streamId());
    }
  }

  private void recordFinalPosition(SessionOperation.RecordFinalPosition position) {
    Session session = getSession(position.sessionId());
    session.limitLatestConnection(position.endSequence());
    if (!session.isConnected()) {
      shares.returnLeases(session, session.getStartedSequence());
    }
  }

  private void discardWill(Session session) {
    session.clearWill();
    stateIndex.updateSession(session);
    willReservations.markClientChanged(session.getClientId());
  }

  /**
   * Begins to take the shard's subscriptions out of the loop's index. The state is unusable
   * afterwards.
   */
  public void close() {
    index.removeShard(this);
  }

  public long getLastConnectionEpoch() {
    return lastConnectionEpoch;
  }

  void restoreHeader(SessionShardSnapshot.Header header) {
    lastConnectionEpoch = header.lastConnectionEpoch();
    takeoverBounds = header.takeoverBounds();
    endedConnections.advanceClock(header.clockMs());
    header.drains().forEach(endedConnections::addDrain);
    header.entryReservations().forEach(entryReservations::addReservation);
    header.cursors().forEach(this::apply);
    queues.restoreNextSequence(header.nextQueueSequence());
    defaultExpiries.restoreImage(header.defaultExpiries());
    shares.restoreImage(header.shares());
    events.restoreImage(header.events());
    credentials.restoreImage(header.credentials());
    header.dueWills().forEach(endedConnections::addDueWill);
    header.endedSessions().forEach(ended -> endedSessions.put(ended.sessionId(), ended));
  }

  /** Returns a task that appends the sessions to {@code writer}, as they are during this call. */
  SlicedTask beginEncodingSessions(WireWriter writer) {
    SessionEncoder started = new SessionEncoder(sessions.iterator(), ++snapshotNumber, writer);
    encoder = started;
    return sliceBytes -> {
      boolean isComplete = started.encodeSlice(sliceBytes);
      encoder = isComplete ? null : started;
      return isComplete;
    };
  }

  /** Must precede every change of {@code session}, so that a snapshot in progress excludes it. */
  private Session prepareChange(Session session) {
    if (encoder != null) {
      encoder.encodeSession(session);
    }
    return session;
  }

  void addSession(Session session) {
    session.snapshotNumber = snapshotNumber;
    session.shardSize = size;
    size.countSession(session, 1);
    endedConnections.countSession(session, 1);
    sessions.addSession(session);
    stateIndex.updateSession(session);
    if (clientIdIndex != null) {
      clientIdIndex.addClientId(session.getClientId());
    }
    session.getSubscriptions().forEach(queues::addSubscription);
    trackUnreadMessages(session, 0);
  }

  /** Takes an id that no session or connection has. */
  void consumeId(long id) {
    lastConnectionEpoch = id;
  }

  void addEntry(Session session, InboxEntry entry) {
    int previousCount = session.getInbox().getReferenceCount();
    session.getInbox().addEntry(entry);
    trackUnreadMessages(session, previousCount);
  }

  void putBacklogCursor(Session session, BacklogCursor cursor) {
    session.putBacklogCursor(cursor);
    trackUnreadMessages(session, session.getInbox().getReferenceCount());
  }

  boolean hasCursor(ShardId source) {
    return cursorsByStreamId.containsKey(source.streamId());
  }

  public long getCursor(ShardId source) {
    return getStreamCursors(source)[source.index()];
  }

  void completeEntry(Session session, long sequence) {
    int previousCount = session.getInbox().getReferenceCount();
    session.getInbox().completeEntry(sequence);
    trackUnreadMessages(session, previousCount);
  }

  private void applyConnect(SessionOperation.Connect connect) {
    Session session = findSession(connect.sessionId());
    if (session == null) {
      session = new Session(connect.clientId(), connect.sessionId());
      addSession(session);
    } else {
      checkDisconnected(session);
    }
    // The will reserve passes to the new connection.
    endedConnections.countSession(session, -1);
    stateIndex.removeSession(session);
    prepareChange(session).connect(connect);
    stateIndex.updateSession(session);
    willReservations.markClientChanged(session.getClientId());
    session.getSubscriptions().forEach(queues::updateSubscription);
    lastConnectionEpoch = connect.connectionEpoch();
  }

  private void endConnection(SessionOperation.EndConnection end) {
    Session session = getSession(end.sessionId());
    checkInvariant(
        session.isConnected(), "connectionEpoch=%d has ended twice", session.getConnectionEpoch());
    shares.returnLeases(session, Math.max(session.getStartedSequence(), end.startedSequence()));
    int previousCount = session.getInbox().getReferenceCount();
    session.endConnection(end);
    stateIndex.updateSession(session);
    willReservations.markClientChanged(session.getClientId());
    endedConnections.countSession(session, 1);
    session.getSubscriptions().forEach(queues::updateSubscription);
    trackUnreadMessages(session, previousCount);
  }

  private Session getDisconnectedSession(long sessionId) {
    Session session = getSession(sessionId);
    checkDisconnected(session);
    return session;
  }

  private static void checkDisconnected(Session session) {
    checkInvariant(
        !session.isConnected() || session.isShareGroup(),
        "connectionEpoch=%d has no logged end",
        session.getConnectionEpoch());
  }

  void updateInbox(long sessionId, Consumer<Inbox> change) {
    Session session = getSession(sessionId);
    int previousCount = session.getInbox().getReferenceCount();
    change.accept(session.getInbox());
    trackUnreadMessages(session, previousCount);
  }

  private void endSession(Session session) {
    willReservations.markClientChanged(session.getClientId());
    shares.endMemberships(session);
    endedConnections.countSession(session, -1);
    size.countSession(session, -1);
    session.shardSize = null;
    stateIndex.removeSession(session);
    sessions.removeSession(session);
    if (clientIdIndex != null) {
      clientIdIndex.removeClientId(session.getClientId());
    }
    referenceCount -= session.getInbox().getReferenceCount();
    session.getSubscriptions().forEach(queues::removeSubscription);
    List<ShardId> usedShards = session.getUsedShards();
    if (!usedShards.isEmpty()) {
      endedSessions.put(
          session.getSessionId(), new EndedSession(session.getSessionId(), usedShards));
    }
  }

  private void completeWill(SessionOperation.CompleteWill complete) {
    endedConnections.removeDueWill(complete.connectionEpoch());
    long willId = SessionIds.getWillId(complete.connectionEpoch());
    endedSessions.put(willId, new EndedSession(willId, complete.openedShards()));
  }

  private void startRetainedScan(SessionOperation.StartRetainedScan start) {
    Session session = getSession(start.sessionId());
    session.setRetainedCallNumber(start.callNumber());
    ActiveSubscription subscription = getSubscription(session, start.filter());
    for (ShardId source : start.sources()) {
      long offset = getCursor(source);
      int shardCount = start.resolveShardCount(getStreamCursors(source).length);
      BacklogCursor cursor =
          Objects.requireNonNullElse(
              session.findBacklogCursor(source), BacklogCursor.of(source, offset));
      session.updateBacklogCursor(
          cursor,
          base ->
              base.withScan(new RetainedScan(subscription.getFilter(), "", offset, shardCount)));
    }
    trackUnreadMessages(session, session.getInbox().getReferenceCount());
  }

  private void refillRetained(SessionOperation.RefillRetained refill) {
    Session session = getSession(refill.sessionId());
    BacklogCursor cursor = Objects.requireNonNull(session.findBacklogCursor(refill.source()));
    session.updateBacklogCursor(cursor, base -> base.withScanProgress(refill.afterTopic()));
    refill.entries().forEach(entry -> addEntry(session, entry));
  }

  private void subscribe(Session session, Subscription options) {
    ActiveSubscription existing = session.findSubscription(options.filter());
    if (existing != null) {
      existing.setOptions(options);
      queues.updateSubscription(existing);
      return;
    }
    queues.addCursorsInQueuedSources(session);
    queues.addSubscription(session.addSubscription(options));
    for (BacklogCursor cursor : List.copyOf(session.getBacklog())) {
      long startOffset = getCursor(cursor.source());
      session.updateBacklogCursor(
          cursor, base -> base.withStartOffset(options.filter(), startOffset));
    }
  }

  private static ActiveSubscription getSubscription(Session session, String filter) {
    return Objects.requireNonNull(session.findSubscription(filter));
  }

  private void replaceSubscription(Session session, Subscription options) {
    ActiveSubscription existing = getSubscription(session, options.filter());
    FilterQueue queue = existing.findUnreadQueue();
    SortedMap<ShardId, Long> endOffsets = new TreeMap<>();
    session
        .getBacklog()
        .forEach(cursor -> endOffsets.put(cursor.source(), getCursor(cursor.source())));
    if (queue != null) {
      // Queued records may become a range, which the session reads through a cursor.
      queue.getSources().stream()
          .filter(this::hasCursor)
          .forEach(source -> endOffsets.put(source, getCursor(source)));
    }
    if (!endOffsets.isEmpty()) {
      long endSequence = queue == null ? 0 : queues.getNextSequence();
      session.setReplacedOptions(existing, ReplacedOptions.of(existing, endSequence, endOffsets));
    }
    subscribe(session, options);
  }

  private void unsubscribe(Session session, String filter) {
    ActiveSubscription subscription = getSubscription(session, filter);
    session.removeSubscription(subscription);
    queues.removeSubscription(subscription);
    for (BacklogCursor cursor : List.copyOf(session.getBacklog())) {
      session.updateBacklogCursor(cursor, base -> base.withoutFilter(filter));
    }
  }

  private void dropBacklog(Session session, int streamId) {
    for (BacklogCursor cursor : List.copyOf(session.getBacklog())) {
      if (cursor.source().streamId() == streamId) {
        session.removeBacklogCursor(cursor.source());
      }
    }
    trackUnreadMessages(session, session.getInbox().getReferenceCount());
  }

  private void applyRoute(SessionOperation.Route route) {
    getStreamCursors(route.source())[route.source().index()] = route.offset() + 1;
    for (int index = 0; index < route.recipients().size(); index++) {
      SessionOperation.Recipient recipient = route.recipients().get(index);
      addEntry(
          getSession(recipient.sessionId()),
          new InboxEntry(route.source(), route.offset(), recipient.options(), false));
    }
    for (int index = 0; index < route.overflowedSessionIds().size(); index++) {
      Session session = getSession(route.overflowedSessionIds().get(index));
      session.putBacklogCursor(BacklogCursor.of(route.source(), route.offset()));
      trackUnreadMessages(session, session.getInbox().getReferenceCount());
    }
  }

  private void applyRefill(SessionOperation.Refill refill) {
    Session session = getSession(refill.sessionId());
    ShardId source = refill.source();
    int previousCount = session.getInbox().getReferenceCount();
    refill.entries().forEach(session.getInbox()::addEntry);
    BacklogCursor cursor = Objects.requireNonNull(session.findBacklogCursor(source));
    if (cursor.retainedScans().isEmpty() && refill.nextOffset() >= getCursor(source)) {
      session.removeBacklogCursor(source);
    } else {
      session.putBacklogCursor(cursor.withOffset(refill.nextOffset()));
    }
    trackUnreadMessages(session, previousCount);
  }

  private void refillFilters(SessionOperation.RefillFilters refill) {
    Session session = getSession(refill.sessionId());
    for (String filter : refill.filters()) {
      BacklogCursor cursor = Objects.requireNonNull(session.findBacklogCursor(refill.source()));
      if (cursor.hasStarted(filter, refill.nextOffset())) {
        String sharedInstance = getSubscription(session, filter).getFilter();
        session.updateBacklogCursor(
            cursor, base -> base.withStartOffset(sharedInstance, refill.nextOffset()));
      }
    }
    refill.entries().forEach(entry -> addEntry(session, entry));
  }

  /** Updates the totals after the inbox of {@code session} changed from {@code previousCount}. */
  private void trackUnreadMessages(Session session, int previousCount) {
    referenceCount += session.getInbox().getReferenceCount() - previousCount;
    sessions.updateUnreadMessages(session);
  }

  /** Returns the session with {@code sessionId}, which the caller may change. */
  Session getSession(long sessionId) {
    Session session = findSession(sessionId);
    if (session == null) {
      throw new IllegalStateException(
          "sessionId=" + sessionId + " does not exist in shardIndex=" + shardIndex);
    }
    return prepareChange(session);
  }

  private long[] getStreamCursors(ShardId source) {

    long[] cursors = cursorsByStreamId.get(source.streamId());
    if (cursors == null) {
      throw new IllegalStateException(
          "source=" + source + " has no cursor in shardIndex=" + shardIndex);
    }

    return cursors;
  }
}
