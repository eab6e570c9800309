package io.onelog.bench.workload;

import java.util.List;
import java.util.stream.IntStream;

/** The device indexes from {@code start}, inclusive, to {@code end}, exclusive. */
public record DeviceRange(int start, int end) {
  public static final DeviceRange EMPTY = new DeviceRange(0, 0);

  public int getSize() {
    return end - start;
  }

  /** Returns {@code partCount} adjacent ranges whose sizes differ by at most one. */
  public List<DeviceRange> split(int partCount) {
    return IntStream.range(0, partCount)
        .mapToObj(
            part -> new DeviceRange(getBoundary(part, partCount), getBoundary(part + 1, partCount)))
        .toList();
  }

  private int getBoundary(int part, int partCount) {
    return start + (int) ((long) getSize() * part / partCount);
  }
}
