package io.onelog.metadata.state;

import io.onelog.core.ShardId;
import io.onelog.core.codec.VersionGate;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.ClusterSettings;
import io.onelog.metadata.CommittedOffset;
import io.onelog.metadata.GroupDirectory;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.RestorePoint;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A snapshot of another cluster's controller, and the records that form a cluster from it. */
public final class ControllerBackup {
  private static final int MAX_GROUPS_PER_STEP = 256;

  private final ControllerState source;
  private final List<GroupInfo> groups;
  private final List<Integer> storageNodeIds;
  private final ControllerRecord.BeginRestore firstRecord;
  private final ControllerRecord.CompleteRestore lastRecord;

  /** The arguments are those of {@link ControllerRecord.CompleteRestore}, with the groups. */
  public ControllerBackup(byte[] snapshot, int skipCount, RestorePoint point) {
    source = ControllerState.decodeSnapshot(snapshot, new VersionGate());
    List<GroupInfo> sourceGroups = List.copyOf(source.getGroups().getGroups());
    groups = sourceGroups.stream().map(ControllerBackup::removeCommitOrigins).toList();
    source.clearGroups();
    storageNodeIds = listStorageNodeIds(source.getMetadata());
    firstRecord =
        new ControllerRecord.BeginRestore(
            source.getMetadata().getNodes().stream()
                    .mapToLong(NodeInfo::incarnation)
                    .reduce(source.retiredIncarnation, Math::max)
                + 2L * RestoreRules.SKIPPED_ID_COUNT * skipCount);
    lastRecord =
        new ControllerRecord.CompleteRestore(source.captureSnapshot().get(), skipCount, point);
  }

  /** Returns the nodes that a cluster needs before it is restored from {@code metadata}. */
  public static List<Integer> listStorageNodeIds(ClusterMetadata metadata) {
    return metadata
        .streamShards()
        .flatMap(shard -> shard.getTargetReplicas().stream())
        .distinct()
        .sorted()
        .toList();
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

  /** Returns the records that {@code state}, which must be restoring, needs next. */
  public List<ControllerRecord> listDueRecords(ControllerStateMachine state) {
    if (state.mayReuseIncarnations()) {
      return List.of(firstRecord);
    }
    GroupDirectory restoredGroups = state.getGroups();
    List<ControllerRecord> records =
        groups.stream()
            .filter(group -> restoredGroups.getGroup(group.groupId()) == null)
            .limit(MAX_GROUPS_PER_STEP)
            .<ControllerRecord>map(ControllerRecord.RestoreGroup::new)
            .toList();
    List<Integer> liveIds =
        state.getMetadata().getLiveNodes(NodeRole.STORAGE).stream().map(NodeInfo::id).toList();
    return records.isEmpty() && liveIds.containsAll(storageNodeIds) ? List.of(lastRecord) : records;
  }

  /** An origin holds an index of the source's log, which would outrank every new commit. */
  private static GroupInfo removeCommitOrigins(GroupInfo group) {
    Map<ShardId, CommittedOffset> offsets = new TreeMap<>(group.offsets());
    offsets.replaceAll((_, offset) -> offset.withOrigin(null));
    return new GroupInfo(
        group.groupId(),
        group.version(),
        group.membership(),
        offsets,
        group.lastActiveMs(),
        group.protection(),
        Map.of());
  }
}
