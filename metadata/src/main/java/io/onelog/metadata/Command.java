package io.onelog.metadata;

import io.onelog.core.ShardId;
import io.onelog.core.codec.AddedIn;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.core.time.ElapsedTimeline;
import io.onelog.metadata.access.AccessChange;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A change that a node asks the controller to commit. See {@link MetadataClient#submit}. */
public sealed interface Command {

  /** Changes nothing. Its result proves that the local images include every earlier commit. */
  @TypeId(1)
  record Barrier() implements Command {}

  /** Replaces a command whose deadline has passed. It changes nothing, and fails with a timeout. */
  @TypeId(70)
  record Expired() implements Command {}

  /**
   * Changes ISRs of shards that the sender leads. Each change is accepted or refused by itself, and
   * the status is {@code CONFLICT} if any was refused. After any definite result the local image
   * shows each shard's outcome.
   */
  @TypeId(2)
  record ChangeIsr(List<IsrChange> changes) implements Command {}

  /**
   * One shard's part of {@link ChangeIsr}. It is refused unless {@code leaderEpoch} and {@code
   * isrVersion} are current, {@code isr} holds the leader and at least 2 replicas, and every added
   * or repaired member is alive in the named incarnation. An accepted change increases {@code
   * isrVersion} even if the sets stay the same.
   *
   * @param repaired the damaged members that have caught up and get their vote back. Other damaged
   *     members stay damaged until they leave the ISR.
   * @param siteIds the {@link SiteRule} that every commit satisfies within {@code isr}
   */
  record IsrChange(
      ShardId shardId,
      int leaderEpoch,
      int isrVersion,
      List<IsrMember> isr,
      List<Integer> repaired,
      @Since(ClusterVersion.V4) Map<Integer, Integer> siteIds) {}

  /** A proposed ISR member, in the incarnation whose progress the leader observed. */
  record IsrMember(int nodeId, long incarnation) {}

  /**
   * Takes the vote from the sender's replicas of {@code shardIds}, and starts an election for each
   * that it leads.
   */
  @TypeId(3)
  record ReportDamagedReplicas(List<ShardId> shardIds) implements Command {}

  /**
   * Like {@link ReportDamagedReplicas}, for a replica that cannot read part of its log. That may be
   * transient and common to all replicas, so it is refused with {@code UNSAFE} if the others could
   * not elect a leader. A refused leader resigns.
   */
  @TypeId(121)
  record ReportUnreadableReplica(ShardId shardId) implements Command {}

  /**
   * Starts an election for a shard that the sender leads in {@code leaderEpoch}.
   *
   * @param successorId the replica to elect if its log allows it, or {@link ShardInfo#NO_NODE}
   */
  @TypeId(4)
  record ResignLeadership(ShardId shardId, int leaderEpoch, int successorId) implements Command {}

  /**
   * Deletes the records below the committed {@code offset} of a shard that the sender leads in
   * {@code leaderEpoch}, and counts those that the readers at {@code unreadPositions} lose.
   */
  @TypeId(1252)
  record RaiseLogStart(
      ShardId shardId,
      int leaderEpoch,
      long offset,
      @Since(ClusterVersion.V3) List<UnreadPosition> unreadPositions)
      implements Command {}

  /**
   * Creates a stream with the cluster's replication factor. The result's value is the stream id.
   *
   * @param validateOnly whether to report the outcome without creating the stream
   * @param replicas the node ids of each shard, preferred leader first; empty to let the controller
   *     choose
   */
  @TypeId(5)
  record CreateStream(
      String name,
      int shardCount,
      StreamConfig config,
      boolean validateOnly,
      List<List<Integer>> replicas)
      implements Command {
    public CreateStream(String name, int shardCount, StreamConfig config, boolean validateOnly) {
      this(name, shardCount, config, validateOnly, List.of());
    }
  }

  /**
   * Deletes a stream and every group's offsets in it. See {@link StreamSeal} for its shards.
   *
   * @param retiresLeaderEpochs whether later streams start above this one's leader epochs; false
   *     only in entries before format version 4
   */
  @TypeId(6)
  record DeleteStream(int streamId, @AddedIn(formatVersion = 4) boolean retiresLeaderEpochs)
      implements Command {
    public DeleteStream(int streamId) {
      this(streamId, true);
    }
  }

  /**
   * Brings back a deleted stream from its backups, under a new id, which is the result's value.
   *
   * @param stream as it was backed up, without its shards
   * @param logGenerations by shard index
   * @param lastEpoch the greatest leader epoch in the backups
   * @param firstOffset an offset that no stream of this name has reached
   */
  @Since(ClusterVersion.V3)
  @TypeId(1858)
  record RestoreStream(
      StreamInfo stream, List<Integer> logGenerations, int lastEpoch, long firstOffset)
      implements Command {}

  /** Reports sealed shards that the sender leads. Repeating it changes nothing. */
  @TypeId(1150)
  record ReportSealedShards(List<SealedShard> shards) implements Command {}

  /**
   * One shard's part of {@link ReportSealedShards}.
   *
   * @param endOffset above every record that the shard can ever have served
   * @param holdsPacketIds false to have the shard removed
   * @param needsBackup true to keep the shard as it is, until a later report
   */
  record SealedShard(
      ShardId shardId,
      long endOffset,
      boolean holdsPacketIds,
      @Since(ClusterVersion.V5) boolean needsBackup) {}

  /**
   * Replaces a stream's settings. The template must stay the same.
   *
   * @param expectedConfig refused with {@code CONFLICT} unless it equals the current settings
   */
  @TypeId(7)
  record UpdateStreamConfig(int streamId, StreamConfig expectedConfig, StreamConfig config)
      implements Command {}

  /**
   * Raises the shard count of a stream to {@code shardCount}. If it has MQTT topics, this only
   * makes a {@link GrowthRequest}, whose id is the result's value; {@link GrowthClient} awaits the
   * outcome.
   *
   * @param validateOnly whether to report the outcome without changing the stream
   * @param replicas of each added shard, as in {@link CreateStream}
   */
  @TypeId(30)
  record AddShards(String name, int shardCount, boolean validateOnly, List<List<Integer>> replicas)
      implements Command {}

  /** Answers a {@link GrowthRequest} for shards that the sender leads. */
  @Since(ClusterVersion.V3)
  @TypeId(2000)
  record ReportShardUsage(int streamId, long requestId, List<ShardUsage> shards)
      implements Command {}

  /**
   * One shard's part of {@link ReportShardUsage}.
   *
   * @param hasDeviceState whether the shard has, or is about to get, a publish or a retained
   *     message
   * @param hasProducerBatches whether a Kafka producer has ever written to it
   */
  @Since(ClusterVersion.V3)
  record ShardUsage(
      int shardIndex, int leaderEpoch, boolean hasDeviceState, boolean hasProducerBatches) {}

  /**
   * Moves the keys of a parent's children to them. The sender leads the parent in {@code
   * leaderEpoch}, has accepted no publish since {@code endOffset}, and has seen each child commit
   * its inherited state.
   */
  @Since(ClusterVersion.V3)
  @TypeId(2001)
  record CompleteHandoff(ShardId parent, int leaderEpoch, int shardCount, long endOffset)
      implements Command {}

  /** Stores the {@code ends} of the records below a {@code handoffOffset} of {@code parent}. */
  @Since(ClusterVersion.V4)
  @TypeId(2370)
  record ReportRecordEnds(ShardId parent, long handoffOffset, RecordEnds ends) implements Command {}

  /**
   * Stores the {@link LostOffsets} that the leader of {@code leaderEpoch} will skip before its
   * first record. It is refused unless the sender still leads in that epoch.
   */
  @Since(ClusterVersion.V5)
  @TypeId(2401)
  record ReportLostOffsets(ShardId shardId, int leaderEpoch, long endOffset) implements Command {}

  /** Adds streams to the {@link ReadIntent} of each session shard index. */
  @TypeId(1151)
  record ExtendReadIntents(Map<Integer, Set<Integer>> streamIdsByShardIndex) implements Command {}

  /**
   * Stores what a session shard's leader has confirmed that it reads.
   *
   * @param intent ignored unless its version is current. That version must have been read before
   *     the leader was asked.
   */
  @TypeId(1152)
  record ReplaceReadIntent(int sessionShardIndex, ReadIntent intent) implements Command {}

  /**
   * Adds a session to {@link ReaderState#deletedSessionIds}. The sender must lead its shard in
   * {@code leaderEpoch}, so every later leader knows of the deletion from its start.
   */
  @Since(ClusterVersion.V3)
  @TypeId(2150)
  record AddDeletedSession(ShardId shardId, int leaderEpoch, long sessionId) implements Command {}

  /** Removes the {@link ReaderState#deletedSessionIds} whose deletion their shard has committed. */
  @Since(ClusterVersion.V3)
  @TypeId(2151)
  record RemoveDeletedSessions(List<Long> sessionIds) implements Command {}

  /**
   * Gives the offsets of shards in {@link ReaderState#uncountedShardIds}. The result's value is the
   * number of records that the removed groups had not read in them.
   *
   * @param metadataVersion the sender's version before it read the offsets
   */
  @TypeId(1153)
  record CountRemovedGroups(long metadataVersion, List<ShardRange> ranges) implements Command {}

  /** The committed records of a shard. {@code endOffset} is exclusive. */
  record ShardRange(
      ShardId shardId,
      long startOffset,
      long endOffset,
      @Since(ClusterVersion.V4) List<SkippedRange> skippedRanges) {
    /** Returns the records from {@code offset} on, which is negative if that is beyond the end. */
    public long countRecordsFrom(long offset) {
      long fromOffset = Math.max(startOffset, offset);
      return endOffset
          - fromOffset
          - SkippedRange.countOffsets(skippedRanges, fromOffset, endOffset);
    }
  }

  /**
   * Adds records that the sender has deleted unread to {@link ReaderState#unreadTotals}.
   *
   * @param reportId a random number, by which a repetition after a timeout is recognized
   */
  @TypeId(1154)
  record ReportUnreadDeletions(long reportId, List<UnreadRecords> deletions) implements Command {}

  /** Saves the timeline that most time sources have, unless one of a later generation is saved. */
  @TypeId(1400)
  @Since(ClusterVersion.V3)
  record SaveTimeline(ElapsedTimeline timeline) implements Command {}

  /** Reserves {@code count} consecutive producer ids. The result's value is the first. */
  @TypeId(8)
  record AllocateProducerIds(int count) implements Command {}

  /** Commits an incarnation of the sender. Only {@link MetadataClient} itself submits it. */
  @TypeId(9)
  record RegisterNode(NodeDescriptor descriptor, long diskId, long previousIncarnation)
      implements Command {}

  /** Replaces the sender's {@link NodeDescriptor#kafkaSitePorts}. */
  @Since(ClusterVersion.V3)
  @TypeId(1500)
  record SetKafkaSitePorts(Map<String, Integer> ports) implements Command {}

  /** Replaces the sender's {@link NodeInfo#fetchOffload}. */
  @Since(ClusterVersion.V5)
  @TypeId(2817)
  record SetFetchOffload(FetchOffload offload) implements Command {}

  /** Changes users or access rules. The result's value is their new version. */
  @TypeId(160)
  record ChangeAccess(AccessChange change) implements Command {}

  /**
   * A change of the cluster's nodes, voters or replica placement. Repeating one changes nothing.
   */
  sealed interface MembershipCommand extends Command {}

  /**
   * Starts or undoes the drain of a node: its replicas move to other nodes, and it releases its
   * devices.
   */
  @TypeId(40)
  record SetDraining(int nodeId, boolean isDraining) implements MembershipCommand {}

  /** Tells that the sender, which is draining, holds no device any more. */
  @TypeId(41)
  record ReportDevicesReleased() implements MembershipCommand {}

  /** Removes a node that has no replica and no vote, and is drained or dead. This is permanent. */
  @TypeId(42)
  record RemoveNode(int nodeId) implements MembershipCommand {}

  /** Starts to add a node to the voters or to remove it, or reverses that node's change. */
  @TypeId(43)
  record SetVoter(int nodeId, boolean isVoter) implements MembershipCommand {}

  /** Starts to move a shard to {@code replicas}, of which the first is the preferred leader. */
  @TypeId(44)
  record MoveShard(ShardId shardId, List<Integer> replicas) implements MembershipCommand {}

  /** Resumes or pauses automatic balancing. Drains and running moves continue in either case. */
  @TypeId(45)
  record SetBalancing(boolean isEnabled) implements MembershipCommand {}

  /**
   * Starts to raise the cluster version to {@code version}, which every node must be running a
   * build for. From then on, builds that lack it are refused.
   */
  @TypeId(1351)
  record FinalizeUpgrade(int version) implements MembershipCommand {}

  /** Tells that the sender's data directory refuses builds that lack {@code version}. */
  @TypeId(1352)
  record ReportVersionPrepared(int version) implements MembershipCommand {}

  /**
   * Grants or renews a {@link StopLease}. Unless it is forced, it is refused with {@code UNSAFE} if
   * the cluster needs the node beside those that hold a lease.
   *
   * @param workingVoterIds the nodes whose voters the sender has just found to work
   * @param workingStorageIds those whose replicas it has found able to replace the node's
   * @param cutLinks the links that those nodes have reported as cut
   */
  @Since(ClusterVersion.V2)
  @TypeId(1353)
  record AcquireStopLease(
      int nodeId,
      boolean isForced,
      List<Integer> workingVoterIds,
      List<Integer> workingStorageIds,
      @Since(ClusterVersion.V4) List<NodeLink> cutLinks)
      implements MembershipCommand {
    public static AcquireStopLease createForced(int nodeId) {
      return new AcquireStopLease(nodeId, true, List.of(), List.of(), List.of());
    }
  }

  /** Ends a node's {@link StopLease}, unless its id exceeds {@code maxLeaseId}. */
  @Since(ClusterVersion.V2)
  @TypeId(1354)
  record ReleaseStopLease(int nodeId, long maxLeaseId) implements MembershipCommand {}

  /** The {@link AcceptDataLoss} of earlier releases, which is only replayed. */
  @TypeId(49)
  record AcceptDataLossV1(List<Integer> nodeIds) implements MembershipCommand {}

  /**
   * Gives up the commits that only {@code nodeIds} held, each of which is dead or has damaged
   * replicas. Each shard that waits for them elects the greatest of its remaining logs.
   */
  @TypeId(120)
  record AcceptDataLoss(List<Integer> nodeIds) implements MembershipCommand {}

  /**
   * Repeats, as after an accepted loss, the election of each shard whose leader is its last intact
   * replica because of {@code nodeIds}. The winner gives up what it cannot read.
   */
  @TypeId(880)
  record AcceptLastCopyDamage(List<Integer> nodeIds) implements MembershipCommand {}

  /** A command on a consumer group. These never delay the other commands. */
  sealed interface GroupCommand extends Command {
    String groupId();
  }

  /**
   * Replaces a group's membership, creating the group if necessary. The group's version becomes
   * {@code expectedVersion + 1}, which is also the result's value.
   *
   * @param expectedVersion the current {@link GroupInfo#version()}; 0 if the group does not exist
   * @param subscribedStreamNames the topics of the members, which need not exist
   */
  @TypeId(10)
  record SaveGroup(
      String groupId,
      long expectedVersion,
      GroupMembership membership,
      @AddedIn(formatVersion = 4) Set<String> subscribedStreamNames)
      implements GroupCommand {
    public SaveGroup(String groupId, long expectedVersion, GroupMembership membership) {
      this(groupId, expectedVersion, membership, Set.of());
    }
  }

  /**
   * Stores offsets, creating the group if necessary. Offsets of unknown shards are discarded. A
   * member's late commit is refused with {@code SUPERSEDED}.
   *
   * @param generation refused with {@code CONFLICT} if below the saved generation, except that a
   *     negative value is accepted while the group has no members
   * @param userName the creator, if the group is new
   */
  @TypeId(11)
  record CommitOffsets(
      String groupId,
      int generation,
      Map<ShardId, CommittedOffset> offsets,
      @Since(ClusterVersion.V6) @Nullable String userName)
      implements GroupCommand {
    public CommitOffsets(String groupId, int generation, Map<ShardId, CommittedOffset> offsets) {
      this(groupId, generation, offsets, null);
    }
  }

  /** Creates the stream of {@link StreamKind#TRANSACTIONS}, unless it exists. */
  @Since(ClusterVersion.V3)
  @TypeId(1900)
  record CreateTransactionStream() implements Command {}

  /**
   * Names a transaction and its coordinator. A command that has it is refused with {@code
   * COORDINATOR_FENCED} unless {@code leaderEpoch} is current, so a coordinator's first image shows
   * all that its predecessors will ever stage.
   */
  record TransactionOrigin(
      String transactionalId,
      long transactionNumber,
      ShardId coordinatorShardId,
      int leaderEpoch) {}

  /**
   * The member of a group that has sent offsets. Its partitions can pass to another member within
   * one generation, but only by a save that replaces or changes it.
   *
   * @param subscriptionChecksum the expected {@link GroupMember#computeSubscriptionChecksum}, or 0
   */
  @Since(ClusterVersion.V4)
  record MemberFence(String memberId, int subscriptionChecksum) {}

  /**
   * Adds to a transaction's {@link StagedOffsets}, creating the group if necessary. A late request
   * is refused with {@code SUPERSEDED}.
   *
   * @param generation refused with {@code CONFLICT} if below the saved one, unless it is negative
   *     and {@code member} is null
   * @param member refused with {@code CONFLICT} unless it matches a saved member
   */
  @Since(ClusterVersion.V3)
  @TypeId(1901)
  record StageOffsets(
      String groupId,
      TransactionOrigin origin,
      int generation,
      Map<ShardId, CommittedOffset> offsets,
      @Since(ClusterVersion.V4) @Nullable MemberFence member)
      implements GroupCommand {}

  /** Commits or discards a transaction's {@link StagedOffsets}, if it has any. */
  @Since(ClusterVersion.V3)
  @TypeId(1902)
  record CompleteStagedOffsets(String groupId, TransactionOrigin origin, boolean isCommit)
      implements GroupCommand {}

  /** Deletes a group that has no members, with its offsets. */
  @TypeId(12)
  record DeleteGroup(String groupId) implements GroupCommand {}

  /** Deletes a group's offsets in {@code shardIds}. */
  @TypeId(13)
  record DeleteOffsets(String groupId, List<ShardId> shardIds) implements GroupCommand {}

  /** Makes a group established, and undoes every {@link ReleaseGroup}. */
  @TypeId(14)
  record ProtectGroup(String groupId) implements GroupCommand {}

  /**
   * Ends a group's retention hold until it is protected, or gets a member after having none. Its
   * offsets stay.
   *
   * @param streamName null for all streams that the group reads
   */
  @TypeId(15)
  record ReleaseGroup(String groupId, @Nullable String streamName) implements GroupCommand {}
}
