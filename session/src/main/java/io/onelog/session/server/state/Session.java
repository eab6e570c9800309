package io.onelog.session.server.state;

import io.onelog.core.ShardId;
import io.onelog.core.codec.AddedIn;
import io.onelog.security.Principal;
import io.onelog.session.PublishReceipts;
import io.onelog.session.SharedFilter;
import io.onelog.session.Subscription;
import io.onelog.session.Will;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one MQTT session. Only {@link SessionShardState} changes it. A node holds
 * millions, so every part that most sessions lack is null or a shared empty value.
 */
public final class Session {
  private static final long CONNECTED = -1;

  private final String clientId;
  private final long sessionId;
  private final Inbox inbox = new Inbox();

  /** The shard's latest snapshot that has encoded this session or predates it. Not replicated. */
  int snapshotNumber;

  // The latest connection, which may have ended.
  private long connectionEpoch;
  private long gatewayId;
  private long connectionId;
  private long requestedAtMs;
  private long disconnectedAtMs;

  private long expirySeconds;
  private long expiryExtensionSeconds;
  private boolean isSocketPossiblyOpen;

  /** No connection before the latest one was sent an inbox entry from this sequence on. */
  private long earlierEndSequence;

  /**
   * The same for the latest connection; {@link Long#MAX_VALUE} until its end is reported or logged.
   */
  private long latestEndSequence;

  private long retainedCallNumber;
  private @Nullable Will will;
  private @Nullable SuspendedWill suspendedWill;
  private @Nullable SuspendedWill fallbackWill;
  private @Nullable PublishReceipts receipts;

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
    return disconnectedAtMs == CONNECTED;
  }

  /** Returns whether the session is connected through exactly this connection. */
  public boolean isOwnedBy(long ownerGatewayId, long ownerConnectionId) {
    return isConnected() && isLatestConnection(ownerGatewayId, ownerConnectionId);
  }

  /** Returns whether this is the session's latest connection, which may have ended. */
  public boolean isLatestConnection(long ownerGatewayId, long ownerConnectionId) {
    return gatewayId == ownerGatewayId && connectionId == ownerConnectionId;
  }

  /** Returns the gateway of the latest connection. */
  public long getGatewayId() {
    return gatewayId;
  }

  /** Returns when the latest CONNECT was accepted. */
  public long getRequestedAtMs() {
    return requestedAtMs;
  }

  /** Returns when the latest connection ended. The session must not be connected. */
  public long getDisconnectedAtMs() {
    return disconnectedAtMs;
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

  /** See {@link SessionOperation.ExtendExpiry}. */
  public long getExpiryExtensionSeconds() {
    return expiryExtensionSeconds;
  }

  void setExpiryExtensionSeconds(long extensionSeconds) {
    expiryExtensionSeconds = extensionSeconds;
  }

  /** Returns how long the session outlasts its connection. An expiry of 0 is never extended. */
  public long getExtendedExpirySeconds() {
    return expirySeconds == 0 ? 0 : expirySeconds + expiryExtensionSeconds;
  }

  /** See {@link SessionOperation.MarkSocket}. */
  public boolean isSocketPossiblyOpen() {
    return isSocketPossiblyOpen;
  }

  void setSocketPossiblyOpen(boolean isPossiblyOpen) {
    isSocketPossiblyOpen = isPossiblyOpen;
  }

  public @Nullable PublishReceipts getReceipts() {
    return receipts;
  }

  void setReceipts(@Nullable PublishReceipts newReceipts) {
    long previousBytes = StateSize.estimateConnectionBytes(this);
    receipts = newReceipts;
    addBytes(StateSize.estimateConnectionBytes(this) - previousBytes);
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

  boolean hasUnreadMessages() {
    return inbox.getEntryCount() > 0 || backlog != null;
  }

  void connect(SessionOperation.Connect connect) {
    long previousBytes = StateSize.estimateConnectionBytes(this);
    connectionEpoch = connect.connectionEpoch();
    gatewayId = connect.gatewayId();
    connectionId = connect.connectionId();
    requestedAtMs = connect.requestedAtMs();
    expirySeconds = connect.expirySeconds();
    expiryExtensionSeconds = 0;
    will = connect.will();
    principal = compactPrincipal(connect.principal());
    retainedCallNumber = 0;
    earlierEndSequence = getStartedSequence();
    latestEndSequence = Long.MAX_VALUE;
    disconnectedAtMs = CONNECTED;
    isSocketPossiblyOpen = false;
    receipts = null;
    willReserveBytes = StateSize.estimateWillBytes(will);
    addBytes(StateSize.estimateConnectionBytes(this) - previousBytes);
  }

  /** Avoids an object per session for the two kinds of principal that millions of them have. */
  private @Nullable Principal compactPrincipal(Principal connecting) {
    if (connecting instanceof Principal.Anonymous) {
      return Principal.ANONYMOUS;
    }
    return connecting.equals(new Principal.Device(clientId)) ? null : connecting;
  }

  void disconnect(SessionOperation.Disconnect disconnect) {
    disconnectedAtMs = disconnect.atMs();
    lastUnsubscribe = null;
    expirySeconds = disconnect.expirySeconds();
    if (!disconnect.keepWill()) {
      clearWill();
    }
    inbox.completeQos0Entries();
    limitLatestConnection(disconnect.startedSequence());
  }

  /** Also clears a suspended will, because a connection epoch identifies at most one due will. */
  void clearWill() {
    will = null;
    setSuspendedWill(null, null);
  }

  public @Nullable SuspendedWill getSuspendedWill() {
    return suspendedWill;
  }

  public @Nullable SuspendedWill getFallbackWill() {
    return fallbackWill;
  }

  /** Describes the session's will, if it has one, ahead of a takeover. */
  public @Nullable SuspendedWill createSuspendedWill(boolean isInGracePeriod) {
    if (will == null) {
      return null;
    }
    SuspendedWill restored =
        suspendedWill != null && suspendedWill.isRestored() ? suspendedWill : null;
    return new SuspendedWill(
        will,
        getPrincipal(),
        restored == null ? gatewayId : restored.gatewayId(),
        restored == null ? connectionId : restored.connectionId(),
        expirySeconds,
        disconnectedAtMs,
        isInGracePeriod,
        expiryExtensionSeconds);
  }

  void setSuspendedWill(@Nullable SuspendedWill suspended, @Nullable SuspendedWill fallback) {
    long previousBytes = StateSize.estimateConnectionBytes(this);
    suspendedWill = suspended;
    fallbackWill = fallback;
    addBytes(StateSize.estimateConnectionBytes(this) - previousBytes);
  }

  void restoreWill() {
    long previousBytes = StateSize.estimateConnectionBytes(this);
    SuspendedWill suspended = Objects.requireNonNull(suspendedWill);
    will = suspended.will();
    principal = compactPrincipal(suspended.principal());
    expirySeconds = suspended.expirySeconds();
    willReserveBytes = Math.max(willReserveBytes, StateSize.estimateWillBytes(will));
    suspendedWill = suspended.withoutWill();
    addBytes(StateSize.estimateConnectionBytes(this) - previousBytes);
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
    addBytes(backlog.getOverheadBytes() - previousBytes);
  }

  void removeBacklogCursor(ShardId source) {
    if (backlog != null) {
      long previousBytes = backlog.getOverheadBytes();
      chargeCursor(backlog.findCursor(source), -1);
      backlog.removeCursor(source);
      addBytes(backlog.getOverheadBytes() - previousBytes);
      backlog = backlog.isEmpty() ? null : backlog;
    }
  }

  private void chargeCursor(@Nullable BacklogCursor cursor, int sign) {
    if (cursor != null && shardSize != null) {
      shardSize.addBytes(sign * StateSize.estimateCursorBytes(cursor));
      shardSize.addCursors(cursor.source().streamId(), sign);
    }
  }

  private void addBytes(long deltaBytes) {
    if (shardSize != null) {
      shardSize.addBytes(deltaBytes);
    }
  }

  private List<CursorImage> indexFilters(Stream<CursorImage.Named> cursors) {
    Map<String, Integer> indexesByFilter = new HashMap<>();
    subscriptions.forEach(each -> indexesByFilter.put(each.getFilter(), indexesByFilter.size()));
    return cursors.map(cursor -> cursor.indexFilters(indexesByFilter)).toList();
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
        disconnectedAtMs,
        earlierEndSequence,
        retainedCallNumber,
        subscriptions.stream().map(ActiveSubscription::getOptions).toList(),
        usedShards,
        inbox.takeImage(),
        List.of(),
        subscriptions.stream().mapToLong(subscription -> subscription.queuePosition).toArray(),
        willReserveBytes,
        backlog == null ? List.of() : indexFilters(backlog.stream().map(CursorImage.Named::of)),
        replacedOptions,
        lastUnsubscribe,
        0,
        isSocketPossiblyOpen,
        receipts,
        List.of(),
        suspendedWill,
        0,
        expiryExtensionSeconds,
        fallbackWill,
        latestEndSequence);
  }

  static Session restoreImage(Image image) {
    Session session = new Session(image.connect().clientId(), image.connect().sessionId());
    session.connect(image.connect());
    session.willReserveBytes = Math.max(session.willReserveBytes, image.willReserveBytes());
    session.disconnectedAtMs = image.disconnectedAtMs();
    session.lastUnsubscribe = image.lastUnsubscribe();
    session.isSocketPossiblyOpen = image.isSocketPossiblyOpen();
    session.expiryExtensionSeconds = image.expiryExtensionSeconds();
    session.fallbackWill = image.fallbackWill();
    session.receipts = image.receipts();
    session.suspendedWill = image.suspendedWill();
    session.earlierEndSequence = image.earlierEndSequence() - image.latestIncrease();
    session.latestEndSequence = image.resolveLatestEndSequence();
    session.retainedCallNumber = image.retainedCallNumber();
    image.subscriptions().forEach(session::addSubscription);
    for (int index = 0; index < image.queuePositions().length; index++) {
      session.subscriptions.get(index).queuePosition = image.queuePositions()[index];
    }
    session.usedShards = image.usedShards().length == 0 ? UsedShards.NONE : image.usedShards();
    session.inbox.restoreImage(image.inbox());
    List<CursorImage> cursors =
        image.namedCursors().isEmpty()
            ? image.cursors()
            : session.indexFilters(image.namedCursors().stream());
    cursors.forEach(
        cursor -> session.putBacklogCursor(cursor.restoreCursor(session.subscriptions)));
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
   * @param namedCursors empty from version 5 on, which has {@code cursors}
   * @param replacedOptions by index of the subscription
   */
  public record Image(
      SessionOperation.Connect connect,
      long disconnectedAtMs,
      long earlierEndSequence,
      long retainedCallNumber,
      List<Subscription> subscriptions,
      long[] usedShards,
      Inbox.Image inbox,
      List<CursorImage.Named> namedCursors,
      @AddedIn(formatVersion = 4) long[] queuePositions,
      @AddedIn(formatVersion = 4) int willReserveBytes,
      @AddedIn(formatVersion = 5) List<CursorImage> cursors,
      @AddedIn(formatVersion = 5) Map<Integer, ReplacedOptions> replacedOptions,
      @AddedIn(formatVersion = 5) SessionOperation.@Nullable RecordUnsubscribe lastUnsubscribe,
      @AddedIn(formatVersion = 5) long unusedSendLimit,
      @AddedIn(formatVersion = 5) boolean isSocketPossiblyOpen,
      @AddedIn(formatVersion = 6) @Nullable PublishReceipts receipts,
      @AddedIn(formatVersion = 6) List<UnusedSendBound> unusedSendBounds,
      @AddedIn(formatVersion = 6) @Nullable SuspendedWill suspendedWill,
      @AddedIn(formatVersion = 6) long latestIncrease,
      @AddedIn(formatVersion = 6) long expiryExtensionSeconds,
      @AddedIn(formatVersion = 6) @Nullable SuspendedWill fallbackWill,
      @AddedIn(formatVersion = 7, defaultValue = -1) long latestEndSequence) {
    /**
     * Before version 7, {@code earlierEndSequence} includes the {@code latestIncrease} of an ended
     * connection.
     */
    long resolveLatestEndSequence() {
      if (latestEndSequence >= 0) {
        return latestEndSequence;
      }
      return disconnectedAtMs == CONNECTED ? Long.MAX_VALUE : earlierEndSequence;
    }
  }

  /** A component of version 6 that is read and discarded. */
  public record UnusedSendBound(long firstSequence, long earliestMs) {}
}
