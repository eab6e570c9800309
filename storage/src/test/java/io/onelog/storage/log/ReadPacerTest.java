package io.onelog.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.data.Percentage.withPercentage;

import io.onelog.core.loop.NearestFirstQueue;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadPacerTest {
  private static final int READ_BYTES = 64 << 10;
  private static final long WINDOW_NANOS = 100_000_000;
  private static final double WINDOW_SECONDS = 0.1;
  private static final double DISK_BYTES_PER_SECOND = 2e9;
  private static final double NETWORK_BYTES_PER_SECOND = 100e6;

  private final ReadPacer pacer = new ReadPacer(2);
  private long nowNanos;

  @Test
  void shouldReachRateOfDiskWhileCommitsAreFast() {
    assertThat(readForWindows(20, 0, 0.1)).isCloseTo(DISK_BYTES_PER_SECOND, withPercentage(5));
  }

  @Test
  void shouldFallToMultipleOfLiveRateWhileCommitsAreSlow() {
    readForWindows(20, 0, 0.1);

    assertThat(readForWindows(40, 50e6, 3)).isCloseTo(100e6, withPercentage(5));
  }

  /** Each group reads half of the node's writes, and the scan is a day behind. */
  @Test
  void shouldLetEightLaggingGroupsCatchUpWhileCommitsAreSlow() {
    int groupCount = 8;
    double liveBytesPerSecond = 30e6;
    ReadPacer historical = new ReadPacer(ReaderPool.HISTORICAL_FLOOR_FACTOR);
    historical.adjustRate(1, (long) liveBytesPerSecond, 3);
    double readSeconds = READ_BYTES / historical.getBytesPerSecond();
    long[] lagBytes = new long[groupCount + 1];
    Arrays.fill(lagBytes, (long) (5 * liveBytesPerSecond));
    lagBytes[groupCount] = (long) (86_400 * liveBytesPerSecond);
    NearestFirstQueue<Integer> queue = new NearestFirstQueue<>();
    IntStream.rangeClosed(0, groupCount).forEach(reader -> queue.add(reader, lagBytes[reader]));
    int laggingCount = groupCount;
    int scanReadCount = 0;

    for (double seconds = 0; seconds < 3600 && laggingCount > 0; seconds += readSeconds) {
      int reader = queue.removeNext();
      scanReadCount += reader == groupCount ? 1 : 0;
      lagBytes[reader] -= READ_BYTES;
      long currentLagBytes = lagBytes[reader] + (long) (seconds * liveBytesPerSecond / 2);
      if (currentLagBytes > 0) {
        queue.add(reader, lagBytes[reader]);
      } else {
        laggingCount--;
      }
    }

    assertThat(laggingCount).isZero();
    assertThat(scanReadCount).isPositive();
  }

  @Test
  void shouldKeepMinimumRateWithoutLiveWrites() {
    assertThat(readForWindows(10, 0, 3))
        .isCloseTo(ReadPacer.MIN_BYTES_PER_SECOND, withPercentage(5));
  }

  @Test
  void shouldNotRaiseLimitThatIsUnused() {
    for (int window = 0; window < 100; window++) {
      pacer.adjustRate(WINDOW_SECONDS, 0, 0.1);
    }

    assertThat(readForWindows(1, 0, 0.1))
        .isCloseTo(ReadPacer.MIN_BYTES_PER_SECOND, withPercentage(10));
  }

  /** A consumer has one Fetch in flight, so nothing is read while its response travels. */
  @Test
  void shouldLeaveMostOfNetworkRateToReaderThatAlternatesWithTransfers() {
    assertThat(fetchForWindows(100, 0.7)).isGreaterThan(0.75 * NETWORK_BYTES_PER_SECOND);
  }

  @Test
  void shouldSlowAlternatingReaderWithinThreeSlowWindows() {
    double fastBytesPerSecond = fetchForWindows(100, 0.7);

    fetchForWindows(3, 3);

    assertThat(fetchForWindows(1, 3)).isLessThan(fastBytesPerSecond / 2);
  }

  /** Reads and transfers responses in turn, and returns the rate of the last window. */
  private double fetchForWindows(int windowCount, double latencyRatio) {
    int responseBytes = 8 << 20;
    double bytesPerSecond = 0;
    for (int window = 0; window < windowCount; window++) {
      long startNanos = nowNanos;
      long byteCount = 0;
      for (; nowNanos < startNanos + WINDOW_NANOS; byteCount += responseBytes) {
        for (int read = 0; read < responseBytes / READ_BYTES; read++) {
          nowNanos += pacer.recordRead(nowNanos, READ_BYTES).toNanos();
        }
        nowNanos += (long) (responseBytes * 1e9 / NETWORK_BYTES_PER_SECOND);
      }
      double seconds = (nowNanos - startNanos) / 1e9;
      pacer.adjustRate(seconds, 0, latencyRatio);
      bytesPerSecond = byteCount / seconds;
    }
    return bytesPerSecond;
  }

  /** Reads as fast as the pacer and the disk allow, and returns the rate of the last window. */
  private double readForWindows(int windowCount, double liveBytesPerSecond, double latencyRatio) {
    long byteCount = 0;
    for (int window = 0; window < windowCount; window++) {
      byteCount = 0;
      for (long endNanos = nowNanos + WINDOW_NANOS; nowNanos < endNanos; byteCount += READ_BYTES) {
        nowNanos += (long) (READ_BYTES * 1e9 / DISK_BYTES_PER_SECOND);
        nowNanos += pacer.recordRead(nowNanos, READ_BYTES).toNanos();
      }
      pacer.adjustRate(WINDOW_SECONDS, (long) (liveBytesPerSecond * WINDOW_SECONDS), latencyRatio);
    }
    return byteCount / WINDOW_SECONDS;
  }
}
