package io.onelog.storage.log;

import io.onelog.core.ShardId;
import io.onelog.storage.Entry;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.segment.DataPaths;
import io.onelog.storage.segment.EntryQuery;
import io.onelog.storage.segment.Segment;
import io.onelog.storage.segment.SegmentFile;
import io.onelog.storage.segment.SegmentReader;
import io.onelog.storage.segment.SpanIndex;
import io.onelog.storage.wal.WalBuffer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** One pass of an {@link OfflineStore} over a log's segments, which continues after damage. */
final class LogScan {
  private static final int SPANS_PER_READ = 64;

  private final ShardId shardId;
  private final long firstOffset;
  private final Predicate<Entry> visitor;
  private final Entry entry = new Entry();
  private final List<String> problems = new ArrayList<>();
  private boolean isStopped;

  // The last intact entry.
  private long previousIndex;
  private long previousEndOffset;
  private int previousEpoch;

  LogScan(LogState log, long firstOffset, Predicate<Entry> visitor) {

    this.shardId = log.getShardId();
    this.firstOffset = firstOffset;
    this.visitor = visitor;
    previousIndex = log.getFirstIndex() - 1;
    previousEndOffset = log.getStartOffset();
  }

  List<String> getProblems() {
    return problems;
  }

  void scanWal(Segment segment, WalBuffer buffer) {
    for (long index = segment.getFirstIndex();
        index <= segment.getLastIndex() && !isStopped;
        index++) {
      if (segment.getFile().readCached(index, buffer, entry)
          && Entry.isValid(entry.getBuffer(), entry.getPosition())) {
        visitEntry();
      } else {
        reportDamage(DataPaths.WAL, index, index, "checksum mismatch");
      }
    }
  }

  void scanFile(Segment segment, SegmentReader reader) {
    if (isStopped) {
      return;
    }
    String path = segment.getFile().getPath();
    long lastIndex = segment.getLastIndex();
    long index = segment.getFirstIndex();
    SpanIndex spans;
    try {
      spans = reader.loadIndex(segment.getFile(), StorageConfig.DEFAULT.indexIntervalBytes());
    } catch (NoSuchFileException _) {
      reportDamage(path, index, lastIndex, "the file is missing");
      return;
    } catch (IOException e) {
      reportDamage(path, index, lastIndex, e.toString());
      return;
    }
    int span = 0;
    while (index <= lastIndex && !isStopped) {
      while (span < spans.getSpanCount() && spans.getLastIndex(span) < index) {
        span++;
      }
      if (span == spans.getSpanCount()) {
        String reason =
            Objects.requireNonNullElse(
                spans.getScanFailure(), "the file's intact entries end early");
        reportDamage(path, index, lastIndex, reason);
        return;
      }
      SpanIndex part = spans.copySpans(span, Math.min(span + SPANS_PER_READ, spans.getSpanCount()));
      index =
          switch (readSpans(reader, segment.getFile(), part, index, lastIndex)) {
            case SegmentReader.Found(ByteBuffer entries) -> visitEntries(entries) + 1;
            case SegmentReader.NoMatch(long endIndex) -> endIndex + 1;
            case SegmentReader.Damaged damage -> {
              long endIndex = Math.min(damage.lastIndex(), lastIndex);
              reportDamage(
                  path,
                  Math.max(index, damage.firstIndex()),
                  endIndex,
                  Objects.requireNonNullElse(spans.getScanFailure(), damage.reason()));
              yield endIndex + 1;
            }
          };
    }
  }

  /** After a read error it reads only the first span, so that a bad sector costs no others. */
  private static SegmentReader.Result readSpans(
      SegmentReader reader, SegmentFile file, SpanIndex spans, long firstIndex, long lastIndex) {
    EntryQuery query = new EntryQuery(firstIndex, EntryQuery.UNBOUNDED, EntryQuery.UNBOUNDED);
    try {
      return reader.readSpans(file, spans, query, lastIndex, Integer.MAX_VALUE);
    } catch (IOException e) {
      return spans.getSpanCount() > 1
          ? readSpans(reader, file, spans.copySpans(0, 1), firstIndex, lastIndex)
          : new SegmentReader.Damaged(firstIndex, spans.getLastIndex(), e.toString());
    }
  }

  /** Returns the index of the last visited entry. */
  private long visitEntries(ByteBuffer entries) {
    for (int at = 0; at < entries.limit() && !isStopped; at += entry.getLength()) {
      entry.wrap(entries, at);
      visitEntry();
    }
    return previousIndex;
  }

  private void visitEntry() {
    if (entry.getIndex() == previousIndex + 1
        && (entry.getBaseOffset() != previousEndOffset || entry.getEpoch() < previousEpoch)) {
      problems.add(
          "shard %s: entry %d has baseOffset=%d and epoch=%d, after endOffset=%d and epoch=%d"
              .formatted(
                  shardId,
                  entry.getIndex(),
                  entry.getBaseOffset(),
                  entry.getEpoch(),
                  previousEndOffset,
                  previousEpoch));
    }
    previousIndex = entry.getIndex();
    previousEndOffset = entry.getEndOffset();
    previousEpoch = entry.getEpoch();
    if (entry.getEndOffset() > firstOffset || entry.getBaseOffset() >= firstOffset) {
      isStopped = !visitor.test(entry);
    }
  }

  private void reportDamage(String path, long firstIndex, long lastIndex, String reason) {
    problems.add(
        "shard %s: entries %d to %d in %s are unreadable: %s"
            .formatted(shardId, firstIndex, lastIndex, path, reason));
  }
}
