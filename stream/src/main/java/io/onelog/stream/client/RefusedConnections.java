package io.onelog.stream.client;

import io.onelog.stream.protocol.SequenceList;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The connections of one channel that may have publishes queued behind a refused one. The shard
 * must refuse those too, even after it has collected the connection's fence.
 */
final class RefusedConnections {
  private final SortedMap<Long, Long> endSequencesByEpoch = new TreeMap<>();

  /** The connection has no operation at or above {@code endSequence}. */
  void addConnection(long connectionEpoch, long endSequence) {
    endSequencesByEpoch.put(connectionEpoch, endSequence);
  }

  /** Forgets the connections that have no operation at or above {@code completedSequence}. */
  void removeCompleted(long completedSequence) {
    endSequencesByEpoch.values().removeIf(endSequence -> endSequence <= completedSequence);
  }

  boolean containsConnection(long connectionEpoch) {
    return endSequencesByEpoch.containsKey(connectionEpoch);
  }

  boolean isEmpty() {
    return endSequencesByEpoch.isEmpty();
  }

  SequenceList listEpochs() {
    return SequenceList.EMPTY.withAppended(
        endSequencesByEpoch.keySet().stream().mapToLong(Long::longValue).toArray());
  }
}
