package io.onelog.stream.compaction;

import io.onelog.stream.record.RecordReader;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The last offset of each key in a range of the log. Keys are compared whole, never by hash alone.
 */
final class KeyOffsets {
  private static final int BYTES_PER_ENTRY = 128;

  private final Map<@Nullable ByteBuffer, Long> offsetsByKey = new HashMap<>();
  private long sizeBytes;

  long getSizeBytes() {
    return sizeBytes;
  }

  void putRecord(RecordReader record) {
    if (offsetsByKey.put(copyKey(record), record.getOffset()) == null) {
      sizeBytes += BYTES_PER_ENTRY + Math.max(0, record.getKey().getLength());
    }
  }

  boolean isSuperseded(RecordReader record) {
    return offsetsByKey.getOrDefault(copyKey(record), -1L) > record.getOffset();
  }

  private static @Nullable ByteBuffer copyKey(RecordReader record) {
    return record.getKey().isNull() ? null : ByteBuffer.wrap(record.getKey().toByteArray());
  }
}
