package io.onelog.session.state;

import io.onelog.core.ShardId;
import io.onelog.session.Subscription;
import io.onelog.session.Will;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of one session shard and its cursors in the streams that they subscribe to, as of
 * the end of the log. The leader, followers and recovery all change it through {@link #apply}.
 */
public final class ShardState {
  private final int shardIndex;
  private final SubscriptionIndex index;
  private final Map<String, Session> sessionsByClientId = new HashMap<>();
  private final Long2ObjectHashMap<Session> sessionsById = new Long2ObjectHashMap<>();
  private final Long2ObjectHashMap<Session> sessionsWithUnreadMessages = new Long2ObjectHashMap<>();
  private final SortedMap<Integer, long[]> cursorsByStreamId = new TreeMap<>();
  private final SortedMap<Long, DueWill> dueWills = new TreeMap<>();
  private final SortedMap<Long, EndedSession> endedSessions = new TreeMap<>();
  private long lastConnectionEpoch;
  private long referenceCount;

  /** Creates an empty shard that keeps its subscriptions in the node's {@code index}. */
  public ShardState(int shardIndex, SubscriptionIndex index) {
    this.shardIndex = shardIndex;
    this.index = index;
  }

  public int getShardIndex() {
    return shardIndex;
  }

  /** Returns the epoch that the next {@link Operation.Connect} must carry. */
  public long getNextConnectionEpoch() {
    return SessionIds.getNextId(lastConnectionEpoch, shardIndex);
  }

  /** Returns the session of {@code clientId}, if there is one. */
  public @Nullable Session findSession(String clientId) {
    return sessionsByClientId.get(clientId);
  }

  /** Returns the session with {@code sessionId}, unless it has ended. */
  public @Nullable Session findSession(long sessionId) {
    return sessionsById.get(sessionId);
  }

  public Collection<Session> getSessions() {
    return sessionsById.values();
  }

  /** Returns the sum of the spans of all inboxes. */
  public long getReferenceCount() {
    return referenceCount;
  }

  /** Returns, by stream id, the next offset to route in each shard. Callers do not modify them. */
  public SortedMap<Integer, long[]> getCursors() {
    return Collections.unmodifiableSortedMap(cursorsByStreamId);
  }

  /** Returns the wills that await publication, by connection epoch. */
  public SortedMap<Long, DueWill> getDueWills() {
    return Collections.unmodifiableSortedMap(dueWills);
  }

  /** Returns the ended sessions whose used shards have yet to be closed, by session id. */
  public SortedMap<Long, EndedSession> getEndedSessions() {
    return Collections.unmodifiableSortedMap(endedSessions);
  }

  /** Visits every stream offset that a cursor or an inbox still has to read. */
  public void forEachUnreadOffset(ObjLongConsumer<ShardId> visitor) {
    cursorsByStreamId.forEach(
        (streamId, offsets) -> {
          for (int sourceIndex = 0; sourceIndex < offsets.length; sourceIndex++) {
            visitor.accept(new ShardId(streamId, sourceIndex), offsets[sourceIndex]);
          }
        });
    for (Session session : sessionsWithUnreadMessages.values()) {
      session.getBacklog().forEach(cursor -> visitor.accept(cursor.source(), cursor.offset()));
      Inbox inbox = session.getInbox();
      for (long sequence = inbox.getHeadSequence(); sequence < inbox.getEndSequence(); sequence++) {
        InboxEntry entry = inbox.getEntry(sequence);
        if (entry != null && !entry.received()) {
          visitor.accept(entry.source(), entry.offset());
        }
      }
    }
  }

  /** Applies {@code operation}, which must be valid in the current state. */
  public void apply(Operation operation) {
    switch (operation) {
      case Operation.Route route -> applyRoute(route);
      case Operation.CompleteDelivery complete -> applyCompleteDelivery(complete);
      case Operation.MarkReceived received ->
          getSession(received.sessionId()).getInbox().markReceived(received.sequence());
      case Operation.Refill refill -> applyRefill(refill);
      case Operation.Connect connect -> applyConnect(connect);
      case Operation.Disconnect disconnect -> applyDisconnect(disconnect);
      case Operation.EndSession end -> endSession(getSession(end.sessionId()));
      case Operation.TriggerWill trigger -> triggerWill(getSession(trigger.sessionId()));
      case Operation.CompleteWill complete -> dueWills.remove(complete.connectionEpoch());
      case Operation.Subscribe subscribe ->
          subscribe(getSession(subscribe.sessionId()), subscribe.subscription());
      case Operation.Unsubscribe unsubscribe ->
          unsubscribe(getSession(unsubscribe.sessionId()), unsubscribe.filter());
      case Operation.UseShard use ->
          getSession(use.sessionId()).addUsedShard(use.shard(), use.open());
      case Operation.CompleteClose complete -> endedSessions.remove(complete.sessionId());
      case Operation.SetCursors set -> cursorsByStreamId.put(set.streamId(), set.offsets().clone());
      case Operation.DropCursors drop -> dropCursors(drop.streamId());
    }
  }

  /** Takes the shard's subscriptions out of the node's index. The state is unusable afterwards. */
  public void close() {
    for (Session session : sessionsById.values()) {
      session.getSubscriptions().forEach(index::removeSubscription);
    }
  }

  long getLastConnectionEpoch() {
    return lastConnectionEpoch;
  }

  void restoreHeader(ShardSnapshot.Header header) {
    lastConnectionEpoch = header.lastConnectionEpoch();
    header.cursors().forEach(this::apply);
    header.dueWills().forEach(will -> dueWills.put(will.connectionEpoch(), will));
    header.endedSessions().forEach(ended -> endedSessions.put(ended.sessionId(), ended));
  }

  void addSession(Session session) {
    sessionsByClientId.put(session.getClientId(), session);
    sessionsById.put(session.getSessionId(), session);
    session.getSubscriptions().forEach(index::addSubscription);
    trackUnreadMessages(session, 0);
  }

  private void applyConnect(Operation.Connect connect) {
    Session session = sessionsById.get(connect.sessionId());
    if (session == null) {
      session = new Session(connect.clientId(), connect.sessionId());
      addSession(session);
    }
    session.connect(connect);
    lastConnectionEpoch = connect.connectionEpoch();
  }

  private void applyDisconnect(Operation.Disconnect disconnect) {
    Session session = getSession(disconnect.sessionId());
    int previousSpan = session.getInbox().getSpan();
    session.disconnect(disconnect);
    trackUnreadMessages(session, previousSpan);
  }

  private void endSession(Session session) {
    sessionsByClientId.remove(session.getClientId());
    sessionsById.remove(session.getSessionId());
    sessionsWithUnreadMessages.remove(session.getSessionId());
    referenceCount -= session.getInbox().getSpan();
    session.getSubscriptions().forEach(index::removeSubscription);
    List<ShardId> usedShards = session.getUsedShards();
    if (!usedShards.isEmpty()) {
      endedSessions.put(
          session.getSessionId(), new EndedSession(session.getSessionId(), usedShards));
    }
  }

  private void triggerWill(Session session) {
    Will will = Objects.requireNonNull(session.getWill());
    long epoch = session.getConnectionEpoch();
    dueWills.put(
        epoch, new DueWill(session.getSessionId(), epoch, session.getClientId(), will.message()));
    session.clearWill();
  }

  private void subscribe(Session session, Subscription options) {
    ActiveSubscription existing = session.findSubscription(options.filter());
    if (existing != null) {
      existing.setOptions(options);
      return;
    }
    index.addSubscription(session.addSubscription(options));
    for (BacklogCursor cursor : List.copyOf(session.getBacklog())) {
      long startOffset = getStreamCursors(cursor.source())[cursor.source().index()];
      session.putBacklogCursor(cursor.withStartOffset(options.filter(), startOffset));
    }
  }

  private void unsubscribe(Session session, String filter) {
    ActiveSubscription subscription = Objects.requireNonNull(session.findSubscription(filter));
    session.removeSubscription(subscription);
    index.removeSubscription(subscription);
    for (BacklogCursor cursor : List.copyOf(session.getBacklog())) {
      session.putBacklogCursor(cursor.withoutStartOffset(filter));
    }
  }

  private void dropCursors(int streamId) {
    cursorsByStreamId.remove(streamId);
    for (Session session : sessionsWithUnreadMessages.values().toArray(new Session[0])) {
      for (BacklogCursor cursor : List.copyOf(session.getBacklog())) {
        if (cursor.source().streamId() == streamId) {
          session.removeBacklogCursor(cursor.source());
        }
      }
      trackUnreadMessages(session, session.getInbox().getSpan());
    }
  }

  private void applyRoute(Operation.Route route) {
    getStreamCursors(route.source())[route.source().index()] = route.offset() + 1;
    for (Operation.Recipient recipient : route.recipients()) {
      Session session = getSession(recipient.sessionId());
      int previousSpan = session.getInbox().getSpan();
      session
          .getInbox()
          .addEntry(new InboxEntry(route.source(), route.offset(), recipient.options(), false));
      trackUnreadMessages(session, previousSpan);
    }
    for (long sessionId : route.overflowedSessionIds()) {
      Session session = getSession(sessionId);
      session.putBacklogCursor(new BacklogCursor(route.source(), route.offset(), Map.of()));
      trackUnreadMessages(session, session.getInbox().getSpan());
    }
  }

  private void applyRefill(Operation.Refill refill) {
    Session session = getSession(refill.sessionId());
    ShardId source = refill.source();
    int previousSpan = session.getInbox().getSpan();
    refill.entries().forEach(session.getInbox()::addEntry);
    if (refill.nextOffset() >= getStreamCursors(source)[source.index()]) {
      session.removeBacklogCursor(source);
    } else {
      BacklogCursor cursor = Objects.requireNonNull(session.findBacklogCursor(source));
      session.putBacklogCursor(cursor.withOffset(refill.nextOffset()));
    }
    trackUnreadMessages(session, previousSpan);
  }

  private void applyCompleteDelivery(Operation.CompleteDelivery complete) {
    Session session = getSession(complete.sessionId());
    int previousSpan = session.getInbox().getSpan();
    session.getInbox().completeEntry(complete.sequence());
    trackUnreadMessages(session, previousSpan);
  }

  /** Updates the totals after the inbox of {@code session} changed from {@code previousSpan}. */
  private void trackUnreadMessages(Session session, int previousSpan) {
    referenceCount += session.getInbox().getSpan() - previousSpan;
    if (session.hasUnreadMessages()) {
      sessionsWithUnreadMessages.put(session.getSessionId(), session);
    } else {
      sessionsWithUnreadMessages.remove(session.getSessionId());
    }
  }

  private Session getSession(long sessionId) {
    Session session = sessionsById.get(sessionId);
    if (session == null) {
      throw new IllegalStateException(
          "sessionId=" + sessionId + " does not exist in shardIndex=" + shardIndex);
    }
    return session;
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
