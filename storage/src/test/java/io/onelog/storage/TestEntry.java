package io.onelog.storage;

import io.onelog.core.time.AppendTime;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/** An entry whose bytes follow from its fields. */
public record TestEntry(
    int epoch, long index, long baseOffset, int recordCount, long timestamp, int payloadBytes) {
  /** Returns {@code count} entries of one record each, whose timestamps equal their indexes. */
  public static List<TestEntry> createSequence(
      int epoch, long firstIndex, long baseOffset, int count, int payloadBytes) {
    return LongStream.range(0, count)
        .mapToObj(
            i ->
                new TestEntry(
                    epoch, firstIndex + i, baseOffset + i, 1, firstIndex + i, payloadBytes))
        .toList();
  }

  /** Returns {@code entries} back to back. */
  public static ByteBuffer encodeAll(List<TestEntry> entries) {
    ByteBuffer buffer =
        ByteBuffer.allocate(
            entries.stream().mapToInt(entry -> Entry.computeLength(0, entry.payloadBytes)).sum());
    entries.forEach(entry -> entry.encode().copyTo(buffer));
    return buffer.flip();
  }

  public long getEndOffset() {
    return baseOffset + recordCount;
  }

  public Entry encode() {
    byte[] payload = new byte[payloadBytes];
    new SplittableRandom(hashCode()).nextBytes(payload);
    int stateLength = payloadBytes / 4;
    return new Entry()
        .encode(
            ByteBuffer.allocate(Entry.computeLength(0, payloadBytes)),
            EntryType.DATA,
            epoch,
            index,
            baseOffset,
            recordCount,
            timestamp,
            AppendTime.fromTimestamp(timestamp),
            ByteBuffer.wrap(payload, 0, stateLength),
            ByteBuffer.wrap(payload, stateLength, payloadBytes - stateLength));
  }
}
