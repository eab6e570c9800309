package io.onelog.metadata.protocol;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.codec.Since;
import io.onelog.metadata.ControllerSizes;
import io.onelog.metadata.GroupDirectory;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.GroupMembership;
import io.onelog.metadata.GroupProtection;
import io.onelog.metadata.OffsetTable;
import io.onelog.metadata.StagedOffsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The difference between two {@link GroupDirectory} images, or a part of it. */
public record GroupDelta(List<GroupChange> changes, List<String> deletedGroupIds) {
  /** With the longest metadata on each offset, a change encodes to a few MiB. */
  private static final int MAX_CHANGE_OFFSET_COUNT = 512;

  /**
   * The difference in one group, or a part of it.
   *
   * @param protection null if it did not change
   * @param membership null if it did not change, so that a commit does not resend assignments
   * @param offsets the new and changed offsets
   * @param stagedOffsets the new and changed ones, by transactional id
   * @param completedIds the transactional ids that no longer have staged offsets
   */
  public record GroupChange(
      String groupId,
      long version,
      long lastActiveMs,
      @Nullable GroupProtection protection,
      @Nullable GroupMembership membership,
      OffsetTable.Columns offsets,
      long[] deletedShardKeys,
      @Since(V3) Map<String, StagedOffsets> stagedOffsets,
      @Since(V3) List<String> completedIds) {

    /** Returns the changes that turn {@code base}, or no group, into {@code target}. */
    public static List<GroupChange> listChanges(@Nullable GroupInfo base, GroupInfo target) {
      GroupInfo previous = base == null ? GroupInfo.createEmpty(target.groupId()) : base;
      OffsetTable offsets = target.getOffsetTable().findChangesSince(previous.getOffsetTable());
      List<GroupChange> changes = new ArrayList<>();
      for (int row = 0; row == 0 || row < offsets.size(); row += MAX_CHANGE_OFFSET_COUNT) {
        changes.add(
            new GroupChange(
                target.groupId(),
                target.version(),
                target.lastActiveMs(),
                row > 0 || target.protection().equals(previous.protection())
                    ? null
                    : target.protection(),
                row > 0 || target.membership().equals(previous.membership())
                    ? null
                    : target.membership(),
                offsets
                    .sliceRows(row, Math.min(offsets.size(), row + MAX_CHANGE_OFFSET_COUNT))
                    .getColumns(),
                row > 0
                    ? new long[0]
                    : target.getOffsetTable().findDeletionsSince(previous.getOffsetTable()),
                Map.of(),
                row > 0
                    ? List.of()
                    : previous.stagedOffsets().keySet().stream()
                        .filter(id -> !target.stagedOffsets().containsKey(id))
                        .toList()));
      }
      target
          .stagedOffsets()
          .forEach(
              (id, staged) -> {
                if (!staged.equals(previous.stagedOffsets().get(id))) {
                  changes.add(createStagingChange(target, Map.of(id, staged)));
                }
              });
      return changes;
    }

    private static GroupChange createStagingChange(
        GroupInfo target, Map<String, StagedOffsets> staged) {
      return new GroupChange(
          target.groupId(),
          target.version(),
          target.lastActiveMs(),
          null,
          null,
          OffsetTable.copyOf(Map.of()).getColumns(),
          new long[0],
          staged,
          List.of());
    }

    /** Returns an upper estimate of the heap that this change takes. */
    public long computeSizeBytes() {
      OffsetTable table = new OffsetTable(offsets);
      return ControllerSizes.measureEmptyGroup(groupId)
          + ControllerSizes.measureMembers(membership, protection)
          + (long) OffsetTable.MAX_OFFSET_BYTES * table.size()
          + table.computeMetadataBytes()
          + (long) Long.BYTES * deletedShardKeys.length
          + ControllerSizes.measureStagedOffsets(stagedOffsets)
          + completedIds.stream().mapToLong(ControllerSizes::measureString).sum();
    }

    GroupInfo applyTo(@Nullable GroupInfo base) {
      GroupInfo previous = base == null ? GroupInfo.createEmpty(groupId) : base;
      Map<String, StagedOffsets> staged = new HashMap<>(previous.stagedOffsets());
      completedIds.forEach(staged::remove);
      staged.putAll(stagedOffsets);
      return new GroupInfo(
          groupId,
          version,
          membership == null ? previous.membership() : membership,
          previous
              .getOffsetTable()
              .withoutShards(deletedShardKeys)
              .withOffsets(new OffsetTable(offsets)),
          lastActiveMs,
          protection == null ? previous.protection() : protection,
          staged);
    }
  }

  /** Returns {@code base} with this delta applied. */
  public GroupDirectory applyTo(GroupDirectory base) {
    Map<String, GroupInfo> changedGroups = new LinkedHashMap<>();
    for (GroupChange change : changes) {
      changedGroups.compute(
          change.groupId(),
          (id, changed) -> change.applyTo(changed == null ? base.getGroup(id) : changed));
    }
    return base.withChanges(changedGroups.values(), new HashSet<>(deletedGroupIds));
  }
}
