package io.onelog.kafka.group;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.StreamInfo;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * The stream whose offsets a member last fetched, by topic name. Java 4.0 to 4.2 acknowledge an
 * assignment while the application still processes earlier records, but fetch offsets only in its
 * next poll. A member that seeks instead has no entry.
 */
final class OffsetFetchHistory {
  private record Fetch(int streamId, long deadlineNanos) {}

  private final Map<String, Fetch> fetchesByTopic = new HashMap<>();

  void recordFetch(StreamInfo stream, long deadlineNanos) {
    fetchesByTopic.put(stream.name(), new Fetch(stream.id(), deadlineNanos));
  }

  /** Extends the entries of owned stream ids to {@code deadlineNanos}, and removes expired ones. */
  void renewEntries(IntPredicate isOwned, long nowNanos, long deadlineNanos) {
    fetchesByTopic.replaceAll(
        (_, fetch) ->
            isOwned.test(fetch.streamId()) ? new Fetch(fetch.streamId(), deadlineNanos) : fetch);
    fetchesByTopic.values().removeIf(fetch -> nowNanos > fetch.deadlineNanos());
  }

  boolean containsPredecessor(StreamInfo stream) {
    Fetch fetch = fetchesByTopic.get(stream.name());
    return fetch != null && fetch.streamId() != stream.id();
  }

  /** Returns the lowest id of a stream that replaced a fetched one, or the maximum integer. */
  int findFirstSuccessorId(ClusterMetadata metadata) {
    int firstId = Integer.MAX_VALUE;
    for (String name : fetchesByTopic.keySet()) {
      StreamInfo stream = metadata.getStreamByName(name);
      if (stream != null && containsPredecessor(stream)) {
        firstId = Math.min(firstId, stream.id());
      }
    }
    return firstId;
  }
}
