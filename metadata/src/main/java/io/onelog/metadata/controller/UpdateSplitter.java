package io.onelog.metadata.controller;

import io.onelog.core.loop.WorkBudget;
import io.onelog.metadata.ControllerSizes;
import io.onelog.metadata.GroupDirectory;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.protocol.GroupDelta;
import io.onelog.metadata.protocol.GroupDelta.GroupChange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;

/** Computes the changed streams and groups of one update, a bounded part at a time. */
final class UpdateSplitter {
  /** In estimated heap bytes, of which the encoding takes between a quarter and all. */
  private static final int PART_BYTES = 256 << 10;

  record Part(List<StreamInfo> streams, GroupDelta groups) {}

  private final Iterator<StreamInfo> streams;
  private final List<GroupInfo> baseGroups;
  private final List<GroupInfo> targetGroups;
  private final Queue<GroupChange> pendingChanges = new ArrayDeque<>();
  private int baseIndex;
  private int targetIndex;

  UpdateSplitter(List<StreamInfo> changedStreams, GroupDirectory base, GroupDirectory target) {
    streams = changedStreams.iterator();
    baseGroups = base.equals(target) ? List.of() : base.getGroups();
    targetGroups = base.equals(target) ? List.of() : target.getGroups();
  }

  boolean isFinished() {
    return !streams.hasNext()
        && pendingChanges.isEmpty()
        && baseIndex == baseGroups.size()
        && targetIndex == targetGroups.size();
  }

  Part takePart(WorkBudget budget) {
    Part part = new Part(new ArrayList<>(), new GroupDelta(new ArrayList<>(), new ArrayList<>()));
    long sizeBytes = 0;
    while (sizeBytes < PART_BYTES && !isFinished()) {
      if (streams.hasNext()) {
        part.streams().add(streams.next());
        sizeBytes += ControllerSizes.measureStream(part.streams().getLast());
      } else if (!pendingChanges.isEmpty()) {
        sizeBytes += pendingChanges.element().computeSizeBytes();
        part.groups().changes().add(pendingChanges.remove());
      } else {
        sizeBytes += compareNextGroup(part.groups().deletedGroupIds());
      }
    }
    budget.chargeBytes(sizeBytes);
    return part;
  }

  /** Advances past the lowest remaining id, and returns the bytes added to {@code deletedIds}. */
  @SuppressWarnings("ReferenceEquality") // An unchanged group is the same object.
  private long compareNextGroup(List<String> deletedIds) {
    GroupInfo base = baseIndex < baseGroups.size() ? baseGroups.get(baseIndex) : null;
    GroupInfo target = targetIndex < targetGroups.size() ? targetGroups.get(targetIndex) : null;
    if (base == target) {
      baseIndex++;
      targetIndex++;
      return 0;
    }
    if (base != null && (target == null || base.groupId().compareTo(target.groupId()) < 0)) {
      baseIndex++;
      deletedIds.add(base.groupId());
      return ControllerSizes.measureString(base.groupId());
    }
    GroupInfo changed = targetGroups.get(targetIndex++);
    boolean isNew = base == null || !base.groupId().equals(changed.groupId());
    pendingChanges.addAll(
        GroupChange.listChanges(isNew ? null : baseGroups.get(baseIndex++), changed));
    return 0;
  }
}
