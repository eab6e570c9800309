package io.onelog.storage.log;

import static io.onelog.storage.TestCallbacks.adaptRead;
import static io.onelog.storage.TestCallbacks.adaptWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.core.ShardId;
import io.onelog.core.codec.RecordCodec;
import io.onelog.storage.Entry;
import io.onelog.storage.EpochStart;
import io.onelog.storage.IoClass;
import io.onelog.storage.ShardLog;
import io.onelog.storage.Snapshot;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.TestCallbacks.Damaged;
import io.onelog.storage.TestCallbacks.Entries;
import io.onelog.storage.TestCallbacks.ReadResult;
import io.onelog.storage.TestEntry;
import io.onelog.storage.UnsupportedFormatException;
import io.onelog.storage.migration.ManifestV1;
import io.onelog.storage.migration.SegmentSummaryV1;
import io.onelog.storage.segment.DataPaths;
import io.onelog.storage.wal.WalCursor;
import io.onelog.testkit.SimulatedDisk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files of earlier and of later releases. */
class FormatVersionsTest {
  private static final ShardId SHARD = new ShardId(1, 0);
  private static final int ENTRY_BYTES = 400;
  private static final int ENTRIES_PER_RUN = 15;
  private static final int UNTAGGED_ENTRY_COUNT = 2 * ENTRIES_PER_RUN;
  private static final List<TestEntry> ENTRIES =
      TestEntry.createSequence(1, 1, 0, 3 * ENTRIES_PER_RUN, ENTRY_BYTES - Entry.HEADER_BYTES);
  private static final long UNTAGGED_FILE_ID = 1L << 32;
  private static final String UNTAGGED_PATH = "log/shards/1-0-0000000100000000.segment";
  private static final int FRAME_HEADER_BYTES = 52;
  private static final int NEWER_VERSION = 99;

  private final StoreFixture fixture = new StoreFixture(1, _ -> {});
  private final SimulatedDisk disk = fixture.getDisk();
  private ShardLog log = fixture.start(StorageConfig.SMALL).openLog(SHARD);

  @Test
  void shouldReadUntaggedFileAndTagOnlyNewFiles() {
    openStoreOfVersion1();

    ByteBuffer newEntries =
        TestEntry.encodeAll(ENTRIES.subList(UNTAGGED_ENTRY_COUNT, ENTRIES.size()));
    log.appendBulk(newEntries.duplicate(), adaptWrite(_ -> {}));
    fixture.runUntilIdle();
    restartStore();

    assertThat(log.getLastIndex()).isEqualTo(ENTRIES.size());
    assertThat(listDamagedIndexes()).isEmpty();
    disk.flipBit(fixture.listFiles(".segment").getLast(), 0);
    assertThat(listDamagedIndexes()).containsExactly(UNTAGGED_ENTRY_COUNT + 1L);
  }

  @Test
  void shouldNotSearchUntaggedFileAfterDamage() {
    openStoreOfVersion1();

    disk.flipBit(UNTAGGED_PATH, 8L * 4 * ENTRY_BYTES);

    assertThat(listDamagedIndexes())
        .isEqualTo(LongStream.rangeClosed(5, UNTAGGED_ENTRY_COUNT).boxed().toList());
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 2"})
  void shouldReplaceUntaggedFileThroughConsecutiveRepairs(
      boolean isInterrupted, int expectedFileCount) {
    openStoreOfVersion1();
    long expectedBytes = log.getSizeBytes();

    for (int start = 0; start < UNTAGGED_ENTRY_COUNT; start += 6) {
      assertThat(log.findUntaggedSegment(start + 1)).isNotNull();
      log.repair(TestEntry.encodeAll(ENTRIES.subList(start, start + 6)), adaptWrite(_ -> {}));
      fixture.runUntilIdle();
      assertThat(listDamagedIndexes()).isEmpty();
      if (isInterrupted && start == 6) {
        restartStore();
      }
    }
    restartStore();
    fixture.runUntilIdle();

    assertThat(fixture.listFiles(".segment"))
        .hasSize(expectedFileCount)
        .doesNotContain(UNTAGGED_PATH);
    assertThat(log.getSegments()).hasSize(expectedFileCount);
    assertThat(log.getSizeBytes()).isEqualTo(expectedBytes);
    assertThat(log.findUntaggedSegment(UNTAGGED_ENTRY_COUNT)).isNull();
    assertThat(listDamagedIndexes()).isEmpty();
    disk.flipBit(fixture.listFiles(".segment").getFirst(), 8L * 4 * ENTRY_BYTES);
    assertThat(listDamagedIndexes()).containsExactly(5L);
  }

  @ParameterizedTest
  @CsvSource({"manifest, 2", "wal, 1", ".snapshot, 2"})
  void shouldRefuseNewerFormatAndChangeNoFile(String suffix, int maxVersion) {
    log.append(ENTRIES.getFirst().encode());
    log.writeSnapshot(new Snapshot(1, new byte[100]), _ -> {});
    fixture.runUntilIdle();
    fixture.losePower();
    String path = fixture.listFiles(suffix).getFirst();
    ByteBuffer contents = ByteBuffer.wrap(disk.copyImage().files().get(path).clone());
    int checkedBytes =
        switch (suffix) {
          case "manifest" -> contents.limit() / 2;
          case "wal" -> FRAME_HEADER_BYTES;
          default -> contents.limit();
        };
    setVersion(contents.slice(0, checkedBytes), NEWER_VERSION);
    Map<String, byte[]> expectedFiles = replaceFiles(Map.of(path, contents.array()));

    assertThatThrownBy(this::restartStore)
        .rootCause()
        .isInstanceOf(UnsupportedFormatException.class)
        .hasMessageContainingAll(path, "version=" + NEWER_VERSION, "version=" + maxVersion);
    assertThat(disk.copyImage().files()).containsExactlyInAnyOrderEntriesOf(expectedFiles);
  }

  /** The store has one segment file of two padded runs, and no index file. */
  private void openStoreOfVersion1() {
    int blockSize = fixture.getProcess().getFileSystem().getBlockSize();
    int runBytes = Math.ceilDiv(ENTRIES_PER_RUN * ENTRY_BYTES, blockSize) * blockSize;
    ByteBuffer segment =
        ByteBuffer.allocate(2 * runBytes)
            .put(TestEntry.encodeAll(ENTRIES.subList(0, ENTRIES_PER_RUN)))
            .position(runBytes)
            .put(TestEntry.encodeAll(ENTRIES.subList(ENTRIES_PER_RUN, UNTAGGED_ENTRY_COUNT)));
    int count = UNTAGGED_ENTRY_COUNT;
    var segmentImage =
        new ManifestV1.SegmentImageV1(
            UNTAGGED_FILE_ID,
            new SegmentSummaryV1(1, count, 0, count, count, (long) count * ENTRY_BYTES));
    var logImage =
        new ManifestV1.LogImageV1(
            SHARD,
            1,
            0,
            List.of(new EpochStart(1, 1, 0)),
            List.of(segmentImage),
            count,
            count,
            0,
            0,
            false);
    byte[] copy =
        FileEnvelope.wrap(
            RecordCodec.of(ManifestV1.class)
                .encode(
                    new ManifestV1(
                        new WalCursor(7, 0, 1), Manifest.NO_WAL, false, List.of(logImage))));
    setVersion(ByteBuffer.wrap(copy), 1);
    byte[] manifest = ByteBuffer.allocate(2 * copy.length).put(copy).put(copy).array();
    fixture.losePower();
    replaceFiles(Map.of(DataPaths.MANIFEST, manifest, UNTAGGED_PATH, segment.array()));
    restartStore();
  }

  /** Changes the version of {@code bytes}, which begin with their checksum and version. */
  private static void setVersion(ByteBuffer bytes, int version) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.putInt(Integer.BYTES, version).position(Integer.BYTES));
    bytes.putInt(0, (int) checksum.getValue());
  }

  /** Returns all files of the disk. */
  private Map<String, byte[]> replaceFiles(Map<String, byte[]> contentsByPath) {
    SimulatedDisk.Image image = disk.copyImage();
    Map<String, byte[]> files = new TreeMap<>(image.files());
    files.putAll(contentsByPath);
    disk.restoreImage(new SimulatedDisk.Image(files, image.directories()));
    return disk.copyImage().files();
  }

  private void restartStore() {
    fixture.losePower();
    log = fixture.start(StorageConfig.SMALL).openLog(SHARD);
  }

  /** Also asserts that all other entries are read unchanged. */
  private List<Long> listDamagedIndexes() {
    List<Long> damagedIndexes = new ArrayList<>();
    for (TestEntry expected : ENTRIES.subList(0, (int) log.getLastIndex())) {
      ReadResult result =
          fixture.awaitResult(
              done -> log.readByIndex(expected.index(), 0, IoClass.REDELIVERY, adaptRead(done)));
      if (result instanceof Damaged) {
        damagedIndexes.add(expected.index());
      } else {
        assertThat(result).isEqualTo(new Entries(TestEntry.encodeAll(List.of(expected))));
      }
    }
    return damagedIndexes;
  }
}
