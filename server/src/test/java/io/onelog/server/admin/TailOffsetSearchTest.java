package io.onelog.server.admin;

import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.core.time.AppendTime;
import io.onelog.kafka.KafkaDecompressor;
import io.onelog.replication.EntryVisitor;
import io.onelog.replication.ReadListener;
import io.onelog.replication.RecordSource;
import io.onelog.storage.Entry;
import io.onelog.storage.EntryType;
import io.onelog.storage.IoClass;
import io.onelog.stream.record.RecordReader;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class TailOffsetSearchTest {
  private static final ShardId SHARD_ID = new ShardId(1, 0);

  private final SuspendedSearches searches = new SuspendedSearches();
  private final NavigableSet<Long> offsets = new TreeSet<>();
  private final Queue<Runnable> pendingReads = new ArrayDeque<>();
  private int valueBytes = 1;
  private boolean isCached;

  @Test
  void shouldFindRecordsBeforeSkippedOffsets() {
    LongStream.range(0, 1000).forEach(offsets::add);
    long commitOffset = 1L << 40;

    assertThat(searchOffset(commitOffset, 5).startOffset()).isEqualTo(995);
    assertThat(searchOffset(commitOffset, Long.MAX_VALUE).startOffset()).isZero();
  }

  @Test
  void shouldFindExactCountAmongRandomGaps() {
    Random random = new Random(1);
    for (int round = 0; round < 300; round++) {
      offsets.clear();
      isCached = round % 2 == 0;
      long commitOffset = 0;
      for (int index = random.nextInt(60); index > 0; index--) {
        offsets.add(commitOffset);
        commitOffset += random.nextInt(4) == 0 ? 1L << random.nextInt(20) : 1;
      }
      int recordCount = 1 + random.nextInt(70);

      assertThat(offsets.tailSet(searchOffset(commitOffset, recordCount).startOffset()))
          .hasSize(Math.min(recordCount, offsets.size()));
    }
  }

  @Test
  void shouldCountOffsetsBeyondScanLimit() {
    valueBytes = 1 << 20;
    LongStream.range(0, 1000).forEach(offsets::add);

    TailOffsetSearch.Result result = searchOffset(1000, 900);

    assertThat(result.startOffset()).isEqualTo(100);
    assertThat(result.scannedBytes()).isLessThan(2L * TailOffsetSearch.MAX_SCANNED_BYTES);
  }

  @Test
  void shouldFindRecordsBeforeGapBeyondScanLimit() {
    valueBytes = 1 << 20;
    LongStream.concat(LongStream.range(0, 50), LongStream.range(950, 1000)).forEach(offsets::add);

    long startOffset = searchOffset(1000, 60).startOffset();

    assertThat(startOffset).isEqualTo(40);
  }

  @Test
  void shouldDecodeStartOffsetOfTokenWithoutItsProgress() {
    var progress = new TailOffsetSearch.Progress(false, 1, 2, 3, 0, 2);

    long token = searches.saveProgress(SHARD_ID, 60, progress);

    assertThat(token).isBetween(-(1L << 53), -2L);
    assertThat(searches.saveProgress(SHARD_ID, 60, progress)).isNotEqualTo(token);
    assertThat(searches.removeProgress(SHARD_ID, -61)).isNull();
    assertThat(SuspendedSearches.decodeStartOffset(token)).isEqualTo(60);
    assertThat(searches.saveProgress(SHARD_ID, 1L << 46, progress)).isEqualTo(1L << 46);
  }

  @Test
  void shouldCountFromOriginalEndIfProgressIsLost() {
    valueBytes = 500_000;
    LongStream.range(0, 100).forEach(offsets::add);
    long token = suspendAndRemoveProgress(100, 60);
    LongStream.range(100, 170).forEach(offsets::add);

    TailOffsetSearch.Result result = searchPage(170, token);

    assertThat(result.startOffset()).isEqualTo(40);
    assertThat(result.progress()).isNull();
  }

  @Test
  void shouldFindRecordsBeforeGapIfProgressIsLost() {
    valueBytes = 500_000;
    LongStream.concat(LongStream.range(0, 50), LongStream.range(950, 1000)).forEach(offsets::add);

    long startOffset = searchPage(1000, suspendAndRemoveProgress(1000, 60)).startOffset();

    expectFailure("interrupted-tail-counts-offsets", () -> assertThat(startOffset).isEqualTo(40));
  }

  private long suspendAndRemoveProgress(long commitOffset, long recordCount) {
    long token = saveProgress(searchPage(commitOffset, -1 - recordCount));
    assertThat(searches.removeProgress(SHARD_ID, token)).isNotNull();
    return token;
  }

  private long saveProgress(TailOffsetSearch.Result result) {
    return searches.saveProgress(SHARD_ID, result.startOffset(), result.progress());
  }

  private TailOffsetSearch.Result searchOffset(long commitOffset, long recordCount) {
    TailOffsetSearch.Result result = searchPage(commitOffset, -1 - recordCount);
    while (result.progress() != null) {
      assertThat(result.scannedBytes()).isLessThan(2L * TailOffsetSearch.MAX_SCANNED_BYTES);
      result = searchPage(commitOffset, saveProgress(result));
    }
    return result;
  }

  private TailOffsetSearch.Result searchPage(long commitOffset, long requested) {
    List<TailOffsetSearch.Result> results = new ArrayList<>();
    RecordReader reader = new RecordReader(new KafkaDecompressor());
    new TailOffsetSearch(new FakeSource(commitOffset), reader, results::add, () -> {})
        .startSearch(requested, searches.removeProgress(SHARD_ID, requested));
    while (!pendingReads.isEmpty()) {
      pendingReads.remove().run();
    }
    assertThat(results).hasSize(1);
    return results.getFirst();
  }

  /** Has one entry for each of {@link #offsets}, and visits up to three per read. */
  private final class FakeSource implements RecordSource {
    private final long commitOffset;

    FakeSource(long commitOffset) {
      this.commitOffset = commitOffset;
    }

    @Override
    public long getCommitOffset() {
      return commitOffset;
    }

    @Override
    public long getLogStartOffset() {
      return 0;
    }

    @Override
    public long readCachedRecords(long offset, int maxBytes, EntryVisitor visitor) {
      return isCached ? visitEntries(offset, visitor) : CACHE_MISS;
    }

    @Override
    public void readRecords(long offset, int maxBytes, IoClass ioClass, ReadListener listener) {
      pendingReads.add(() -> listener.onReadCompleted(visitEntries(offset, listener)));
    }

    private long visitEntries(long offset, EntryVisitor visitor) {
      long endOffset = commitOffset;
      for (long recordOffset : offsets.tailSet(offset).stream().limit(3).toList()) {
        endOffset = recordOffset + 1;
        if (!visitor.visitEntry(createEntry(recordOffset))) {
          break;
        }
      }
      return endOffset;
    }

    @Override
    public void findOffsetByTimestamp(long timestampMillis, LongConsumer callback) {
      throw new UnsupportedOperationException();
    }

    private Entry createEntry(long offset) {
      ByteBuffer batch =
          MemoryRecords.withRecords(
                  offset, Compression.NONE, new SimpleRecord(new byte[valueBytes]))
              .buffer();
      return new Entry()
          .encode(
              ByteBuffer.allocate(Entry.computeLength(0, batch.remaining())),
              EntryType.DATA,
              1,
              offset + 1,
              offset,
              1,
              0,
              AppendTime.fromTimestamp(0),
              ByteBuffer.allocate(0),
              batch);
    }
  }
}
