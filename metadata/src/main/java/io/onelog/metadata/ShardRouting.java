package io.onelog.metadata;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which shard of a stream has which key hashes. A shard owns the hashes that equal its index modulo
 * its {@linkplain #getModulus modulus}.
 *
 * @param steps oldest first. Only a restore makes a hand-off pending in another than the last one.
 *     All later hand-offs of those keys are then pending too, and run in their order.
 */
public record ShardRouting(int shardCount, List<GrowthStep> steps) {
  /**
   * The shard that had a child's keys before it.
   *
   * @param handoffOffset as in {@link GrowthStep#handoffOffsets}
   * @param recordEnds null until the parent has reported them
   */
  public record Parent(int index, long handoffOffset, @Nullable RecordEnds recordEnds) {
    /** Returns the position from which a consumer gets no record from before the hand-off. */
    public long getRecordEndOffset(boolean isReadCommitted) {
      if (recordEnds == null) {
        return handoffOffset;
      }
      return isReadCommitted ? recordEnds.committedOffset() : recordEnds.uncommittedOffset();
    }
  }

  /** {@code keyHash} is not negative. */
  public int selectShard(int keyHash) {
    int index = keyHash % shardCount;
    GrowthStep step = findPendingStep(index);
    return step == null ? index : index % step.previousCount();
  }

  public int getModulus(int shardIndex) {
    GrowthStep step = findNextHandoff(shardIndex);
    return step == null ? shardCount : step.previousCount();
  }

  /** Returns the step in which the shard must hand off now, or null if there is none. */
  public @Nullable GrowthStep findNextHandoff(int shardIndex) {
    GrowthStep step = findPendingStep(shardIndex);
    return step != null && shardIndex < step.previousCount() ? step : null;
  }

  private @Nullable GrowthStep findPendingStep(int shardIndex) {
    if (isHandoffPending(shardIndex)) {
      for (GrowthStep step : steps) {
        if (step.isPending(shardIndex)) {
          return step;
        }
      }
    }
    return null;
  }

  /** Returns whether a writer with older metadata may send the shard a key that it does not own. */
  public boolean mayHaveLostKeys(int shardIndex) {
    return !steps.isEmpty() && shardIndex < steps.getLast().previousCount();
  }

  /** Returns whether any split, complete or not, has given the shard children. */
  public boolean isParent(int shardIndex) {
    return !steps.isEmpty()
        && steps.stream().anyMatch(step -> step.isSplit() && shardIndex < step.previousCount());
  }

  /** See {@link GrowthStep#isPending}. */
  public boolean isHandoffPending(int shardIndex) {
    return !steps.isEmpty() && steps.getLast().isPending(shardIndex);
  }

  public boolean isPendingParent(int shardIndex) {
    return findNextHandoff(shardIndex) != null;
  }

  /** Returns whether the shard's own parent has yet to hand off. */
  public boolean isPendingChild(int shardIndex) {
    Parent parent = findParent(shardIndex);
    return parent != null && parent.handoffOffset() == GrowthStep.PENDING;
  }

  /** See {@link GrowthStep#completeChildIndexes}. */
  public boolean isCompleteChild(int shardIndex) {
    return steps.stream().anyMatch(step -> step.completeChildIndexes().contains(shardIndex));
  }

  /**
   * Returns whether a pending parent has a descendant in {@link GrowthStep#completeChildIndexes}.
   */
  public boolean hasCompleteChild(int parentIndex) {
    return isPendingParent(parentIndex)
        && steps.stream()
            .flatMap(step -> step.completeChildIndexes().stream())
            .anyMatch(index -> index % getModulus(parentIndex) == parentIndex);
  }

  /** Returns whether any hand-off is pending. */
  public boolean isSplitting() {
    return !steps.isEmpty() && steps.getLast().handoffOffsets().contains(GrowthStep.PENDING);
  }

  /** Returns the shard count before the split in progress, if there is one. */
  public int getSettledShardCount() {
    if (isSplitting()) {
      for (GrowthStep step : steps) {
        if (step.handoffOffsets().contains(GrowthStep.PENDING)) {
          return step.previousCount();
        }
      }
    }
    return shardCount;
  }

  /** Returns the offset of the shard's last completed hand-off, or {@link GrowthStep#PENDING}. */
  public long findLastHandoffOffset(int shardIndex) {
    return steps.stream()
        .filter(step -> step.isSplit() && shardIndex < step.previousCount())
        .mapToLong(step -> step.handoffOffsets().get(shardIndex))
        .reduce(GrowthStep.PENDING, Math::max);
  }

  /** Returns null unless a split has added the shard. */
  public @Nullable Parent findParent(int shardIndex) {
    for (GrowthStep step : steps) {
      if (step.isSplit() && shardIndex >= step.previousCount() && shardIndex < step.shardCount()) {
        int parentIndex = shardIndex % step.previousCount();
        return new Parent(
            parentIndex,
            step.handoffOffsets().get(parentIndex),
            step.recordEnds().get(parentIndex));
      }
    }
    return null;
  }

  /** Returns the shard's parent, that shard's parent, and so on. */
  public List<Parent> listAncestors(int shardIndex) {
    return Stream.iterate(
            findParent(shardIndex), Objects::nonNull, parent -> findParent(parent.index()))
        .toList();
  }

  /** Returns whether an earlier or later routing may give a key of one shard to the other. */
  public boolean mayShareKeys(int shardIndex, int otherIndex) {
    return otherIndex >= shardCount
        || (!steps.isEmpty()
            && (isAncestor(shardIndex, otherIndex) || isAncestor(otherIndex, shardIndex)));
  }

  public boolean isAncestor(int candidateIndex, int shardIndex) {
    return listAncestors(shardIndex).stream().anyMatch(parent -> parent.index() == candidateIndex);
  }
}
