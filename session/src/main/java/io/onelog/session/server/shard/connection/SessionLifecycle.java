package io.onelog.session.server.shard.connection;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.time.ClusterClock;
import io.onelog.session.EndReason;
import io.onelog.session.protocol.DeliveryPosition;
import io.onelog.session.protocol.SessionEvent;
import io.onelog.session.protocol.SessionRequest;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.ConnectionState;
import io.onelog.session.server.state.Inbox;
import io.onelog.session.server.state.InboxEntry;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.session.server.state.SessionStateIndex;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Logs every transition of a {@link ConnectionState} after its Connect, and what follows from it:
 * the will and the end of the session.
 *
 * <pre>
 * event                                  Connected   Released      Lost       Offline
 * the gateway reports the end            Offline                   Offline
 * the gateway stops, with a will         Released
 * the shard ends the connection          Offline
 * the grace period ends without contact  Lost        Offline
 * the gateway's lease has ended                                    Offline
 * the expiry interval has passed                                   if 0: end  end
 * </pre>
 *
 * <p>A new leader treats every gateway as out of contact, so its timers start after one grace
 * period or the {@link InheritedTimerDelay}, and taking over costs no scan. It then finds them in
 * the {@link SessionStateIndex}. A CONNECT first applies the deadlines that had passed at its
 * arrival, and timers apply only those that no waiting CONNECT has preceded. A CONNECT that this
 * leader holds can wait for a stream without a limit, so it restarts the timers of its own session
 * instead of delaying all.
 */
public final class SessionLifecycle {
  /** Spreads the work that follows the loss of many connections over several ticks. */
  private static final int MAX_SESSIONS_PER_TICK = 1024;

  /** A will costs ten times a lost connection, and shares its stream shard's loop with readings. */
  private static final int MAX_RUNNING_WILLS = 128;

  /** Wills whose stream shard is unavailable do not stop the others. */
  private static final int MIN_WILLS_PER_TICK = 16;

  private static final int INBOX_ENTRIES_PER_WORK_UNIT = 16;

  /**
   * A disconnect logs the start of its expiry interval this far ahead, so that only a slower commit
   * needs a second operation. See journal/2720-expiry-from-the-commit.md.
   */
  private static final long EXPECTED_COMMIT_MS = 100;

  private final SessionShardContext context;
  private final SessionShardState state;
  private final OperationLog log;
  private final AttachmentTable attachments;
  private final ConnectArbiter arbiter;
  private final WillPublisher wills;
  private final UsedShardManager usedShards;
  private final DeliveryControl deliveries;
  private final LostConnections lostConnections;
  private final SessionDeadlines deadlines;
  private final GracePeriods gracePeriods;
  private final WaitingConnects waitingConnects;
  private final SilentGateways silentGateways;
  private final InheritedTimerDelay inheritedTimerDelay;
  private final SequencedSet<Session> sessionsAwaitingRules = new LinkedHashSet<>();

  /** The released connections whose grace period this leader has started. */
  private final Set<Long> releasedEpochs = new HashSet<>();

  // What is left of the current tick's limits.
  private int remainingCheckCount;
  private int remainingDeadlineCount;
  private int remainingWillCount;

  public SessionLifecycle(
      SessionShardContext context,
      SessionShardState state,
      OperationLog log,
      AttachmentTable attachments,
      ConnectArbiter arbiter,
      WillPublisher wills,
      UsedShardManager usedShards,
      DeliveryControl deliveries) {
    this.context = context;
    this.state = state;
    this.log = log;
    this.attachments = attachments;
    this.arbiter = arbiter;
    this.wills = wills;
    this.usedShards = usedShards;
    this.deliveries = deliveries;
    Duration gracePeriod = context.config().timeouts().gatewayGracePeriod();
    lostConnections = new LostConnections(context.loop().getClock(), gracePeriod);
    inheritedTimerDelay = new InheritedTimerDelay(context);
    deadlines =
        new SessionDeadlines(state.getStateIndex(), log.getClock(), context.loop().getClock());
    waitingConnects = new WaitingConnects(context.loop(), context.config().timeouts());
    silentGateways = new SilentGateways(context.loop(), context.config().timeouts());
    gracePeriods = new GracePeriods(context.config().timeouts());
    gracePeriods.startPeriod(this::inheritSessions, this::checkInheritedSession);
    arbiter.setInterruptionListener(this::onConnectInterrupted);
  }

  public WillPublisher getWills() {
    return wills;
  }

  /** Tells the new {@code channel} if none of its gateway's connections needs to attach. */
  public void onChannelOpened(GatewayChannel channel) {
    inheritedTimerDelay.onChannelOpened(channel);
    silentGateways.onChannelOpened(channel);
    if (context.versionGate().isActive(ClusterVersion.V4)
        && !state.getStateIndex().hasConnectedSessions(channel.getGatewayId())) {
      channel.sendEvent(new SessionEvent.ConnectionsEnded());
    }
  }

  public void onConnectsWaiting(
      GatewayChannel channel, SessionRequest.ReportWaitingConnects report) {
    waitingConnects.addReport(channel, report);
  }

  /** Ends the connections of the closed {@code channel} that do not attach again in time. */
  public void startGracePeriod(GatewayChannel channel) {
    silentGateways.onChannelClosed(channel);
    AttachRequester requester = attachments.getRequester();
    if (requester.isContinued(channel.getGatewayId())) {
      gracePeriods.startPeriod(
          () ->
              requester.endContinuation(channel)
                  ? state.getStateIndex().listConnectedSessions(channel.getGatewayId())
                  : List.of(),
          this::checkInheritedSession);
    }
    if (!channel.getAttachments().isEmpty()) {
      gracePeriods.startPeriod(
          () -> List.copyOf(channel.getAttachments()),
          attachment -> {
            if (attachment.getPhase() != AttachmentPhase.DETACHED) {
              loseConnection(attachment.session);
            }
          });
    }
  }

  /** Ends the connection of {@code session}, and its will and the session itself if due at once. */
  void endConnection(Session session, EndReason reason) {
    logEnd(session, createOffline(reason, getTimeMillis(), 0));
    checkDeadlines(session, 0);
  }

  /**
   * Applies a gateway's report that the latest connection of {@code session} has ended {@code
   * ageMs} ago. The report may be repeated, and this shard may have ended the connection already.
   */
  void applyReport(
      Session session, EndReason reason, boolean keepWill, long expirySeconds, long ageMs) {
    stopTimers(session);
    if (!keepWill) {
      discardWill(session);
    }
    if (expirySeconds != session.getExpirySeconds()) {
      log.bufferOperation(new SessionOperation.SetExpiry(session.getSessionId(), expirySeconds));
    }
    switch (session.getConnectionState()) {
      case ConnectionState.Connected _
          when reason == EndReason.GATEWAY_STOPPED && session.getWill() != null ->
          releaseConnection(session);
      case ConnectionState.Connected _ ->
          logEnd(session, createOffline(reason, getTimeMillis() - ageMs, ageMs));
      case ConnectionState.Lost _ ->
          logTimers(session, createOffline(reason, getTimeMillis() - ageMs, ageMs));
      case ConnectionState.Released _, ConnectionState.Offline _ -> {}
    }
    // Whatever has delayed the report may also delay a CONNECT that has arrived in time.
    checkDeadlines(
        session, Math.min(ageMs, context.config().timeouts().gatewayGracePeriod().toMillis()));
  }

  /**
   * Logs the {@code position} at which the gateway has ended the latest connection of {@code
   * session}. A leader may have sent more, and its successor knows no position.
   */
  void recordFinalPosition(Session session, DeliveryPosition position) {
    recordSentEntries(session, position);
    long nextSequence = position.nextSequence();
    if (session.getInbox().findNextSequence(nextSequence)
        < session.getLatestConnectionEndSequence()) {
      log.appendOperation(
          new SessionOperation.RecordFinalPosition(session.getSessionId(), nextSequence));
      deliveries.onEndLogged(session);
    }
  }

  /** Logs the QoS 2 entries of {@code position} that must be resent even after their expiry. */
  public void recordSentEntries(Session session, DeliveryPosition position) {
    if (position.sentSequences().length > 0) {
      log.appendOperation(
          new SessionOperation.MarkSent(session.getSessionId(), position.sentSequences()));
    }
  }

  /**
   * Stops the timers of a disconnected {@code session} for a new connection, and returns whether
   * the session still exists. The connection's own will replaces one that is not due.
   *
   * @param channel the CONNECT's channel. A gateway closes the CONNECTs that have waited through
   *     its silence, so the expiry interval does not count that silence for their retries.
   * @param connectAgeMs how long the CONNECT has waited in the cluster, which no deadline counts
   */
  boolean prepareResume(
      Session session, boolean cleanStart, GatewayChannel channel, long connectAgeMs) {
    if (hasEnded(session)) {
      return false;
    }
    stopTimers(session);
    ConnectionState.Ended ended = (ConnectionState.Ended) session.getConnectionState();
    if (ended instanceof ConnectionState.Released) {
      discardWill(session);
    }
    // After a failover or an outage, a will or an expiry may be due and not logged yet.
    boolean hasExpired =
        session.getExpirySeconds() == 0
            || deadlines.hasExpired(
                session, Math.max(connectAgeMs, silentGateways.getAgeMs(channel)));
    if (session.getWill() != null
        && (cleanStart || hasExpired || deadlines.isWillDue(session, connectAgeMs))) {
      wills.triggerWill(session);
    }
    if (hasExpired) {
      expireSession(session);
    } else if (cleanStart || isUnknownToClient(session, ended.reason())) {
      discardWill(session);
      endSession(session);
    }
    return !hasEnded(session);
  }

  /** Returns whether no CONNACK has announced {@code session}, so that none may call it present. */
  static boolean isUnknownToClient(Session session, EndReason reason) {
    return reason == EndReason.UNANSWERED && session.getSessionId() == session.getConnectionEpoch();
  }

  /** Ends a disconnected {@code session}, which makes its will due. */
  public void deleteSession(Session session) {
    if (!hasEnded(session)) {
      stopTimers(session);
      if (session.getWill() != null) {
        wills.triggerWill(session);
      }
      endSession(session);
    }
  }

  /** Discards the will of {@code session}, unless it is due already. */
  void cancelWill(Session session) {
    deadlines.removeSession(session);
    discardWill(session);
    deadlines.addSession(session, 0);
  }

  /** Must be called at every tick, even if the shard is not writable. */
  public void onTick(boolean isWritable) {
    waitingConnects.countTick(isWritable);
    silentGateways.countTick(isWritable);
    if (isWritable) {
      gracePeriods.countWritableTick();
      if (inheritedTimerDelay.countWritableTick()) {
        deadlines.startReadingIndex();
        deadlines.addUnsettledSessions();
      }
    }
    if (context.access().mayRenewLeasesWithoutController()) {
      lostConnections.recordPossibleRenewal();
    }
    remainingCheckCount = MAX_SESSIONS_PER_TICK;
    remainingDeadlineCount = MAX_SESSIONS_PER_TICK;
    remainingWillCount = Math.max(MIN_WILLS_PER_TICK, MAX_RUNNING_WILLS - wills.getRunningCount());
  }

  /** Handles one session that is due in this tick, and returns false if there is none. */
  public boolean checkNextSession() {
    int runningWillCount = wills.getRunningCount();
    boolean hasChecked = remainingWillCount > 0 && checkDueSession();
    remainingWillCount -= Math.max(0, wills.getRunningCount() - runningWillCount);
    return hasChecked;
  }

  private boolean checkDueSession() {
    if (remainingCheckCount > 0
        && (gracePeriods.runNextCheck()
            || checkNextLostSession()
            || checkNextExpiringSession()
            || checkNextSessionAwaitingRules()
            || wills.resumeNextWill())) {
      remainingCheckCount--;
      return true;
    }
    Session session =
        remainingDeadlineCount > 0
            ? deadlines.findDueSession(waitingConnects.getMaxAgeMs(), silentGateways)
            : null;
    if (session != null) {
      remainingDeadlineCount--;
      checkDeadlines(session, 0);
    }
    return session != null;
  }

  private boolean checkNextLostSession() {
    Session session = lostConnections.findClosedSession();
    if (session != null) {
      startTimers(session);
    }
    return session != null;
  }

  private boolean checkNextExpiringSession() {
    Session session = deadlines.pollExpiringSession();
    if (session != null && session.getConnectionState() instanceof ConnectionState.Offline) {
      checkInheritedSession(session);
    }
    return session != null;
  }

  private boolean checkNextSessionAwaitingRules() {
    if (sessionsAwaitingRules.isEmpty() || !context.access().isUpToDate()) {
      return false;
    }
    Session session = sessionsAwaitingRules.removeFirst();
    if (!hasEnded(session)) {
      checkDeadlines(session, 0);
    }
    return true;
  }

  /** Starts the inherited expiry timers, and returns the other sessions that may need a timer. */
  private List<Session> inheritSessions() {
    deadlines.startReadingIndex();
    List<Session> sessions = state.getStateIndex().listUnsettledSessions();
    for (long gatewayId : state.getStateIndex().listGatewayIds()) {
      if (!attachments.getRequester().isContinued(gatewayId)) {
        sessions.addAll(state.getStateIndex().listConnectedSessions(gatewayId));
      }
    }
    return sessions;
  }

  private void checkInheritedSession(Session session) {
    if (hasEnded(session) || session.isShareGroup()) {
      return;
    }
    switch (session.getConnectionState()) {
      case ConnectionState.Connected _ when attachments.findLastChannel(session) == null ->
          loseConnection(session);
      case ConnectionState.Released _ when !releasedEpochs.contains(session.getConnectionEpoch()) ->
          startTimers(session);
      case ConnectionState.Lost _ -> {
        lostConnections.addSession(session);
        checkDeadlines(session, 0);
      }
      case ConnectionState.Offline _ when !deadlines.containsSession(session) ->
          checkDeadlines(session, 0);
      default -> {}
    }
  }

  private void loseConnection(Session session) {
    context.metrics().lostConnections.increment();
    logEnd(session, new ConnectionState.Lost(getTimeMillis()));
    lostConnections.addSession(session);
    checkDeadlines(session, 0);
  }

  private void releaseConnection(Session session) {
    logEnd(session, new ConnectionState.Released(getTimeMillis()));
    long releasedEpoch = session.getConnectionEpoch();
    releasedEpochs.add(releasedEpoch);
    gracePeriods.startPeriod(
        () -> List.of(releasedEpoch),
        epoch -> {
          releasedEpochs.remove(epoch);
          if (session.getConnectionEpoch() == epoch && !hasEnded(session)) {
            context.metrics().lostConnections.increment();
            startTimers(session);
          }
        });
  }

  /** Makes a released or lost {@code session} offline from now on. */
  private void startTimers(Session session) {
    stopTimers(session);
    ConnectionState.Ended ended = (ConnectionState.Ended) session.getConnectionState();
    logTimers(session, createOffline(ended.reason(), ended.endedAtMs(), 0));
    checkDeadlines(session, 0);
  }

  /** Gives the repetition of a CONNECT that has waited for {@code ageMs} a whole interval. */
  private void onConnectInterrupted(String clientId, long ageMs) {
    Session session = state.findSession(clientId);
    if (session != null) {
      checkDeadlines(session, 0, ageMs, true);
    }
  }

  private void stopTimers(Session session) {
    deadlines.removeSession(session);
    lostConnections.removeSession(session);
  }

  /** The will delay has started {@code ageMs} ago. The expiry interval starts at the commit. */
  private ConnectionState.Offline createOffline(EndReason reason, long endedAtMs, long ageMs) {
    ClusterClock clock = context.loop().getClock();
    long elapsedMs =
        clock.hasSeenAgreement()
            ? clock.getLatestElapsedMillis() - ageMs
            : ConnectionState.Offline.UNKNOWN_TIME;
    return new ConnectionState.Offline(
        reason, endedAtMs, log.getClock().getMillis() + EXPECTED_COMMIT_MS, elapsedMs);
  }

  private long getTimeMillis() {
    return context.loop().getClock().getTimeMillis();
  }

  private void logTimers(Session session, ConnectionState.Offline next) {
    logDisconnect(session, next, new SessionOperation.StartTimers(session.getSessionId(), next));
  }

  /** Appends {@code operation}, which gives {@code session} the state {@code next}. */
  private void logDisconnect(
      Session session, ConnectionState.Ended next, SessionOperation operation) {
    if (next instanceof ConnectionState.Offline start && session.getExpirySeconds() > 0) {
      deadlines.addUncommittedStart(session, start);
      log.appendOperation(operation);
      log.runAfterSharedCommit(() -> startExpiryInterval(session, start));
    } else {
      log.appendOperation(operation);
    }
  }

  /** Follows the commit of {@code start}, and moves it to the present if that commit was late. */
  private void startExpiryInterval(Session session, ConnectionState.Offline start) {
    if (!deadlines.isUncommittedStart(session, start)) {
      return;
    }
    if (start.equals(session.getConnectionState()) && !hasEnded(session)) {
      long clockMs = log.getClock().getMillis();
      if (clockMs > start.sessionClockMs()) {
        log.appendOperation(
            new SessionOperation.StartTimers(
                session.getSessionId(),
                new ConnectionState.Offline(
                    start.reason(), start.endedAtMs(), clockMs, start.elapsedMs())));
      }
      deadlines.addClockDeadline(session);
    }
    deadlines.removeUncommittedStart(session);
  }

  /** The only place that ends a connection. */
  private void logEnd(Session session, ConnectionState.Ended next) {
    long startedSequence = deliveries.getStartedSequence(session);
    countUnsentQos0Entries(session, attachments.detachSession(session), startedSequence);
    context
        .loop()
        .getWorkBudget()
        .charge(
            (long) session.getSubscriptions().size()
                + session.getInbox().getEntryCount() / INBOX_ENTRIES_PER_WORK_UNIT);
    logDisconnect(
        session,
        next,
        new SessionOperation.EndConnection(session.getSessionId(), next, startedSequence));
    deliveries.onEndLogged(session);
    arbiter.requestCheck(session.getClientId());
  }

  /** Without an {@code attachment}, it is unknown what was sent, and every QoS 0 entry counts. */
  private void countUnsentQos0Entries(
      Session session, @Nullable Attachment attachment, long startedSequence) {
    Inbox inbox = session.getInbox();
    long firstSequence =
        attachment == null ? inbox.getHeadSequence() : inbox.findNextSequence(startedSequence);
    for (long sequence = firstSequence;
        sequence < inbox.getEndSequence();
        sequence = inbox.findNextSequence(sequence + 1)) {
      InboxEntry entry = inbox.getEntry(sequence);
      // A shared subscription's entry goes to another member.
      if (entry != null
          && entry.options().qos() == 0
          && (sequence < startedSequence || !state.getShares().isLeased(session, sequence))) {
        context.metrics().offlineQos0Messages.increment();
      }
    }
  }

  /** Does what is due for {@code session}, and schedules what is not. */
  private void checkDeadlines(Session session, long willDeferralMs) {
    checkDeadlines(session, willDeferralMs, arbiter.getHeldAgeMs(session.getClientId()), false);
  }

  /**
   * Restarts the timers that a CONNECT of age {@code heldAgeMs} has preceded, if one of them is due
   * or the CONNECT {@code isInterrupted}.
   */
  private void checkDeadlines(
      Session session, long willDeferralMs, long heldAgeMs, boolean isInterrupted) {
    deadlines.removeSession(session);
    long connectAgeMs = Math.max(heldAgeMs, waitingConnects.getMaxAgeMs());
    boolean hasExpired =
        deadlines.hasExpired(session, connectAgeMs)
            && deadlines.hasExpired(session, silentGateways.getMaxAgeMs());
    if (session.getWill() != null
        && (hasExpired || deadlines.isWillDue(session, Math.max(willDeferralMs, connectAgeMs)))) {
      if (context.access().isWillDeniedByStaleRules(session)) {
        sessionsAwaitingRules.add(session);
        return;
      }
      wills.triggerWill(session);
    }
    if (hasExpired) {
      expireSession(session);
      return;
    }
    boolean needsRestart =
        isInterrupted
            || (heldAgeMs > 0
                && (deadlines.hasExpired(session, 0)
                    || deadlines.isWillDue(session, willDeferralMs)));
    if (needsRestart && session.getConnectionState() instanceof ConnectionState.Offline offline) {
      logTimers(session, createOffline(offline.reason(), offline.endedAtMs(), 0));
    }
    deadlines.addSession(session, willDeferralMs);
  }

  /** Requires that {@code session} is not listed in {@link #deadlines}. */
  private void discardWill(Session session) {
    if (session.getWill() != null) {
      log.bufferOperation(new SessionOperation.DiscardWill(session.getSessionId()));
    }
  }

  private void expireSession(Session session) {
    if (session.getExpirySeconds() > 0) {
      context.metrics().expiredSessions.increment();
    }
    endSession(session);
  }

  private void endSession(Session session) {
    checkInvariant(
        session.getWill() == null,
        "sessionId=%d ends before its will is due",
        session.getSessionId());
    lostConnections.removeSession(session);
    arbiter.recordEndedSession(session);
    context.metrics().endedSessionMessages.increment(session.getInbox().getEntryCount());
    log.appendOperation(new SessionOperation.EndSession(session.getSessionId()));
    usedShards.closeUnlessDraining(session.getClientId(), session.getSessionId());
    deliveries.onEndLogged(session);
  }

  private boolean hasEnded(Session session) {
    return state.findSession(session.getSessionId()) == null;
  }
}
