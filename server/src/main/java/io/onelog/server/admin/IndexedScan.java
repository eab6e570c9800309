package io.onelog.server.admin;

import io.onelog.core.loop.WorkBudget;
import io.onelog.replication.ReadListener;
import io.onelog.replication.RecordSource;
import io.onelog.replication.Replica;
import io.onelog.replication.VisibleRecords;
import io.onelog.replication.remote.CandidateSpans;
import io.onelog.replication.remote.RecordQuery;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import io.onelog.stream.record.RecordReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of a page of a search by key or time. It reads only the spans that the indexes
 * name, several at once, and passes their records on in log order. Confined to the shard's loop.
 */
final class IndexedScan {
  private static final int MAX_READS_IN_FLIGHT = 32;
  private static final int MAX_READ_BYTES = 512 << 10;

  /** Bounds the time on the loop when batches are compressed. */
  private static final int MAX_SCANNED_BYTES_PER_READ = 8 * MAX_READ_BYTES;

  /** Before it scans more offsets than this without an index, it looks up the first time. */
  private static final int MIN_TIME_LOOKUP_LENGTH = 4096;

  /** The page that the scan fills. */
  interface Page {
    /** Returns whether the page takes another record. */
    boolean hasRoom();

    /** Returns whether the page has taken so long that it should end after any progress. */
    boolean isOverdue();

    void addRecord(QueryResult.StoredRecord record, int sizeBytes);

    /** Ends the shard, which continues at {@code nextOffset}. */
    void finishShard(long nextOffset, boolean hasFailed);
  }

  private record Match(QueryResult.StoredRecord record, int sizeBytes) {}

  private final ShardLoopAccess owner;
  private final Replica replica;
  private final RecordSelector selector;
  private final RecordQuery query;
  private final RecordReader reader;
  private final Page page;
  private final long endOffset;
  private final Deque<CandidateSpans.Span> unreadSpans = new ArrayDeque<>();

  /** In log order, and before {@link #unreadSpans}. */
  private final Deque<SpanRead> reads = new ArrayDeque<>();

  /** Every selected record below it is in the page. */
  private long nextOffset;

  /**
   * The matches of {@link #reads}. Beyond {@link #MAX_READ_BYTES}, only the first read adds any.
   */
  private long bufferedBytes;

  private long searchedEndOffset;
  private boolean hasProgressed;
  private boolean hasLookedUpTime;
  private boolean isFinished;

  /** Creates the scan up to {@code endOffset}. */
  IndexedScan(
      ShardLoopAccess owner,
      Replica replica,
      RecordSelector selector,
      RecordQuery query,
      RecordReader reader,
      long endOffset,
      Page page) {
    this.owner = owner;
    this.replica = replica;
    this.selector = selector;
    this.query = query;
    this.reader = reader;
    this.endOffset = endOffset;
    this.page = page;
  }

  void startScan(long offset) {
    nextOffset = offset;
    searchNextSpans();
  }

  private void searchNextSpans() {
    nextOffset = Math.max(nextOffset, VisibleRecords.ofCommitted(replica).getStartOffset());
    if (nextOffset >= endOffset || shouldStop()) {
      finishScan(false);
    } else {
      owner
          .keyIndexer()
          .findSpans(
              replica,
              query,
              nextOffset,
              found -> owner.loop().executeInNextCycle(() -> handleSpans(found)));
    }
  }

  private void handleSpans(@Nullable CandidateSpans found) {
    if (found == null || found.endOffset() <= nextOffset) {
      finishScan(true);
    } else if (needsTimeLookup(found.spans())) {
      hasLookedUpTime = true;
      VisibleRecords.ofCommitted(replica)
          .findOffsetByTimestamp(query.sinceMillis(), this::skipOlderRecords);
    } else {
      searchedEndOffset = Math.min(endOffset, found.endOffset());
      found.spans().stream()
          .filter(span -> span.startOffset() < endOffset)
          .forEach(unreadSpans::add);
      continueScan();
    }
  }

  private boolean needsTimeLookup(List<CandidateSpans.Span> spans) {
    return !hasLookedUpTime
        && query.sinceMillis() > 0
        && !spans.isEmpty()
        && spans.getFirst().sizeBytes() == Integer.MAX_VALUE
        && spans.getFirst().endOffset() - nextOffset > MIN_TIME_LOOKUP_LENGTH;
  }

  private void skipOlderRecords(long offset) {
    nextOffset = offset == RecordSource.OFFSET_NOT_FOUND ? endOffset : Math.max(nextOffset, offset);
    searchNextSpans();
  }

  /** Passes on the finished reads at the head, and starts further ones. */
  private void continueScan() {
    while (true) {
      nextOffset = findFirstUnreadOffset();
      SpanRead head = reads.peekFirst();
      if (head == null || !head.isDone) {
        break;
      }
      if (head.hasFailed) {
        // Retention may have deleted the span meanwhile.
        finishScan(nextOffset >= VisibleRecords.ofCommitted(replica).getStartOffset());
        return;
      }
      if (!addMatches(head)) {
        finishScan(false);
        return;
      }
      reads.removeFirst();
      bufferedBytes -= head.matchedBytes;
      hasProgressed |= head.resumeOffset > head.span.startOffset();
      if (head.resumeOffset < head.span.endOffset()) {
        CandidateSpans.Span rest =
            new CandidateSpans.Span(
                head.resumeOffset, head.span.endOffset(), head.span.sizeBytes());
        reads.addFirst(startRead(rest));
      }
    }
    if (reads.isEmpty() && unreadSpans.isEmpty()) {
      hasProgressed = true;
      searchNextSpans();
    } else if (shouldStop()) {
      finishScan(false);
    } else {
      while (reads.size() < MAX_READS_IN_FLIGHT && !unreadSpans.isEmpty()) {
        reads.addLast(startRead(unreadSpans.remove()));
      }
    }
  }

  private long findFirstUnreadOffset() {
    if (!reads.isEmpty()) {
      return reads.getFirst().span.startOffset();
    }
    return unreadSpans.isEmpty() ? searchedEndOffset : unreadSpans.getFirst().startOffset();
  }

  /** Returns whether the page has taken all matches of {@code read}. */
  private boolean addMatches(SpanRead read) {
    for (Match match : read.matches) {
      if (!page.hasRoom()) {
        nextOffset = match.record().offset();
        return false;
      }
      page.addRecord(match.record(), match.sizeBytes());
    }
    return true;
  }

  private SpanRead startRead(CandidateSpans.Span span) {
    SpanRead read =
        new SpanRead(
            new CandidateSpans.Span(
                span.startOffset(), Math.min(span.endOffset(), endOffset), span.sizeBytes()));
    VisibleRecords.ofCommitted(replica)
        .readRecords(
            span.startOffset(),
            Math.min(span.sizeBytes(), MAX_READ_BYTES),
            IoClass.HISTORICAL,
            read);
    return read;
  }

  private boolean shouldStop() {
    return !page.hasRoom() || (hasProgressed && page.isOverdue());
  }

  private void finishScan(boolean hasFailed) {
    isFinished = true;
    page.finishShard(nextOffset, hasFailed);
  }

  /** The first read of a span. Its matches wait for those of the earlier spans. */
  private final class SpanRead implements ReadListener {
    private final CandidateSpans.Span span;
    private final List<Match> matches = new ArrayList<>();
    private long resumeOffset;
    private long scannedBytes;
    private long matchedBytes;
    private boolean isStoppedEarly;
    private boolean isDone;
    private boolean hasFailed;

    SpanRead(CandidateSpans.Span span) {
      this.span = span;
      resumeOffset = span.startOffset();
    }

    @Override
    public boolean visitEntry(Entry entry) {
      if (isFinished) {
        return false;
      }
      reader.wrap(entry.sliceRecords(), resumeOffset);
      while (reader.next() && reader.getOffset() < span.endOffset()) {
        isStoppedEarly =
            scannedBytes >= MAX_SCANNED_BYTES_PER_READ
                || matchedBytes >= MAX_READ_BYTES
                || (bufferedBytes >= MAX_READ_BYTES && !isFirstRead());
        if (isStoppedEarly) {
          break;
        }
        resumeOffset = reader.getOffset() + 1;
        scannedBytes += reader.getBody().getLength();
        QueryResult.StoredRecord record =
            selector.selectRecord(reader, replica.getShardId().index());
        if (record != null) {
          matchedBytes += reader.getBody().getLength();
          bufferedBytes += reader.getBody().getLength();
          matches.add(new Match(record, reader.getBody().getLength()));
        }
      }
      reader.releaseBuffer();
      return !isStoppedEarly && entry.getEndOffset() < span.endOffset();
    }

    private boolean isFirstRead() {
      return reads.isEmpty() || span.startOffset() <= reads.getFirst().span.startOffset();
    }

    @Override
    public void onReadCompleted(long readEndOffset) {
      resumeOffset = isStoppedEarly ? resumeOffset : Math.max(resumeOffset, readEndOffset);
      finishRead(!isStoppedEarly && resumeOffset == span.startOffset());
    }

    @Override
    public void onReadFailed() {
      finishRead(true);
    }

    private void finishRead(boolean isFailure) {
      isDone = true;
      hasFailed = isFailure;
      owner.loop().getWorkBudget().charge(scannedBytes / WorkBudget.BYTES_PER_UNIT);
      if (!isFinished) {
        continueScan();
      }
    }
  }
}
