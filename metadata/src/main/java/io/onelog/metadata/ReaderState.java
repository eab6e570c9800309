package io.onelog.metadata;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.codec.AddedIn;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * What the controller knows about readers, apart from the groups themselves.
 *
 * @param readIntents by session shard index
 * @param uncountedShardIds the shards whose leaders must report their offsets, because a group that
 *     read them has been removed
 * @param unreadTotals ordered by their last increase
 * @param deletedSessionIds the sessions that were deleted while their shard could not write, and
 *     that its log may still contain
 */
public record ReaderState(
    @AddedIn(formatVersion = 6) Map<Integer, ReadIntent> readIntents,
    @AddedIn(formatVersion = 6) Set<ShardId> uncountedShardIds,
    @AddedIn(formatVersion = 6) List<UnreadTotal> unreadTotals,
    @Since(ClusterVersion.V3) Set<Long> deletedSessionIds) {
  public static final ReaderState EMPTY = new ReaderState(Map.of(), Set.of(), List.of(), Set.of());

  public ReaderState {
    readIntents = Collections.unmodifiableMap(new TreeMap<>(readIntents));
    uncountedShardIds = Collections.unmodifiableSortedSet(new TreeSet<>(uncountedShardIds));
    unreadTotals = List.copyOf(unreadTotals);
    deletedSessionIds = Collections.unmodifiableSortedSet(new TreeSet<>(deletedSessionIds));
  }

  public ReadIntent getReadIntent(int sessionShardIndex) {
    return readIntents.getOrDefault(sessionShardIndex, ReadIntent.UNKNOWN);
  }

  /** A session shard extends its intent before it starts to read, so none can start unnoticed. */
  public boolean mayHaveSubscribers(int streamId, ClusterMetadata metadata) {
    return IntStream.range(0, requireNonNull(metadata.getSessionStream()).getShardCount())
        .anyMatch(index -> getReadIntent(index).mayReadStream(streamId, metadata));
  }

  public ReaderState withReadIntents(Map<Integer, ReadIntent> intents) {
    return new ReaderState(intents, uncountedShardIds, unreadTotals, deletedSessionIds);
  }

  public ReaderState withUncountedShardIds(Set<ShardId> shardIds) {
    return new ReaderState(readIntents, shardIds, unreadTotals, deletedSessionIds);
  }

  public ReaderState withUnreadTotals(List<UnreadTotal> totals) {
    return new ReaderState(readIntents, uncountedShardIds, totals, deletedSessionIds);
  }

  public ReaderState withDeletedSessionIds(Set<Long> sessionIds) {
    return new ReaderState(readIntents, uncountedShardIds, unreadTotals, sessionIds);
  }

  public List<UnreadRecords> listUnreadRecords(UnreadTotal.Cause cause) {
    return unreadTotals.stream()
        .filter(total -> total.cause() == cause)
        .map(UnreadTotal::records)
        .toList();
  }
}
