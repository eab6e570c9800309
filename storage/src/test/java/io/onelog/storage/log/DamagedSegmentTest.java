package io.onelog.storage.log;

import static io.onelog.storage.TestCallbacks.adaptRead;
import static io.onelog.storage.TestCallbacks.adaptWrite;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.core.disk.DiskFile;
import io.onelog.core.time.AppendTime;
import io.onelog.storage.Entry;
import io.onelog.storage.EntryType;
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
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage in a segment file of about 100 entries, most of which its index file may lack. */
class DamagedSegmentTest {
  private static final ShardId SHARD = new ShardId(1, 0);
  private static final int ENTRY_BYTES = 400;
  private static final int PAYLOAD_BYTES = ENTRY_BYTES - Entry.HEADER_BYTES;
  private static final int ENTRY_COUNT = 100;
  private static final int EMBEDDED_BYTES = Entry.HEADER_BYTES + 8;
  private static final int BATCH_HEADER_BYTES = 61;

  private final StoreFixture fixture = new StoreFixture(1, _ -> {});
  private final SimulatedDisk disk = fixture.getDisk();
  private final ByteBuffer entries =
      TestEntry.encodeAll(TestEntry.createSequence(1, 1, 0, ENTRY_COUNT, PAYLOAD_BYTES));
  private ShardLog log;
  private String path;

  @ParameterizedTest
  @ValueSource(longs = {1, 50, ENTRY_COUNT - 1, ENTRY_COUNT})
  void shouldLoseOnlyEntryWithInvertedBit(long index) {
    writeUnindexedSegment();

    for (int bit = 0; bit < 8 * (Entry.HEADER_BYTES + 1); bit++) {
      disk.flipBit(path, 8 * getPosition(index) + bit);
      restartStore();
      verifyUnindexedDamage(List.of(index));
      disk.flipBit(path, 8 * getPosition(index) + bit);
    }
  }

  @Test
  void shouldKeepEntriesBetweenDamagedHeaders() {
    writeUnindexedSegment();
    List<Long> expectedIndexes = List.of(10L, 11L, 13L, 60L);

    expectedIndexes.forEach(index -> disk.flipBit(path, 8 * getPosition(index)));

    verifyUnindexedDamage(expectedIndexes);
  }

  @Test
  void shouldSkipBadSectorOnlyWhileItIsUnreadable() {
    writeUnindexedSegment();

    disk.failReads((name, position) -> name.equals(path) && position == 4096);
    verifyUnindexedDamage(List.of(11L, 12L));

    disk.failReads((_, _) -> false);
    readEntries(11, 0);
    assertThat(listDamagedIndexes()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {49, 50, 51, 52, 1000})
  void shouldNotServeEntryFromPayloadOfDamagedEntry(long embeddedIndex) {
    Entry embedded = new TestEntry(1, embeddedIndex, embeddedIndex - 1, 1, 0, 8).encode();
    ByteBuffer payload = ByteBuffer.allocate(PAYLOAD_BYTES);
    embedded.copyTo(payload.position(PAYLOAD_BYTES - embedded.getLength()));
    ByteBuffer target = entries.duplicate().position((int) getPosition(50));
    new Entry()
        .encode(
            target,
            EntryType.DATA,
            1,
            50,
            49,
            1,
            0,
            AppendTime.fromTimestamp(0),
            ByteBuffer.allocate(0),
            payload.flip());
    writeUnindexedSegment();

    for (int at = 0; at <= Entry.HEADER_BYTES; at++) {
      disk.flipBit(path, 8 * (getPosition(50) + at));
      restartStore();
      verifyUnindexedDamage(List.of(50L));
      disk.flipBit(path, 8 * (getPosition(50) + at));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 49})
  void shouldNotServeEntryFromPayloadAfterConsecutiveDamagedHeaders(long firstIndex)
      throws IOException {
    long carrierIndex = firstIndex + 1;
    embedEntry(carrierIndex, carrierIndex, getPosition(carrierIndex + 1) - EMBEDDED_BYTES);
    writeUnindexedSegment();

    writeZeros(getPosition(firstIndex), ENTRY_BYTES + Entry.HEADER_BYTES);

    assertThat(listDamagedIndexes()).containsExactly(firstIndex, carrierIndex);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 49})
  void shouldNotRecoverEntryFromIntactRecordBatch(long firstIndex) throws IOException {
    long carrierIndex = firstIndex + 1;
    embedEntry(carrierIndex, carrierIndex, getPosition(carrierIndex + 1) - EMBEDDED_BYTES);
    writeUnindexedSegment();

    writeZeros(getPosition(firstIndex), ENTRY_BYTES + Entry.HEADER_BYTES);

    verifyUnindexedDamage(List.of(firstIndex, carrierIndex));
  }

  @ParameterizedTest
  @ValueSource(longs = {48, 49, 51, 52, ENTRY_COUNT, 1000})
  void shouldNotRecoverEntryThatContradictsIndexOrder(long embeddedIndex) throws IOException {
    embedEntry(50, embeddedIndex, getPosition(51) - EMBEDDED_BYTES);
    writeUnindexedSegment();

    writeZeros(getPosition(49), ENTRY_BYTES + Entry.HEADER_BYTES + BATCH_HEADER_BYTES);

    verifyUnindexedDamage(List.of(49L, 50L));
  }

  @Test
  void shouldNotRecoverEntryWithIndexOfDestroyedHeader() throws IOException {
    embedEntry(50, 50, getPosition(51) - EMBEDDED_BYTES);
    writeUnindexedSegment();
    writeZeros(getPosition(49), ENTRY_BYTES + Entry.HEADER_BYTES + BATCH_HEADER_BYTES);
    verifyUnindexedDamage(List.of(49L, 50L));
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "other epoch, 2, 11, 0",
    "offsets overlap the previous entries, 1, 9, 0",
    "offsets overlap the next entries, 1, 13, 0",
    "offsets exceed the segment, 1, 1000, 0",
    "timestamp exceeds the segment, 1, 11, 101"
  })
  void shouldNotRecoverMisdirectedBlock(
      String description, int epoch, long baseOffset, long timestamp) throws IOException {
    writeUnindexedSegment();

    writeMisdirectedBlock(epoch, baseOffset, timestamp);

    verifyUnindexedDamage(LongStream.rangeClosed(11, 21).boxed().toList());
  }

  @Test
  void shouldNotRecoverMisdirectedBlockWithConsistentHeaders() throws IOException {
    writeUnindexedSegment();
    writeMisdirectedBlock(1, 11, 0);
    verifyUnindexedDamage(LongStream.rangeClosed(11, 21).boxed().toList());
  }

  @Test
  void shouldRecoverEntriesThatContinueMisdirectedOnes() throws IOException {
    writeUnindexedSegment();

    writeMisdirectedBlock(2, 11, 0);
    writeBytes(getPosition(21), entries.slice((int) getPosition(21), ENTRY_BYTES));

    verifyUnindexedDamage(LongStream.rangeClosed(11, 21).boxed().toList());
  }

  @Test
  void shouldNotRecoverPageThatContradictsPrecedingHeader() throws IOException {
    embedEntry(11, 1000, getPosition(12) - EMBEDDED_BYTES);
    embedEntry(21, 1000, getPosition(22) - EMBEDDED_BYTES);
    writeUnindexedSegment();

    writeMisdirectedBlock(1, 12, 0);
    writeBytes(
        getPosition(21),
        entries.slice((int) getPosition(21), Entry.HEADER_BYTES + BATCH_HEADER_BYTES));

    verifyUnindexedDamage(LongStream.rangeClosed(11, 21).boxed().toList());
  }

  @Test
  void shouldNotServeEntryWithDiscontinuousOffset() throws IOException {
    writeUnindexedSegment();

    writeBytes(
        getPosition(50),
        TestEntry.encodeAll(TestEntry.createSequence(1, 50, 60, 1, PAYLOAD_BYTES)));

    verifyUnindexedDamage(List.of(50L));
  }

  @Test
  void shouldKeepRecoveredEntriesAfterPowerLoss() throws IOException {
    writeUnindexedSegment();
    writeZeros(0, 3 * ENTRY_BYTES);

    restartStore();

    assertThat(listDamagedIndexes()).containsExactly(1L, 2L, 3L);
  }

  /** Entry 11 starts at 4000, so a run could start at the block boundary in its payload. */
  @Test
  void shouldNotTakeDamagedEntryForPadding() throws IOException {
    embedEntry(11, 11, 4096);
    writeUnindexedSegment();

    writeZeros(getPosition(11), Entry.HEADER_BYTES);

    assertThat(listDamagedIndexes()).containsExactly(11L);
  }

  @Test
  void shouldNotTakeZeroedEntryForPadding() throws IOException {
    embedEntry(11, 11, 4096);
    writeUnindexedSegment();

    writeZeros(getPosition(11), 4096 - (int) getPosition(11));
    verifyUnindexedDamage(List.of(11L));
  }

  @Test
  void shouldNotServeMisdirectedEntryInIndexedSpan() throws IOException {
    writeIndexedSegment(ENTRY_COUNT);

    writeMisdirectedBlock(1, 11, 0);

    assertThat(listDamagedIndexes()).isEqualTo(LongStream.rangeClosed(11, 21).boxed().toList());
  }

  @Test
  void shouldNotServeBlockOfAnotherShardWithSameKeyAndPosition() throws IOException {
    writeSegment();
    fixture.losePower();
    fixture
        .start(StorageConfig.SMALL)
        .openLog(new ShardId(1, 1))
        .appendBulk(entries.duplicate(), adaptWrite(_ -> {}));
    fixture.runUntilIdle();
    restartStore();
    byte[] otherFile = disk.copyImage().files().get(fixture.listFiles(".segment").getLast());

    writeBytes(0, ByteBuffer.wrap(otherFile, 0, 10 * ENTRY_BYTES));

    assertThat(listDamagedIndexes()).isEqualTo(LongStream.rangeClosed(1, 10).boxed().toList());
  }

  /** The file stays open, and has only 4 spans. */
  @Test
  void shouldIndexEveryRun() throws IOException {
    writeIndexedSegment(10);

    writeZeros(0, Entry.HEADER_BYTES);

    assertThat(readEntries(1, 0)).isEqualTo(new Damaged(1, 1));
    assertThat(disk.getFileSize(fixture.listFiles(".index").getFirst())).isEqualTo(4 * 56);
    assertThat(readEntries(4, 0))
        .isEqualTo(new Entries(entries.slice(3 * ENTRY_BYTES, ENTRY_BYTES)));
  }

  /** A span has 3 entries, and its index record 56 bytes. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 49, 50, 51})
  void shouldContinueAtIndexRecordAfterDamagedOne(long index) throws IOException {
    embedEntry(index, index + 1, getPosition(index + 1) - EMBEDDED_BYTES);
    writeIndexedSegment(ENTRY_COUNT);
    long span = (index - 1) / 3;

    disk.flipBit(fixture.listFiles(".index").getFirst(), 8 * 56 * span);
    writeZeros(getPosition(index), Entry.HEADER_BYTES);

    assertThat(listDamagedIndexes()).containsExactly(index);
  }

  @Test
  void shouldExtendGapOverSpanThatStartsWithDamage() throws IOException {
    writeIndexedSegment(ENTRY_COUNT);

    disk.flipBit(fixture.listFiles(".index").getFirst(), 8 * 56);
    writeZeros(getPosition(6), 2 * ENTRY_BYTES);

    assertThat(listDamagedIndexes()).containsExactly(6L, 7L);
  }

  @Test
  void shouldReportTruncatedSpansAsOneRange() throws IOException {
    writeSegment();
    try (DiskFile file = fixture.getProcess().getFileSystem().open(path, false)) {
      file.truncate(4096);
    }

    assertThat(readEntries(11, Integer.MAX_VALUE))
        .isInstanceOfSatisfying(
            Damaged.class, damage -> assertThat(damage.lastIndex()).isGreaterThan(30));
  }

  /** No wrong entry is served, and only {@code expectedIndexes} are damaged. */
  private void verifyUnindexedDamage(List<Long> expectedIndexes) {
    fixture.listFiles(".index").forEach(fixture::deleteFile);

    assertThat(listDamagedIndexes()).isEqualTo(expectedIndexes);
  }

  /** Gives entry {@code carrierIndex} a payload with an entry at {@code filePosition}. */
  private void embedEntry(long carrierIndex, long embeddedIndex, long filePosition) {
    int start = (int) getPosition(carrierIndex);
    ByteBuffer payload = ByteBuffer.allocate(PAYLOAD_BYTES);
    Arrays.fill(payload.array(), (byte) 'x');
    new TestEntry(1, embeddedIndex, embeddedIndex - 1, 1, 0, EMBEDDED_BYTES - Entry.HEADER_BYTES)
        .encode()
        .copyTo(payload.duplicate().position((int) filePosition - start - Entry.HEADER_BYTES));
    if (filePosition - start >= Entry.HEADER_BYTES + BATCH_HEADER_BYTES) {
      encodeBatchHeader(payload);
    }
    ByteBuffer target = entries.duplicate().position(start);
    ByteBuffer state = ByteBuffer.allocate(0);
    new Entry()
        .encode(
            target,
            EntryType.DATA,
            1,
            carrierIndex,
            carrierIndex - 1,
            1,
            0,
            AppendTime.fromTimestamp(0),
            state,
            payload);
  }

  /** Sets the base offset, length, magic, attributes and checksum of a Kafka v2 record batch. */
  private static void encodeBatchHeader(ByteBuffer batch) {
    batch.putLong(0, 0).putInt(8, batch.limit() - 12).put(16, (byte) 2).putShort(21, (short) 0);
    CRC32C checksum = new CRC32C();
    checksum.update(batch.duplicate().position(21));
    batch.putInt(17, (int) checksum.getValue());
  }

  /** Replaces the second block with one that holds entries 12 to 20 of another shard. */
  private void writeMisdirectedBlock(int epoch, long baseOffset, long timestamp)
      throws IOException {
    ByteBuffer block = ByteBuffer.allocate(4096).position((int) getPosition(12) - 4096);
    for (int i = 0; i < 9; i++) {
      new TestEntry(epoch, 12 + i, baseOffset + i, 1, timestamp, PAYLOAD_BYTES)
          .encode()
          .copyTo(block);
    }
    writeBytes(4096, block.clear());
  }

  private void writeZeros(long position, int length) throws IOException {
    writeBytes(position, ByteBuffer.allocate(length));
  }

  private void writeBytes(long position, ByteBuffer bytes) throws IOException {
    try (DiskFile file = fixture.getProcess().getFileSystem().open(path, false)) {
      file.write(bytes, position);
      file.sync();
    }
  }

  private void writeIndexedSegment(int entryCount) {
    restartStore();
    log.setSegmentBytes(1 << 20);
    log.appendBulk(entries.slice(0, entryCount * ENTRY_BYTES), adaptWrite(_ -> {}));
    fixture.runUntilIdle();
    // A power loss could discard the index file.
    fixture.getProcess().crash();
    log = fixture.start(StorageConfig.SMALL).openLog(SHARD);
    path = fixture.listFiles(".segment").getFirst();
  }

  private void writeUnindexedSegment() {
    writeSegment();
    fixture.listFiles(".index").forEach(fixture::deleteFile);
  }

  private void writeSegment() {
    restartStore();
    log.setSegmentBytes(1 << 20);
    log.appendBulk(entries.duplicate(), adaptWrite(_ -> {}));
    fixture.runUntilIdle();
    restartStore();
    assertThat(fixture.listFiles(".segment")).hasSize(1);
    path = fixture.listFiles(".segment").getFirst();
  }

  private void restartStore() {
    fixture.losePower();
    log = fixture.start(StorageConfig.SMALL).openLog(SHARD);
  }

  /** Also asserts that all other entries are read unchanged. */
  private List<Long> listDamagedIndexes() {
    List<Long> damagedIndexes = new ArrayList<>();
    for (long index = 1; index <= ENTRY_COUNT; index++) {
      ReadResult result = readEntries(index, 0);
      if (result instanceof Damaged) {
        damagedIndexes.add(index);
      } else {
        assertThat(result)
            .isEqualTo(new Entries(entries.slice((int) getPosition(index), ENTRY_BYTES)));
      }
    }
    return damagedIndexes;
  }

  private ReadResult readEntries(long index, int maxBytes) {
    return fixture.awaitResult(
        done -> log.readByIndex(index, maxBytes, IoClass.REDELIVERY, adaptRead(done)));
  }

  private static long getPosition(long index) {
    return (index - 1) * ENTRY_BYTES;
  }
}
