package io.onelog.session.server.state;

import io.onelog.core.ShardId;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * A session's own position in a stream shard. It exists while the session is behind the cursor of
 * its session shard because its inbox was full, or has retained messages to get. Live routing skips
 * the session meanwhile, so a retained message never follows a newer one.
 *
 * <p>A change costs the same for any number of filters, because its result takes over the maps of
 * this cursor and modifies them. Stored cursors are therefore changed through {@link
 * Session#updateBacklogCursor}.
 *
 * @param offset the first record that has not been matched against the session's subscriptions
 * @param startOffsets by filter, the first offset of each subscription that was added meanwhile, or
 *     has overtaken a paused one
 * @param retainedScans by filter, in order; each runs once {@code offset} has reached its end
 *     offset
 */
public record BacklogCursor(
    ShardId source,
    long offset,
    Map<String, Long> startOffsets,
    SequencedMap<String, RetainedScan> retainedScans) {

  private static final SequencedMap<String, RetainedScan> NO_SCANS = Collections.emptySortedMap();

  static BacklogCursor of(ShardId source, long offset) {
    return new BacklogCursor(source, offset, Map.of(), NO_SCANS);
  }

  /** Returns whether the subscription to {@code filter} had started at {@code recordOffset}. */
  public boolean hasStarted(String filter, long recordOffset) {
    return recordOffset >= startOffsets.getOrDefault(filter, 0L);
  }

  public @Nullable RetainedScan findFirstScan() {
    return retainedScans.isEmpty() ? null : retainedScans.firstEntry().getValue();
  }

  /**
   * Returns the offset before whose record the next scan runs, or {@link Long#MAX_VALUE}. The
   * backlog below it goes first, since it may hold older messages of the scanned topics.
   */
  public long getNextScanOffset() {
    RetainedScan first = findFirstScan();
    return first == null ? Long.MAX_VALUE : first.endOffset();
  }

  public BacklogCursor withOffset(long newOffset) {
    return new BacklogCursor(source, newOffset, startOffsets, retainedScans);
  }

  BacklogCursor withStartOffset(String filter, long startOffset) {
    Map<String, Long> updated =
        startOffsets.isEmpty() ? LinkedHashMap.newLinkedHashMap(1) : startOffsets;
    updated.put(filter, startOffset);
    return new BacklogCursor(source, offset, updated, retainedScans);
  }

  BacklogCursor withoutFilter(String filter) {
    if (!startOffsets.isEmpty()) {
      startOffsets.remove(filter);
    }
    if (!retainedScans.isEmpty()) {
      retainedScans.remove(filter);
    }
    return this;
  }

  /** Adds {@code scan} as the last, in place of an unfinished scan of its filter. */
  BacklogCursor withScan(RetainedScan scan) {
    SequencedMap<String, RetainedScan> updated =
        retainedScans.isEmpty() ? LinkedHashMap.newLinkedHashMap(1) : retainedScans;
    updated.putLast(scan.filter(), scan);
    return new BacklogCursor(source, offset, startOffsets, updated);
  }

  /** Moves the first scan past {@code afterTopic}, or removes it if that is null. */
  BacklogCursor withScanProgress(@Nullable String afterTopic) {
    RetainedScan first = retainedScans.pollFirstEntry().getValue();
    if (afterTopic != null) {
      retainedScans.putFirst(
          first.filter(),
          new RetainedScan(first.filter(), afterTopic, first.endOffset(), first.shardCount()));
    }
    return this;
  }
}
