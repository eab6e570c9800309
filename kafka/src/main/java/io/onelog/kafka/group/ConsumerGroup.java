package io.onelog.kafka.group;

import static java.util.Objects.requireNonNull;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.loop.WorkBudget;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.GroupMember;
import io.onelog.metadata.GroupMembership;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.access.AccessOperation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of one group in the consumer protocol (KIP-848).
 *
 * <p>A change of members, subscriptions or partitions raises the group's epoch and gives each
 * member a target. A member first gives up what is not in its target, then takes the group's epoch,
 * and gets each new partition once its previous owner has given it up. No member learns of a change
 * before it is saved, so no partition has two owners across a change of coordinator.
 */
final class ConsumerGroup implements CoordinatedGroup {
  static final String PROTOCOL_TYPE = "consumer";

  /** Each distinct pattern may match every stream, and is resolved for each new epoch. */
  private static final int MAX_PATTERN_COUNT = 32;

  /** A new epoch visits each member several times. */
  private static final int WORK_UNITS_PER_MEMBER = 4;

  private final Environment environment;
  private final GroupConfig config;
  private final MetadataClient client;
  private final StreamAccess access;
  private final GroupWriter writer;
  private final Map<String, ConsumerMember> members = new TreeMap<>();
  private final List<ConsumerHeartbeat> pendingHeartbeats = new ArrayList<>();
  private final PatternMatches patterns;
  private int epoch;
  private long resolvedMetadataVersion = -1;
  private boolean hasUnsavedLeaves;

  /** What determines a member's streams. Most members of a group have an equal one. */
  private record StreamSelector(TopicSubscription subscription, @Nullable String userName) {
    StreamSelector(ConsumerMember member) {
      this(member.subscription, member.userName);
    }
  }

  ConsumerGroup(
      Environment environment,
      GroupConfig config,
      MetadataClient client,
      StreamAccess access,
      GroupInfo saved) {
    this.environment = environment;
    this.config = config;
    this.client = client;
    this.access = access;
    this.writer =
        new GroupWriter(
            client,
            saved,
            this::listSubscribedTopics,
            result -> failRequests(GroupWriter.toError(result)));
    epoch = saved.membership().generation();
    saved
        .membership()
        .members()
        .forEach(
            member ->
                members.put(
                    member.memberId(), ConsumerMember.fromSaved(member, environment.loop())));
    patterns = new PatternMatches(environment.loop());
    patterns.update(members.values(), client.getMetadata());
    extendSessions();
  }

  /**
   * A classic group has a leader whenever it has a protocol. This one saves its assignor as such.
   */
  static boolean isConsumerGroup(GroupMembership membership) {
    return membership.protocolName() != null && membership.leaderMemberId() == null;
  }

  int getEpoch() {
    return epoch;
  }

  Collection<ConsumerMember> getMembers() {
    return members.values();
  }

  @Override
  public @Nullable Set<String> listSubscribedTopics() {
    if (patterns.isLoading()) {
      return null;
    }
    ClusterMetadata metadata = client.getMetadata();
    return members.values().stream()
        .map(StreamSelector::new)
        .distinct()
        .flatMap(selector -> resolveStreams(selector, AccessOperation.READ).keySet().stream())
        .map(streamId -> requireNonNull(metadata.getStream(streamId)).name())
        .collect(Collectors.toSet());
  }

  @Override
  public GroupState getState() {
    if (members.isEmpty()) {
      return GroupState.EMPTY;
    }
    return members.values().stream().allMatch(member -> member.isReconciled(epoch))
        ? GroupState.STABLE
        : GroupState.RECONCILING;
  }

  @Override
  public GroupMembership getMembership() {
    return new GroupMembership(
        epoch,
        PROTOCOL_TYPE,
        Assignor.selectAssignor(members.values()).getWireName(),
        null,
        members.values().stream().map(ConsumerMember::toSaved).toList());
  }

  @Override
  public boolean isStale() {
    return writer.isStale();
  }

  @Override
  public boolean isUnused() {
    return members.isEmpty() && !writer.isSaving();
  }

  @Override
  public boolean isSaving() {
    return writer.isSaving();
  }

  @Override
  public long measureUnsavedBytes() {
    return pendingHeartbeats.stream().mapToLong(ConsumerHeartbeat::measureBytes).sum();
  }

  void handleHeartbeat(ConsumerHeartbeat heartbeat) {
    int sentEpoch = heartbeat.body().memberEpoch();
    ConsumerMember member = members.get(heartbeat.memberId());
    if (patterns.isLoading()) {
      heartbeat.refuse(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    } else if (sentEpoch >= 0 && exceedsPatternLimit(heartbeat.body().subscribedTopicRegex())) {
      heartbeat.refuse(Errors.GROUP_MAX_SIZE_REACHED);
    } else if (sentEpoch == 0) {
      join(heartbeat, member);
    } else if (member == null) {
      heartbeat.refuse(Errors.UNKNOWN_MEMBER_ID);
    } else if (sentEpoch < 0) {
      leaveGroup(heartbeat, member);
    } else if (member.acceptsEpoch(sentEpoch, heartbeat.owned())) {
      updateMember(heartbeat, member, false);
    } else {
      heartbeat.refuse(Errors.FENCED_MEMBER_EPOCH);
    }
  }

  /** Confirms the saved state of a member and changes nothing, which needs no controller. */
  void confirmMember(ConsumerHeartbeat heartbeat) {
    ConsumerMember member = members.get(heartbeat.memberId());
    // A subscription or acknowledgment is sent only once, unless the request fails.
    if (member != null
        && member.epoch > 0
        && member.epoch == heartbeat.body().memberEpoch()
        && member.subscription.applyHeartbeat(heartbeat.body()).equals(member.subscription)
        && member.revoking.isEmpty()
        && member.pendingResponseCount == 0) {
      // This may be the one full heartbeat with which the member reports a lost response.
      member.isAssignmentSent = false;

      heartbeat.callback().accept(new ConsumerHeartbeat.Reply(Errors.NONE, member.epoch, null));
    } else {
      heartbeat.refuse(Errors.COORDINATOR_NOT_AVAILABLE);
    }
  }

  @Override
  public Errors checkCommit(OffsetCommitRequestData body) {
    if (body.generationIdOrMemberEpoch() < 0 && members.isEmpty()) {
      return Errors.NONE;
    }
    ConsumerMember member = members.get(body.memberId());
    if (member == null) {
      return Errors.UNKNOWN_MEMBER_ID;
    }
    return acceptsCommitEpoch(member, body) ? Errors.NONE : Errors.STALE_MEMBER_EPOCH;
  }

  /** An older epoch is valid if {@code member} has owned every partition since then (KIP-1251). */
  private boolean acceptsCommitEpoch(ConsumerMember member, OffsetCommitRequestData body) {
    int sentEpoch = body.generationIdOrMemberEpoch();
    if (sentEpoch >= member.epoch) {
      return sentEpoch == member.epoch;
    }
    for (var topic : body.topics()) {
      StreamInfo stream = client.getMetadata().getStreamByName(topic.name());
      for (var partition : topic.partitions()) {
        if (stream == null
            || partition.partitionIndex() < 0
            || partition.partitionIndex() >= stream.getShardCount()
            || !member.ownsPartitionSince(
                new ShardId(stream.id(), partition.partitionIndex()), sentEpoch)) {
          return false;
        }
      }
    }
    return true;
  }

  @Override
  public int getCommitGeneration(OffsetCommitRequestData body) {
    return members.isEmpty() ? body.generationIdOrMemberEpoch() : epoch;
  }

  @Override
  public Errors leave(String memberId, @Nullable String instanceId) {
    if (patterns.isLoading()) {
      return Errors.COORDINATOR_LOAD_IN_PROGRESS;
    }
    ConsumerMember member =
        instanceId == null ? members.get(memberId) : findStaticMember(instanceId);
    if (member == null) {
      return Errors.UNKNOWN_MEMBER_ID;
    }
    if (!memberId.isEmpty() && !memberId.equals(member.id)) {
      return Errors.FENCED_INSTANCE_ID;
    }
    members.remove(member.id);
    hasUnsavedLeaves = true;
    return Errors.NONE;
  }

  @Override
  public void completeLeaves() {
    if (hasUnsavedLeaves) {
      hasUnsavedLeaves = false;
      updateTargets(true);
      writer.saveMembership(this::getMembership, () -> {});
    }
  }

  @Override
  public void awaitSaves(Consumer<Errors> callback) {
    writer.awaitSaves(callback);
  }

  @Override
  public void checkTimeouts() {
    if (patterns.isLoading()) {
      extendSessions();
      return;
    }
    long nowNanos = getNowNanos();
    int memberCount = members.size();
    boolean hasExpired = members.values().removeIf(member -> member.isExpired(nowNanos));
    if (hasExpired) {
      environment
          .metrics()
          .counter("onelog.kafka.group.members.expired")
          .increment(memberCount - members.size());
    }
    if (patterns.update(members.values(), client.getMetadata())) {
      resolvedMetadataVersion = -1;
    }
    if (updateTargets(hasExpired) || writer.checkUnsavedTopics()) {
      writer.saveMembership(this::getMembership, () -> {});
    }
  }

  @Override
  public void extendSessions() {
    for (ConsumerMember member : members.values()) {
      member.session.restartTimeout(config.consumerSessionTimeout());
      member.restartRevocationTimeout(getNowNanos());
    }
  }

  @Override
  public void failRequests(Errors error) {
    patterns.stopMatching();
    List<ConsumerHeartbeat> failed = List.copyOf(pendingHeartbeats);
    pendingHeartbeats.clear();
    // Only a joining member is refused for good at a memory bound.
    Errors memberError =
        error == Errors.GROUP_MAX_SIZE_REACHED ? Errors.COORDINATOR_NOT_AVAILABLE : error;
    failed.forEach(
        heartbeat -> heartbeat.refuse(heartbeat.body().memberEpoch() == 0 ? error : memberError));
  }

  private boolean exceedsPatternLimit(@Nullable String regex) {
    if (regex == null || regex.isEmpty()) {
      return false;
    }
    Set<String> regexes = PatternMatches.listRegexes(members.values());
    return regexes.size() >= MAX_PATTERN_COUNT && !regexes.contains(regex);
  }

  private void join(ConsumerHeartbeat heartbeat, @Nullable ConsumerMember known) {
    String instanceId = heartbeat.body().instanceId();
    ConsumerMember holder = instanceId == null ? null : findStaticMember(instanceId);
    if (holder != null
        && !holder.id.equals(heartbeat.memberId())
        && holder.epoch != ConsumerMember.DEPARTED_EPOCH) {
      if (holder.session.fixDeadlineIfUnconfirmed()) {
        writer.saveMembership(this::getMembership, () -> {});
      }
      heartbeat.refuse(Errors.UNRELEASED_INSTANCE_ID);
      return;
    }
    ConsumerMember replaced = holder != null ? holder : known;
    if (replaced == null && members.size() >= config.maxMembers()) {
      heartbeat.refuse(Errors.GROUP_MAX_SIZE_REACHED);
      return;
    }
    ConsumerMember member =
        new ConsumerMember(
            heartbeat.memberId(),
            instanceId,
            heartbeat.clientId(),
            heartbeat.clientHost(),
            new MemberSession(environment.loop(), GroupMember.NO_DEADLINE));
    if (replaced != null) {
      members.remove(replaced.id);
      member.target.addAll(replaced.target);
      member.subscription = replaced.subscription;
      member.streams = replaced.streams;
      member.assignorName = replaced.assignorName;
    }
    boolean displacesMember = members.put(member.id, member) != null;
    updateMember(heartbeat, member, replaced == null || displacesMember);
  }

  private void leaveGroup(ConsumerHeartbeat heartbeat, ConsumerMember member) {
    int sentEpoch = heartbeat.body().memberEpoch();
    if (sentEpoch == ConsumerMember.DEPARTED_EPOCH && member.instanceId != null) {
      member.epoch = sentEpoch;
      member.assigned.clear();
      member.revoking.clear();
    } else {
      members.remove(member.id);
      updateTargets(true);
    }
    replyAfterSave(heartbeat, member, new ConsumerHeartbeat.Reply(Errors.NONE, sentEpoch, null));
  }

  private void updateMember(ConsumerHeartbeat heartbeat, ConsumerMember member, boolean isNew) {
    member.session.renewTimeout(config.consumerSessionTimeout());
    boolean isNewUser = !Objects.equals(member.userName, heartbeat.userName());
    member.userName = heartbeat.userName();
    boolean hasChanged =
        updateTargets(member.applySubscription(heartbeat.body()) || isNew || isNewUser);
    hasChanged |= member.applySettings(heartbeat.body());
    hasChanged |= member.session.confirmMember();
    hasChanged |= reconcile(member, heartbeat.owned());
    // A member repeats its subscription after any failed request, which may have had a lost reply.
    boolean needsAssignment =
        hasChanged
            || heartbeat.body().rebalanceTimeoutMs() >= 0
            || heartbeat.body().memberEpoch() != member.epoch
            || !member.isAssignmentSent;
    member.isAssignmentSent = true;
    ConsumerHeartbeat.Reply reply =
        new ConsumerHeartbeat.Reply(
            Errors.NONE, member.epoch, needsAssignment ? List.copyOf(member.assigned) : null);
    if (hasChanged || member.pendingResponseCount > 0) {
      replyAfterSave(heartbeat, member, reply);
    } else {
      heartbeat.callback().accept(reply);
    }
  }

  /**
   * Starts a new epoch if {@code isForced} or if the partitions require it, and says whether it
   * did.
   */
  private boolean updateTargets(boolean isForced) {
    ClusterMetadata metadata = client.getMetadata();
    if (!isForced && metadata.getVersion() == resolvedMetadataVersion) {
      return false;
    }
    resolvedMetadataVersion = metadata.getVersion();
    patterns.removeUnused(members.values());
    Map<StreamSelector, SortedMap<Integer, Integer>> resolved = new HashMap<>();
    boolean haveStreamsChanged = false;
    for (ConsumerMember member : members.values()) {
      StreamSelector selector = new StreamSelector(member);
      SortedMap<Integer, Integer> streams = resolved.get(selector);
      if (streams == null) {
        streams = resolveStreams(selector, AccessOperation.DESCRIBE);
        resolved.put(selector, streams);
        haveStreamsChanged |= !streams.equals(member.streams);
        chargeWork(streams.values().stream().mapToLong(Integer::longValue).sum());
      }
      member.streams = streams;
    }
    chargeWork((long) WORK_UNITS_PER_MEMBER * members.size());
    if (!isForced && !haveStreamsChanged) {
      return false;
    }
    List<List<ShardId>> oldTargets = copyTargets();
    Assignor.selectAssignor(members.values()).assignTargets(members.values());
    if (!isForced && oldTargets.equals(copyTargets())) {
      return false;
    }
    epoch++;
    environment.metrics().counter("onelog.kafka.group.rebalances").increment();
    return true;
  }

  private SortedMap<Integer, Integer> resolveStreams(
      StreamSelector selector, AccessOperation operation) {
    return selector
        .subscription()
        .resolveStreams(
            client.getMetadata(), patterns, access.createFilter(selector.userName(), operation));
  }

  /** An assignment cannot yield, so the charge only defers the requests that follow. */
  private void chargeWork(long units) {
    WorkBudget budget = environment.loop().getWorkBudget();
    if (!budget.isExhausted()) {
      budget.charge(Math.min(units, WorkBudget.DEFAULT_LIMIT));
    }
  }

  /** Moves {@code member} one step toward its target, and returns whether anything changed. */
  private boolean reconcile(ConsumerMember member, @Nullable Set<ShardId> owned) {
    if (member.isReconciled(epoch)) {
      return false;
    }
    boolean hasChanged = false;
    if (member.revoking.isEmpty()) {
      member.assigned.stream()
          .filter(shard -> !member.target.contains(shard))
          .forEach(member.revoking::add);
      hasChanged = member.assigned.removeAll(member.revoking);
      member.restartRevocationTimeout(getNowNanos());
    }
    if (!member.revoking.isEmpty()) {
      if (owned == null || !Collections.disjoint(owned, member.revoking)) {
        return hasChanged;
      }
      member.revoking.clear();
      // The target may have changed again during the revocation.
      reconcile(member, owned);
      return true;
    }
    if (member.epoch != epoch) {
      member.previousEpoch = member.epoch;
      member.epoch = epoch;
      hasChanged = true;
    }
    Set<ShardId> available = new TreeSet<>(member.target);
    for (ConsumerMember other : members.values()) {
      chargeWork(1L + other.assigned.size());
      other.assigned.forEach(available::remove);
      other.revoking.forEach(available::remove);
    }
    return member.assignPartitions(available) || hasChanged;
  }

  private void replyAfterSave(
      ConsumerHeartbeat heartbeat, ConsumerMember member, ConsumerHeartbeat.Reply reply) {
    pendingHeartbeats.add(heartbeat);
    member.pendingResponseCount++;
    writer.saveMembership(
        this::getMembership,
        () -> {
          member.pendingResponseCount--;
          if (pendingHeartbeats.remove(heartbeat)) {
            heartbeat.callback().accept(reply);
          }
        });
  }

  private List<List<ShardId>> copyTargets() {
    return members.values().stream().map(member -> List.copyOf(member.target)).toList();
  }

  private @Nullable ConsumerMember findStaticMember(String instanceId) {
    return members.values().stream()
        .filter(member -> instanceId.equals(member.instanceId))
        .findFirst()
        .orElse(null);
  }

  private long getNowNanos() {
    return environment.loop().getMonotonicNanos();
  }
}
