package io.onelog.transaction.protocol;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.ShardId;
import io.onelog.core.codec.Since;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.StreamInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The latest transaction of a transactional id.
 *
 * @param number greater than that of every earlier transaction of the id; 0 before the first
 * @param startedAtMs an elapsed time
 * @param shardIds ascending; empty unless the state is active
 * @param groupIds ascending; the consumer groups in which the transaction may stage offsets
 */
@Since(V3)
public record Transaction(
    TransactionState state,
    long number,
    long startedAtMs,
    List<ShardId> shardIds,
    List<String> groupIds) {
  public static final Transaction NONE =
      new Transaction(TransactionState.EMPTY, 0, 0, List.of(), List.of());

  /**
   * Starts the next transaction. Its number includes {@code leaderEpoch}, and so exceeds those of
   * any entries that were lost with an earlier leader.
   */
  public Transaction beginNext(int leaderEpoch, long nowMs) {
    long nextNumber = Math.max(number, (long) leaderEpoch << Integer.SIZE) + 1;
    return new Transaction(TransactionState.ONGOING, nextNumber, nowMs, List.of(), List.of());
  }

  /** Returns the leader epoch in which the transaction began. */
  public int getLeaderEpoch() {
    return (int) (number >>> Integer.SIZE);
  }

  public Transaction withState(TransactionState newState) {
    return newState.isActive()
        ? new Transaction(newState, number, startedAtMs, shardIds, groupIds)
        : new Transaction(newState, number, startedAtMs, List.of(), List.of());
  }

  public boolean includesAll(List<ShardId> otherShardIds, List<String> otherGroupIds) {
    return otherShardIds.stream().allMatch(id -> Collections.binarySearch(shardIds, id) >= 0)
        && groupIds.containsAll(otherGroupIds);
  }

  /** Returns the indexes of {@link #shardIds} by stream name, without those of deleted streams. */
  public Map<String, List<Integer>> listPartitions(ClusterMetadata metadata) {
    Map<String, List<Integer>> indexesByName = new TreeMap<>();
    for (ShardId shardId : shardIds) {
      StreamInfo stream = metadata.getStream(shardId.streamId());
      if (stream != null) {
        indexesByName.computeIfAbsent(stream.name(), _ -> new ArrayList<>()).add(shardId.index());
      }
    }
    return indexesByName;
  }

  public Transaction withParticipants(List<ShardId> addedShardIds, List<String> addedGroupIds) {
    return new Transaction(
        state,
        number,
        startedAtMs,
        mergeSorted(shardIds, addedShardIds),
        mergeSorted(groupIds, addedGroupIds));
  }

  private static <T extends Comparable<T>> List<T> mergeSorted(List<T> sorted, List<T> added) {
    List<T> merged = new ArrayList<>(sorted);
    for (T element : new TreeSet<>(added)) {
      int index = Collections.binarySearch(merged, element);
      if (index < 0) {
        merged.add(~index, element);
      }
    }
    return List.copyOf(merged);
  }
}
