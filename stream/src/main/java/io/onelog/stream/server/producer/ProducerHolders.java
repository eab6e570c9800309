package io.onelog.stream.server.producer;

import io.onelog.metadata.capacity.HolderLimits;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Counts a shard's producers by their holder. A holder's id is a hash of its user's name, because
 * an idle producer has only 16 unused bits. Users with the same hash are one holder.
 */
public final class ProducerHolders {
  /** The holder of anonymous producers, and of those from before cluster version 6. */
  public static final char NO_HOLDER = 0;

  private final Map<Character, Long> countsByHolderId = new HashMap<>();
  private long totalCount;

  /** The result is stored, so the hash must never change. */
  public static char computeHolderId(@Nullable String userName) {
    return userName == null
        ? NO_HOLDER
        : (char) (1 + Math.floorMod(userName.hashCode(), Character.MAX_VALUE));
  }

  void addCount(char holderId, long delta) {
    totalCount += delta;
    countsByHolderId.merge(holderId, delta, (sum, added) -> sum + added == 0 ? null : sum + added);
  }

  /**
   * Returns whether larger holders exist, and the rows of all others take at most {@code
   * allowanceBytes} after {@code holderId} has added one. One row always fits.
   */
  public boolean isWithinAllowance(char holderId, long allowanceBytes) {
    long ownCount = countsByHolderId.getOrDefault(holderId, 0L) + 1;
    long largerCount = HolderLimits.sumLargerUses(ownCount, countsByHolderId.values());
    return largerCount > 0
        && totalCount - largerCount < Math.max(1, allowanceBytes / IdleProducers.ROW_BYTES);
  }
}
