package io.onelog.replication.leader;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.Command.IsrChange;
import io.onelog.metadata.Command.IsrMember;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.Quorums;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.SiteRule;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.context.ReplicationEvent;
import io.onelog.storage.ShardLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A leader's view of the ISR: its quorums, and the proposals that change it. The sets here list
 * followers only, because the leader is a member of each.
 *
 * <p>A quorum is joint: Q members of the recorded set, and Q of every set that the controller may
 * have recorded instead. A set joins the quorum before it is proposed, so that it comes to hold
 * everything committed even while commits continue. Each quorum also obeys the {@link SiteRule} of
 * the current placement, and the one that is recorded or proposed with its set.
 */
final class InSyncSet {
  /** A set of followers, and the rule that the controller records with it. */
  private record Proposal(List<FollowerLink> followers, SiteRule siteRule) {}

  private final ReplicationContext context;
  private final ShardLog log;
  private final List<FollowerLink> links;
  private final long epochStartIndex;

  /** The proposals for the current ISR version whose outcome is unknown. */
  private final List<Proposal> openProposals = new ArrayList<>();

  private ShardInfo shard;
  private SiteRule siteRule;
  private SiteRule recordedSiteRule;
  private boolean isSiteRuleRecorded;
  private List<FollowerLink> members;
  private List<FollowerLink> intactMembers;
  private @Nullable List<FollowerLink> intendedMembers;
  private boolean areAllLinksIntact;
  private boolean submitting;
  private long submittedAtNanos = -1;

  InSyncSet(ReplicationContext context, ShardLog log, List<FollowerLink> links, ShardInfo shard) {
    this.context = context;
    this.log = log;
    this.links = links;
    this.epochStartIndex = log.getLastIndex();
    this.shard = shard;
    this.siteRule = SiteRule.fromPlacement(context.getMetadata(), shard);
    this.recordedSiteRule = shard.getRecordedSiteRule();
    this.isSiteRuleRecorded = siteRule.restrictTo(shard.isr()).equals(recordedSiteRule);
    this.members = selectMembers(shard);
    this.intactMembers = selectIntactMembers(shard);
    this.areAllLinksIntact = intactMembers.equals(links);
  }

  ShardInfo getShard() {
    return shard;
  }

  List<FollowerLink> getIntactMembers() {
    return intactMembers;
  }

  boolean isMember(FollowerLink link) {
    return members.contains(link);
  }

  /** Returns the number of replicas, the leader included, that a commit needs. */
  int getQuorumSize() {
    return getQuorumSize(members);
  }

  /** Counts the members that are in sync, and with which this leader could commit. */
  int countInSyncFollowers() {
    int count = 0;
    for (int i = 0; i < members.size(); i++) {
      count += members.get(i).isInSync() && isCommitPartner(members.get(i)) ? 1 : 0;
    }
    return count;
  }

  /** Returns whether a move waits only for this leader to leave the shard. */
  boolean isLeaderReplaced() {
    return shard.move() != null
        && countInSyncTargets(intactMembers) == shard.getTargetReplicas().size();
  }

  /** Returns the greatest value that a joint quorum has reached. */
  long findQuorumValue(long leaderValue, ToLongFunction<FollowerLink> followerValue) {
    long value = findJointValue(members, recordedSiteRule, leaderValue, followerValue);
    if (intendedMembers != null) {
      value =
          Math.min(value, findQuorumValue(intendedMembers, siteRule, leaderValue, followerValue));
    }
    for (int i = 0; i < openProposals.size(); i++) {
      Proposal proposal = openProposals.get(i);
      value =
          Math.min(
              value,
              findJointValue(
                  proposal.followers(), proposal.siteRule(), leaderValue, followerValue));
    }
    return value;
  }

  /** Adopts the controller's record. A new version decides every open proposal. */
  void update(ShardInfo newShard) {
    boolean isNewVersion = newShard.isrVersion() != shard.isrVersion();
    shard = newShard;
    siteRule = SiteRule.fromPlacement(context.getMetadata(), newShard);
    recordedSiteRule = newShard.getRecordedSiteRule();
    isSiteRuleRecorded = siteRule.restrictTo(newShard.isr()).equals(recordedSiteRule);
    if (!isNewVersion) {
      return;
    }
    members = selectMembers(newShard);
    intactMembers = selectIntactMembers(newShard);
    areAllLinksIntact = intactMembers.equals(links);
    intendedMembers = null;
    openProposals.clear();
    // The change may be a damage report, or the return of a replica that has deleted its log.
    // Both void what that follower has acknowledged.
    for (FollowerLink link : links) {
      if (!intactMembers.contains(link)) {
        link.restartProbing();
      }
    }
  }

  /** Proposes a change at once, not at the next tick, if {@code link}'s progress allows one. */
  void onProgress(FollowerLink link) {
    if (intendedMembers != null
        || (!areAllLinksIntact && !intactMembers.contains(link) && isBlocked())) {
      proposeChange();
    }
  }

  /** Proposes the set that matches the followers' progress, if it is not the recorded one. */
  void proposeChange() {
    if (submitting || isSettled()) {
      return;
    }
    List<FollowerLink> desired = selectDesiredMembers();
    boolean isChange =
        hasCommitPartner(desired)
            && !(desired.equals(members) && isAllIntact() && !mustRecordSiteRule());
    if (!context.getMetadataClient().isControllerReachable()
        || (!isChange && openProposals.isEmpty())) {
      intendedMembers = null;
    } else if (!isChange) {
      // Recording the same set raises the version, which voids the proposals that timed out.
      intendedMembers = null;
      submitProposal(new Proposal(members, recordedSiteRule), List.of());
    } else {
      intendedMembers = desired;
      long heldIndex =
          findQuorumValue(desired, siteRule, log.getDurableIndex(), FollowerLink::getDurableIndex);
      if (heldIndex >= Math.max(log.getCommitIndex(), epochStartIndex)) {
        List<Integer> desiredIds = desired.stream().map(FollowerLink::getNodeId).toList();
        submitProposal(
            new Proposal(desired, selectSiteRule(desiredIds)),
            shard.damaged().stream().filter(desiredIds::contains).toList());
      }
    }
  }

  /** Returns whether elections know which members could not commit without the others. */
  boolean isSiteRuleRecorded() {
    return isSiteRuleRecorded;
  }

  private boolean mustRecordSiteRule() {
    return !isSiteRuleRecorded && canRecordSiteRule();
  }

  private boolean canRecordSiteRule() {
    return context.getVersionGate().isActive(ClusterVersion.V4);
  }

  private SiteRule selectSiteRule(List<Integer> followerIds) {
    List<Integer> memberIds = new ArrayList<>(followerIds);
    memberIds.add(context.getNodeId());
    return canRecordSiteRule() ? siteRule.restrictTo(memberIds) : SiteRule.NONE;
  }

  /** Returns whether every follower is a healthy member and no change is in progress. */
  private boolean isSettled() {
    boolean isSettled =
        areAllLinksIntact
            && intendedMembers == null
            && openProposals.isEmpty()
            && shard.move() == null
            && !mustRecordSiteRule();
    for (int i = 0; isSettled && i < links.size(); i++) {
      isSettled = links.get(i).isResponsive() && !links.get(i).isLagging();
    }
    return isSettled;
  }

  private boolean isAllIntact() {
    return intactMembers.size() == members.size();
  }

  private boolean isBlocked() {
    return intactMembers.stream().noneMatch(link -> link.isInSync() && isCommitPartner(link));
  }

  private boolean isCommitPartner(FollowerLink link) {
    return siteRule.acceptsPair(context.getNodeId(), link.getNodeId());
  }

  private boolean hasCommitPartner(List<FollowerLink> followers) {
    for (int i = 0; i < followers.size(); i++) {
      if (isCommitPartner(followers.get(i))) {
        return true;
      }
    }
    return false;
  }

  private List<FollowerLink> selectDesiredMembers() {
    ClusterMetadata metadata = context.getMetadata();
    Duration admissionDelay = isBlocked() ? Duration.ZERO : context.getTimeouts().admissionDelay();
    List<FollowerLink> desired = new ArrayList<>();
    for (FollowerLink link : links) {
      boolean isAlive = metadata.isAlive(link.getNodeId());
      if (intactMembers.contains(link)
          ? !link.isLagging() && (isAlive || link.isResponsive() || mayDeferRemoval(link))
          : isAlive
              && (link.hasDiskSpace() || link.isRequiredToFreeSpace())
              && link.hasTrackedFor(admissionDelay)
              && !Quorums.isJoinDeferred(metadata.getMembership(), shard, link.getNodeId())) {
        desired.add(link);
      }
    }
    if (isTargetInSync(desired)) {
      desired.removeIf(link -> !shard.getTargetReplicas().contains(link.getNodeId()));
    } else if (hasQuorumWithoutTemporaryReplicas(desired)) {
      desired.removeIf(link -> shard.isTemporaryReplica(link.getNodeId()));
    }
    return desired;
  }

  private boolean hasQuorumWithoutTemporaryReplicas(List<FollowerLink> followers) {
    List<FollowerLink> permanent =
        followers.stream()
            .filter(link -> link.isCaughtUp() && !shard.isTemporaryReplica(link.getNodeId()))
            .toList();
    return permanent.size() >= getQuorumSize() - 1 && hasCommitPartner(permanent);
  }

  /**
   * Returns whether this leader and the in-sync {@code followers} include the whole target of a
   * move.
   */
  private boolean isTargetInSync(List<FollowerLink> followers) {
    return shard.move() != null
        && shard.getTargetReplicas().contains(context.getNodeId())
        && countInSyncTargets(followers) == shard.getTargetReplicas().size() - 1;
  }

  /** A full disk does not count against a target, because the end of a move is what frees space. */
  private long countInSyncTargets(List<FollowerLink> followers) {
    return followers.stream()
        .filter(link -> link.isCaughtUp() && shard.getTargetReplicas().contains(link.getNodeId()))
        .count();
  }

  /**
   * A node's death starts elections. If commits do not need {@code link}, its removal waits, so
   * that it does not queue ahead of them in the controller.
   */
  private boolean mayDeferRemoval(FollowerLink link) {
    return getQuorumSize() <= members.size()
        && !context.hasElapsed(
            link.getUnresponsiveSinceNanos(), context.getTimeouts().responseTimeout().dividedBy(2));
  }

  private void submitProposal(Proposal proposed, List<Integer> repairedIds) {
    if (submittedAtNanos == context.getTickNanos()) {
      return;
    }
    submittedAtNanos = context.getTickNanos();
    List<IsrMember> isr = new ArrayList<>();
    isr.add(new IsrMember(context.getNodeId(), context.getMetadataClient().getIncarnation()));
    proposed
        .followers()
        .forEach(link -> isr.add(new IsrMember(link.getNodeId(), link.getIncarnation())));
    IsrChange change =
        new IsrChange(
            log.getShardId(),
            shard.leaderEpoch(),
            shard.isrVersion(),
            isr,
            repairedIds,
            proposed.siteRule().siteIds());
    boolean isFirstAttempt = !openProposals.contains(proposed);
    if (isFirstAttempt) {
      openProposals.add(proposed);
    }
    submitting = true;
    context.countEvent(ReplicationEvent.ISR_PROPOSALS);
    context
        .getMetadataClient()
        .submit(
            new Command.ChangeIsr(List.of(change)),
            result -> {
              submitting = false;
              if (isFirstAttempt && result.status() != CommandResult.Status.TIMEOUT) {
                openProposals.remove(proposed);
              }
            });
  }

  private int getQuorumSize(List<FollowerLink> followers) {
    int quorumSize = Math.min(context.getMetadata().getCommitQuorum(), followers.size() + 1);
    return Math.max(quorumSize, ShardInfo.MIN_ISR_SIZE);
  }

  /** Returns the greatest value that satisfies both {@code recordedRule} and the current rule. */
  private long findJointValue(
      List<FollowerLink> followers,
      SiteRule recordedRule,
      long leaderValue,
      ToLongFunction<FollowerLink> followerValue) {
    long value = findQuorumValue(followers, siteRule, leaderValue, followerValue);
    return recordedRule.isEmpty()
        ? value
        : Math.min(value, findQuorumValue(followers, recordedRule, leaderValue, followerValue));
  }

  private long findQuorumValue(
      List<FollowerLink> followers,
      SiteRule rule,
      long leaderValue,
      ToLongFunction<FollowerLink> followerValue) {
    int quorumSize = getQuorumSize(followers);
    long best = 0;
    for (int i = -1; i < followers.size(); i++) {
      long candidate = i < 0 ? leaderValue : followerValue.applyAsLong(followers.get(i));
      int count = leaderValue >= candidate ? 1 : 0;
      int candidateId = i < 0 ? context.getNodeId() : followers.get(i).getNodeId();
      boolean spansSites =
          i >= 0 && count > 0 && rule.acceptsPair(context.getNodeId(), candidateId);
      for (int j = 0; j < followers.size(); j++) {
        if (followerValue.applyAsLong(followers.get(j)) >= candidate) {
          count++;
          spansSites |= j != i && rule.acceptsPair(candidateId, followers.get(j).getNodeId());
        }
      }
      if (count >= quorumSize && spansSites) {
        best = Math.max(best, candidate);
      }
    }
    return best;
  }

  private List<FollowerLink> selectMembers(ShardInfo info) {
    return links.stream().filter(link -> info.isr().contains(link.getNodeId())).toList();
  }

  private List<FollowerLink> selectIntactMembers(ShardInfo info) {
    return links.stream().filter(link -> info.isIntactIsrMember(link.getNodeId())).toList();
  }
}
