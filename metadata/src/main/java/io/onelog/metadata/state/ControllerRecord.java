package io.onelog.metadata.state;

import io.onelog.core.ShardId;
import io.onelog.core.codec.AddedIn;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.metadata.ClusterSettings;
import io.onelog.metadata.Command;
import io.onelog.metadata.Demotion;
import io.onelog.metadata.LoadProfile;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.RestorePoint;
import io.onelog.metadata.VoterSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One change in the controller's log. Applying a record again, or too late, has no effect. */
public sealed interface ControllerRecord {

  /** The first record of a cluster, which starts at the newest version of the proposer's build. */
  @TypeId(1)
  record InitializeCluster(
      long clusterId,
      ClusterSettings settings,
      VoterSet voters,
      @AddedIn(formatVersion = 6, defaultValue = 1) int clusterVersion)
      implements ControllerRecord {}

  /**
   * Commands from one node. A node has at most one batch per lane in flight.
   *
   * @param bootId the random id of the sending process
   * @param sequence counts the batches of this process and lane, from 1
   * @param metadataVersion the version of the sender's image when it submitted the first command
   */
  @TypeId(2)
  record CommandBatch(
      int nodeId,
      long bootId,
      CommandLane lane,
      long sequence,
      long metadataVersion,
      List<Command> commands)
      implements ControllerRecord {}

  /** Declares an incarnation dead or alive. */
  @TypeId(3)
  record SetLiveness(int nodeId, long incarnation, boolean alive) implements ControllerRecord {}

  /**
   * Ends the election of {@code leaderEpoch}.
   *
   * @param haveEqualBackups whether the shard is being restored, and all its voters have loaded the
   *     same log
   * @param equalBackupIds the voters that have loaded the winner's log, if the shard is being
   *     restored
   */
  @TypeId(4)
  record ElectLeader(
      ShardId shardId,
      int leaderEpoch,
      int leaderId,
      @Since(ClusterVersion.V3) boolean haveEqualBackups,
      @Since(ClusterVersion.V6) List<Integer> equalBackupIds)
      implements ControllerRecord {
    public ElectLeader(ShardId shardId, int leaderEpoch, int leaderId) {
      this(shardId, leaderEpoch, leaderId, false, List.of());
    }
  }

  /**
   * Deletes the groups that have no members and have been unused for {@code retentionMs}.
   *
   * @param keepsEstablished whether an established group stays while it holds a stream; false only
   *     in entries before format version 4
   */
  @TypeId(5)
  record ExpireGroups(long retentionMs, @AddedIn(formatVersion = 4) boolean keepsEstablished)
      implements ControllerRecord {}

  /** Starts a planned move, unless the shard's target is no longer {@code expectedTarget}. */
  @TypeId(10)
  record StartMove(ShardId shardId, List<Integer> expectedTarget, List<Integer> target)
      implements ControllerRecord {}

  /** The consensus group has reached the target of the voter set of {@code version}. */
  @TypeId(11)
  record CompleteVoterChange(long version) implements ControllerRecord {}

  /** Demotes an incarnation, or ends its demotion if {@code demotion} is null. */
  @Since(ClusterVersion.V3)
  @TypeId(1550)
  record SetDemotion(int nodeId, long incarnation, @Nullable Demotion demotion)
      implements ControllerRecord {}

  /**
   * Starts or widens the {@link NodeReplacement} of a node, unless it is alive or has restarted.
   */
  @Since(ClusterVersion.V3)
  @TypeId(1551)
  record StartReplacement(int nodeId, long incarnation, boolean isOverdue)
      implements ControllerRecord {}

  /** Ends the {@link NodeReplacement} of a node, unless it is dead. */
  @Since(ClusterVersion.V3)
  @TypeId(1552)
  record EndReplacement(int nodeId) implements ControllerRecord {}

  /**
   * One step in the replacement of the vote of {@code replacedId}: adds or removes {@code nodeId},
   * unless the voter set has changed since {@code votersVersion}.
   */
  @Since(ClusterVersion.V3)
  @TypeId(1553)
  record ReplaceVoter(int replacedId, long votersVersion, int nodeId, boolean isVoter)
      implements ControllerRecord {}

  /** Replaces the measurements by which shards are balanced. */
  @Since(ClusterVersion.V3)
  @TypeId(1554)
  record SetLoadProfile(@Nullable LoadProfile profile) implements ControllerRecord {}

  /**
   * Raises the counters beyond the values that lost entries may have issued. A repetition only
   * skips more.
   *
   * @param count the stream ids and incarnations to skip. It is random, so that two rollbacks to
   *     one copy continue differently.
   * @param storageNodes the running nodes that may hold logs, whose registrations may be among the
   *     lost entries
   */
  @TypeId(120)
  record SkipIdentifiers(int count, @AddedIn(formatVersion = 6) List<NodeDescriptor> storageNodes)
      implements ControllerRecord {}

  /** Precedes the first registration in a cluster that is formed from a backup. */
  @Since(ClusterVersion.V3)
  @TypeId(1850)
  record BeginRestore(long retiredIncarnation) implements ControllerRecord {}

  /**
   * Carries a part of the backup, which may exceed the size of an entry. Voters may have downloaded
   * different backups, so {@code index} 0 starts again.
   *
   * @param checksum identifies the backup
   */
  @Since(ClusterVersion.V3)
  @TypeId(1857)
  record AddBackupChunk(long checksum, int index, byte[] bytes) implements ControllerRecord {}

  /**
   * Adopts the backup, places its shards on the live nodes, and starts their elections.
   *
   * @param skipCount the clusters that may have issued identifiers since the backup
   */
  @Since(ClusterVersion.V3)
  @TypeId(1852)
  record CompleteRestore(long checksum, int chunkCount, int skipCount, RestorePoint point)
      implements ControllerRecord {}
}
