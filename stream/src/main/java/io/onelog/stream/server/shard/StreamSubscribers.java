package io.onelog.stream.server.shard;

import io.onelog.core.Environment;
import java.util.HashSet;
import java.util.Set;

/**
 * Tells a node's stream shards which streams have MQTT subscribers. The main loop writes it, and
 * any thread reads it.
 */
public final class StreamSubscribers {
  /** Whether any session, connected or not, subscribes to a topic of a stream. */
  public enum Presence {
    PRESENT,
    ABSENT,
    /** A session shard has not answered for the stream yet. */
    UNKNOWN
  }

  private record Snapshot(Set<Integer> subscribedIds, int nextStreamId) {}

  private volatile Snapshot snapshot = new Snapshot(Set.of(), 0);

  private StreamSubscribers() {}

  public static StreamSubscribers getShared(Environment environment) {
    return environment.getShared(StreamSubscribers.class, StreamSubscribers::new);
  }

  /** Below {@code nextStreamId}, only the streams of {@code subscribedIds} have subscribers. */
  public void setStreams(Set<Integer> subscribedIds, int nextStreamId) {
    snapshot = new Snapshot(Set.copyOf(subscribedIds), nextStreamId);
  }

  public void addStream(int streamId) {
    Snapshot current = snapshot;
    if (!current.subscribedIds().contains(streamId)) {
      Set<Integer> subscribedIds = new HashSet<>(current.subscribedIds());
      subscribedIds.add(streamId);
      snapshot = new Snapshot(subscribedIds, current.nextStreamId());
    }
  }

  Presence getPresence(int streamId) {
    Snapshot current = snapshot;
    if (current.subscribedIds().contains(streamId)) {
      return Presence.PRESENT;
    }
    return streamId < current.nextStreamId() ? Presence.ABSENT : Presence.UNKNOWN;
  }
}
