package io.onelog.kafka.group;

import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** The members of a group in join order, and the ids issued to members that have yet to join. */
final class MemberTable {
  /** An issued id of the greatest length, with its table entry. */
  static final int ISSUED_ID_BYTES = 448;

  private final Map<String, Member> membersById = new LinkedHashMap<>();
  private final Map<String, Member> membersByInstanceId = new HashMap<>();
  private final Map<String, Long> deadlineNanosByIssuedId = new LinkedHashMap<>();

  /** Returns a live view. */
  Collection<Member> getMembers() {
    return membersById.values();
  }

  boolean hasMembers() {
    return !membersById.isEmpty();
  }

  /** Returns the number of members and issued ids. */
  int getIdCount() {
    return membersById.size() + deadlineNanosByIssuedId.size();
  }

  long measureBytes() {
    return getMembers().stream().mapToLong(Member::measureBytes).sum()
        + (long) ISSUED_ID_BYTES * deadlineNanosByIssuedId.size();
  }

  @Nullable Member findMember(@Nullable String memberId) {
    return membersById.get(memberId);
  }

  @Nullable Member findStaticMember(@Nullable String instanceId) {
    return membersByInstanceId.get(instanceId);
  }

  /** Returns the member that {@code join} renews or replaces. */
  @Nullable Member findSender(JoinGroupRequestData join) {
    Member staticMember = findStaticMember(join.groupInstanceId());
    return staticMember != null ? staticMember : findMember(join.memberId());
  }

  /** Checks that {@code memberId} is a member and, if it is static, has not been replaced. */
  Errors checkIdentity(String memberId, @Nullable String instanceId) {
    Member member = instanceId == null ? findMember(memberId) : findStaticMember(instanceId);
    if (member == null) {
      return Errors.UNKNOWN_MEMBER_ID;
    }
    return member.getId().equals(memberId) ? Errors.NONE : Errors.FENCED_INSTANCE_ID;
  }

  void addMember(Member member) {
    membersById.put(member.getId(), member);
    if (member.getInstanceId() != null) {
      membersByInstanceId.put(member.getInstanceId(), member);
    }
  }

  /** Removes {@code member} and fails its pending requests with {@code error}. */
  void removeMember(Member member, Errors error) {
    membersById.remove(member.getId());
    membersByInstanceId.remove(member.getInstanceId());
    member.failRequests(error);
  }

  /** Removes the members that match {@code condition} and returns their count. */
  int removeMembers(Predicate<Member> condition) {
    List<Member> removed = getMembers().stream().filter(condition).toList();
    removed.forEach(member -> removeMember(member, Errors.UNKNOWN_MEMBER_ID));
    return removed.size();
  }

  void issueId(String memberId, long deadlineNanos) {
    deadlineNanosByIssuedId.put(memberId, deadlineNanos);
  }

  /** Forgets an issued id, and returns whether it was one. */
  boolean redeemId(String memberId) {
    return deadlineNanosByIssuedId.remove(memberId) != null;
  }

  void expireIssuedIds(long nowNanos) {
    deadlineNanosByIssuedId.values().removeIf(deadlineNanos -> nowNanos > deadlineNanos);
  }

  Duration getMaxRebalanceTimeout() {
    return Duration.ofMillis(
        getMembers().stream().mapToInt(Member::getRebalanceTimeoutMs).max().orElse(0));
  }

  /** Returns whether every member but {@code excluded} supports {@code protocolName}. */
  boolean isProtocolSupported(@Nullable String protocolName, @Nullable Member excluded) {
    return getMembers().stream()
        .allMatch(
            member -> member.equals(excluded) || member.getProtocolNames().contains(protocolName));
  }

  /** Returns the protocol that most members prefer among those that all members support. */
  String selectProtocol() {
    Set<String> candidates = new HashSet<>(getMembers().iterator().next().getProtocolNames());
    getMembers().forEach(member -> candidates.retainAll(member.getProtocolNames()));
    Map<String, Integer> voteCounts = new LinkedHashMap<>();
    for (Member member : getMembers()) {
      member.getProtocolNames().stream()
          .filter(candidates::contains)
          .findFirst()
          .ifPresent(name -> voteCounts.merge(name, 1, Integer::sum));
    }
    return Collections.max(voteCounts.entrySet(), Map.Entry.comparingByValue()).getKey();
  }
}
