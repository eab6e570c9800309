package io.onelog.tiering.keys;

import io.onelog.replication.remote.RecordBounds;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The committed records that one index file covers. The file's name states all components.
 *
 * @param lastEpoch the leader epoch of the last record
 */
record IndexedRange(
    long baseOffset, long endOffset, int lastEpoch, long maxTimestamp, RecordBounds bounds) {
  private static final Pattern FILE_NAME = Pattern.compile("[0-9a-f]{16}(-[0-9a-f]{16}){5}");

  /** Returns null unless {@link #formatFileName} can give {@code fileName}. */
  static @Nullable IndexedRange parseFileName(String fileName) {
    if (!FILE_NAME.matcher(fileName).matches()) {
      return null;
    }
    long[] fields =
        Arrays.stream(fileName.split("-")).mapToLong(HexFormat::fromHexDigitsToLong).toArray();
    return new IndexedRange(
        fields[0],
        fields[1],
        (int) fields[2],
        fields[3],
        new RecordBounds(fields[4], (int) fields[5]));
  }

  String formatFileName() {
    return LongStream.of(
            baseOffset,
            endOffset,
            lastEpoch,
            maxTimestamp,
            bounds.minTimestamp(),
            bounds.keyModulus())
        .mapToObj(HexFormat.of()::toHexDigits)
        .collect(Collectors.joining("-"));
  }
}
