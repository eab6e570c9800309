package io.onelog.tiering.restore;

import io.onelog.core.codec.ClusterVersion;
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
 * sibling whose backup has the hand-off keeps its own messages. The later hand-offs of the same
 * keys are repeated afterwards.
 */
final class UnsavedHandoffs {
  private UnsavedHandoffs() {}

  /** {@code heads} gives the latest head of a shard index of {@code stream}, or null. */
  static StreamInfo markAsPending(
      StreamInfo stream, IntFunction<BackupObject.@Nullable ShardHead> heads) {
    List<GrowthStep> steps = new ArrayList<>(stream.growthSteps());
    if (steps.isEmpty() || !steps.getLast().isSplit()) {
      return stream;
    }
    // An increase that was no split has found no retained message.
    int firstIndex = steps.size() - 1;
    while (firstIndex > 0
        && steps.get(firstIndex - 1).shardCount() == steps.get(firstIndex).previousCount()) {
      firstIndex--;
    }
    GrowthStep previous = null;
    for (int index = firstIndex; index < steps.size(); index++) {
      previous = markStep(steps.get(index), previous, heads);
      steps.set(index, previous);
    }
    return stream.withGrowth(steps, null);
  }

  /** Returns the first cluster version that can run the hand-offs of {@code stream}. */
  static ClusterVersion findRequiredVersion(StreamInfo stream) {
    List<GrowthStep> steps = stream.growthSteps();
    if (steps.isEmpty()) {
      return ClusterVersion.V3;
    }
    if (steps.subList(0, steps.size() - 1).stream()
        .anyMatch(step -> step.handoffOffsets().contains(GrowthStep.PENDING))) {
      return ClusterVersion.V5;
    }
    return steps.getLast().completeChildIndexes().isEmpty() ? ClusterVersion.V3 : ClusterVersion.V4;
  }

  private static GrowthStep markStep(
      GrowthStep step,
      @Nullable GrowthStep previous,
      IntFunction<BackupObject.@Nullable ShardHead> heads) {
    GrowthStep marked = step;
    Set<Integer> completeIndexes = new TreeSet<>();
    for (int index = step.previousCount(); index < step.shardCount(); index++) {
      boolean isComplete = hasHandoff(heads.apply(index), index);
      if (isComplete) {
        completeIndexes.add(index);
      }
      if (!isComplete || (previous != null && previous.isPending(index))) {
        marked = marked.withHandoffOffset(index % step.previousCount(), GrowthStep.PENDING);
      }
    }
    // The controller's backup may also predate a hand-off that the children's backups have.
    completeIndexes.removeIf(Predicate.not(marked::isPending));
    return marked.withCompleteChildIndexes(completeIndexes);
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
