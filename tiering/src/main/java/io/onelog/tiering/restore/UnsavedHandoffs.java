package io.onelog.tiering.restore;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.GrowthStep;
import io.onelog.metadata.ShardRouting;
import io.onelog.metadata.StreamInfo;
import io.onelog.tiering.backup.BackupObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The hand-offs of a split that the backup of a child predates. That backup lacks the retained
 * messages of the moved keys, however old they are, so the restored parent must hand off again. A
 * sibling whose backup has the hand-off keeps its own messages.
 */
final class UnsavedHandoffs {
  private UnsavedHandoffs() {}

  /**
   * {@code heads} gives the latest head of a shard index of {@code stream}, or null.
   *
   * @param metadata of the cluster that gets the result, for its cluster version
   */
  static StreamInfo markAsPending(
      ClusterMetadata metadata,
      StreamInfo stream,
      IntFunction<BackupObject.@Nullable ShardHead> heads) {
    List<GrowthStep> steps = new ArrayList<>(stream.growthSteps());
    if (steps.isEmpty() || !steps.getLast().isSplit()) {
      return stream;
    }
    GrowthStep step = steps.removeLast();
    Set<Integer> completeIndexes = new TreeSet<>();
    for (int index = step.previousCount(); index < step.shardCount(); index++) {
      if (hasHandoff(heads.apply(index), index)) {
        completeIndexes.add(index);
      } else {
        step = step.withHandoffOffset(index % step.previousCount(), GrowthStep.PENDING);
      }
    }
    if (metadata.getMembership().upgrade().isActive(ClusterVersion.V4)) {
      // The controller's backup may also predate a hand-off that the children's backups have.
      completeIndexes.removeIf(Predicate.not(step::isPending));
      step = step.withCompleteChildIndexes(completeIndexes);
    }
    steps.add(step);
    return stream.withGrowth(steps, null);
  }

  private static boolean hasHandoff(BackupObject.@Nullable ShardHead head, int childIndex) {
    if (head == null) {
      return false;
    }
    ShardRouting routing = new ShardRouting(head.shardCount(), head.stream().growthSteps());
    ShardRouting.Parent parent = routing.findParent(childIndex);
    return (parent != null && parent.handoffOffset() != GrowthStep.PENDING)
        || routing.isCompleteChild(childIndex);
  }
}
