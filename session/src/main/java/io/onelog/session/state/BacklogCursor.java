package io.onelog.session.state;

import io.onelog.core.ShardId;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * A session's own position in a stream shard, which exists while the session is behind the cursor
 * of its session shard because its inbox was full.
 *
 * @param offset the first record that has not been matched against the session's subscriptions
 * @param startOffsets by filter, the first offset of each subscription that was added meanwhile
 */
public record BacklogCursor(ShardId source, long offset, Map<String, Long> startOffsets) {
  /** Returns whether the subscription to {@code filter} had started at {@code recordOffset}. */
  public boolean hasStarted(String filter, long recordOffset) {
    return recordOffset >= startOffsets.getOrDefault(filter, 0L);
  }

  BacklogCursor withOffset(long newOffset) {
    return new BacklogCursor(source, newOffset, startOffsets);
  }

  BacklogCursor withStartOffset(String filter, long startOffset) {
    Map<String, Long> updated = new LinkedHashMap<>(startOffsets);
    updated.put(filter, startOffset);
    return new BacklogCursor(source, offset, updated);
  }

  BacklogCursor withoutStartOffset(String filter) {
    Map<String, Long> updated = new LinkedHashMap<>(startOffsets);
    updated.remove(filter);
    return new BacklogCursor(source, offset, updated);
  }
}
