package io.onelog.metadata;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.ProtocolConstant;
import io.onelog.core.codec.Since;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * One increase of the shard count of a stream that has MQTT topics.
 *
 * <p>In a <em>split</em>, the new count is a multiple of the previous one. Each added shard is then
 * the <em>child</em> of one <em>parent</em>, which keeps the child's keys until its hand-off.
 *
 * @param handoffOffsets by parent, the offset from which it has no publish of a child's key, or
 *     {@link #PENDING}. It is empty unless the step is a split.
 * @param recordEnds by parent. Each reports them once its earlier transactions have ended.
 * @param completeChildIndexes the children of pending parents that a restore has brought back with
 *     a complete hand-off. Their state is newer than their parent's copy, so they inherit nothing.
 */
@Since(ClusterVersion.V3)
public record GrowthStep(
    int previousCount,
    int shardCount,
    List<Long> handoffOffsets,
    @Since(ClusterVersion.V4) Map<Integer, RecordEnds> recordEnds,
    @Since(ClusterVersion.V4) Set<Integer> completeChildIndexes) {
  public static final long PENDING = -1;

  /**
   * The offsets below a child's first record. The lowest ones name the retained messages that it
   * has inherited, and the highest ones are the {@linkplain GroupOrder waiting offsets} of groups.
   */
  @Since(ClusterVersion.V3)
  @ProtocolConstant
  public static final long RESERVED_OFFSET_COUNT = 1_000_000_000;

  public GrowthStep {
    handoffOffsets = List.copyOf(handoffOffsets);
    recordEnds = Collections.unmodifiableMap(new TreeMap<>(recordEnds));
    completeChildIndexes = Collections.unmodifiableSet(new TreeSet<>(completeChildIndexes));
  }

  public boolean isSplit() {
    return !handoffOffsets.isEmpty();
  }

  /**
   * Returns whether the shard is a parent that has yet to hand off, or a child of such a parent.
   */
  public boolean isPending(int shardIndex) {
    return isSplit() && handoffOffsets.get(shardIndex % previousCount) == PENDING;
  }

  public GrowthStep withHandoffOffset(int parentIndex, long offset) {
    List<Long> offsets = new ArrayList<>(handoffOffsets);
    offsets.set(parentIndex, offset);
    Map<Integer, RecordEnds> ends = new TreeMap<>(recordEnds);
    ends.remove(parentIndex);
    Set<Integer> childIndexes = new TreeSet<>(completeChildIndexes);
    childIndexes.removeIf(index -> index % previousCount == parentIndex);
    return new GrowthStep(previousCount, shardCount, offsets, ends, childIndexes);
  }

  public GrowthStep withCompleteChildIndexes(Set<Integer> childIndexes) {
    return new GrowthStep(previousCount, shardCount, handoffOffsets, recordEnds, childIndexes);
  }

  /** Returns whether the shard is a parent that has handed off, and has yet to report its ends. */
  public boolean lacksRecordEnds(int shardIndex) {
    return shardIndex < handoffOffsets.size()
        && !isPending(shardIndex)
        && !recordEnds.containsKey(shardIndex);
  }

  public GrowthStep withRecordEnds(int parentIndex, RecordEnds parentEnds) {
    Map<Integer, RecordEnds> ends = new TreeMap<>(recordEnds);
    ends.put(parentIndex, parentEnds);
    return new GrowthStep(previousCount, shardCount, handoffOffsets, ends, completeChildIndexes);
  }
}
