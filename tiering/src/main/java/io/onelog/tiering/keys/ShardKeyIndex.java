package io.onelog.tiering.keys;

import io.onelog.core.loop.EventLoop;
import io.onelog.replication.Replica;
import io.onelog.replication.remote.CandidateSpans;
import io.onelog.replication.remote.RecordQuery;
import io.onelog.tiering.layout.ShardDirectory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What is indexed of one replica's local records: ranges in files, and then the live range in
 * memory. A search scans the gaps, so the index decides only its speed.
 *
 * <p>Committed records change only with an accepted loss, after which they have a later epoch. So a
 * range is valid as long as the log's epoch of its last record reaches its end.
 */
final class ShardKeyIndex {
  /** These bound one step of a search. */
  private static final int MAX_CHECKED_RANGE_COUNT = 2048;

  private static final int MAX_READ_FILE_COUNT = 32;

  /** The offsets from {@code startOffset} up to {@code endOffset}, which no range covers. */
  record Gap(long startOffset, long endOffset) {}

  private final EventLoop loop;
  private final KeyIndexFiles files;
  private final Replica replica;
  private final ShardDirectory directory;
  private final NavigableMap<Long, IndexedRange> rangesByBaseOffset = new TreeMap<>();
  private @Nullable List<IndexedRange> listedRanges;
  private @Nullable OpenRange liveRange;
  private boolean mayHaveGap = true;

  ShardKeyIndex(EventLoop loop, KeyIndexFiles files, Replica replica, ShardDirectory directory) {
    this.loop = loop;
    this.files = files;
    this.replica = replica;
    this.directory = directory;
    files.<List<IndexedRange>>submitTask(
        loop,
        () -> files.listRanges(directory),
        ranges -> listedRanges = Objects.requireNonNullElse(ranges, List.of()));
  }

  Replica getReplica() {
    return replica;
  }

  /**
   * Drops the ranges that the log no longer has, and returns the live range. Returns null while the
   * replica is out of sync or the files are not listed.
   */
  @Nullable OpenRange validateRanges() {
    if (!replica.canServeReads() || (liveRange == null && listedRanges == null)) {
      return null;
    }
    if (listedRanges != null) {
      addListedRanges(listedRanges);
      listedRanges = null;
    }
    while (!rangesByBaseOffset.isEmpty() && !isValid(rangesByBaseOffset.lastEntry().getValue())) {
      removeRange(rangesByBaseOffset.lastEntry().getValue());
    }
    long startOffset = replica.getLocalStartOffset();
    while (!rangesByBaseOffset.isEmpty()
        && rangesByBaseOffset.firstEntry().getValue().endOffset() <= startOffset) {
      files.deleteRange(directory, rangesByBaseOffset.pollFirstEntry().getValue());
    }
    if (liveRange == null || !isValid(liveRange) || liveRange.getEndOffset() < startOffset) {
      liveRange =
          new OpenRange(
              rangesByBaseOffset.isEmpty()
                  ? startOffset
                  : rangesByBaseOffset.lastEntry().getValue().endOffset());
    }
    return liveRange;
  }

  boolean isValid(OpenRange range) {
    return range.getBlocks().isEmpty()
        ? range.getBaseOffset() <= replica.getEndOffset()
        : range.getEndOffset() <= findEpochEnd(range.getBlocks().getLast().getLastEpoch());
  }

  /** Writes the live range to a file, and starts the next one at {@code baseOffset}. */
  void restartLiveRange(long baseOffset) {
    OpenRange previous = Objects.requireNonNull(liveRange);
    mayHaveGap |= baseOffset > previous.getEndOffset();
    addRange(previous);
    liveRange = new OpenRange(baseOffset);
  }

  /** Writes the valid {@code range} to a file, unless it is empty. */
  void addRange(OpenRange range) {
    if (!range.getBlocks().isEmpty()) {
      IndexedRange indexed = range.describeRange(directory.shardId().index());
      putRange(indexed);
      files.writeRange(directory, indexed, range.getBlocks());
    }
  }

  /** Returns the last gap of at least {@code minLength} offsets before the live range. */
  @Nullable Gap findLastGap(long minLength) {
    OpenRange live = mayHaveGap ? validateRanges() : null;
    if (live == null) {
      return null;
    }
    long endOffset = live.getBaseOffset();
    for (IndexedRange range : rangesByBaseOffset.descendingMap().values()) {
      if (endOffset - range.endOffset() >= minLength) {
        return new Gap(range.endOffset(), endOffset);
      }
      endOffset = Math.min(endOffset, range.baseOffset());
    }
    mayHaveGap = endOffset - replica.getLocalStartOffset() >= minLength;
    return mayHaveGap ? new Gap(replica.getLocalStartOffset(), endOffset) : null;
  }

  /** Runs one step of a search from the local {@code fromOffset}, possibly during the call. */
  void findSpans(RecordQuery query, long fromOffset, Consumer<? super CandidateSpans> callback) {
    OpenRange live = validateRanges();
    List<IndexedRange> matching = new ArrayList<>();
    long endOffset = live == null ? fromOffset : collectRanges(query, fromOffset, matching);
    if (endOffset > fromOffset) {
      searchFiles(matching, query, fromOffset, endOffset, callback);
    } else if (live == null || fromOffset >= live.getEndOffset()) {
      callback.accept(CandidateSpans.ofUnindexed(fromOffset, replica.getCommitOffset()));
    } else if (fromOffset >= live.getBaseOffset()) {
      callback.accept(live.findSpans(query, fromOffset));
    } else {
      Long nextBaseOffset = rangesByBaseOffset.higherKey(fromOffset);
      callback.accept(
          CandidateSpans.ofUnindexed(
              fromOffset, nextBaseOffset == null ? live.getBaseOffset() : nextBaseOffset));
    }
  }

  /** Returns the end of the adjacent ranges from {@code fromOffset} that it has checked. */
  private long collectRanges(RecordQuery query, long fromOffset, List<IndexedRange> matching) {
    long offset = fromOffset;
    for (int count = 0;
        count < MAX_CHECKED_RANGE_COUNT && matching.size() < MAX_READ_FILE_COUNT;
        count++) {
      Map.Entry<Long, IndexedRange> floor = rangesByBaseOffset.floorEntry(offset);
      if (floor == null || floor.getValue().endOffset() <= offset) {
        break;
      }
      IndexedRange range = floor.getValue();
      if (range.bounds().mayMatch(query, directory.shardId().index(), range.maxTimestamp())) {
        matching.add(range);
      }
      offset = range.endOffset();
    }
    return offset;
  }

  /** An unreadable file is dropped, and its records are scanned. */
  private void searchFiles(
      List<IndexedRange> ranges,
      RecordQuery query,
      long fromOffset,
      long endOffset,
      Consumer<? super CandidateSpans> callback) {
    List<CandidateSpans.Span> spans = new ArrayList<>();
    if (ranges.isEmpty()) {
      callback.accept(new CandidateSpans(spans, endOffset));
    }
    long previousEndOffset = fromOffset;
    for (IndexedRange range : ranges) {
      long startOffset = Math.max(previousEndOffset, range.baseOffset());
      previousEndOffset = range.endOffset();
      files.<List<CandidateSpans.Span>>submitTask(
          loop,
          () -> files.findSpans(directory, range, query, startOffset),
          found -> {
            if (found == null) {
              removeRange(range);
              spans.addAll(CandidateSpans.ofUnindexed(startOffset, range.endOffset()).spans());
            } else {
              spans.addAll(found);
            }
            if (range.equals(ranges.getLast())) {
              callback.accept(new CandidateSpans(spans, endOffset));
            }
          });
    }
  }

  /** A file whose deletion was not durable may be anywhere, so all are checked. */
  private void addListedRanges(List<IndexedRange> ranges) {
    Map<Integer, Long> epochEnds = new HashMap<>();
    for (IndexedRange range : ranges) {
      if (range.endOffset() <= epochEnds.computeIfAbsent(range.lastEpoch(), this::findEpochEnd)) {
        putRange(range);
      } else {
        files.deleteRange(directory, range);
      }
    }
  }

  private void putRange(IndexedRange range) {
    IndexedRange replaced = rangesByBaseOffset.put(range.baseOffset(), range);
    if (replaced != null && !replaced.equals(range)) {
      files.deleteRange(directory, replaced);
    }
  }

  private void removeRange(IndexedRange range) {
    if (rangesByBaseOffset.remove(range.baseOffset(), range)) {
      mayHaveGap = true;
      files.deleteRange(directory, range);
    }
  }

  private boolean isValid(IndexedRange range) {
    return range.endOffset() <= findEpochEnd(range.lastEpoch());
  }

  /** Returns the offset at which the log's entries of {@code epoch} end, or -1 if it has none. */
  private long findEpochEnd(int epoch) {
    Replica.EpochEnd end = replica.getEndOffsetForEpoch(epoch);
    return end != null && end.epoch() == epoch ? end.endOffset() : -1;
  }
}
