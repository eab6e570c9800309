package io.onelog.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.onelog.core.time.AppendTime;
import io.onelog.kafka.compression.KafkaDecompressor;
import io.onelog.replication.EntryVisitor;
import io.onelog.replication.ReadListener;
import io.onelog.replication.RecordSource;
import io.onelog.replication.VisibleRecords;
import io.onelog.server.http.Json;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TailOffsetSearchTest {

  private final NavigableSet<Long> offsets = new TreeSet<>();
  private final Queue<Runnable> pendingReads = new ArrayDeque<>();
  private int valueBytes = 1;
  private boolean isCached;

  @Test
  void shouldFindRecordsBeforeSkippedOffsets() {
    LongStream.range(0, 1000).forEach(offsets::add);
    long commitOffset = 1L << 40;

    assertThat(searchOffset(commitOffset, 5)).isEqualTo(995);
    assertThat(searchOffset(commitOffset, Long.MAX_VALUE)).isZero();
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

      assertThat(offsets.tailSet(searchOffset(commitOffset, recordCount)))
          .hasSize(Math.min(recordCount, offsets.size()));
    }
  }

  @Test
  void shouldCountOffsetsBeyondScanLimit() {
    valueBytes = 1 << 20;
    LongStream.range(0, 1000).forEach(offsets::add);

    assertThat(searchOffset(1000, 900)).isEqualTo(100);
  }

  @Test
  void shouldFindRecordsBeforeGapBeyondScanLimit() {
    valueBytes = 1 << 20;
    LongStream.concat(LongStream.range(0, 50), LongStream.range(950, 1000)).forEach(offsets::add);

    long startOffset = searchOffset(1000, 60);

    assertThat(startOffset).isEqualTo(40);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1.5",
        "true",
        "{}",
        "\"\"",
        "\"s0.1\"",
        "\"s0.1.5.5.0.5\"",
        "\"s0.1.0.5.2.0\"",
        "\"s0.zzzzzzzzzzzzz.0.5.0.0\""
      })
  void shouldRefuseMalformedPosition(String json) {
    assertThatThrownBy(() -> Json.MAPPER.readValue(json, ReadPosition.class))
        .isInstanceOf(JsonProcessingException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldCountFromEndOfFirstPage(boolean mayReadInFirstPage) {
    valueBytes = 500_000;
    LongStream.range(0, 100).forEach(offsets::add);
    ReadPosition token = searchPage(100, ReadPosition.ofOffset(-61), mayReadInFirstPage);
    LongStream.range(100, 170).forEach(offsets::add);

    assertThat(token.search()).isNotNull();
    assertThat(finishSearch(170, token)).isEqualTo(40);
  }

  @Test
  void shouldFindRecordsBeforeGapFromTokenAlone() {
    valueBytes = 500_000;
    LongStream.concat(LongStream.range(0, 50), LongStream.range(950, 1000)).forEach(offsets::add);

    ReadPosition token = searchPage(1000, ReadPosition.ofOffset(-61), true);

    assertThat(token.search()).isNotNull();
    assertThat(finishSearch(1000, token)).isEqualTo(40);
    assertThat(finishSearch(1000, token)).isEqualTo(40);
  }

  @Test
  void shouldEndSearchWhoseTokenExceedsTheLog() {
    LongStream.range(0, 100).forEach(offsets::add);

    assertThat(finishSearch(100, searchPage(1000, ReadPosition.ofOffset(-11), false)))
        .isEqualTo(90);
  }

  private long searchOffset(long commitOffset, long recordCount) {
    return finishSearch(commitOffset, ReadPosition.ofOffset(-1 - recordCount));
  }

  private long finishSearch(long commitOffset, ReadPosition requested) {
    ReadPosition position = requested;
    do {
      position = searchPage(commitOffset, position, true);
    } while (position.search() != null);
    return position.offset();
  }

  /** Returns the next position as a client would send it back. */
  private ReadPosition searchPage(long commitOffset, ReadPosition requested, boolean mayRead) {
    List<TailOffsetSearch.Result> results = new ArrayList<>();
    RecordReader reader = new RecordReader(new KafkaDecompressor());
    new TailOffsetSearch(
            new VisibleRecords(new FakeSource(commitOffset)), reader, results::add, () -> {})
        .startSearch(requested, mayRead);
    while (!pendingReads.isEmpty()) {
      pendingReads.remove().run();
    }
    assertThat(results).hasSize(1);
    assertThat(results.getFirst().scannedBytes())
        .isLessThan(2L * TailOffsetSearch.MAX_SCANNED_BYTES);
    return Json.MAPPER.convertValue(
        Json.MAPPER.valueToTree(results.getFirst().position()), ReadPosition.class);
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
