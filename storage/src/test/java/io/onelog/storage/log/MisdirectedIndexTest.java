package io.onelog.storage.log;

import static io.onelog.storage.TestCallbacks.adaptRead;
import static io.onelog.storage.TestCallbacks.adaptWrite;
import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import io.onelog.storage.LogStore;
import io.onelog.storage.ShardLog;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.TestCallbacks.Entries;
import io.onelog.storage.TestCallbacks.ReadResult;
import io.onelog.storage.TestEntry;
import io.onelog.testkit.SimulatedDisk;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Two shards have entries of equal sizes, so each one's index fits the other's segment file. */
class MisdirectedIndexTest {
  private static final ShardId SHARD = new ShardId(1, 0);
  private static final ShardId OTHER_SHARD = new ShardId(1, 1);
  private static final int ENTRY_COUNT = 100;
  private static final int RECORDS_PER_ENTRY = 4;

  private final StoreFixture fixture = new StoreFixture(1, _ -> {});

  @Test
  void shouldSkipNoOffsetWithIndexOfAnotherShard() {
    LogStore store = fixture.start(StorageConfig.SMALL);
    writeEntries(store.openLog(SHARD), RECORDS_PER_ENTRY);
    writeEntries(store.openLog(OTHER_SHARD), RECORDS_PER_ENTRY / 2);
    fixture.getProcess().crash();
    List<String> paths = fixture.listFiles(".index").stream().sorted().toList();
    assertThat(paths).hasSize(2);

    fixture.getDisk().copySectors(paths.getLast(), paths.getFirst());
    ShardLog log = fixture.start(StorageConfig.SMALL).openLog(SHARD);

    for (long offset = 0; offset < ENTRY_COUNT * RECORDS_PER_ENTRY; offset += RECORDS_PER_ENTRY) {
      long fromOffset = offset;
      ReadResult result =
          fixture.awaitResult(
              done -> log.readByOffset(fromOffset, 0, IoClass.HISTORICAL, adaptRead(done)));
      assertThat(result)
          .isEqualTo(
              new Entries(
                  TestEntry.encodeAll(
                      List.of(createEntry(offset / RECORDS_PER_ENTRY, RECORDS_PER_ENTRY)))));
    }
  }

  @Test
  void shouldScanSegmentWithUnusableIndexOnlyOnce() {
    writeEntries(fixture.start(StorageConfig.SMALL).openLog(SHARD), RECORDS_PER_ENTRY);
    fixture.getProcess().crash();
    int indexedSectorCount = countSectorsOfColdRead();
    Map<String, byte[]> files = new TreeMap<>(fixture.getDisk().copyImage().files());
    byte[] records =
        new byte[fixture.getDisk().getFileSize(fixture.listFiles(".index").getFirst())];
    files.put(fixture.listFiles(".index").getFirst(), records);
    fixture
        .getDisk()
        .restoreImage(new SimulatedDisk.Image(files, fixture.getDisk().copyImage().directories()));
    assertThat(countSectorsOfColdRead()).isGreaterThan(indexedSectorCount);

    int sectorCount = countSectorsOfColdRead();

    expectFailure(
        "unusable-index-scanned-repeatedly",
        () -> assertThat(sectorCount).isEqualTo(indexedSectorCount));
  }

  /** Returns the sectors of the segment that a new process reads for its first entry. */
  private int countSectorsOfColdRead() {
    Set<Long> positions = new HashSet<>();
    String indexPath = fixture.listFiles(".index").getFirst();
    String prefix = indexPath.substring(0, indexPath.lastIndexOf('.'));
    fixture
        .getDisk()
        .failReads(
            (path, position) -> {
              if (path.startsWith(prefix) && !path.equals(indexPath)) {
                positions.add(position);
              }
              return false;
            });
    ShardLog log = fixture.start(StorageConfig.SMALL).openLog(SHARD);
    ReadResult result =
        fixture.awaitResult(done -> log.readByOffset(0, 0, IoClass.HISTORICAL, adaptRead(done)));
    assertThat(result).isInstanceOf(Entries.class);
    fixture.runUntilIdle();
    fixture.getProcess().crash();
    return positions.size();
  }

  private void writeEntries(ShardLog log, int recordsPerEntry) {
    log.setSegmentBytes(1 << 20);
    List<TestEntry> entries =
        LongStream.range(0, ENTRY_COUNT)
            .mapToObj(number -> createEntry(number, recordsPerEntry))
            .toList();
    log.appendBulk(TestEntry.encodeAll(entries), adaptWrite(_ -> {}));
    fixture.runUntilIdle();
  }

  private static TestEntry createEntry(long number, int recordCount) {
    return new TestEntry(
        1, number + 1, number * recordCount, recordCount, 0, 400 - Entry.HEADER_BYTES);
  }
}
