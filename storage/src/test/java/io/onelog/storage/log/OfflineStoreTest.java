package io.onelog.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.storage.LogStore;
import io.onelog.storage.ShardLog;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.TestEntry;
import io.onelog.storage.segment.DataPaths;
import io.onelog.testkit.SimulatedDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class OfflineStoreTest {
  private static final ShardId SHARD = new ShardId(1, 0);
  private static final int ENTRY_COUNT = 600;
  private static final int PAYLOAD_BYTES = 1000;

  private final StoreFixture fixture = new StoreFixture(1, _ -> {});
  private final SimulatedDisk disk = fixture.getDisk();

  static LongStream listSeeds() {
    return LongStream.range(0, 10);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldFindWhatRecoveryFindsAndWriteNothing(long seed) throws IOException {
    StoreWorkload workload = new StoreWorkload(seed);
    workload.boot();
    workload.runSteps(600);
    workload.getFixture().losePower();
    SimulatedDisk.Image before = workload.getFixture().getDisk().copyImage();

    OfflineStore offline = loadStore(workload.getFixture());
    assertThat(offline.listStoreProblems()).isEmpty();
    for (OfflineStore.LogSummary log : offline.listLogs()) {
      List<Long> indexes = new ArrayList<>();
      assertThat(offline.verifyLog(log.shardId(), entry -> indexes.add(entry.getIndex())))
          .isEmpty();
      assertThat(indexes)
          .isEqualTo(LongStream.rangeClosed(log.firstIndex(), log.lastIndex()).boxed().toList());
    }
    assertThat(workload.getFixture().getDisk().copyImage())
        .usingRecursiveComparison()
        .isEqualTo(before);

    workload.getFixture().losePower();
    workload.boot();
    LogStore store = workload.getStore();
    assertThat(offline.listLogs())
        .map(log -> List.of(log.shardId(), log.firstIndex(), log.lastIndex(), log.endOffset()))
        .isEqualTo(
            store.getShardIds().stream()
                .map(store::openLog)
                .map(
                    l ->
                        List.of(
                            l.getShardId(), l.getFirstIndex(), l.getLastIndex(), l.getEndOffset()))
                .toList());
  }

  @Test
  void shouldReportFlippedBitInEverySegmentAndContinue() throws IOException {
    writeLog();
    List<String> paths =
        loadStore(fixture).listLogs().getFirst().segments().stream()
            .map(OfflineStore.StoredSegment::path)
            .filter(path -> !path.equals(DataPaths.WAL))
            .toList();
    assertThat(paths).hasSizeGreaterThan(1);
    paths.forEach(path -> disk.flipBit(path, 8 * PAYLOAD_BYTES / 2));

    List<String> problems = loadStore(fixture).verifyLog(SHARD, _ -> {});

    assertThat(problems).hasSameSizeAs(paths);
    assertThat(problems.getFirst()).contains("entries 1 to ", paths.getFirst());
  }

  @Test
  void shouldReportUnreadableSectorAndContinueInSameSegment() throws IOException {
    writeLog();
    // A power loss would discard the index files, which locate the entries behind the sector.
    OfflineStore store = OfflineStore.load(fixture.getProcess().getFileSystem(), 0);
    OfflineStore.StoredSegment segment = store.listLogs().getFirst().segments().getFirst();
    disk.failReads((path, position) -> path.equals(segment.path()) && position == 0);
    List<Long> indexes = new ArrayList<>();

    List<String> problems = store.verifyLog(SHARD, entry -> indexes.add(entry.getIndex()));

    assertThat(problems).singleElement().asString().contains("entries 1 to ", segment.path());
    assertThat(indexes).contains(segment.summary().lastIndex(), (long) ENTRY_COUNT);
  }

  @Test
  void shouldReportDamagedCopyOfManifestUntilStartRewritesIt() throws IOException {
    writeLog();
    disk.flipBit(DataPaths.MANIFEST, 8 * 30);
    assertThat(loadStore(fixture).listStoreProblems())
        .singleElement()
        .asString()
        .contains(DataPaths.MANIFEST);

    fixture.losePower();
    fixture.start(StorageConfig.SMALL);

    assertThat(loadStore(fixture).listStoreProblems()).isEmpty();
  }

  @Test
  void shouldReportMissingFiles() throws IOException {
    writeLog();
    loadStore(fixture);
    fixture.deleteFile(fixture.listFiles(".segment").getFirst());
    fixture.deleteFile(DataPaths.WAL);

    OfflineStore store = loadStore(fixture);

    assertThat(store.listStoreProblems()).singleElement().asString().contains("wal is missing");
    assertThat(store.verifyLog(SHARD, _ -> {})).singleElement().asString().contains("is missing");
  }

  @Test
  void shouldScanFromOffsetUntilVisitorStops() throws IOException {
    writeLog();
    List<Long> offsets = new ArrayList<>();

    loadStore(fixture)
        .scanLog(SHARD, 300, entry -> offsets.add(entry.getBaseOffset()) && offsets.size() < 2);

    assertThat(offsets).containsExactly(300L, 301L);
  }

  private void writeLog() {
    ShardLog log = fixture.start(StorageConfig.SMALL).openLog(SHARD);
    TestEntry.createSequence(1, 1, 0, ENTRY_COUNT, PAYLOAD_BYTES)
        .forEach(entry -> log.append(entry.encode()));
    fixture.runUntilIdle();
  }

  private static OfflineStore loadStore(StoreFixture fixture) throws IOException {
    fixture.losePower();
    return OfflineStore.load(fixture.startProcess().getFileSystem(), 0);
  }
}
