package io.onelog.metadata.state;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.VersionGate;
import io.onelog.metadata.BaseOffset;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.ClusterSettings;
import io.onelog.metadata.CommittedOffset;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.RestorePoint;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StagedOffsets;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.UpgradeState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A snapshot of another cluster's controller, and the records that form a cluster from it. */
public final class ControllerBackup {
  private static final int CHUNK_BYTES = 256 << 10;

  private final ControllerState source;
  private final ControllerRecord.BeginRestore firstRecord;
  private final List<ControllerRecord> chunks = new ArrayList<>();
  private final ControllerRecord.CompleteRestore lastRecord;

  /**
   * {@code snapshot} comes from {@link #prepareSnapshot}. The rest is for {@link
   * ControllerRecord.CompleteRestore}.
   */
  public ControllerBackup(byte[] snapshot, int skipCount, RestorePoint point) {
    source = ControllerState.decodeSnapshot(snapshot, new VersionGate());
    firstRecord =
        new ControllerRecord.BeginRestore(
            source.getMetadata().getNodes().stream()
                    .mapToLong(NodeInfo::incarnation)
                    .reduce(source.retiredIncarnation, Math::max)
                + 2L * RestoreRules.SKIPPED_ID_COUNT * skipCount);
    CRC32C checksum = new CRC32C();
    checksum.update(snapshot);
    long identity = (long) snapshot.length << Integer.SIZE | checksum.getValue();
    for (int start = 0; start < snapshot.length; start += CHUNK_BYTES) {
      chunks.add(
          new ControllerRecord.AddBackupChunk(
              identity,
              chunks.size(),
              Arrays.copyOfRange(snapshot, start, Math.min(snapshot.length, start + CHUNK_BYTES))));
    }
    lastRecord = new ControllerRecord.CompleteRestore(identity, chunks.size(), skipCount, point);
  }

  /**
   * Returns {@code snapshot} without what no backup holds, and in agreement with the shards'
   * backups.
   *
   * @param streams they replace those of {@code snapshot} with the same ids
   * @param logStartOffsets a backup that is newer than {@code snapshot} may lack records that a
   *     group has read since
   * @param lastEpoch the greatest leader epoch in those backups
   * @param isCut whether those backups are of the same instant, so that transactions can be
   *     completed
   */
  public static byte[] prepareSnapshot(
      byte[] snapshot,
      List<StreamInfo> streams,
      Map<ShardId, Long> logStartOffsets,
      int lastEpoch,
      boolean isCut) {
    ControllerState state = ControllerState.decodeSnapshot(snapshot, new VersionGate());
    // A restored cluster forms in the newest version, on which the streams may rely.
    UpgradeRules.setUpgrade(state, UpgradeState.ofActiveVersion(ClusterVersion.NEWEST.getNumber()));
    streams.forEach(state::putStream);
    ClusterMetadata metadata = state.getMetadata();
    state.retiredLeaderEpoch =
        metadata
            .streamShards()
            .mapToInt(ShardInfo::leaderEpoch)
            .reduce(Math.max(state.retiredLeaderEpoch, lastEpoch), Math::max);
    SealRules.removeLostShards(
        state,
        metadata.streamShards().flatMap(shard -> shard.replicas().stream()).distinct().toList());
    metadata.getStoredStreams().stream()
        .filter(stream -> !isCut && !stream.isBackedUp() && !stream.isSealed())
        .forEach(stream -> state.removeStream(stream.id()));
    state
        .getGroups()
        .getGroups()
        .forEach(group -> state.putGroup(prepareGroup(group, logStartOffsets, isCut)));
    return state.captureSnapshot().get();
  }

  /** Returns the greatest offset that {@code snapshot} records as the start or end of a shard. */
  public static long findGreatestOffset(byte[] snapshot) {
    ControllerState state = ControllerState.decodeSnapshot(snapshot, new VersionGate());
    ClusterMetadata metadata = state.getMetadata();
    return Stream.concat(
            metadata.getStoredStreams().stream()
                .flatMap(
                    stream ->
                        Stream.concat(
                            stream.baseOffsets().stream(),
                            Stream.of(BaseOffset.createResolved(stream.getGapEndOffset())))),
            state.deletedTopics.listTopics().stream().flatMap(topic -> topic.endOffsets().stream()))
        .mapToLong(BaseOffset::offset)
        .reduce(
            Math.max(metadata.getFirstUnusedOffset(), state.forgottenOffsets.findGreatestOffset()),
            Math::max);
  }

  /** Returns the storage nodes that the replication factor needs. */
  public int getMinNodeCount() {
    return RestoreRules.computeMinNodeCount(source);
  }

  /** Returns the settings with which the cluster forms. */
  public ClusterSettings getInitialSettings() {
    return source.settings.withInitialNodeCount(RestoreRules.RESTORING_NODE_COUNT);
  }

  public long getRunningTimeMs() {
    return source.runningTimeMs;
  }

  public long getActivityTimeMs() {
    return source.activityTimeMs;
  }

  /**
   * Returns the record that {@code state}, which must be restoring, needs next. Returns null while
   * fewer than {@code initialNodeCount} or {@link #getMinNodeCount} storage nodes are alive.
   */
  public @Nullable ControllerRecord findDueRecord(
      ControllerStateMachine state, int initialNodeCount) {
    if (state.mayReuseIncarnations()) {
      return firstRecord;
    }
    int chunkCount = state.countBackupChunks(lastRecord.checksum());
    if (chunkCount < chunks.size()) {
      return chunks.get(chunkCount);
    }
    return state.getMetadata().getLiveNodes(NodeRole.STORAGE).size()
            >= Math.max(initialNodeCount, getMinNodeCount())
        ? lastRecord
        : null;
  }

  /**
   * Versions and origins hold indexes of the source's log, which would outrank every new commit.
   */
  private static GroupInfo prepareGroup(
      GroupInfo group, Map<ShardId, Long> logStartOffsets, boolean keepsStagedOffsets) {
    List<Long> versions =
        group.stagedOffsets().values().stream().map(StagedOffsets::version).sorted().toList();
    Map<String, StagedOffsets> stagedById =
        new TreeMap<>(keepsStagedOffsets ? group.stagedOffsets() : Map.of());
    stagedById.replaceAll(
        (_, staged) ->
            new StagedOffsets(
                staged.transactionNumber(),
                versions.indexOf(staged.version()) - (long) versions.size(),
                prepareOffsets(staged.offsets(), logStartOffsets)));
    return new GroupInfo(
        group.groupId(),
        group.version(),
        group.membership(),
        prepareOffsets(group.offsets(), logStartOffsets),
        group.lastActiveMs(),
        group.protection(),
        stagedById);
  }

  private static Map<ShardId, CommittedOffset> prepareOffsets(
      Map<ShardId, CommittedOffset> source, Map<ShardId, Long> logStartOffsets) {
    Map<ShardId, CommittedOffset> offsets = new TreeMap<>(source);
    offsets.replaceAll(
        (shardId, offset) ->
            offset.raiseToBase(logStartOffsets.getOrDefault(shardId, 0L)).withOrigin(null));
    return offsets;
  }
}
