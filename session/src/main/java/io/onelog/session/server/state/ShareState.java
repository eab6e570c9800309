package io.onelog.session.server.state;

import static java.util.Objects.requireNonNull;

import io.onelog.session.Subscription;
import io.onelog.session.server.protocol.ShareFrame;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The shared subscriptions of one session shard: the memberships of its sessions, and the groups
 * whose ids hash to it. A group's queue is the inbox of a session without a client, so routing,
 * backlogs and retention treat it like any other.
 */
public final class ShareState {
  private final SessionShardState shard;
  private final SortedMap<Long, Membership> memberships = new TreeMap<>();
  private final Long2ObjectHashMap<List<Membership>> membershipsBySessionId =
      new Long2ObjectHashMap<>();
  private final SortedMap<Long, SortedMap<Long, ShareGroupMember>> membersByGroup = new TreeMap<>();
  private final SortedMap<Integer, Integer> memberShardEpochs = new TreeMap<>();

  ShareState(SessionShardState shard) {
    this.shard = shard;
  }

  public Collection<Membership> getMemberships() {
    return memberships.values();
  }

  /** Returns the memberships of {@code session}, including those that it is leaving. */
  public List<Membership> getMemberships(Session session) {
    return membershipsBySessionId.getOrDefault(session.getSessionId(), List.of());
  }

  public @Nullable Membership findMembership(long memberId) {
    return memberships.get(memberId);
  }

  /** Returns the subscription of {@code session} to exactly {@code filter}, if there is one. */
  public @Nullable Membership findMembership(Session session, String filter) {
    for (Membership membership : getMemberships(session)) {
      if (membership.subscribed && membership.subscription.filter().equals(filter)) {
        return membership;
      }
    }
    return null;
  }

  /** Returns whether the inbox entry at {@code sequence} belongs to a shared subscription. */
  public boolean isLeased(Session session, long sequence) {
    return findLeaseHolder(session, sequence) != null;
  }

  /** Returns the membership through which {@code session} got the entry at {@code sequence}. */
  public @Nullable Membership findLeaseHolder(Session session, long sequence) {
    for (Membership membership : getMemberships(session)) {
      if (membership.leasesBySequence.containsKey(sequence)) {
        return membership;
      }
    }
    return null;
  }

  /** Returns the members of {@code group} by member id. */
  public Map<Long, ShareGroupMember> getMembers(Session group) {
    return membersByGroup.getOrDefault(group.getSessionId(), Collections.emptySortedMap());
  }

  /** Returns the highest leader epoch that session shard {@code shardIndex} has reported from. */
  public int getMemberShardEpoch(int shardIndex) {
    return memberShardEpochs.getOrDefault(shardIndex, 0);
  }

  void apply(ShareChange change) {
    switch (change) {
      case ShareChange.Join join -> applyJoin(join);
      case ShareChange.Leave leave -> getMembership(leave.memberId()).subscribed = false;
      case ShareChange.Accept accept -> applyAccept(accept);
      case ShareChange.ConfirmReturns confirm -> {
        Membership membership = getMembership(confirm.memberId());
        membership.returnedLeases.removeAll(confirm.leaseNumbers());
        membership.sentLeases.removeAll(confirm.leaseNumbers());
      }
      case ShareChange.MarkLeasesSent mark ->
          getMembership(mark.memberId()).sentLeases.addAll(mark.leaseNumbers());
      case ShareChange.RemoveMembership remove -> removeMembership(remove.memberId());
      case ShareChange.AddMember add -> addMember(add.groupSessionId(), add.memberId());
      case ShareChange.GrantLease grant -> applyGrant(grant);
      case ShareChange.EndLeases end -> applyEndLeases(end);
      case ShareChange.RemoveMember remove -> removeMember(remove);
      case ShareChange.UnsubscribeMember unsubscribe ->
          getMember(unsubscribe.groupSessionId(), unsubscribe.memberId()).status =
              ShareGroupMember.Status.UNSUBSCRIBED;
      case ShareChange.SkipLeases skip ->
          getMember(skip.groupSessionId(), skip.memberId()).lastLease = skip.lastLease();
      case ShareChange.DiscardQueue discard ->
          discardQueue(shard.getSession(discard.groupSessionId()));
      case ShareChange.RaiseEpoch raise ->
          memberShardEpochs.put(raise.shardIndex(), raise.leaderEpoch());
    }
  }

  /**
   * Takes the leases out of the inbox of a session that loses its connection, for another member.
   * Below {@code startedSequence} only QoS 1 moves: a QoS 2 exchange that may have started must
   * not.
   */
  void returnLeases(Session session, long startedSequence) {
    for (Membership membership : getMemberships(session)) {
      membership.leasesBySequence.forEach(
          (sequence, number) -> {
            InboxEntry entry = session.getInbox().getEntry(sequence);
            if (entry != null && (sequence >= startedSequence || entry.options().qos() == 1)) {
              shard.completeEntry(session, sequence);
              membership.returnedLeases.add(number);
            }
          });
    }
  }

  void endMemberships(Session session) {
    getMemberships(session).forEach(membership -> membership.subscribed = false);
  }

  /** Returns the sessions of the groups that have members. */
  public List<Session> listGroups() {
    return membersByGroup.keySet().stream()
        .map(sessionId -> shard.findSession(sessionId))
        .filter(Objects::nonNull)
        .toList();
  }

  Image takeImage() {
    List<ShareGroupMember.Image> members = new ArrayList<>();
    membersByGroup.forEach(
        (groupSessionId, group) ->
            group.forEach(
                (memberId, member) ->
                    members.add(
                        new ShareGroupMember.Image(
                            groupSessionId,
                            memberId,
                            member.lastLease,
                            List.copyOf(member.leases.values()),
                            member.status))));
    return new Image(
        memberships.values().stream().map(Membership::takeImage).toList(),
        members,
        memberShardEpochs);
  }

  void restoreImage(Image image) {
    image.memberships().forEach(membership -> addMembership(Membership.restoreImage(membership)));
    for (ShareGroupMember.Image stored : image.members()) {
      ShareGroupMember member = addMember(stored.groupSessionId(), stored.memberId());
      member.lastLease = stored.lastLease();
      member.status = stored.status();
      stored.leases().forEach(lease -> member.leases.put(lease.number(), lease));
    }
    memberShardEpochs.putAll(image.memberShardEpochs());
  }

  private void applyJoin(ShareChange.Join join) {
    Membership existing = memberships.get(join.memberId());
    if (existing != null) {
      existing.subscription = join.subscription();
    } else {
      shard.consumeId(join.memberId());
      addMembership(new Membership(join.memberId(), join.sessionId(), join.subscription()));
    }
  }

  private void addMembership(Membership membership) {
    memberships.put(membership.getMemberId(), membership);
    shard.addBytes(StateSize.estimateSubscriptionBytes(membership.subscription.filter()));
    membershipsBySessionId
        .computeIfAbsent(membership.getSessionId(), (long _) -> new ArrayList<>(1))
        .add(membership);
  }

  private void removeMembership(long memberId) {
    Membership removed = requireNonNull(memberships.remove(memberId));
    shard.addBytes(-StateSize.estimateSubscriptionBytes(removed.subscription.filter()));
    List<Membership> remaining = requireNonNull(membershipsBySessionId.get(removed.getSessionId()));
    remaining.remove(removed);
    if (remaining.isEmpty()) {
      membershipsBySessionId.remove(removed.getSessionId());
    }
  }

  private void applyAccept(ShareChange.Accept accept) {
    Membership membership = getMembership(accept.memberId());
    Session session = shard.getSession(membership.getSessionId());
    Subscription options = membership.subscription;
    List<Integer> identifiers =
        options.identifier() == 0 ? List.of() : List.of(options.identifier());
    membership
        .leasesBySequence
        .keySet()
        .removeIf(sequence -> session.getInbox().getEntry(sequence) == null);
    for (int index = 0; index < accept.leases().size(); index++) {
      ShareFrame.Lease lease = accept.leases().get(index);
      membership.acceptedLease = lease.number();
      if (index < accept.keptCount()) {
        DeliveryOptions delivery =
            new DeliveryOptions(
                Math.min(options.qos(), lease.qos()),
                options.retainAsPublished() && lease.retain(),
                identifiers);
        membership.leasesBySequence.put(session.getInbox().getEndSequence(), lease.number());
        shard.addEntry(session, InboxEntry.ofLease(lease, delivery, lease.mayBeSent()));
      } else {
        membership.returnedLeases.add(lease.number());
      }
    }
  }

  private ShareGroupMember addMember(long groupSessionId, long memberId) {
    ShareGroupMember member = new ShareGroupMember();
    membersByGroup.computeIfAbsent(groupSessionId, _ -> new TreeMap<>()).put(memberId, member);
    return member;
  }

  private void removeMember(ShareChange.RemoveMember remove) {
    SortedMap<Long, ShareGroupMember> members =
        requireNonNull(membersByGroup.get(remove.groupSessionId()));
    members.remove(remove.memberId());
    if (members.isEmpty()) {
      membersByGroup.remove(remove.groupSessionId());
    }
  }

  private void discardQueue(Session group) {
    while (group.getInbox().getEntryCount() > 0) {
      shard.completeEntry(group, group.getInbox().getHeadSequence());
    }
    getMembers(group).values().forEach(member -> member.status = ShareGroupMember.Status.ORPHANED);
  }

  /** The entry leaves the queue, so a member that never acknowledges does not block its head. */
  private void applyGrant(ShareChange.GrantLease grant) {
    Session group = shard.getSession(grant.groupSessionId());
    ShareGroupMember member = requireNonNull(getMembers(group).get(grant.memberId()));
    long sequence = group.getInbox().getHeadSequence();
    InboxEntry entry = requireNonNull(group.getInbox().getEntry(sequence));
    shard.completeEntry(group, sequence);
    long number = ++member.lastLease;
    member.leases.put(
        number,
        new ShareFrame.Lease(
            number,
            entry.source(),
            entry.offset(),
            entry.options().qos(),
            entry.options().retain(),
            entry.mayBeSent()));
  }

  private void applyEndLeases(ShareChange.EndLeases end) {
    Session group = shard.getSession(end.groupSessionId());
    ShareGroupMember member = requireNonNull(getMembers(group).get(end.memberId()));
    end.finished().forEach(member.leases::remove);
    for (Long number : end.returned()) {
      ShareFrame.Lease lease = requireNonNull(member.leases.remove(number));
      shard.addEntry(
          group,
          InboxEntry.ofLease(
              lease,
              new DeliveryOptions(lease.qos(), lease.retain(), List.of()),
              lease.mayBeSent() || end.sent().contains(number)));
    }
  }

  private ShareGroupMember getMember(long groupSessionId, long memberId) {
    return requireNonNull(getMembers(shard.getSession(groupSessionId)).get(memberId));
  }

  private Membership getMembership(long memberId) {
    return requireNonNull(
        memberships.get(memberId), () -> "memberId=" + memberId + " does not exist");
  }

  /** The state in a snapshot. */
  public record Image(
      List<Membership.Image> memberships,
      List<ShareGroupMember.Image> members,
      Map<Integer, Integer> memberShardEpochs) {}
}
