package io.onelog.storage;

import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.time.AppendTime;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntryTest {
  @Test
  void shouldReadBackEveryFieldWithoutConsumingTheInputs() {
    ByteBuffer state = UTF_8.encode("state");
    ByteBuffer records = UTF_8.encode("records");
    AppendTime appendTime = new AppendTime(1300, 700, true);
    ByteBuffer target = ByteBuffer.allocateDirect(100).position(7);

    new Entry().encode(target, EntryType.LOG_START, 3, 9, 40, 2, 1234, appendTime, state, records);

    Entry entry = new Entry().wrap(target, 7);
    assertThat(target.position()).isEqualTo(7 + Entry.computeLength(5, 7));
    assertThat(Entry.isValid(target, 7)).isTrue();
    assertThat(entry.getType()).isEqualTo(EntryType.LOG_START);
    assertThat(entry.getEpoch()).isEqualTo(3);
    assertThat(entry.getIndex()).isEqualTo(9);
    assertThat(entry.getBaseOffset()).isEqualTo(40);
    assertThat(entry.getEndOffset()).isEqualTo(42);
    assertThat(entry.getMaxTimestamp()).isEqualTo(1234);
    assertThat(entry.getAppendTime()).isEqualTo(appendTime);
    assertThat(entry.sliceState()).isEqualTo(state);
    assertThat(entry.sliceRecords()).isEqualTo(records);
  }

  @Test
  void shouldReadAnEntryOfVersion1() {
    ByteBuffer bytes = ByteBuffer.allocate(60).putInt(60).putInt(0).put((byte) 1).put((byte) 1);
    bytes.putShort((short) 0).putInt(3).putLong(9).putLong(40).putLong(1234).putInt(2).putInt(5);
    bytes.put("staterecords".getBytes(UTF_8));
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.array(), 8, 52);
    bytes.putInt(4, (int) checksum.getValue());

    Entry entry = new Entry().wrap(bytes, 0);

    assertThat(Entry.isValid(bytes, 0)).isTrue();
    assertThat(entry.getIndex()).isEqualTo(9);
    assertThat(entry.getAppendTime()).isEqualTo(new AppendTime(1234, 1234, false));
    assertThat(entry.getMaxElapsedMillis()).isEqualTo(1234);
    assertThat(entry.sliceState()).isEqualTo(UTF_8.encode("state"));
    assertThat(entry.sliceRecords()).isEqualTo(UTF_8.encode("records"));
  }

  @ParameterizedTest
  @CsvSource({"100, 700", "1300, 700", "1350, 750", "-1, -1"})
  void shouldCountRetentionFromTheLaterOfAppendAndTimestamp(
      long maxTimestamp, long expectedMillis) {
    assertThat(encodeEntry(maxTimestamp).getMaxElapsedMillis()).isEqualTo(expectedMillis);
  }

  @Test
  void shouldCountRetentionRegardlessOfProducerClock() {
    long expectedMillis = encodeEntry(1300).getMaxElapsedMillis();
    long actualMillis = encodeEntry(1350).getMaxElapsedMillis();

    expectFailure(
        "future-timestamp-delays-retention",
        () -> assertThat(actualMillis).isEqualTo(expectedMillis));
  }

  @Test
  void shouldRejectEveryFlippedBitAndEveryTruncation() {
    byte[] bytes = new TestEntry(1, 1, 0, 1, 5, 40).encode().getBuffer().array();
    for (int bit = 0; bit < bytes.length * Byte.SIZE; bit++) {
      byte[] damaged = bytes.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertThat(Entry.isValid(ByteBuffer.wrap(damaged), 0)).as("bit %d", bit).isFalse();
    }
    for (int length = 0; length < bytes.length; length++) {
      assertThat(Entry.isValid(ByteBuffer.wrap(bytes, 0, length), 0)).isFalse();
    }
  }

  @Property(seed = "1", tries = 200)
  void shouldRejectArbitraryBytes(@ForAll byte[] bytes) {
    assertThat(Entry.isValid(ByteBuffer.wrap(bytes), 0)).isFalse();
  }

  /** Returns an entry that was appended at timestamp 1300 and elapsed time 700. */
  private static Entry encodeEntry(long maxTimestamp) {
    return new Entry()
        .encode(
            ByteBuffer.allocate(Entry.HEADER_BYTES),
            EntryType.DATA,
            1,
            1,
            0,
            1,
            maxTimestamp,
            new AppendTime(1300, 700, false),
            Entry.NO_BYTES,
            Entry.NO_BYTES);
  }
}
