package io.onelog.session.server.shard.connection;

import io.onelog.core.time.ClusterClock;
import io.onelog.replication.Replica;
import io.onelog.session.protocol.DeliveryPosition;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.shard.retention.HoldScan;
import io.onelog.session.server.shard.sharing.ShareMembers;
import io.onelog.session.server.state.Inbox;
import io.onelog.session.server.state.InboxEntry;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.session.server.state.SuspendedWill;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What happens to a session without a connection: the grace period of a lost gateway, the will
 * delay, and expiry. A new leader treats every gateway as lost, so all of this waits for one grace
 * period after a failover, and taking over costs no scan.
 */
public final class SessionLifecycle {
  /** Spreads the work that follows the loss of many connections over several ticks. */
  private static final int MAX_SESSIONS_PER_TICK = 1024;

  /** A disconnect that is reported sooner counts from its report, and needs no grace period. */
  private static final long MIN_BACKDATED_AGE_MS = 1000;

  /** Checks that are listed and run from {@code endTick} on. */
  private record GracePeriod(long endTick, Supplier<Iterator<Runnable>> checks) {}

  private final SessionShardContext context;
  private final SessionShardState state;
  private final OperationLog log;
  private final AttachmentTable attachments;
  private final WillPublisher wills;
  private final UsedShardManager usedShards;
  private final ShareMembers members;
  private final ConnectOrder connectOrder;
  private final long graceTickCount;

  private final LostConnections lostConnections;
  private final ExpiryDeferral expiryDeferral;
  private final ShardOutages outages;
  private final SessionDeadlines deadlines;
  private final DisconnectTimes disconnectTimes;
  private final SequencedSet<Session> sessionsAwaitingRules = new LinkedHashSet<>();
  private final Queue<GracePeriod> gracePeriods = new ArrayDeque<>();
  private Iterator<Runnable> dueChecks = List.<Runnable>of().iterator();

  /** By connection epoch, the monotonic time of each reported end that is not committed yet. */
  private final Map<Long, Long> uncommittedEndTimesMs = new HashMap<>();

  /** Counts the ticks at which the shard was writable: only then can a device come back. */
  private long tickCount;

  // What is left of the current tick's limits.
  private int remainingCheckCount;
  private int remainingDeadlineCount;

  public SessionLifecycle(
      SessionShardContext context,
      Replica replica,
      SessionShardState state,
      OperationLog log,
      AttachmentTable attachments,
      WillPublisher wills,
      UsedShardManager usedShards,
      ShareMembers members) {
    this.members = members;
    this.connectOrder =
        new ConnectOrder(state, context.loop(), new TakeoverBarrier(context, attachments));
    this.context = context;
    this.state = state;
    this.log = log;
    this.attachments = attachments;
    this.wills = wills;
    this.usedShards = usedShards;
    Duration gracePeriod = context.config().timeouts().gatewayGracePeriod();
    lostConnections = new LostConnections(context.loop().getClock(), gracePeriod);
    expiryDeferral = new ExpiryDeferral(context, replica);
    outages = new ShardOutages(context, replica, state, log);
    deadlines =
        new SessionDeadlines(
            context.loop().getClock(),
            LostConnections.MAX_OPEN_DURATION_MS,
            expiryDeferral,
            outages);
    disconnectTimes = new DisconnectTimes(context.loop().getClock());
    graceTickCount = gracePeriod.dividedBy(context.config().timeouts().tickInterval());
    gracePeriods.add(
        new GracePeriod(
            graceTickCount,
            () ->
                List.copyOf(state.getSessions()).stream()
                    .<Runnable>map(session -> () -> checkInheritedSession(session))
                    .iterator()));
  }

  public WillPublisher getWills() {
    return wills;
  }

  public ConnectOrder getConnectOrder() {
    return connectOrder;
  }

  /** Ends the connections of the closed {@code channel} that do not attach again in time. */
  public void startGracePeriod(GatewayChannel channel) {
    if (!channel.getAttachments().isEmpty()) {
      gracePeriods.add(
          new GracePeriod(
              tickCount + graceTickCount,
              () ->
                  List.copyOf(channel.getAttachments()).stream()
                      .<Runnable>map(attachment -> () -> checkLostAttachment(attachment))
                      .iterator()));
    }
  }

  /** Ends the connection of {@code attachment} unless its device connects again in time. */
  void releaseConnection(Attachment attachment) {
    attachments.releaseAttachment(attachment);
    runAfterGracePeriod(() -> checkLostAttachment(attachment));
  }

  private void runAfterGracePeriod(Runnable check) {
    gracePeriods.add(new GracePeriod(tickCount + graceTickCount, () -> List.of(check).iterator()));
  }

  /** Ends the connection of {@code session}, and its will and the session itself if due at once. */
  void disconnectSession(Session session, boolean keepWill, long expirySeconds) {
    disconnectSession(session, keepWill, expirySeconds, 0);
  }

  /** The same for a connection that ended {@code reportAgeMs} ago. */
  void disconnectSession(Session session, boolean keepWill, long expirySeconds, long reportAgeMs) {
    long ageMs = reportAgeMs < MIN_BACKDATED_AGE_MS || expirySeconds == 0 ? 0 : reportAgeMs;
    logDisconnect(session, keepWill, expirySeconds, ageMs);
  }

  /** Applies a gateway's report on the latest connection, which this shard has already ended. */
  void amendDisconnect(Session session, boolean keepWill, long expirySeconds) {
    if ((keepWill || session.getWill() == null) && expirySeconds == session.getExpirySeconds()) {
      return;
    }
    deadlines.removeSession(session);
    log.appendOperation(
        new SessionOperation.Disconnect(
            session.getSessionId(),
            session.getDisconnectedAtMs(),
            expirySeconds,
            keepWill,
            session.getStartedSequence()));
    checkAmendedSession(session);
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
      members.requestReports(session);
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
   * Excludes the time from the end of the latest connection, {@code reportAgeMs} ago, to its commit
   * from the expiry. Whatever delays that commit also keeps the device from resuming.
   */
  void excludeCommitDelay(Session session, long reportAgeMs) {
    if (session.getExpirySeconds() == 0) {
      return;
    }
    long epoch = session.getConnectionEpoch();
    uncommittedEndTimesMs.put(epoch, context.loop().getClock().getMonotonicMillis() - reportAgeMs);
    extendExpiry(session);
    log.runAfterCommit(
        () -> {
          extendExpiry(session);
          uncommittedEndTimesMs.remove(epoch);
        });
  }

  /** Logs the commit delay so far. Must precede each check of the expiry. */
  private void extendExpiry(Session session) {
    Long endTimeMs = uncommittedEndTimesMs.get(session.getConnectionEpoch());
    if (endTimeMs == null || hasEnded(session)) {
      return;
    }
    ClusterClock clock = context.loop().getClock();
    long delayMs = clock.getMonotonicMillis() - endTimeMs;
    if (clock.hasSeenAgreement()) {
      // The age already excludes the downtime of the voters.
      long ageMs = clock.getSessionReference().computeAgeMillis(session.getDisconnectedAtMs());
      delayMs = Math.min(delayMs, ageMs);
    }
    long delaySeconds = Math.ceilDiv(delayMs, 1000);
    if (delayMs >= MIN_BACKDATED_AGE_MS && delaySeconds > session.getExpiryExtensionSeconds()) {
      boolean wasListed = deadlines.removeSession(session);
      log.appendOperation(new SessionOperation.ExtendExpiry(session.getSessionId(), delaySeconds));
      if (wasListed) {
        deadlines.addSession(session);
      }
    }
  }

  /** Makes the cancellation of the previous connection's will final, unless it has been undone. */
  public void discardSuspendedWill(Session session) {
    SuspendedWill suspended = session.getSuspendedWill();
    if (suspended != null && !suspended.isRestored()) {
      log.appendOperation(
          new SessionOperation.SetSuspendedWill(session.getSessionId(), null, null));
    }
  }

  /** Ends a refused connection, and continues the delay or grace period of {@code suspended}. */
  void restoreWill(Session session, SuspendedWill suspended) {
    if (suspended.isRestored()) {
      return;
    }
    deadlines.removeSession(session);
    log.bufferOperation(new SessionOperation.RestoreWill(session.getSessionId()));
    if (!session.isConnected()) {
      checkAmendedSession(session);
    } else if (suspended.isInGracePeriod()) {
      // A session without an attachment is in this leader's first grace period.
      Attachment attachment = attachments.findAttachment(session);
      if (attachment != null) {
        releaseConnection(attachment);
      }
    } else {
      ClusterClock clock = context.loop().getClock();
      long ageMs = clock.getLatestMillis() - suspended.disconnectedAtMs();
      logDisconnect(
          session, true, session.getExpirySeconds(), clock.hasSeenAgreement() ? ageMs : 0);
      // The CONNECT has reset the extension, and its own wait does not count toward the expiry.
      long connectAgeMs = Math.max(0, clock.getLatestMillis() - session.getRequestedAtMs());
      excludeCommitDelay(session, suspended.expiryExtensionSeconds() * 1000 + connectAgeMs);
    }
  }

  /** Replaces {@code suspended}, whose own CONNECT was refused, by the will that preceded it. */
  void applyFallbackWill(Session session, SuspendedWill suspended, SuspendedWill fallback) {
    log.bufferOperation(
        new SessionOperation.SetSuspendedWill(session.getSessionId(), fallback, null));
    if (suspended.isRestored()) {
      restoreWill(session, fallback);
    }
  }

  private void checkAmendedSession(Session session) {
    if (session.getExpirySeconds() == 0) {
      checkDeadline(session);
    } else {
      // The same outage may have delayed a CONNECT that arrived before the next deadline.
      runAfterGracePeriod(() -> checkInheritedSession(session));
    }
  }

  /** Deadlines count from {@code ageMs} ago, which is in the future if it is negative. */
  private void logDisconnect(Session session, boolean keepWill, long expirySeconds, long ageMs) {
    if (expirySeconds > 0) {
      // An outage may begin before the next tick.
      outages.logHeartbeatIfDue();
    }
    long startedSequence = attachments.getStartedSequence(session);
    Attachment attachment = attachments.detachSession(session);
    long atMs = disconnectTimes.recordDisconnect(session, ageMs);
    countUnsentQos0Entries(session, attachment, startedSequence);
    context
        .loop()
        .getWorkBudget()
        .charge(
            (long) session.getSubscriptions().size()
                + session.getInbox().getEntryCount() / HoldScan.ENTRIES_PER_WORK_UNIT);
    log.appendOperation(
        new SessionOperation.Disconnect(
            session.getSessionId(), atMs, expirySeconds, keepWill, startedSequence));
    members.requestReports(session);
    if (ageMs <= 0) {
      checkDeadline(session);
      return;
    }
    if (session.getWill() != null && deadlines.isDue(session, ageMs)) {
      wills.triggerWill(session);
    }
    // The same outage may have delayed a CONNECT that arrived before the next deadline.
    runAfterGracePeriod(() -> checkInheritedSession(session));
  }

  /**
   * Stops the timers of a disconnected {@code session} for a new connection, and returns whether
   * the session still exists. The connection's own will replaces one that is still delayed.
   *
   * @param connectAgeMs how long the CONNECT has waited in the cluster, which no deadline counts
   */
  public boolean prepareResume(Session session, boolean cleanStart, long connectAgeMs) {
    if (hasEnded(session)) {
      return false;
    }
    postponeDisconnect(session);
    lostConnections.removeSession(session);
    extendExpiry(session);
    // After a failover or an outage, a will or an expiry may be due and not logged yet.
    boolean hasExpired = deadlines.hasExpired(session, connectAgeMs);
    boolean ends = cleanStart || hasExpired;
    boolean isWillDue =
        session.getWill() != null && (ends || deadlines.isDue(session, connectAgeMs));
    deadlines.removeSession(session);
    disconnectTimes.removeSession(session);
    if (isWillDue) {
      wills.triggerWill(session);
    }
    if (hasExpired) {
      expireSession(session);
    } else if (cleanStart) {
      endSession(session);
    }
    return !ends;
  }

  /**
   * Discards the will of a disconnected {@code session}, and the session if {@code endsSession}.
   */
  void cancelWill(Session session, boolean endsSession) {
    if (hasEnded(session)) {
      return;
    }
    deadlines.removeSession(session);
    if (session.getWill() != null || session.getSuspendedWill() != null) {
      log.appendOperation(new SessionOperation.DiscardWill(session.getSessionId()));
    }
    if (endsSession) {
      endSession(session);
    } else {
      deadlines.addSession(session);
    }
  }

  /** Must be called at every tick, even if the shard is not writable. */
  public void checkGatewayLeases() {
    if (context.access().mayRenewLeasesWithoutController()) {
      lostConnections.recordPossibleRenewal();
    }
  }

  /** Must be called only while the shard is writable. */
  public void onTick() {
    tickCount++;
    expiryDeferral.onTick(tickCount);
    if (state.hasOfflineSessions()) {
      outages.logHeartbeatIfDue();
    }
    remainingCheckCount = MAX_SESSIONS_PER_TICK;
    remainingDeadlineCount = MAX_SESSIONS_PER_TICK;
  }

  /** Handles one session that is due in this tick, and returns false if there is none. */
  public boolean checkNextSession() {
    // No deadline is checked while any may rest on a wrong time.
    Session lost = lostConnections.findDueSession();
    if (lost != null || disconnectTimes.hasCorrection()) {
      if (remainingCheckCount == 0) {
        return false;
      }
      remainingCheckCount--;
      if (lost != null) {
        postponeDisconnect(lost);
      } else {
        DisconnectTimes.Correction correction = disconnectTimes.takeCorrection();
        correctDisconnectTime(correction.session(), correction.atMs());
      }
      return true;
    }
    if (remainingCheckCount > 0 && hasDueCheck()) {
      remainingCheckCount--;
      dueChecks.next().run();
      return true;
    }
    if (remainingCheckCount > 0
        && !sessionsAwaitingRules.isEmpty()
        && context.access().isUpToDate()) {
      remainingCheckCount--;
      Session waiting = sessionsAwaitingRules.removeFirst();
      if (!hasEnded(waiting) && !waiting.isConnected()) {
        checkDeadline(waiting);
      }
      return true;
    }
    if (remainingCheckCount > 0 && wills.resumeNextWill()) {
      remainingCheckCount--;
      return true;
    }
    Session session = remainingDeadlineCount > 0 ? deadlines.findDueSession() : null;
    if (session != null) {
      remainingDeadlineCount--;
      checkDeadline(session);
    }
    return session != null;
  }

  private void postponeDisconnect(Session session) {
    if (!session.isSocketPossiblyOpen()) {
      return;
    }
    if (!lostConnections.containsSession(session)) {
      // An earlier leader has logged the loss.
      long delayMs = session.getDisconnectedAtMs() - context.loop().getClock().getLatestMillis();
      lostConnections.addSession(session, Math.min(delayMs, LostConnections.MAX_OPEN_DURATION_MS));
    }
    lostConnections
        .updateSession(session)
        .ifPresent(
            delayMs ->
                correctDisconnectTime(
                    session, disconnectTimes.recordDisconnect(session, -delayMs)));
    if (!lostConnections.containsSession(session)) {
      log.appendOperation(new SessionOperation.MarkSocket(session.getSessionId(), false));
    }
  }

  private void correctDisconnectTime(Session session, long atMs) {
    deadlines.removeSession(session);
    log.appendOperation(
        new SessionOperation.Disconnect(
            session.getSessionId(),
            atMs,
            session.getExpirySeconds(),
            true,
            session.getStartedSequence()));
    deadlines.addSession(session);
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

  private boolean hasDueCheck() {
    while (!dueChecks.hasNext()
        && !gracePeriods.isEmpty()
        && gracePeriods.element().endTick() <= tickCount) {
      dueChecks = gracePeriods.remove().checks().get();
    }
    return dueChecks.hasNext();
  }

  private void checkInheritedSession(Session session) {
    if (hasEnded(session) || session.isShareGroup()) {
      return;
    }
    if (!session.isConnected()) {
      postponeDisconnect(session);
      checkDeadline(session);
    } else if (attachments.findAttachment(session) == null) {
      disconnectLostSession(session, lostConnections.computeCloseDelayMs());
    }
  }

  private void checkLostAttachment(Attachment attachment) {
    if (!attachment.ended) {
      disconnectLostSession(
          attachment.session, attachment.released ? 0 : lostConnections.computeCloseDelayMs());
    }
  }

  /** The will delay and the expiry start in {@code delayMs}, when the socket is surely closed. */
  private void disconnectLostSession(Session session, long delayMs) {
    context.metrics().lostConnections.increment();
    if (delayMs > 0 && session.getExpirySeconds() > 0) {
      log.bufferOperation(new SessionOperation.MarkSocket(session.getSessionId(), true));
      lostConnections.addSession(session, delayMs);
    }
    logDisconnect(session, true, session.getExpirySeconds(), -delayMs);
  }

  /** Does what is due for a disconnected {@code session}, and schedules what is not. */
  private void checkDeadline(Session session) {
    extendExpiry(session);
    if (!deadlines.isDue(session, 0)) {
      deadlines.addSession(session);
      return;
    }
    deadlines.removeSession(session);
    if (context.access().isWillDeniedByStaleRules(session)) {
      sessionsAwaitingRules.add(session);
    } else if (session.getWill() != null) {
      wills.triggerWill(session);
      checkDeadline(session);
    } else {
      expireSession(session);
    }
  }

  private void expireSession(Session session) {
    if (session.getExpirySeconds() > 0) {
      context.metrics().expiredSessions.increment();
    }
    endSession(session);
  }

  private void endSession(Session session) {
    disconnectTimes.removeSession(session);
    lostConnections.removeSession(session);
    connectOrder.recordEndedSession(session);
    context.metrics().endedSessionMessages.increment(session.getInbox().getEntryCount());
    log.appendOperation(new SessionOperation.EndSession(session.getSessionId()));
    usedShards.closeAfterDrain(session);
    members.requestReports(session);
  }

  private boolean hasEnded(Session session) {
    return state.findSession(session.getSessionId()) == null;
  }
}
