package io.onelog.session.server.state;

import io.onelog.metadata.StreamConfig;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The streams' default expiries by which this shard's connections may drop QoS 2 messages. */
public final class DefaultExpiries {
  private final SortedMap<Integer, Long> secondsByStreamId = new TreeMap<>();

  public Map<Integer, Long> getSecondsByStreamId() {
    return Collections.unmodifiableMap(secondsByStreamId);
  }

  /** Returns {@link StreamConfig#UNLIMITED} if {@code streamId} has no logged default. */
  public long getSeconds(int streamId) {
    return secondsByStreamId.getOrDefault(streamId, StreamConfig.UNLIMITED);
  }

  void restoreImage(Map<Integer, Long> image) {
    secondsByStreamId.putAll(image);
  }

  void applyChange(SessionOperation.SetDefaultExpiry change, SessionShardState state) {
    boolean isRemoved = change.seconds() == StreamConfig.UNLIMITED;
    Long formerSeconds =
        isRemoved
            ? secondsByStreamId.remove(change.streamId())
            : secondsByStreamId.put(change.streamId(), change.seconds());
    if (formerSeconds == null || (!isRemoved && change.seconds() <= formerSeconds)) {
      return;
    }
    for (Session session : state.listSessionsWithUnreadMessages()) {
      long endSequence =
          Math.max(session.getStartedSequence(), session.getLatestConnectionEndSequence());
      FormerExpiry former = new FormerExpiry(change.streamId(), formerSeconds, endSequence);
      state.updateInbox(session.getSessionId(), inbox -> inbox.addFormerExpiry(former));
    }
  }
}
