package io.onelog.tiering.read;

import static io.onelog.tiering.format.GeneratedLog.DIRECTORY;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.replication.log.EntryCursor;
import io.onelog.replication.remote.CandidateSpans;
import io.onelog.replication.remote.PrefetchStatus;
import io.onelog.replication.remote.RecordQuery;
import io.onelog.replication.remote.RemoteIndex;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import io.onelog.storage.ReadCallback;
import io.onelog.storage.SegmentSummary;
import io.onelog.testkit.SimulatedObjectStore;
import io.onelog.testkit.SimulatedObjectStore.Fault;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import io.onelog.tiering.format.GeneratedLog;
import io.onelog.tiering.format.GeneratedLog.GeneratedRecord;
import io.onelog.tiering.layout.RangeFinder;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RemoteReaderTest {
  private static final ShardId SHARD_ID = DIRECTORY.shardId();
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int BLOCK_BYTES = 4096;
  private static final int ENTRY_COUNT = 8000;

  private final Simulator simulator = new Simulator(1);
  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedProcess process = simulator.getHost("node").startProcess();
  private final SimulatedObjectStore store = new SimulatedObjectStore(simulator);
  private final GeneratedLog log =
      new GeneratedLog(
          1, ENTRY_COUNT, IntStream.range(0, 3000).mapToObj(key -> "m" + key).toList());
  private final RemoteIndex index =
      new RemoteIndex(
          log.entries.stream()
              .gather(Gatherers.windowFixed(200))
              .map(part -> GeneratedLog.writeObject(part, BLOCK_BYTES, store.getObjects()))
              .toList());
  private final SimpleMeterRegistry metrics = new SimpleMeterRegistry();
  private RemoteReader reader = createReader(1 << 20);

  /**
   * The indexes of the entries, each of which equals the log's, or none if there is no such entry.
   */
  private final class Outcome implements ReadCallback {
    final List<Long> indexes = new ArrayList<>();
    int callCount;
    boolean hasFailed;

    @Override
    public void onEntries(ByteBuffer entries) {
      for (EntryCursor cursor = new EntryCursor(entries); cursor.advance(); ) {
        Entry entry = cursor.getEntry();
        assertThat(entry.getBuffer().slice(entry.getPosition(), entry.getLength()))
            .isEqualTo(ByteBuffer.wrap(getEntry(entry.getIndex()).getBuffer().array()));
        indexes.add(entry.getIndex());
      }
      callCount++;
    }

    @Override
    public void onNotFound() {
      callCount++;
    }

    @Override
    public void onDamaged(long firstIndex, long lastIndex) {
      hasFailed = true;
      callCount++;
    }
  }

  /** Reads one range as a Fetch does, which polls again once it has a permit for cold reads. */
  private final class PollingReader implements Runnable {
    private static final int MAX_BYTES = 16 << 10;

    private final long endOffset;
    private long offset;
    private boolean isBusy;

    PollingReader(SegmentSummary range) {
      offset = range.baseOffset();
      endOffset = range.endOffset();
    }

    boolean isFinished() {
      return offset >= endOffset;
    }

    @Override
    public void run() {
      if (!isBusy && !isFinished() && isPrefetched()) {
        isBusy = true;
        process.schedule(Duration.ofMillis(30), this::startRead);
      }
    }

    private boolean isPrefetched() {
      return reader.prefetch(SHARD_ID, index, offset, MAX_BYTES, this) == PrefetchStatus.READY;
    }

    private void startRead() {
      isBusy = isPrefetched();
      if (isBusy) {
        Outcome outcome = new Outcome();
        reader.readByOffset(SHARD_ID, index, offset, MAX_BYTES, IoClass.HISTORICAL, outcome);
        finishRead(outcome);
      }
    }

    private void finishRead(Outcome outcome) {
      if (outcome.callCount == 0) {
        process.schedule(Duration.ofMillis(1), () -> finishRead(outcome));
      } else {
        offset = getEntry(outcome.indexes.getLast()).getEndOffset();
        isBusy = false;
        run();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20_000, 1 << 20})
  void shouldFindEveryEntryOrFailDespiteFaults(int cacheBytes) {
    reader = createReader(cacheBytes);
    List.of(Fault.REFUSED, Fault.CORRUPT_READ, Fault.LOST_RESPONSE)
        .forEach(fault -> store.setFaultProbability(fault, 0.1));

    for (int count = 0; count < 300; count++) {
      long offset = random.nextLong(log.records.size() + 100);
      long entryIndex = random.nextLong(1, ENTRY_COUNT + 20);
      long timestamp = random.nextLong(10L * ENTRY_COUNT + 200);
      int maxBytes = 1 << random.nextInt(17);
      assertRead(
          outcome ->
              reader.readByOffset(SHARD_ID, index, offset, maxBytes, IoClass.HISTORICAL, outcome),
          entry -> entry.getEndOffset() > offset,
          maxBytes);
      assertRead(
          outcome -> reader.readByIndex(SHARD_ID, index, entryIndex, maxBytes, outcome),
          entry -> entry.getIndex() == entryIndex,
          maxBytes);
      assertRead(
          outcome -> reader.findByTimestamp(SHARD_ID, index, timestamp, offset, outcome),
          entry -> entry.getEndOffset() > offset && entry.getMaxTimestamp() >= timestamp,
          1);
    }
  }

  @Test
  void shouldLoadEachByteOnceAndMostlyAheadOfSequentialReader() {
    int readCount = 0;
    int waitCount = 0;
    for (long offset = 0; offset < log.records.size(); readCount++) {
      if (reader.prefetch(SHARD_ID, index, offset, 8192, () -> {}) != PrefetchStatus.READY) {
        waitCount++;
      }
      offset = getEntry(readOffset(offset, 8192).indexes.getLast()).getEndOffset();
      simulator.runFor(Duration.ofMillis(10));
    }

    assertThat(waitCount).isLessThan(readCount / 20);
    assertThat(store.getRequestCount()).isLessThan(readCount / 2);
  }

  @Test
  void shouldLoadEachBlockAboutOnceForMoreReadersThanCacheHolds() {
    reader = createReader(64 << 10);
    List<PollingReader> readers =
        index.ranges().stream().map(range -> new PollingReader(range.entries())).toList();

    readers.forEach(PollingReader::run);
    simulator.runUntil(() -> readers.stream().allMatch(PollingReader::isFinished), TIMEOUT);

    assertThat(metrics.counter("onelog.tiering.read.bytes").count())
        .isLessThan(1.5 * store.getObjects().values().stream().mapToInt(each -> each.length).sum());
  }

  @Test
  void shouldLoadForOtherReadersAfterOneHasLeft() {
    reader = createReader(1);
    reader.prefetch(SHARD_ID, index, 0, 8192, () -> {});
    PollingReader other = new PollingReader(index.ranges().getLast().entries());

    other.run();

    simulator.runUntil(other::isFinished, TIMEOUT);
  }

  @Test
  void shouldFailOnlyReadsOfCorruptBlock() {
    byte[] object = store.getObjects().firstEntry().getValue();
    object[object.length / 3] ^= 1;

    List<Long> failedOffsets = new ArrayList<>();
    for (long offset = 0; offset < index.ranges().getFirst().entries().endOffset(); offset++) {
      if (readOffset(offset, 1 << 20).hasFailed) {
        failedOffsets.add(offset);
      }
    }

    assertThat(failedOffsets).hasSizeBetween(1, 150);
    assertThat(failedOffsets.getLast() - failedOffsets.getFirst() + 1)
        .isEqualTo(failedOffsets.size());
  }

  @Test
  void shouldFailIfObjectIsMissingOrHoldsAnotherRange() {
    var objects = store.getObjects();
    String key = objects.firstKey();
    objects.put(key, objects.lastEntry().getValue());
    assertThat(readOffset(0, 1).hasFailed).isTrue();

    objects.remove(key);
    assertThat(readOffset(0, 1).hasFailed).isTrue();
  }

  @Test
  void shouldTimeOutButKeepLoadingFromSlowStore() {
    store.setMaxLatency(Duration.ofSeconds(10));
    long startNanos = simulator.getNowNanos();

    assertThat(readOffset(0, 1).hasFailed).isTrue();
    assertThat(Duration.ofNanos(simulator.getNowNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(6));
    assertRead(
        outcome -> reader.readByOffset(SHARD_ID, index, 0, 1, IoClass.REDELIVERY, outcome),
        entry -> entry.getEndOffset() > 0,
        1);
    assertThat(store.getRequestCount()).isEqualTo(2);
  }

  @Test
  void shouldReportOutageToPrefetchWithoutRequestPerCall() {
    store.setFaultProbability(Fault.REFUSED, 1);
    AtomicInteger changeCount = new AtomicInteger();
    Runnable onChange = changeCount::incrementAndGet;

    assertThat(reader.prefetch(SHARD_ID, index, 5, 1, onChange)).isEqualTo(PrefetchStatus.LOADING);
    for (int count = 0; count < 100; count++) {
      simulator.runFor(Duration.ofMillis(10));
      reader.prefetch(SHARD_ID, index, 5, 1, onChange);
    }
    assertThat(reader.prefetch(SHARD_ID, index, 5, 1, onChange)).isEqualTo(PrefetchStatus.FAILED);
    assertThat(store.getRequestCount()).isBetween(3L, 6L);
    assertThat(changeCount.get()).isBetween(3, 6);

    store.clearFaults();
    simulator.runUntil(
        () -> reader.prefetch(SHARD_ID, index, 5, 1, onChange) == PrefetchStatus.READY, TIMEOUT);
  }

  @Test
  void shouldFindFewSpansWithEveryRecordOfKeyAndTime() {
    store.setFaultProbability(Fault.CORRUPT_READ, 0.01);
    long spanCount = 0;
    long selectedCount = 0;
    for (int count = 0; count < 100; count++) {
      String key = "m" + random.nextInt(3100);
      long sinceMillis = random.nextLong(10L * ENTRY_COUNT);
      RecordQuery query =
          new RecordQuery(GeneratedLog.hashKey(key), sinceMillis, sinceMillis + 40_000);
      List<CandidateSpans.Span> spans = findAllSpans(query);

      List<GeneratedRecord> ofKey =
          log.records.stream().filter(record -> record.key().equals(key)).toList();
      assertThat(ofKey)
          .filteredOn(record -> query.overlapsTimestamps(record.timestamp(), record.timestamp()))
          .allMatch(
              record ->
                  spans.stream()
                      .anyMatch(
                          span ->
                              span.startOffset() <= record.offset()
                                  && record.offset() < span.endOffset()));
      spanCount += spans.size();
      selectedCount +=
          ofKey.stream()
              .filter(record -> query.overlapsTimestamps(record.timestamp(), record.timestamp()))
              .count();
    }
    // Outlying timestamps widen some blocks, and some keys share a fingerprint.
    assertThat(spanCount).isLessThan(selectedCount * 3 / 2);
  }

  private List<CandidateSpans.Span> findAllSpans(RecordQuery query) {
    List<CandidateSpans.Span> spans = new ArrayList<>();
    for (long offset = 0; offset < index.getEndOffset(); ) {
      List<Optional<CandidateSpans>> results = new ArrayList<>();
      reader.findSpans(
          SHARD_ID, index, query, offset, found -> results.add(Optional.ofNullable(found)));
      simulator.runUntil(() -> !results.isEmpty(), TIMEOUT);
      results.getFirst().ifPresent(found -> spans.addAll(found.spans()));
      offset = results.getFirst().map(CandidateSpans::endOffset).orElse(offset);
    }
    return spans;
  }

  private RemoteReader createReader(int cacheBytes) {
    return new RemoteReader(
        new Environment(process, metrics),
        new RemoteReadConfig(cacheBytes, 16, 16 << 10, 64 << 10, Duration.ofSeconds(5)),
        store,
        new RangeFinder(process, store),
        _ -> DIRECTORY,
        process.getFileSystem().createExecutor("decoder"));
  }

  /** Repeats the read until it succeeds. It must start with the first entry of {@code filter}. */
  private void assertRead(Consumer<Outcome> read, Predicate<Entry> filter, int maxBytes) {
    Outcome outcome = runRead(read);
    for (int count = 0; outcome.hasFailed; count++) {
      assertThat(count).isLessThan(30);
      outcome = runRead(read);
    }
    assertThat(outcome.indexes.stream().findFirst())
        .isEqualTo(log.entries.stream().filter(filter).map(Entry::getIndex).findFirst());
    if (outcome.indexes.size() > 1) {
      assertThat(outcome.indexes.getLast() - outcome.indexes.getFirst() + 1)
          .isEqualTo(outcome.indexes.size());
      assertThat(outcome.indexes.stream().map(this::getEntry).mapToInt(Entry::getLength).sum())
          .isLessThanOrEqualTo(maxBytes);
    }
  }

  private Outcome readOffset(long offset, int maxBytes) {
    return runRead(
        outcome ->
            reader.readByOffset(SHARD_ID, index, offset, maxBytes, IoClass.HISTORICAL, outcome));
  }

  private Outcome runRead(Consumer<Outcome> read) {
    Outcome outcome = new Outcome();
    read.accept(outcome);
    assertThat(outcome.callCount).isZero();
    simulator.runUntil(() -> outcome.callCount > 0, TIMEOUT);
    return outcome;
  }

  private Entry getEntry(long entryIndex) {
    return log.entries.get((int) entryIndex - 1);
  }
}
