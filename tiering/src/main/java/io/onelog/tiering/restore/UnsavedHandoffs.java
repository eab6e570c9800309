package io.onelog.tiering.restore;

import io.onelog.metadata.GrowthStep;
import io.onelog.metadata.ShardRouting;
import io.onelog.metadata.StreamInfo;
import io.onelog.tiering.backup.BackupObject;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The hand-offs of a split that the backup of a child predates. That backup lacks the retained
 * messages of the moved keys, however old they are, so the restored parent must hand off again.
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
    GrowthStep step = steps.removeLast();
    for (int index = step.previousCount(); index < step.shardCount(); index++) {
      BackupObject.ShardHead head = heads.apply(index);
      if (head == null
          || new ShardRouting(head.shardCount(), head.stream().growthSteps())
              .isHandoffPending(index)) {
        step = step.withHandoffOffset(index % step.previousCount(), GrowthStep.PENDING);
      }
    }
    steps.add(step);
    return stream.withGrowth(steps, null);
  }
}
