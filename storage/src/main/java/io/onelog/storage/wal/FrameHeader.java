package io.onelog.storage.wal;

import io.onelog.storage.UnsupportedFormatException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The header of a frame: a sequence of records that is written once, starts on a block boundary,
 * shares no block with another frame, and does not wrap around the end of the file.
 *
 * <pre>
 *  0  int32  CRC32C of the rest of the header
 *  4  int32  format version
 *  8  int64  id of the write-ahead log
 * 16  int64  position of this frame
 * 24  int64  end of the previous frame: the same, unless the rest of a lap was skipped
 * 32  int64  position up to which the log was durable when this frame was written
 * 40  int32  generation of the writer
 * 44  int32  length of the frame, with this header and without the padding to a block boundary
 * 48  int32  CRC32C of the records
 * 52         records, laid out by WalBuffer
 * </pre>
 */
record FrameHeader(
    long walId, long position, long previousEnd, long durablePosition, int generation, int length) {
  static final int BYTES = 52;

  private static final int FORMAT_VERSION = 1;
  private static final int VERSION_AT = 4;
  private static final int WAL_ID_AT = 8;
  private static final int RECORDS_CHECKSUM_AT = 48;

  /** Returns the intact header of log {@code walId} at {@code ringIndex}, or null. */
  static @Nullable FrameHeader read(String path, ByteBuffer ring, int ringIndex, long walId)
      throws UnsupportedFormatException {
    if (ring.getLong(ringIndex + WAL_ID_AT) != walId
        || ring.getInt(ringIndex) != computeChecksum(ring, ringIndex, VERSION_AT, BYTES)) {
      return null;
    }
    int version = ring.getInt(ringIndex + VERSION_AT);
    if (version != FORMAT_VERSION) {
      throw new UnsupportedFormatException(path, version, FORMAT_VERSION);
    }
    ByteBuffer fields = ring.slice(ringIndex, BYTES).position(WAL_ID_AT);
    FrameHeader header =
        new FrameHeader(
            fields.getLong(),
            fields.getLong(),
            fields.getLong(),
            fields.getLong(),
            fields.getInt(),
            fields.getInt());
    return header.position % ring.capacity() == ringIndex ? header : null;
  }

  /** Writes this header in front of the frame's records, which {@code ring} already holds. */
  void write(ByteBuffer ring) {
    int ringIndex = getRingIndex(ring);
    ByteBuffer fields = ring.slice(ringIndex, BYTES).position(VERSION_AT);
    fields.putInt(FORMAT_VERSION).putLong(walId).putLong(position).putLong(previousEnd);
    fields.putLong(durablePosition).putInt(generation).putInt(length);
    fields.putInt(computeChecksum(ring, ringIndex, BYTES, length));
    fields.putInt(0, computeChecksum(ring, ringIndex, VERSION_AT, BYTES));
  }

  boolean hasIntactRecords(ByteBuffer ring) {
    int ringIndex = getRingIndex(ring);
    return ring.getInt(ringIndex + RECORDS_CHECKSUM_AT)
        == computeChecksum(ring, ringIndex, BYTES, length);
  }

  int getRingIndex(ByteBuffer ring) {
    return (int) (position % ring.capacity());
  }

  private static int computeChecksum(ByteBuffer ring, int ringIndex, int from, int to) {
    CRC32C checksum = new CRC32C();
    checksum.update(ring.slice(ringIndex + from, to - from));
    return (int) checksum.getValue();
  }
}
