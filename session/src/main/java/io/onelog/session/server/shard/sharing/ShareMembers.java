package io.onelog.session.server.shard.sharing;

import static java.util.Objects.requireNonNull;

import io.onelog.core.loop.BudgetedJob;
import io.onelog.core.loop.CoalescingTimer;
import io.onelog.session.InFlightLimits;
import io.onelog.session.SharedFilter;
import io.onelog.session.Subscription;
import io.onelog.session.server.protocol.ShareFrame;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.shard.delivery.InboxPolicy;
import io.onelog.session.server.shard.delivery.Receiver;
import io.onelog.session.server.shard.delivery.ReceiverTable;
import io.onelog.session.server.shard.delivery.SharedSubscriptions;
import io.onelog.session.server.state.Membership;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.session.server.state.ShareChange;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The members' side of shared subscriptions: it reports their state, and puts leases in their
 * inboxes.
 */
public final class ShareMembers implements SharedSubscriptions {
  /** The most leases that one member holds, and so the most that a stalled member delays. */
  private static final int MAX_HELD_LEASES = 256;

  private static final int REPORT_COUNTER_BITS = 40;

  private final SessionShardContext context;
  private final ShareTransport transport;
  private final SessionShardState state;
  private final OperationLog log;
  private final ReceiverTable receivers;
  private final InboxPolicy policy;
  private final Consumer<Receiver> onEntriesAdded;
  private final Consumer<Session> connectionEvictor;
  private final int leaderEpoch;
  private final CoalescingTimer reportTimer;
  private final BudgetedJob reportJob;
  private final SequencedSet<Long> dueMemberIds = new LinkedHashSet<>();

  /**
   * By member id, the number of the report that the group has yet to answer. The answer to an
   * earlier report does not show that the group has stopped granting to a disconnected member.
   */
  private final Map<Long, Long> unansweredReportNumbers = new HashMap<>();

  /** By member id, the SUBACK that waits until the group knows the member. */
  private final Map<Long, Runnable> joinWaiters = new HashMap<>();

  /** The members that were connected and authorized at their last report. */
  private final Set<Long> authorizedMemberIds = new HashSet<>();

  private long nextReportNumber;
  private long nextHeartbeatNanos;
  private Iterator<Membership> heartbeatMembers = Collections.emptyIterator();
  private boolean closed;

  public ShareMembers(
      SessionShardContext context,
      ShareTransport transport,
      SessionShardState state,
      OperationLog log,
      ReceiverTable receivers,
      InboxPolicy policy,
      Consumer<Receiver> onEntriesAdded,
      Consumer<Session> connectionEvictor,
      int leaderEpoch) {
    this.transport = transport;
    this.context = context;
    this.state = state;
    this.log = log;
    this.receivers = receivers;
    this.policy = policy;
    this.onEntriesAdded = onEntriesAdded;
    this.connectionEvictor = connectionEvictor;
    this.leaderEpoch = leaderEpoch;
    nextReportNumber = (long) leaderEpoch << REPORT_COUNTER_BITS;
    reportJob = new BudgetedJob(context.loop(), this::sendNextReport);
    reportTimer =
        new CoalescingTimer(
            context.loop(), context.config().timeouts().batchInterval(), reportJob::runSteps);
    state
        .getShares()
        .getMemberships()
        .forEach(
            membership -> unansweredReportNumbers.put(membership.getMemberId(), nextReportNumber));
  }

  @Override
  public void joinGroups(
      Session session, Collection<Subscription> subscriptions, Runnable onJoined) {
    Set<Long> waitingIds = new HashSet<>();
    for (Subscription subscription : subscriptions) {
      if (!SharedFilter.isShared(subscription.filter())) {
        continue;
      }
      Membership existing = state.getShares().findMembership(session, subscription.filter());
      long memberId = existing == null ? state.getNextConnectionEpoch() : existing.getMemberId();
      if (existing == null || !existing.getSubscription().equals(subscription)) {
        appendChange(new ShareChange.Join(memberId, session.getSessionId(), subscription));
      }
      waitingIds.add(memberId);
      joinWaiters.put(
          memberId,
          () -> {
            waitingIds.remove(memberId);
            if (waitingIds.isEmpty()) {
              onJoined.run();
            }
          });
      requestReport(memberId);
    }
    if (waitingIds.isEmpty()) {
      onJoined.run();
    }
  }

  @Override
  public void leaveGroup(Session session, String filter) {
    long memberId = requireNonNull(state.getShares().findMembership(session, filter)).getMemberId();
    appendChange(new ShareChange.Leave(memberId));
    requestReport(memberId);
  }

  /** Tells the groups of {@code session} that its inbox or its connection has changed. */
  public void requestReports(Session session) {
    for (Membership membership : state.getShares().getMemberships(session)) {
      requestReport(membership.getMemberId());
    }
  }

  void handleProbe(ShareFrame.Probe probe) {
    long memberId = probe.memberId();
    if (state.getShares().findMembership(memberId) != null) {
      requestReport(memberId);
      return;
    }
    ShareFrame.Report report =
        new ShareFrame.Report(
            probe.sharedFilter(),
            memberId,
            leaderEpoch,
            nextReportNumber++,
            0,
            List.of(),
            List.of(),
            0,
            false,
            List.of());
    log.runAfterCommit(() -> transport.sendReport(report));
  }

  void handleGrant(ShareFrame.Grant grant) {
    long memberId = grant.memberId();
    Membership membership = state.getShares().findMembership(memberId);
    if (membership == null) {
      return;
    }
    Runnable joinWaiter = joinWaiters.remove(memberId);
    if (grant.left()) {
      unansweredReportNumbers.remove(memberId);
      appendChange(new ShareChange.RemoveMembership(memberId));
      return;
    }
    if (joinWaiter != null) {
      joinWaiter.run();
    }
    if (!Collections.disjoint(membership.getReturnedLeases(), grant.returnedLeases())) {
      appendChange(new ShareChange.ConfirmReturns(memberId, grant.returnedLeases()));
    }
    // Once a member may have reported that it leaves, the group takes its open leases back.
    if (membership.isSubscribed() || !listHeldLeases(membership).isEmpty()) {
      if (membership.getReturnedLeases().isEmpty()
          && grant.reportNumber() >= unansweredReportNumbers.getOrDefault(memberId, 0L)) {
        unansweredReportNumbers.remove(memberId);
      }
      acceptLeases(
          membership,
          grant.leases().stream()
              .filter(lease -> lease.number() > membership.getAcceptedLease())
              .toList());
    }
  }

  /**
   * Repeats unanswered reports. Connected members also report at intervals, since a group's new
   * leader does not know how much room they have.
   */
  public void onTick() {
    long nowNanos = context.loop().getMonotonicNanos();
    if (nowNanos >= nextHeartbeatNanos && !heartbeatMembers.hasNext()) {
      nextHeartbeatNanos = nowNanos + context.config().timeouts().heartbeatInterval().toNanos();
      heartbeatMembers = List.copyOf(state.getShares().getMemberships()).iterator();
      reportJob.runSteps();
    }
  }

  public void close() {
    closed = true;
  }

  private void acceptLeases(Membership membership, List<ShareFrame.Lease> leases) {
    if (leases.isEmpty()) {
      return;
    }
    Receiver receiver = findReceiver(membership);
    int keptCount =
        receiver == null ? 0 : Math.clamp(policy.getFreeCount(receiver.session), 0, leases.size());
    appendChange(new ShareChange.Accept(membership.getMemberId(), leases, keptCount));
    if (receiver != null) {
      onEntriesAdded.accept(receiver);
    }
    requestReport(membership.getMemberId());
  }

  private void requestReport(long memberId) {
    dueMemberIds.add(memberId);
    unansweredReportNumbers.put(memberId, nextReportNumber);
    reportTimer.request();
  }

  private boolean sendNextReport() {
    if (closed || (dueMemberIds.isEmpty() && !heartbeatMembers.hasNext())) {
      return false;
    }
    if (heartbeatMembers.hasNext()) {
      Membership next = heartbeatMembers.next();
      if (unansweredReportNumbers.containsKey(next.getMemberId()) || findConnection(next) != null) {
        requestReport(next.getMemberId());
      }
    }
    Membership due =
        dueMemberIds.isEmpty()
            ? null
            : state.getShares().findMembership(dueMemberIds.removeFirst());
    if (due != null) {
      evictIfNewlyRefused(due);
      ShareFrame.Report report = createReport(due);
      nextReportNumber++;
      log.runAfterCommit(() -> transport.sendReport(report));
    }
    return true;
  }

  /** MQTT has no other way than a disconnect to tell a member that it gets no more messages. */
  private void evictIfNewlyRefused(Membership membership) {
    Receiver connection = findConnection(membership);
    if (findReceiver(membership) != null) {
      authorizedMemberIds.add(membership.getMemberId());
    } else if (authorizedMemberIds.remove(membership.getMemberId()) && connection != null) {
      connectionEvictor.accept(connection.session);
    }
  }

  private ShareFrame.Report createReport(Membership membership) {
    List<Long> held = listHeldLeases(membership);
    Receiver receiver = findReceiver(membership);
    int freeCount =
        receiver == null
            ? 0
            : Math.min(
                policy.getFreeCount(receiver.session),
                computeMaxLeaseCount(membership, receiver.limits) - held.size());
    return new ShareFrame.Report(
        membership.getSubscription().filter(),
        membership.getMemberId(),
        leaderEpoch,
        nextReportNumber,
        membership.getAcceptedLease(),
        held,
        membership.getReturnedLeases(),
        membership.getAcceptedLease() + Math.max(0, freeCount),
        membership.isSubscribed(),
        membership.getSentLeases());
  }

  /**
   * QoS 2 leases that a crash leaves in doubt cannot move, so a member holds two windows at most.
   */
  private static int computeMaxLeaseCount(Membership membership, InFlightLimits limits) {
    int maxCount = Math.min(limits.receiveMaximum(), MAX_HELD_LEASES);
    return membership.getSubscription().qos() == 2
        ? Math.min(maxCount, 2 * limits.qos2Maximum())
        : maxCount;
  }

  private List<Long> listHeldLeases(Membership membership) {
    Session session = state.findSession(membership.getSessionId());
    return session == null ? List.of() : membership.listHeldLeases(session.getInbox());
  }

  /** Returns the connection that takes the member's new leases, if there is one. */
  private @Nullable Receiver findReceiver(Membership membership) {
    Receiver receiver = findConnection(membership);
    String filter = membership.getSubscription().filter();
    return receiver != null && context.access().canSubscribe(receiver.session, filter)
        ? receiver
        : null;
  }

  /** Returns the connection of a member that has not left, whatever the access rules say. */
  private @Nullable Receiver findConnection(Membership membership) {
    Session session = state.findSession(membership.getSessionId());
    return session == null || !membership.isSubscribed()
        ? null
        : receivers.findActiveReceiver(session);
  }

  private void appendChange(ShareChange change) {
    log.appendOperation(new SessionOperation.Share(change));
  }
}
