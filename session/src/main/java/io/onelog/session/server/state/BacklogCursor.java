package io.onelog.session.server.state;

import io.onelog.core.ShardId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A session's own position in a stream shard. It exists while the session is behind the cursor of
 * its session shard because its inbox was full, or has retained messages to get. Live routing skips
 * the session meanwhile, so a retained message never follows a newer one.
 *
 * @param offset the first record that has not been matched against the session's subscriptions
 * @param startOffsets by filter, the first offset of each subscription that was added meanwhile
 * @param retainedScans in order; each runs once {@code offset} has reached its end offset
 */
public record BacklogCursor(
    ShardId source, long offset, Map<String, Long> startOffsets, List<RetainedScan> retainedScans) {
  static BacklogCursor of(ShardId source, long offset) {
    return new BacklogCursor(source, offset, Map.of(), List.of());
  }

  /** Returns whether the subscription to {@code filter} had started at {@code recordOffset}. */
  public boolean hasStarted(String filter, long recordOffset) {
    return recordOffset >= startOffsets.getOrDefault(filter, 0L);
  }

  /**
   * Returns the offset before whose record the next scan runs, or {@link Long#MAX_VALUE}. The
   * backlog below it goes first, since it may hold older messages of the scanned topics.
   */
  public long getNextScanOffset() {
    return retainedScans.isEmpty() ? Long.MAX_VALUE : retainedScans.getFirst().endOffset();
  }

  BacklogCursor withOffset(long newOffset) {
    return new BacklogCursor(source, newOffset, startOffsets, retainedScans);
  }

  BacklogCursor withStartOffset(String filter, long startOffset) {
    Map<String, Long> updated = new LinkedHashMap<>(startOffsets);
    updated.put(filter, startOffset);
    return new BacklogCursor(source, offset, updated, retainedScans);
  }

  BacklogCursor withoutFilter(String filter) {
    Map<String, Long> updated = new LinkedHashMap<>(startOffsets);
    updated.remove(filter);
    return new BacklogCursor(source, offset, updated, copyScansExcept(filter));
  }

  /** Starts the subscription of the first scan, which must be deferred, at {@code startOffset}. */
  BacklogCursor withResolvedStart(long startOffset) {
    List<RetainedScan> updated = new ArrayList<>(retainedScans);
    RetainedScan first = updated.removeFirst();
    if (Objects.requireNonNull(first.deferredStart()).sendsRetained()) {
      updated.addFirst(new RetainedScan(first.filter(), "", startOffset, null));
      updated.sort(Comparator.comparingLong(RetainedScan::endOffset));
    }
    return new BacklogCursor(source, offset, startOffsets, updated)
        .withStartOffset(first.filter(), startOffset);
  }

  /**
   * Adds {@code scan} as the last, in place of an unfinished scan of its filter. If that one is
   * deferred, it stays and sends the retained messages instead.
   */
  BacklogCursor withScan(RetainedScan scan) {
    for (int index = 0; index < retainedScans.size(); index++) {
      RetainedScan existing = retainedScans.get(index);
      RetainedScan.DeferredStart start = existing.deferredStart();
      if (start != null && existing.filter().equals(scan.filter())) {
        List<RetainedScan> merged = new ArrayList<>(retainedScans);
        merged.set(
            index,
            new RetainedScan(
                scan.filter(),
                "",
                existing.endOffset(),
                new RetainedScan.DeferredStart(start.position(), true)));
        return new BacklogCursor(source, offset, startOffsets, merged);
      }
    }
    List<RetainedScan> updated = copyScansExcept(scan.filter());
    updated.add(scan);
    return new BacklogCursor(source, offset, startOffsets, updated);
  }

  /** Moves the first scan past {@code afterTopic}, or removes it if that is null. */
  BacklogCursor withScanProgress(@Nullable String afterTopic) {
    List<RetainedScan> updated = new ArrayList<>(retainedScans);
    RetainedScan first = updated.removeFirst();
    if (afterTopic != null) {
      updated.addFirst(new RetainedScan(first.filter(), afterTopic, first.endOffset(), null));
    }
    return new BacklogCursor(source, offset, startOffsets, updated);
  }

  private List<RetainedScan> copyScansExcept(String filter) {
    List<RetainedScan> copy = new ArrayList<>(retainedScans);
    copy.removeIf(scan -> scan.filter().equals(filter));
    return copy;
  }
}
