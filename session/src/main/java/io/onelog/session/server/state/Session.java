package io.onelog.session.server.state;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.security.Principal;
import io.onelog.session.SharedFilter;
import io.onelog.session.Subscription;
import io.onelog.session.Will;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one MQTT session. Only {@link SessionShardState} changes it. A node holds
 * millions, so every part that most sessions lack is null or a shared empty value.
 */
public final class Session {

  private final String clientId;
  private final long sessionId;
  private final Inbox inbox = new Inbox();

  /** The shard's latest snapshot that has encoded this session or predates it. Not replicated. */
  int snapshotNumber;

  /** The session's position in the {@link SessionTable}, until it ends. Not replicated. */
  int slot = SlotArray.NO_SLOT;

  // The session's position in the SessionStateIndex. Not replicated.
  SessionStateIndex.@Nullable Bucket bucket;
  int bucketIndex;

  // The latest connection, which may have ended.
  private long connectionEpoch;
  private long gatewayId;
  private long connectionId;
  private long requestedAtMs;
  private ConnectionState connectionState = ConnectionState.CONNECTED;

  private long expirySeconds;

  /** No connection before the latest one was sent an inbox entry from this sequence on. */
  private long earlierEndSequence;

  /**
   * The same for the latest connection; {@link Long#MAX_VALUE} until its end is reported or logged.
   */
  private long latestEndSequence;

  private long unconfirmedSequence = Long.MAX_VALUE;
  private long retainedCallNumber;
  private @Nullable Will will;

  /** The connection's latest UNSUBSCRIBE that removed a subscription. */
  private SessionOperation.@Nullable RecordUnsubscribe lastUnsubscribe;

  /** The size of the latest connection's will, which stays charged so that the next one fits. */
  private int willReserveBytes;

  /** The total of the shard, once the session belongs to one. */
  @Nullable StateSize shardSize;

  /** Null for the device that is named by the client id and has no further role. */
  private @Nullable Principal principal;

  private List<ActiveSubscription> subscriptions = List.of();
  private long[] usedShards = UsedShards.NONE;

  /** Null instead of empty. */
  private @Nullable Backlog backlog;

  Session(String clientId, long sessionId) {
    this.clientId = clientId;
    this.sessionId = sessionId;
  }

  public String getClientId() {
    return clientId;
  }

  public long getSessionId() {
    return sessionId;
  }

  public long getConnectionEpoch() {
    return connectionEpoch;
  }

  public boolean isConnected() {
    return connectionState instanceof ConnectionState.Connected;
  }

  /** Returns whether the session is connected through exactly this connection. */
  public boolean isOwnedBy(long ownerGatewayId, long ownerConnectionId) {
    return isConnected() && isLatestConnection(ownerGatewayId, ownerConnectionId);
  }

  /** Returns whether this is the session's latest connection, which may have ended. */
  public boolean isLatestConnection(long ownerGatewayId, long ownerConnectionId) {
    return gatewayId == ownerGatewayId && connectionId == ownerConnectionId;
  }

  /** Returns its gateway's number for the latest connection. */
  public long getConnectionId() {
    return connectionId;
  }

  /** Returns the gateway of the latest connection. */
  public long getGatewayId() {
    return gatewayId;
  }

  /** Returns when the latest CONNECT was accepted. */
  public long getRequestedAtMs() {
    return requestedAtMs;
  }

  public ConnectionState getConnectionState() {
    return connectionState;
  }

  void startTimers(ConnectionState.Offline next) {
    connectionState = next;
  }

  void setExpirySeconds(long seconds) {
    expirySeconds = seconds;
  }

  public long getExpirySeconds() {
    return expirySeconds;
  }

  /** Returns the inbox sequence below which an earlier connection may have been sent entries. */
  public long getStartedSequence() {
    return isConnected() ? earlierEndSequence : Math.max(earlierEndSequence, latestEndSequence);
  }

  /** Returns the inbox sequence from which, by the log, the latest connection was sent no entry. */
  public long getLatestConnectionEndSequence() {
    return Math.min(latestEndSequence, inbox.getEndSequence());
  }

  void limitLatestConnection(long endSequence) {
    latestEndSequence = Math.min(latestEndSequence, endSequence);
  }

  /**
   * Returns the inbox sequence from which the device may hold the packet ids of lost deliveries,
   * and has been sent no QoS 2 entry. It is {@link Long#MAX_VALUE} if the session has seen no loss.
   */
  public long getUnconfirmedSequence() {
    return unconfirmedSequence;
  }

  void invalidatePacketIds() {
    unconfirmedSequence =
        Math.min(
            unconfirmedSequence, Math.max(earlierEndSequence, getLatestConnectionEndSequence()));
  }

  void confirmPacketIds(long endSequence) {
    unconfirmedSequence = Math.max(unconfirmedSequence, endSequence);
  }

  /**
   * Returns whether the entry at {@code sequence} is QoS 2 and an earlier connection may have been
   * sent it.
   */
  public boolean isStartedExchange(long sequence) {
    InboxEntry entry = inbox.getEntry(sequence);
    return sequence < getStartedSequence() && entry != null && entry.options().qos() == 2;
  }

  /**
   * Returns the number of the connection's latest SUBSCRIBE that queued retained messages, or 0.
   */
  public long getRetainedCallNumber() {
    return retainedCallNumber;
  }

  public SessionOperation.@Nullable RecordUnsubscribe getLastUnsubscribe() {
    return lastUnsubscribe;
  }

  void setLastUnsubscribe(SessionOperation.RecordUnsubscribe answer) {
    lastUnsubscribe = answer;
  }

  void setRetainedCallNumber(long callNumber) {
    retainedCallNumber = callNumber;
  }

  /**
   * Returns whether this is the queue of a shared subscription, and not the session of a client.
   */
  public boolean isShareGroup() {
    return clientId.startsWith(SharedFilter.GROUP_ID_PREFIX);
  }

  /** Returns who made the latest connection. */
  public Principal getPrincipal() {
    return principal == null ? new Principal.Device(clientId) : principal;
  }

  /** Returns whether no access rule applies. */
  public boolean isAnonymous() {
    return principal instanceof Principal.Anonymous;
  }

  public @Nullable Will getWill() {
    return will;
  }

  public Inbox getInbox() {
    return inbox;
  }

  public List<ActiveSubscription> getSubscriptions() {
    return subscriptions;
  }

  /** Returns the subscription to exactly {@code filter}, if there is one. */
  public @Nullable ActiveSubscription findSubscription(String filter) {
    for (ActiveSubscription subscription : subscriptions) {
      if (subscription.getFilter().equals(filter)) {
        return subscription;
      }
    }
    return null;
  }

  /** Returns whether any subscription has the no-local option. */
  public boolean hasNoLocalSubscription() {
    return subscriptions.stream().anyMatch(subscription -> subscription.getOptions().noLocal());
  }

  /** Returns the stream shards in which the session's QoS 2 state is known to exist. */
  public List<ShardId> getOpenShards() {
    return UsedShards.listShards(usedShards, true);
  }

  /** Returns the session's own cursors, in source order. */
  public Collection<BacklogCursor> getBacklog() {
    return backlog == null ? List.of() : backlog;
  }

  /** Returns the cursor that follows {@code source}, or else the first. One must exist. */
  public BacklogCursor getBacklogCursorAfter(ShardId source) {
    return Objects.requireNonNull(backlog).getCursorAfter(source);
  }

  long getBacklogOverheadBytes() {
    return backlog == null ? 0 : backlog.getOverheadBytes();
  }

  /** Returns the session's own cursor in {@code source}, if it is behind there. */
  public @Nullable BacklogCursor findBacklogCursor(ShardId source) {
    return backlog == null ? null : backlog.findCursor(source);
  }

  /** Returns whether the session has inbox entries or backlog cursors. */
  public boolean hasUnreadMessages() {
    return inbox.getEntryCount() > 0 || backlog != null;
  }

  void connect(SessionOperation.Connect connect) {
    long previousBytes = StateSize.estimateConnectionBytes(this);
    String previousHolder = findMemoryHolder();
    connectionEpoch = connect.connectionEpoch();
    gatewayId = connect.gatewayId();
    connectionId = connect.connectionId();
    requestedAtMs = connect.requestedAtMs();
    expirySeconds = connect.expirySeconds();
    will = connect.will();
    principal = compactPrincipal(connect.principal());
    retainedCallNumber = 0;
    earlierEndSequence = getStartedSequence();
    latestEndSequence = Long.MAX_VALUE;
    connectionState = ConnectionState.CONNECTED;

    willReserveBytes = StateSize.estimateWillBytes(will);
    chargeConnection(previousHolder, previousBytes);
  }

  /** Avoids an object per session for the two kinds of principal that millions of them have. */
  private @Nullable Principal compactPrincipal(Principal connecting) {
    if (connecting instanceof Principal.Anonymous) {
      return Principal.ANONYMOUS;
    }
    return connecting.equals(new Principal.Device(clientId)) ? null : connecting;
  }

  void endConnection(SessionOperation.EndConnection end) {
    connectionState = end.next();
    lastUnsubscribe = null;
    inbox.completeQos0Entries();
    limitLatestConnection(end.startedSequence());
  }

  void clearWill() {
    will = null;
  }

  void replaceWill(Will newWill, Principal owner) {
    long previousBytes = StateSize.estimateConnectionBytes(this);
    String previousHolder = findMemoryHolder();
    will = newWill;
    principal = compactPrincipal(owner);
    willReserveBytes = Math.max(willReserveBytes, StateSize.estimateWillBytes(will));
    chargeConnection(previousHolder, previousBytes);
  }

  ActiveSubscription addSubscription(Subscription options) {
    ActiveSubscription added = new ActiveSubscription(this, options);
    List<ActiveSubscription> updated = new ArrayList<>(subscriptions);
    updated.add(added);
    addBytes(StateSize.estimateSubscriptionBytes(added.getFilter()));
    subscriptions = List.copyOf(updated);
    return added;
  }

  void removeSubscription(ActiveSubscription removed) {
    List<ActiveSubscription> updated = new ArrayList<>(subscriptions);
    updated.remove(removed);
    addBytes(-StateSize.estimateActiveSubscriptionBytes(removed));
    subscriptions = List.copyOf(updated);
  }

  void setReplacedOptions(ActiveSubscription subscription, @Nullable ReplacedOptions replaced) {
    addBytes(-StateSize.estimateActiveSubscriptionBytes(subscription));
    subscription.replaced = replaced;
    addBytes(StateSize.estimateActiveSubscriptionBytes(subscription));
  }

  void removeUnusedReplacedOptions() {
    for (ActiveSubscription subscription : subscriptions) {
      ReplacedOptions replaced = subscription.replaced;
      if (replaced != null
          && backlog == null
          && (subscription.queuePosition >= replaced.endSequence()
              || subscription.findUnreadQueue() == null)) {
        setReplacedOptions(subscription, null);
      }
    }
  }

  void addUsedShard(ShardId shard, boolean open) {
    long previousBytes = StateSize.estimateConnectionBytes(this);
    usedShards = UsedShards.addShard(usedShards, shard, open);
    addBytes(StateSize.estimateConnectionBytes(this) - previousBytes);
  }

  public int getWillReserveBytes() {
    return willReserveBytes;
  }

  public @Nullable String findMemoryHolder() {
    return MemoryHolders.findHolder(principal, willReserveBytes);
  }

  boolean hasPrincipalObject() {
    return principal != null && !isAnonymous();
  }

  public int getUsedShardCount() {
    return usedShards.length;
  }

  /** Returns the stream shards in which the session may have QoS 2 state. */
  public List<ShardId> getUsedShards() {
    return UsedShards.listShards(usedShards, false);
  }

  void putBacklogCursor(BacklogCursor cursor) {
    updateBacklogCursor(cursor, UnaryOperator.identity());
  }

  /** Stores the result of applying {@code change} to {@code base}, which may be a new cursor. */
  void updateBacklogCursor(BacklogCursor base, UnaryOperator<BacklogCursor> change) {
    if (backlog == null) {
      backlog = new Backlog();
    }
    long previousBytes = backlog.getOverheadBytes();
    chargeCursor(backlog.findCursor(base.source()), -1);
    BacklogCursor cursor = change.apply(base);
    chargeCursor(cursor, 1);
    backlog.putCursor(cursor);
    addBacklogBytes(backlog.getOverheadBytes() - previousBytes);
  }

  void removeBacklogCursor(ShardId source) {
    if (backlog != null) {
      long previousBytes = backlog.getOverheadBytes();
      chargeCursor(backlog.findCursor(source), -1);
      backlog.removeCursor(source);
      addBacklogBytes(backlog.getOverheadBytes() - previousBytes);
      backlog = backlog.isEmpty() ? null : backlog;
    }
  }

  private void chargeCursor(@Nullable BacklogCursor cursor, int sign) {
    if (cursor != null && shardSize != null) {
      shardSize.addBytes(sign * StateSize.estimateCursorBytes(cursor));
      shardSize.addCursors(cursor.source().streamId(), sign);
    }
  }

  /** Another principal or will may have moved the whole session to another holder. */
  private void chargeConnection(@Nullable String previousHolder, long previousBytes) {
    long deltaBytes = StateSize.estimateConnectionBytes(this) - previousBytes;
    addBytes(deltaBytes);
    if (shardSize != null && !Objects.equals(previousHolder, findMemoryHolder())) {
      long movedBytes = StateSize.estimateHolderBytes(this) - deltaBytes;
      shardSize.addHolderBytes(previousHolder, -movedBytes);
      shardSize.addHolderBytes(findMemoryHolder(), movedBytes);
    }
  }

  private void addBytes(long deltaBytes) {
    if (shardSize != null) {
      shardSize.addBytes(deltaBytes);
      shardSize.addHolderBytes(findMemoryHolder(), deltaBytes);
    }
  }

  private void addBacklogBytes(long deltaBytes) {
    if (shardSize != null) {
      shardSize.addBytes(deltaBytes);
    }
  }

  Image takeImage() {
    Map<Integer, ReplacedOptions> replacedOptions = new TreeMap<>();
    for (int index = 0; index < subscriptions.size(); index++) {
      ReplacedOptions replaced = subscriptions.get(index).replaced;
      if (replaced != null) {
        replacedOptions.put(index, replaced);
      }
    }
    return new Image(
        new SessionOperation.Connect(
            clientId,
            sessionId,
            connectionEpoch,
            gatewayId,
            connectionId,
            requestedAtMs,
            expirySeconds,
            will,
            getPrincipal()),
        connectionState,
        earlierEndSequence,
        latestEndSequence,
        retainedCallNumber,
        subscriptions.stream().map(ActiveSubscription::getOptions).toList(),
        usedShards,
        inbox.takeImage(),
        subscriptions.stream().mapToLong(subscription -> subscription.queuePosition).toArray(),
        willReserveBytes,
        backlog == null ? List.of() : CursorImage.listImages(backlog, subscriptions),
        replacedOptions,
        lastUnsubscribe,
        unconfirmedSequence == Long.MAX_VALUE ? null : unconfirmedSequence);
  }

  static Session restoreImage(Image image) {
    Session session = new Session(image.connect().clientId(), image.connect().sessionId());
    session.connect(image.connect());
    session.willReserveBytes = Math.max(session.willReserveBytes, image.willReserveBytes());
    if (image.connectionState() instanceof ConnectionState.Ended ended) {
      session.connectionState = ended;
    }
    session.lastUnsubscribe = image.lastUnsubscribe();

    session.earlierEndSequence = image.earlierEndSequence();
    session.latestEndSequence = image.latestEndSequence();
    session.unconfirmedSequence =
        Objects.requireNonNullElse(image.unconfirmedSequence(), Long.MAX_VALUE);
    session.retainedCallNumber = image.retainedCallNumber();
    image.subscriptions().forEach(session::addSubscription);
    for (int index = 0; index < image.queuePositions().length; index++) {
      session.subscriptions.get(index).queuePosition = image.queuePositions()[index];
    }
    session.usedShards = image.usedShards().length == 0 ? UsedShards.NONE : image.usedShards();
    session.inbox.restoreImage(image.inbox());
    image
        .cursors()
        .forEach(cursor -> session.putBacklogCursor(cursor.restoreCursor(session.subscriptions)));
    image
        .replacedOptions()
        .forEach(
            (index, replaced) ->
                session.setReplacedOptions(session.subscriptions.get(index), replaced));
    return session;
  }

  /**
   * A session in a snapshot.
   *
   * @param replacedOptions by index of the subscription
   */
  public record Image(
      SessionOperation.Connect connect,
      ConnectionState connectionState,
      long earlierEndSequence,
      long latestEndSequence,
      long retainedCallNumber,
      List<Subscription> subscriptions,
      long[] usedShards,
      Inbox.Image inbox,
      long[] queuePositions,
      int willReserveBytes,
      List<CursorImage> cursors,
      Map<Integer, ReplacedOptions> replacedOptions,
      SessionOperation.@Nullable RecordUnsubscribe lastUnsubscribe,
      @Since(ClusterVersion.V5) @Nullable Long unconfirmedSequence) {}
}
