package io.onelog.kafka.group;

import static io.onelog.kafka.group.GroupState.COMPLETING_REBALANCE;
import static io.onelog.kafka.group.GroupState.EMPTY;
import static io.onelog.kafka.group.GroupState.PREPARING_REBALANCE;
import static io.onelog.kafka.group.GroupState.STABLE;
import static io.onelog.metadata.ControllerSizes.measureString;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.onelog.core.Environment;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.GroupMember;
import io.onelog.metadata.GroupMembership;
import io.onelog.metadata.MetadataClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData.JoinGroupResponseMember;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state machine of one classic group. Eager and cooperative rebalancing are the same to it.
 *
 * <pre>
 * any state            -- a member joins, changes, leaves or expires --> PREPARING_REBALANCE
 * PREPARING_REBALANCE  -- all have joined, or the timeout; generation + 1, saved --> COMPLETING_REBALANCE
 * PREPARING_REBALANCE  -- no member remains; generation + 1, saved --> EMPTY
 * COMPLETING_REBALANCE -- the leader's assignment is saved --> STABLE
 * </pre>
 *
 * <p>No member learns a generation, an assignment, the replacement of its id or its removal before
 * that is saved.
 */
final class ClassicGroup implements CoordinatedGroup {

  private static final int MAX_MEMBER_ID_PREFIX_LENGTH = 128;

  private static final Logger LOG = LoggerFactory.getLogger(ClassicGroup.class);

  private final Environment environment;
  private final GroupConfig config;
  private final GroupWriter writer;

  private final StreamAccess access;
  private final SplitDetector splits;
  private final MemberTable members = new MemberTable();
  private GroupState state;
  private int generation;
  private String protocolType;
  private @Nullable String protocolName;
  private @Nullable String leaderId;
  private long phaseDeadlineNanos;
  private long initialDelayEndNanos;
  private boolean assignmentReceived;

  private boolean hasUnsavedLeaves;
  private boolean hasUnsavedDeadlines;

  ClassicGroup(
      Environment environment,
      GroupConfig config,
      MetadataClient client,
      StreamAccess access,
      GroupInfo saved) {
    this.environment = environment;
    this.config = config;

    this.access = access;
    this.splits = new SplitDetector(client, saved.groupId());
    this.writer =
        new GroupWriter(
            client,
            saved,
            this::listSubscribedTopics,
            result -> failRequests(GroupWriter.toError(result)));
    GroupMembership membership = saved.membership();
    generation = membership.generation();
    protocolType = membership.protocolType();
    protocolName = saved.hasMembers() ? membership.protocolName() : null;
    leaderId = membership.leaderMemberId();
    for (GroupMember member : membership.members()) {
      members.addMember(Member.fromSaved(member, membership, environment.loop()));
    }
    state = members.hasMembers() ? STABLE : EMPTY;
    extendSessions();
    if (membership.isRebalancing()) {
      rebalance();
    } else if (membership.awaitsAssignment()) {
      startSyncPhase();
    }
  }

  @Override
  public GroupState getState() {
    return state;
  }

  @Override
  public GroupMembership getMembership() {
    List<GroupMember> saved =
        members.getMembers().stream().map(member -> member.toSaved(protocolName)).toList();
    return new GroupMembership(
        generation,
        protocolType,
        protocolName,
        leaderId,
        saved,
        state == PREPARING_REBALANCE,
        state == COMPLETING_REBALANCE && !assignmentReceived);
  }

  @Override
  public @Nullable Set<String> listSubscribedTopics() {
    return ClassicSubscriptions.listTopics(getMembership(), access);
  }

  @Override
  public boolean isStale() {
    return writer.isStale();
  }

  @Override
  public boolean isUnused() {
    return members.getIdCount() == 0 && !writer.isSaving();
  }

  @Override
  public boolean isSaving() {
    return writer.isSaving();
  }

  @Override
  public long measureUnsavedBytes() {
    return writer.subtractSavedBytes(members.measureBytes() + measureString(protocolType));
  }

  long measureGrowthBytes(JoinAttempt attempt) {
    return attempt.measureGrowthBytes(members.findSender(attempt.body()), environment.loop());
  }

  void join(JoinAttempt attempt) {
    JoinGroupRequestData body = attempt.body();
    Member known = members.findSender(body);
    if (!acceptsProtocols(body, known)) {
      attempt.refuse(Errors.INCONSISTENT_GROUP_PROTOCOL);
    } else if (body.memberId().isEmpty()) {
      joinWithoutId(attempt, members.findStaticMember(body.groupInstanceId()));
    } else if (body.groupInstanceId() == null && members.redeemId(body.memberId())) {
      addMember(attempt, body.memberId());
    } else {
      Errors error = members.checkIdentity(body.memberId(), body.groupInstanceId());
      if (error == Errors.NONE) {
        rejoin(attempt, requireNonNull(known));
      } else {
        attempt.refuse(error);
      }
    }
  }

  void sync(SyncGroupRequestData body, Consumer<SyncGroupResponseData> callback) {
    Errors error = checkMember(body.memberId(), body.groupInstanceId(), body.generationId());
    if (error == Errors.NONE && !matchesProtocol(body)) {
      error = Errors.INCONSISTENT_GROUP_PROTOCOL;
    } else if (error == Errors.NONE && state == PREPARING_REBALANCE) {
      error = Errors.REBALANCE_IN_PROGRESS;
    }
    if (error != Errors.NONE) {
      callback.accept(new SyncGroupResponseData().setErrorCode(error.code()));
      return;
    }
    Member member = requireNonNull(members.findMember(body.memberId()));
    member.awaitSync(callback);
    if (state == STABLE) {
      sendAssignment(member);
    } else if (member.getId().equals(leaderId) && !assignmentReceived) {
      saveAssignments(body.assignments());
    }
  }

  Errors heartbeat(HeartbeatRequestData body) {
    Errors error = checkMember(body.memberId(), body.groupInstanceId(), body.generationId());
    if (error != Errors.NONE || state == COMPLETING_REBALANCE) {
      return error;
    }
    // A commit confirms nothing, because it may be a retry under an abandoned id.
    hasUnsavedDeadlines |=
        requireNonNull(members.findMember(body.memberId())).getSession().confirmMember();
    return state == STABLE ? Errors.NONE : Errors.REBALANCE_IN_PROGRESS;
  }

  /** See {@link SplitDetector#pollLeaderDisconnect}. */
  boolean pollDisconnect(String memberId) {
    return state == STABLE && memberId.equals(leaderId) && splits.pollLeaderDisconnect();
  }

  @Override
  public Errors leave(String memberId, @Nullable String instanceId) {
    if (members.redeemId(memberId)) {
      return Errors.NONE;
    }
    Member member =
        instanceId == null ? members.findMember(memberId) : members.findStaticMember(instanceId);
    if (member == null) {
      return Errors.UNKNOWN_MEMBER_ID;
    }
    if (!memberId.isEmpty() && !memberId.equals(member.getId())) {
      return Errors.FENCED_INSTANCE_ID;
    }
    members.removeMember(member, Errors.UNKNOWN_MEMBER_ID);
    hasUnsavedLeaves = true;
    return Errors.NONE;
  }

  @Override
  public void completeLeaves() {
    if (hasUnsavedLeaves) {
      hasUnsavedLeaves = false;
      rebalanceAfterRemoval();
    }
  }

  @Override
  public void awaitSaves(Consumer<Errors> callback) {
    writer.awaitSaves(callback);
  }

  /** A commit needs the current generation, or no generation while the group has no members. */
  @Override
  public Errors checkCommit(OffsetCommitRequestData body) {
    if (body.generationIdOrMemberEpoch() < 0 && state == EMPTY) {
      return Errors.NONE;
    }
    Errors error =
        checkMember(body.memberId(), body.groupInstanceId(), body.generationIdOrMemberEpoch());
    return error == Errors.NONE && state == COMPLETING_REBALANCE
        ? Errors.REBALANCE_IN_PROGRESS
        : error;
  }

  @Override
  public int getCommitGeneration(OffsetCommitRequestData body) {
    return body.generationIdOrMemberEpoch();
  }

  /** Expires silent members and ends a rebalance phase whose time is up. */
  @Override
  public void checkTimeouts() {
    long nowNanos = getNowNanos();
    members.expireIssuedIds(nowNanos);
    int expiredCount = members.removeMembers(Member::isExpired);
    boolean isPhaseOver = nowNanos >= phaseDeadlineNanos;
    if (state == PREPARING_REBALANCE && isPhaseOver) {
      // A static member keeps its share until its session expires.
      expiredCount +=
          members.removeMembers(
              member -> !member.isAwaitingJoin() && member.getInstanceId() == null);
    } else if (state == COMPLETING_REBALANCE && isPhaseOver && !assignmentReceived) {
      expiredCount += members.removeMembers(member -> !member.isAwaitingSync());
    }
    // A forming group has no protocol, and is first saved with its generation.
    if (state == PREPARING_REBALANCE && protocolName != null) {
      members
          .getMembers()
          .forEach(member -> hasUnsavedDeadlines |= member.getSession().fixDeadlineIfUnconfirmed());
    }
    if (expiredCount > 0) {
      environment.metrics().counter("onelog.kafka.group.members.expired").increment(expiredCount);
      rebalanceAfterRemoval();
    } else if (state == STABLE && splits.isRebalanceDue()) {
      rebalance();
    } else if (hasUnsavedDeadlines || (state == STABLE && writer.checkUnsavedTopics())) {
      saveMembership(() -> {});
    } else {
      tryStartGeneration();
    }
  }

  @Override
  public void extendSessions() {
    long nowNanos = getNowNanos();
    members.getMembers().forEach(member -> member.restartSession(nowNanos));
  }

  @Override
  public void failRequests(Errors error) {
    members.getMembers().forEach(member -> member.failRequests(error));
  }

  private Errors checkMember(String memberId, @Nullable String instanceId, int memberGeneration) {
    Errors error = members.checkIdentity(memberId, instanceId);
    if (error != Errors.NONE) {
      return error;
    }
    Member member = requireNonNull(members.findMember(memberId));
    if (memberGeneration != generation) {
      // A member that has joined learns the new generation only after its save.
      return memberGeneration < generation && member.isAwaitingJoin()
          ? Errors.REBALANCE_IN_PROGRESS
          : Errors.ILLEGAL_GENERATION;
    }
    member.renewSession();
    return Errors.NONE;
  }

  private boolean acceptsProtocols(JoinGroupRequestData body, @Nullable Member sender) {
    return !body.protocolType().isEmpty()
        && (!members.hasMembers() || body.protocolType().equals(protocolType))
        && body.protocols().stream()
            .anyMatch(protocol -> members.isProtocolSupported(protocol.name(), sender));
  }

  private boolean matchesProtocol(SyncGroupRequestData body) {
    return (body.protocolType() == null || body.protocolType().equals(protocolType))
        && (body.protocolName() == null || body.protocolName().equals(protocolName));
  }

  private void joinWithoutId(JoinAttempt attempt, @Nullable Member replaced) {
    String prefix = requireNonNullElse(attempt.body().groupInstanceId(), attempt.clientId());
    RandomGenerator random = environment.loop().getRandom();
    int[] codePoints = prefix.codePoints().limit(MAX_MEMBER_ID_PREFIX_LENGTH).toArray();
    String memberId =
        new String(codePoints, 0, codePoints.length)
            + "-"
            + new UUID(random.nextLong(), random.nextLong());
    if (replaced != null) {
      replaceStaticMember(attempt, replaced, attempt.createMember(memberId, environment.loop()));
    } else if (members.getIdCount() >= config.maxMembers()) {
      attempt.refuse(Errors.GROUP_MAX_SIZE_REACHED);
    } else if (attempt.requiresIssuedId()) {
      Duration timeout = Duration.ofMillis(attempt.body().sessionTimeoutMs());
      members.issueId(memberId, getNowNanos() + timeout.toNanos());
      attempt.refuse(Errors.MEMBER_ID_REQUIRED, memberId);
    } else {
      addMember(attempt, memberId);
    }
  }

  private void addMember(JoinAttempt attempt, String memberId) {
    if (state == EMPTY || getNowNanos() < initialDelayEndNanos) {
      initialDelayEndNanos = getNowNanos() + config.initialRebalanceDelay().toNanos();
    }
    protocolType = attempt.body().protocolType();
    Member member = attempt.createMember(memberId, environment.loop());
    member.awaitJoin(attempt.callback());
    members.getMembers().forEach(other -> other.limitSessionIfSameClient(member));
    members.addMember(member);
    rebalance();
  }

  private void rejoin(JoinAttempt attempt, Member member) {
    boolean changed = member.applyJoin(attempt);
    hasUnsavedDeadlines |= member.getSession().confirmMember();
    member.awaitJoin(attempt.callback());
    // The leader of a stable group rejoins to request a rebalance, such as for a new topic.
    boolean isLeader = member.getId().equals(leaderId);
    if (changed || state == PREPARING_REBALANCE || (state == STABLE && isLeader)) {
      if (state == STABLE) {
        LOG.info(
            "memberId={} rebalances groupId={}: {}",
            member.getId(),
            attempt.body().groupId(),
            attempt.body().reason());
      }
      rebalance();
    } else {
      JoinGroupResponseData response = describeGeneration(member);
      writer.awaitSaves(
          error -> {
            if (error == Errors.NONE) {
              sendGeneration(member, response);
            }
          });
    }
  }

  /** Gives a restarted static member its old assignment, if possible without a rebalance. */
  private void replaceStaticMember(JoinAttempt attempt, Member replaced, Member member) {
    members.removeMember(replaced, Errors.FENCED_INSTANCE_ID);
    members.addMember(member);
    member.setAssignment(replaced.getAssignment());
    member.awaitJoin(attempt.callback());
    String previousLeaderId = leaderId;
    if (replaced.getId().equals(leaderId)) {
      leaderId = member.getId();
    }
    if (state != STABLE || !members.selectProtocol().equals(protocolName)) {
      rebalanceAfterRemoval();
      return;
    }

    JoinGroupResponseData response = describeGeneration(member);
    if (attempt.canSkipAssignment()) {
      response.setSkipAssignment(member.getId().equals(leaderId));
    } else {
      // Naming the old id keeps an older client from computing an assignment that is ignored.
      response.setLeader(previousLeaderId).setMembers(List.of());
    }
    saveMembership(() -> sendGeneration(member, response));
  }

  /** Starts the join phase unless it is running, and completes it if possible. */
  private void rebalance() {
    startJoinPhase();
    tryStartGeneration();
  }

  /** Without the save, the next coordinator would wait for the member, or fence its successor. */
  private void rebalanceAfterRemoval() {
    startJoinPhase();
    if (!members.hasMembers()) {
      saveEmptyGeneration();
    } else if (protocolName != null) {
      saveMembership(() -> {});
    } else {
      // The group is forming, and has no saved member.
      tryStartGeneration();
    }
  }

  private void saveMembership(Runnable onSaved) {
    hasUnsavedDeadlines = false;
    GroupMembership membership = getMembership();
    writer.saveMembership(
        () -> membership,
        () -> {
          onSaved.run();
          tryStartGeneration();
        });
  }

  private void startJoinPhase() {
    long nowNanos = getNowNanos();
    if (state != PREPARING_REBALANCE) {
      state = PREPARING_REBALANCE;
      phaseDeadlineNanos = nowNanos + members.getMaxRebalanceTimeout().toNanos();
      environment.metrics().counter("onelog.kafka.group.rebalances").increment();
      for (Member member : members.getMembers()) {
        if (member.isAwaitingSync()) {
          member.renewSession();
          member.failSync(Errors.REBALANCE_IN_PROGRESS);
        }
      }
    }
  }

  private void tryStartGeneration() {
    if (state != PREPARING_REBALANCE || writer.isSaving()) {
      return;
    }
    long nowNanos = getNowNanos();
    List<Member> joined = members.getMembers().stream().filter(Member::isAwaitingJoin).toList();
    boolean haveAllJoined =
        joined.size() == members.getMembers().size() && nowNanos >= initialDelayEndNanos;
    if (haveAllJoined || (nowNanos >= phaseDeadlineNanos && !joined.isEmpty())) {
      startGeneration(joined);
    }
  }

  private void saveEmptyGeneration() {
    state = EMPTY;
    generation++;
    protocolName = null;
    leaderId = null;
    saveMembership(() -> {});
  }

  private void startGeneration(List<Member> joined) {
    startSyncPhase();
    generation++;
    protocolName = members.selectProtocol();

    if (!joined.contains(members.findMember(leaderId))) {
      leaderId = joined.getFirst().getId();
    }
    initialDelayEndNanos = 0;
    int startedGeneration = generation;
    saveMembership(
        () -> {
          if (isGenerationCurrent(startedGeneration)) {
            joined.forEach(member -> sendGeneration(member, describeGeneration(member)));
          }
        });
  }

  private void startSyncPhase() {
    state = COMPLETING_REBALANCE;
    assignmentReceived = false;
    phaseDeadlineNanos = getNowNanos() + members.getMaxRebalanceTimeout().toNanos();
  }

  /** Returns false if a rebalance has started during the save of {@code savedGeneration}. */
  private boolean isGenerationCurrent(int savedGeneration) {
    return generation == savedGeneration && state != PREPARING_REBALANCE;
  }

  private JoinGroupResponseData describeGeneration(Member recipient) {
    JoinGroupResponseData response =
        new JoinGroupResponseData()
            .setGenerationId(generation)
            .setProtocolType(protocolType)
            .setProtocolName(protocolName)
            .setLeader(leaderId);
    if (recipient.getId().equals(leaderId)) {
      for (Member member : members.getMembers()) {
        response
            .members()
            .add(
                new JoinGroupResponseMember()
                    .setMemberId(member.getId())
                    .setGroupInstanceId(member.getInstanceId())
                    .setMetadata(member.getSubscription(protocolName)));
      }
    }
    return response;
  }

  private void sendGeneration(Member member, JoinGroupResponseData response) {
    if (!isGenerationCurrent(response.generationId())) {
      return;
    }
    member.renewSession();

    member.completeJoin(response);
  }

  private void saveAssignments(List<SyncGroupRequestAssignment> assignments) {
    Map<String, byte[]> assignmentsById = new HashMap<>();
    assignments.forEach(entry -> assignmentsById.put(entry.memberId(), entry.assignment()));
    members
        .getMembers()
        .forEach(member -> member.setAssignment(assignmentsById.get(member.getId())));
    assignmentReceived = true;
    int savedGeneration = generation;
    saveMembership(
        () -> {
          if (isGenerationCurrent(savedGeneration)) {
            state = STABLE;
            members.getMembers().stream()
                .filter(Member::isAwaitingSync)
                .forEach(this::sendAssignment);
          }
        });
  }

  private void sendAssignment(Member member) {
    member.renewSession();
    member.completeSync(
        new SyncGroupResponseData()
            .setProtocolType(protocolType)
            .setProtocolName(protocolName)
            .setAssignment(member.getAssignment()));
  }

  private long getNowNanos() {
    return environment.loop().getMonotonicNanos();
  }
}
