package io.onelog.tiering.keys;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.MutableMetadataView;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.replication.EntryVisitor;
import io.onelog.replication.ReadListener;
import io.onelog.replication.RecordSource;
import io.onelog.replication.Replica;
import io.onelog.replication.ReplicaManager;
import io.onelog.replication.remote.CandidateSpans;
import io.onelog.replication.remote.RecordQuery;
import io.onelog.storage.Entry;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import io.onelog.tiering.format.GeneratedLog;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyIndexerTest {
  private static final ShardId SHARD_ID = new ShardId(1, 0);
  private static final int ENTRY_COUNT = 4000;
  private static final List<String> KEYS =
      IntStream.range(0, 5000).mapToObj(index -> "meter-" + index).toList();

  private final Simulator simulator = new Simulator(1);
  private final MutableMetadataView view = new MutableMetadataView();
  private final Replica replica = createProxy(Replica.class, this::callReplica);
  private GeneratedLog log = new GeneratedLog(1, ENTRY_COUNT, KEYS);
  private SimulatedProcess process;
  private KeyIndexer indexer;
  private int committedCount;
  private long startOffset;
  private boolean isCached = true;
  private int diskReadCount;

  @BeforeEach
  void startNode() {
    view.publish(new ClusterMetadataBuilder().addNodes(3).addInitialStreams(1).build());
    process = simulator.getHost("node").startProcess();
    process.getEnvironment().getVersionGate().markActive(ClusterVersion.NEWEST);
    indexer =
        new KeyIndexer(
            process.getEnvironment(),
            new KeyIndexConfig(1024, 2048),
            new KeyIndexFiles(process, process.getFileSystem(), view, 0),
            createProxy(
                ReplicaManager.class,
                (name, _) -> name.equals("getReplica") ? replica : List.of(replica)),
            view,
            () -> (_, _) -> null);
  }

  @Test
  void shouldIndexLiveRecordsWithoutDiskReads() {
    commitGradually();

    assertThat(diskReadCount).isZero();
    assertThat(measureScannedFraction()).isLessThan(0.02);
  }

  @Test
  void shouldAnswerWhileIndexingExistingRecords() {
    isCached = false;
    committedCount = ENTRY_COUNT;
    assertThat(measureScannedFraction()).isGreaterThan(0.5);

    simulator.runFor(Duration.ofSeconds(1));
    assertThat(measureScannedFraction()).isBetween(0.02, 0.9);

    simulator.runFor(Duration.ofSeconds(10));
    assertThat(measureScannedFraction()).isLessThan(0.02);
  }

  @Test
  void shouldReadOnlyLiveRangeAgainAfterRestart() {
    commitGradually();
    isCached = false;
    restartNode();

    assertThat(diskReadCount).isLessThanOrEqualTo(1);
    assertThat(measureScannedFraction()).isLessThan(0.02);
  }

  @Test
  void shouldScanAndRebuildDamagedFiles() throws IOException {
    commitGradually();
    isCached = false;
    List<String> paths = listFiles();
    for (int index = 0; index < paths.size(); index++) {
      byte[] contents = process.getFileSystem().readFile(paths.get(index));
      contents[index % 2 == 0 ? 20 : contents.length - 20] ^= 1;
      process
          .getFileSystem()
          .replaceFile(
              paths.get(index), ByteBuffer.wrap(contents, 0, index == 1 ? 0 : contents.length));
    }

    measureScannedFraction();
    simulator.runFor(Duration.ofSeconds(10));
    assertThat(diskReadCount).isPositive();
    assertThat(measureScannedFraction()).isLessThan(0.02);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldForgetRecordsWhoseOffsetsAreReusedAfterAcceptedLoss(boolean isRestarted) {
    commitGradually();
    log = log.replaceTail(ENTRY_COUNT / 2, KEYS.reversed());
    if (isRestarted) {
      restartNode();
    }

    measureScannedFraction();
    simulator.runFor(Duration.ofSeconds(10));
    assertThat(measureScannedFraction()).isLessThan(0.02);
  }

  @Test
  void shouldDeleteFilesBelowLocalStart() {
    commitGradually();
    int fileCount = listFiles().size();
    startOffset = log.records.size() * 3L / 4;
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(listFiles()).hasSizeBetween(1, fileCount / 3);
    assertThat(measureScannedFraction()).isLessThan(0.02);
  }

  private void commitGradually() {
    while (committedCount < ENTRY_COUNT) {
      committedCount += 20;
      simulator.runFor(Duration.ofMillis(100));
    }
    simulator.runFor(Duration.ofSeconds(1));
  }

  private void restartNode() {
    process.crash();
    startNode();
    simulator.runFor(Duration.ofSeconds(2));
  }

  private List<String> listFiles() {
    return process.getHost().getDisk().listFiles();
  }

  /** Requires that searches miss no record, and returns the part of the log that they select. */
  private double measureScannedFraction() {
    List<String> keys = KEYS.subList(0, 10);
    long scannedCount = 0;
    for (String key : keys) {
      List<CandidateSpans.Span> spans = findAllSpans(key);
      assertThat(log.records)
          .filteredOn(record -> record.key().equals(key) && record.offset() >= startOffset)
          .allMatch(
              record ->
                  spans.stream()
                      .anyMatch(
                          span ->
                              span.startOffset() <= record.offset()
                                  && record.offset() < span.endOffset()));
      scannedCount += spans.stream().mapToLong(span -> span.endOffset() - span.startOffset()).sum();
    }
    return (double) scannedCount / keys.size() / log.records.size();
  }

  private List<CandidateSpans.Span> findAllSpans(String key) {
    RecordQuery query = new RecordQuery(GeneratedLog.hashKey(key), 0, Long.MAX_VALUE);
    List<CandidateSpans.Span> spans = new ArrayList<>();
    for (long offset = startOffset; offset < replica.getCommitOffset(); ) {
      List<CandidateSpans> results = new ArrayList<>();
      indexer.findSpans(replica, query, offset, results::add);
      simulator.runUntil(() -> !results.isEmpty(), Duration.ofSeconds(10));
      spans.addAll(results.getFirst().spans());
      offset = results.getFirst().endOffset();
    }
    return spans;
  }

  private Object callReplica(String methodName, Object[] arguments) {
    List<Entry> committed = log.entries.subList(0, committedCount);
    return switch (methodName) {
      case "getShardId" -> SHARD_ID;
      case "canServeReads" -> true;
      case "equals" -> true;
      case "getLogStartOffset", "getLocalStartOffset" -> startOffset;
      case "getCommitOffset", "getEndOffset" ->
          committed.isEmpty() ? 0L : committed.getLast().getEndOffset();
      case "getEndOffsetForEpoch" ->
          committed.reversed().stream()
              .filter(entry -> entry.getEpoch() <= (int) arguments[0])
              .map(entry -> new Replica.EpochEnd(entry.getEpoch(), entry.getEndOffset()))
              .findFirst()
              .orElse(null);
      case "readCachedRecords" ->
          isCached
              ? visitEntries((long) arguments[0], (EntryVisitor) arguments[2])
              : RecordSource.CACHE_MISS;
      case "readRecords" -> {
        diskReadCount++;
        ReadListener listener = (ReadListener) arguments[3];
        process.execute(
            () -> listener.onReadCompleted(visitEntries((long) arguments[0], listener)));
        yield null;
      }
      default -> throw new UnsupportedOperationException(methodName);
    };
  }

  private long visitEntries(long offset, EntryVisitor visitor) {
    long nextOffset = offset;
    for (Entry entry : log.entries.subList(0, committedCount)) {
      if (entry.getEndOffset() > nextOffset) {
        nextOffset = entry.getEndOffset();
        if (!visitor.visitEntry(entry)) {
          break;
        }
      }
    }
    return nextOffset;
  }

  private static <T> T createProxy(Class<T> type, BiFunction<String, Object[], Object> handler) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> handler.apply(method.getName(), arguments)));
  }
}
