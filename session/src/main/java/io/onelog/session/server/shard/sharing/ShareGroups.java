package io.onelog.session.server.shard.sharing;

import static java.util.Objects.requireNonNull;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.loop.BudgetedJob;
import io.onelog.metadata.ShardInfo;
import io.onelog.replication.Replica;
import io.onelog.security.Principal;
import io.onelog.session.SharedFilter;
import io.onelog.session.Subscription;
import io.onelog.session.server.protocol.ShareFrame;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.shard.delivery.BacklogReader;
import io.onelog.session.server.shard.delivery.InboxOwner;
import io.onelog.session.server.shard.delivery.InboxPolicy;
import io.onelog.session.server.shard.delivery.StreamCursors;
import io.onelog.session.server.shard.delivery.SubscribeBarrier;
import io.onelog.session.server.shard.outbox.OutcomeRecorder;
import io.onelog.session.server.state.FilterQueues;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionIds;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.session.server.state.ShareChange;
import io.onelog.session.server.state.ShareGroupMember;
import io.onelog.session.server.state.ShareGroupMember.Status;
import io.onelog.transport.Endpoint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The groups' side of shared subscriptions: it leases each queue's entries to members in rotation.
 */
public final class ShareGroups {
  /** The records that a group takes from the queue of its filter in one step. */
  private static final int MAX_DEQUEUE_RECORDS = 128;

  /** A member's latest report, and the node that sent it. */
  private record Reporter(Endpoint peer, ShareFrame.Report report) {}

  private final class Group extends InboxOwner {
    final Map<Long, Reporter> reporters = new HashMap<>();

    /** The members that have room, the one that has waited longest first. */
    final SequencedSet<Long> readyMemberIds = new LinkedHashSet<>();

    Group(Session session) {
      super(session);
    }

    @Override
    public boolean isActive() {
      return !closed && groups.containsKey(session.getSessionId());
    }
  }

  private final SessionShardContext context;
  private final ShareTransport transport;
  private final Replica replica;
  private final SessionShardState state;
  private final OperationLog log;
  private final StreamCursors cursors;
  private final BacklogReader<Group> backlogs;
  private final InboxPolicy policy;
  private final OutcomeRecorder outcomes;
  private final BudgetedJob leaseJob;
  private final Map<Long, Group> groups = new HashMap<>();
  private final SequencedSet<Group> dueGroups = new LinkedHashSet<>();

  /** By group id, the latest report of each member that waits for the group's barrier. */
  private final Map<String, Map<Long, Reporter>> pendingGroups = new HashMap<>();

  private final MemberProber prober;
  private boolean closed;

  public ShareGroups(
      SessionShardContext context,
      ShareTransport transport,
      Replica replica,
      SessionShardState state,
      OperationLog log,
      StreamCursors cursors,
      InboxPolicy policy,
      OutcomeRecorder outcomes) {
    this.outcomes = outcomes;
    this.transport = transport;
    this.context = context;
    this.replica = replica;
    this.state = state;
    this.log = log;
    this.cursors = cursors;
    backlogs =
        new BacklogReader<>(
            context,
            replica,
            log,
            (_, _, _) -> {},
            cursors,
            policy,
            outcomes,
            this::scheduleLeases);
    this.policy = policy;
    prober = new MemberProber(context, transport, state, this::findReport);
    leaseJob = new BudgetedJob(context.loop(), this::leaseNextGroup);
  }

  /** A report that cannot be handled now is ignored, since the member repeats it. */
  void handleReport(Endpoint peer, ShareFrame.Report report) {
    int memberShardIndex = SessionIds.getShardIndex(report.memberId());
    int knownEpoch = state.getShares().getMemberShardEpoch(memberShardIndex);
    if (!replica.isWritable() || report.leaderEpoch() < knownEpoch) {
      return;
    }
    if (report.leaderEpoch() > knownEpoch) {
      appendChange(new ShareChange.RaiseEpoch(memberShardIndex, report.leaderEpoch()));
    }
    String groupId = SharedFilter.getGroupId(report.sharedFilter());
    removeResubscribedMember(groupId, report);
    Session session = state.findSession(groupId);
    Reporter reporter = new Reporter(peer, report);
    boolean isMember =
        session != null && state.getShares().getMembers(session).containsKey(report.memberId());
    if (session != null
        && (isMember || (!report.leaving() && !session.getSubscriptions().isEmpty()))) {
      updateMember(getOrCreateGroup(session), reporter);
    } else if (report.leaving()) {
      pendingGroups.getOrDefault(groupId, new HashMap<>()).remove(report.memberId());
      sendGrant(reporter, List.of());
    } else {
      awaitGroup(groupId, reporter);
    }
  }

  /** A record was routed to {@code session}, which is the queue of a group. */
  public void onRouted(Session session) {
    Group group = groups.get(session.getSessionId());
    if (group != null) {
      scheduleLeases(group);
    }
  }

  /** Must be called only while the shard is writable. */
  public void onTick() {
    backlogs.resumeRefills();
    leaseJob.runSteps();
    prober.onTick();
  }

  public void close() {
    closed = true;
    prober.close();
  }

  private ShareFrame.@Nullable Report findReport(Session session, long memberId) {
    Group group = groups.get(session.getSessionId());
    Reporter reporter = group == null ? null : group.reporters.get(memberId);
    return reporter == null ? null : reporter.report();
  }

  private Group getOrCreateGroup(Session session) {
    return groups.computeIfAbsent(session.getSessionId(), _ -> new Group(session));
  }

  /** A member whose shard has lost its unsubscription must join again, as its group may be over. */
  private void removeResubscribedMember(String groupId, ShareFrame.Report report) {
    Session session = state.findSession(groupId);
    if (session == null
        || !report.isSubscribed()
        || report.leaderEpoch() < ShardInfo.LOSS_EPOCH_STEP) {
      return;
    }
    ShareGroupMember member = state.getShares().getMembers(session).get(report.memberId());
    if (member != null && member.getStatus() != Status.SUBSCRIBED) {
      Group group = getOrCreateGroup(session);
      List<Long> returned = new ArrayList<>(member.getLeases().keySet());
      endLeases(group, report.memberId(), new ArrayList<>(), returned, List.copyOf(returned));
      removeMember(group, report.memberId());
    }
  }

  private void awaitGroup(String groupId, Reporter reporter) {
    boolean isFirst = !pendingGroups.containsKey(groupId);
    pendingGroups
        .computeIfAbsent(groupId, _ -> new TreeMap<>())
        .put(reporter.report().memberId(), reporter);
    if (isFirst) {
      String filter = SharedFilter.getTopicFilter(reporter.report().sharedFilter());
      new SubscribeBarrier(
              context.router().getInterests(),
              cursors,
              List.of(filter),
              _ -> true,
              () -> !closed,
              _ -> createGroup(groupId, filter))
          .start();
    }
  }

  private void createGroup(String groupId, String filter) {
    Map<Long, Reporter> reporters = requireNonNull(pendingGroups.remove(groupId));
    if (reporters.isEmpty()) {
      return;
    }
    // The session of an ended group stays while its former members hold leases.
    Session ended = state.findSession(groupId);
    long sessionId = ended == null ? state.getNextConnectionEpoch() : ended.getSessionId();
    List<SessionOperation> operations = new ArrayList<>();
    if (ended == null) {
      operations.add(
          new SessionOperation.Connect(
              groupId, sessionId, sessionId, 0, 0, 0, 0, null, Principal.ANONYMOUS));
    }
    // These options leave each message's own QoS and RETAIN flag in its entry.
    operations.add(
        new SessionOperation.Subscribe(sessionId, new Subscription(filter, 2, false, true, 2, 0)));

    reporters
        .keySet()
        .forEach(
            memberId ->
                operations.add(
                    new SessionOperation.Share(new ShareChange.AddMember(sessionId, memberId))));
    cursors.checkpointAllStreams();
    log.appendOperations(operations);
    reporters.values().forEach(reporter -> handleReport(reporter.peer(), reporter.report()));
  }

  private void updateMember(Group group, Reporter reporter) {
    ShareFrame.Report report = reporter.report();
    long memberId = report.memberId();
    if (!state.getShares().getMembers(group.session).containsKey(memberId)) {
      appendChange(new ShareChange.AddMember(group.session.getSessionId(), memberId));
    }
    endLeases(group, report);
    if (report.acceptedLease() > getMember(group, memberId).getLastLease()) {
      appendChange(
          new ShareChange.SkipLeases(
              group.session.getSessionId(), memberId, report.acceptedLease()));
    }
    if (!report.isSubscribed() && getMember(group, memberId).getStatus() == Status.SUBSCRIBED) {
      unsubscribeMember(group.session, memberId);
    }
    if (report.leaving()) {
      removeMember(group, memberId);
      sendGrant(reporter, List.of());
    } else {
      group.reporters.put(memberId, reporter);
      if (hasRoom(group, memberId)) {
        group.readyMemberIds.add(memberId);
      } else {
        group.readyMemberIds.remove(memberId);
      }
      sendLeases(group, memberId);
    }
    scheduleLeases(group);
  }

  private void endLeases(Group group, ShareFrame.Report report) {
    List<Long> finished = new ArrayList<>();
    List<Long> returned = new ArrayList<>();
    List<Long> sent = new ArrayList<>(report.sentLeases());
    ShareGroupMember member = getMember(group, report.memberId());
    // The entries that this shard has lost may have confirmed returns, which the member forgot.
    boolean hasLostEntries = report.acceptedLease() > member.getLastLease();
    for (long number : member.getLeases().keySet()) {
      boolean isAccepted = number <= report.acceptedLease();
      if (isAccepted ? report.returnedLeases().contains(number) : report.leaving()) {
        returned.add(number);
      } else if (isAccepted && Collections.binarySearch(report.heldLeases(), number) < 0) {
        (hasLostEntries ? returned : finished).add(number);
        sent.add(number);
      }
    }
    sent.retainAll(returned);
    endLeases(group, report.memberId(), finished, returned, sent);
  }

  private void endLeases(
      Group group, long memberId, List<Long> finished, List<Long> returned, List<Long> sent) {
    if (getMember(group, memberId).getStatus() == Status.ORPHANED) {
      context.metrics().endedSessionMessages.increment(returned.size());
      for (long number : returned) {
        ShareFrame.Lease lease = requireNonNull(getMember(group, memberId).getLeases().get(number));
        outcomes.recordDiscardedLease(group.session, lease, sent.contains(number));
      }
      finished.addAll(returned);
      returned.clear();
    }
    if (!finished.isEmpty() || !returned.isEmpty()) {
      context.metrics().returnedLeases.increment(returned.size());
      appendChange(
          new ShareChange.EndLeases(
              group.session.getSessionId(),
              memberId,
              finished,
              returned,
              context.versionGate().isActive(ClusterVersion.V4) ? sent : List.of()));
    }
  }

  /** The group ends with its last member's subscription, and discards its messages. */
  private void unsubscribeMember(Session group, long memberId) {
    long sessionId = group.getSessionId();
    List<SessionOperation> operations = new ArrayList<>();
    operations.add(
        new SessionOperation.Share(new ShareChange.UnsubscribeMember(sessionId, memberId)));
    if (state.getShares().getMembers(group).entrySet().stream()
        .noneMatch(
            other ->
                other.getKey() != memberId && other.getValue().getStatus() == Status.SUBSCRIBED)) {
      context.metrics().endedSessionMessages.increment(group.getInbox().getEntryCount());
      operations.add(
          new SessionOperation.Unsubscribe(
              sessionId, group.getSubscriptions().getFirst().getFilter()));
      group.getBacklog().stream()
          .map(cursor -> new SessionOperation.DropBacklog(sessionId, cursor.source().streamId()))
          .distinct()
          .forEach(operations::add);
      operations.add(new SessionOperation.Share(new ShareChange.DiscardQueue(sessionId)));
    }
    log.appendOperations(operations);
  }

  /** The group's session ends with its last member. */
  private void removeMember(Group group, long memberId) {
    long sessionId = group.session.getSessionId();
    group.reporters.remove(memberId);
    group.readyMemberIds.remove(memberId);
    SessionOperation removal =
        new SessionOperation.Share(new ShareChange.RemoveMember(sessionId, memberId));
    if (state.getShares().getMembers(group.session).size() > 1) {
      log.appendOperation(removal);
      return;
    }
    groups.remove(sessionId);
    log.appendOperations(List.of(removal, new SessionOperation.EndSession(sessionId)));
  }

  private void scheduleLeases(Group group) {
    dueGroups.add(group);
    leaseJob.scheduleSteps();
  }

  private boolean leaseNextGroup() {
    if (dueGroups.isEmpty() || !replica.isWritable()) {
      return false;
    }
    Group group = dueGroups.removeFirst();
    if (group.isActive()) {
      leaseEntries(group);
      takeQueuedRecords(group);
      backlogs.refillInbox(group);
    }
    return true;
  }

  private void takeQueuedRecords(Group group) {
    int count = Math.min(MAX_DEQUEUE_RECORDS, policy.getFreeCount(group.session));
    if (count > 0
        && !group.readyMemberIds.isEmpty()
        && FilterQueues.hasQueuedRecords(group.session)) {
      log.appendOperation(new SessionOperation.Dequeue(group.session.getSessionId(), count));
      context.loop().getWorkBudget().charge(count);
      dueGroups.add(group);
    }
  }

  private void leaseEntries(Group group) {
    SortedSet<Long> servedMemberIds = new TreeSet<>();
    while (group.session.getInbox().getEntryCount() > 0 && !group.readyMemberIds.isEmpty()) {
      long memberId = group.readyMemberIds.removeFirst();
      appendChange(new ShareChange.GrantLease(group.session.getSessionId(), memberId));
      servedMemberIds.add(memberId);
      if (hasRoom(group, memberId)) {
        group.readyMemberIds.add(memberId);
      }
    }
    servedMemberIds.forEach(memberId -> sendLeases(group, memberId));
  }

  private boolean hasRoom(Group group, long memberId) {
    ShareGroupMember member = getMember(group, memberId);
    ShareFrame.Report report = requireNonNull(group.reporters.get(memberId)).report();
    // After a loss in the member's shard, leases above acceptedLease may have ended already.
    return member.getLastLease() < report.maxLease()
        || member.getLeases().tailMap(report.acceptedLease(), false).size()
            < report.maxLease() - report.acceptedLease();
  }

  private void sendLeases(Group group, long memberId) {
    Reporter reporter = requireNonNull(group.reporters.get(memberId));
    sendGrant(
        reporter,
        List.copyOf(
            getMember(group, memberId)
                .getLeases()
                .tailMap(reporter.report().acceptedLease(), false)
                .values()));
  }

  private void sendGrant(Reporter reporter, List<ShareFrame.Lease> leases) {
    ShareFrame.Report report = reporter.report();
    ShareFrame.Grant grant =
        new ShareFrame.Grant(
            report.memberId(), report.number(), leases, report.returnedLeases(), report.leaving());
    log.runAfterCommit(() -> transport.sendGrant(reporter.peer(), grant));
  }

  private ShareGroupMember getMember(Group group, long memberId) {
    return requireNonNull(state.getShares().getMembers(group.session).get(memberId));
  }

  private void appendChange(ShareChange change) {
    log.appendOperation(new SessionOperation.Share(change));
  }
}
