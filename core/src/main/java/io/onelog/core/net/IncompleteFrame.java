package io.onelog.core.net;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The progress of a frame that arrives in several reads. A memory budget that always closed the
 * largest such frames would let none finish while clients resend them.
 *
 * @param startNanos when its first bytes arrived
 * @param lastGrowthNanos when its latest bytes arrived
 */
public record IncompleteFrame(long startNanos, long lastGrowthNanos, int receivedBytes) {
  public static final long NOT_GROWING = Long.MAX_VALUE;

  private static final long STALL_TIMEOUT_NANOS = 5_000_000_000L;

  /**
   * Returns the progress after {@link ConnectionHandler#onData} has left {@code remainingBytes}, or
   * null if that is 0. {@code previous} is null if the call has consumed a frame.
   */
  public static @Nullable IncompleteFrame recordProgress(
      @Nullable IncompleteFrame previous, int remainingBytes, long nowNanos) {
    if (remainingBytes == 0) {
      return null;
    } else if (previous == null) {
      return new IncompleteFrame(nowNanos, nowNanos, remainingBytes);
    }
    return remainingBytes == previous.receivedBytes
        ? previous
        : new IncompleteFrame(previous.startNanos, nowNanos, remainingBytes);
  }

  /**
   * Moves the owners of the oldest growing frames towards the front of {@code candidates}, which
   * the caller closes from the end until {@code targetBytes} remain. It moves those that fit into
   * half of {@code maxBytes}, and at least one, but none that would be closed even then. They stay
   * behind the first candidates that fit into an eighth of {@code maxBytes}, because closing those
   * frees little.
   */
  public static <T> void prioritizeOldest(
      List<T> candidates,
      ToLongFunction<T> getGrowingSinceNanos,
      ToLongFunction<T> getSizeBytes,
      long maxBytes,
      long targetBytes) {
    int headCount = 0;
    long headBytes = 0;
    for (T candidate : candidates) {
      long sizeBytes = getSizeBytes.applyAsLong(candidate);
      if (headBytes + sizeBytes > maxBytes / 8) {
        break;
      }
      headBytes += sizeBytes;
      headCount++;
    }
    List<T> tail = candidates.subList(headCount, candidates.size());
    long maxFrameBytes = targetBytes - headBytes;
    List<T> growing =
        tail.stream()
            .filter(candidate -> getSizeBytes.applyAsLong(candidate) <= maxFrameBytes)
            .filter(candidate -> getGrowingSinceNanos.applyAsLong(candidate) != NOT_GROWING)
            .sorted(Comparator.comparingLong(getGrowingSinceNanos))
            .toList();
    Set<T> prioritized = new LinkedHashSet<>();
    long totalBytes = 0;
    for (T candidate : growing) {
      totalBytes += getSizeBytes.applyAsLong(candidate);
      if (totalBytes <= maxBytes / 2 || prioritized.isEmpty()) {
        prioritized.add(candidate);
      }
    }
    tail.removeAll(prioritized);
    tail.addAll(0, prioritized);
  }

  /**
   * Returns the start of {@code frame}, or {@link #NOT_GROWING} if it is null, or has been idle for
   * longer than it had grown or than the stall timeout.
   */
  public static long getGrowingSinceNanos(@Nullable IncompleteFrame frame, long nowNanos) {
    return frame != null
            && nowNanos - frame.lastGrowthNanos
                < Math.min(frame.lastGrowthNanos - frame.startNanos, STALL_TIMEOUT_NANOS)
        ? frame.startNanos
        : NOT_GROWING;
  }
}
