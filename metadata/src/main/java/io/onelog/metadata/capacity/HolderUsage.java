package io.onelog.metadata.capacity;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentMap;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of one replica's state by their holder, such as a user. A {@link StateBudget.Account}
 * includes them in the totals of its pool. Confined to the replica's loop.
 */
public final class HolderUsage {
  private final Map<String, Long> bytesByHolder = new HashMap<>();
  private @Nullable ConcurrentMap<String, Long> poolBytesByHolder;

  public void addBytes(String holder, long deltaBytes) {
    mergeBytes(bytesByHolder, holder, deltaBytes);
    mergeBytes(poolBytesByHolder, holder, deltaBytes);
  }

  /** Moves the bytes to the totals of another pool, or with null only removes them. */
  void moveToPool(@Nullable ConcurrentMap<String, Long> newPoolBytesByHolder) {
    bytesByHolder.forEach(
        (holder, bytes) -> {
          mergeBytes(newPoolBytesByHolder, holder, bytes);
          mergeBytes(poolBytesByHolder, holder, -bytes);
        });
    poolBytesByHolder = newPoolBytesByHolder;
  }

  private static void mergeBytes(@Nullable Map<String, Long> totals, String holder, long delta) {
    if (totals != null && delta != 0) {
      totals.merge(holder, delta, (sum, added) -> sum + added == 0 ? null : sum + added);
    }
  }
}
