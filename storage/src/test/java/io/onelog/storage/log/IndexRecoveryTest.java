package io.onelog.storage.log;

import static io.onelog.storage.TestCallbacks.adaptRead;
import static io.onelog.storage.TestCallbacks.adaptWrite;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.core.disk.DiskFile;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import io.onelog.storage.ShardLog;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.TestCallbacks.Damaged;
import io.onelog.storage.TestCallbacks.Entries;
import io.onelog.storage.TestCallbacks.ReadResult;
import io.onelog.storage.TestEntry;
import io.onelog.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Damage in a segment file of many padded runs that has no index file. */
class IndexRecoveryTest {
  private static final ShardId SHARD = new ShardId(1, 0);
  private static final int RUN_COUNT = 12;

  private record StoredEntry(long index, int position, ByteBuffer bytes) {}

  private final StoreFixture fixture = new StoreFixture(1, _ -> {});
  private final SimulatedDisk disk = fixture.getDisk();
  private final List<StoredEntry> storedEntries = new ArrayList<>();
  private ShardLog log;
  private String path;

  static LongStream listSeeds() {
    return LongStream.range(0, 200);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldRecoverEveryIntactEntry(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    writeUnindexedSegment(random);
    ByteBuffer original = ByteBuffer.wrap(disk.copyImage().files().get(path).clone());
    for (int count = random.nextInt(1, 8); count > 0; count--) {
      damageSegment(random);
    }
    ByteBuffer contents = ByteBuffer.wrap(disk.copyImage().files().get(path));
    List<Long> expectedIndexes =
        storedEntries.stream()
            .filter(
                entry ->
                    original
                        .slice(entry.position, entry.bytes.limit())
                        .equals(contents.slice(entry.position, entry.bytes.limit())))
            .map(StoredEntry::index)
            .toList();

    List<Long> exportedIndexes = new ArrayList<>();
    fixture.losePower();
    OfflineStore.load(fixture.startProcess().getFileSystem(), 0)
        .scanLog(SHARD, 0, entry -> exportedIndexes.add(entry.getIndex()));

    restartStore();

    assertThat(listReadableIndexes()).isEqualTo(expectedIndexes);
    assertThat(exportedIndexes).isEqualTo(expectedIndexes);
  }

  @Test
  void shouldRecoverEntriesWhileDiskIsFull() {
    writeUnindexedSegment(new SplittableRandom(1));
    disk.flipBit(path, 0);

    disk.setCapacityBytes(disk.getUsedBytes());

    assertThat(listReadableIndexes()).hasSize(storedEntries.size() - 1);
  }

  private void writeUnindexedSegment(SplittableRandom random) {
    restartStore();
    log.setSegmentBytes(1 << 20);
    int position = 0;
    for (int run = 0; run < RUN_COUNT; run++) {
      int entryCount = random.nextInt(1, 8);
      int payloadBytes = random.nextInt(8, 1500);
      int entryBytes = Entry.HEADER_BYTES + payloadBytes;
      ByteBuffer entries =
          TestEntry.encodeAll(
              TestEntry.createSequence(
                  1, log.getLastIndex() + 1, log.getEndOffset(), entryCount, payloadBytes));
      for (int at = 0; at < entries.limit(); at += entryBytes) {
        storedEntries.add(
            new StoredEntry(
                storedEntries.size() + 1, position + at, entries.slice(at, entryBytes)));
      }
      log.appendBulk(entries.duplicate(), adaptWrite(_ -> {}));
      fixture.runUntilIdle();
      path = fixture.listFiles(".segment").getFirst();
      position = disk.getFileSize(path);
    }
    restartStore();
    assertThat(fixture.listFiles(".segment")).hasSize(1);
    fixture.listFiles(".index").forEach(fixture::deleteFile);
  }

  /** Inverts a bit, or fills a sector with zeros or random bytes. */
  private void damageSegment(SplittableRandom random) throws IOException {
    int position = random.nextInt(disk.getFileSize(path));
    if (random.nextBoolean()) {
      disk.flipBit(path, 8L * position + random.nextInt(8));
      return;
    }
    byte[] sector = new byte[SimulatedDisk.SECTOR_BYTES];
    if (random.nextBoolean()) {
      random.nextBytes(sector);
    }
    try (DiskFile file = fixture.getProcess().getFileSystem().open(path, false)) {
      file.write(ByteBuffer.wrap(sector), position - position % sector.length);
      file.sync();
    }
  }

  private void restartStore() {
    fixture.losePower();
    log = fixture.start(StorageConfig.SMALL).openLog(SHARD);
  }

  /** Also asserts that the entries are read unchanged. */
  private List<Long> listReadableIndexes() {
    List<Long> indexes = new ArrayList<>();
    for (StoredEntry entry : storedEntries) {
      ReadResult result =
          fixture.awaitResult(
              done -> log.readByIndex(entry.index, 0, IoClass.REDELIVERY, adaptRead(done)));
      if (!(result instanceof Damaged)) {
        assertThat(result).isEqualTo(new Entries(entry.bytes));
        indexes.add(entry.index);
      }
    }
    return indexes;
  }
}
