package io.onelog.kafka.group;

import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.capacity.HolderLimits;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits what a coordinator's groups hold beyond their saved state, which the controller limits. A
 * group that moves here brings only saved state, so a failover needs no reserve.
 */
final class MemberBudget {
  private static final Logger LOG = LoggerFactory.getLogger(MemberBudget.class);

  /** Two protocols of the largest membership that can be saved. */
  private static final long MAX_GROUP_BYTES = 4 << 20;

  /** The rest of the limit is kept for saved groups, and then for established ones. */
  private static final int NEW_GROUP_PERCENT = 50;

  private static final int PROVISIONAL_GROUP_PERCENT = 75;

  /** Small holders' new groups fit up to 107%, which no large holder reaches. */
  private static final HolderLimits HOLDER_LIMITS = new HolderLimits(57, 100, 103, 110);

  private final long maxBytes;
  private final int maxGroupCount;

  /** A group is charged to the user who joined it last. Anonymous clients are one holder. */
  private final Map<String, String> holdersByGroupId = new HashMap<>();

  private final Map<String, Long> bytesByHolder = new HashMap<>();
  private final Map<String, Long> groupCountsByHolder = new HashMap<>();
  private long usedBytes;

  MemberBudget(long maxBytes, int maxGroupCount) {
    this.maxGroupCount = maxGroupCount;
    // A greater value would overflow when it is multiplied by a percentage.
    this.maxBytes = Math.min(maxBytes, Long.MAX_VALUE / 200);
  }

  /** Releases the bytes of the members that have left or have been saved. */
  void recountBytes(Map<String, CoordinatedGroup> groupsById) {
    holdersByGroupId.keySet().retainAll(groupsById.keySet());
    bytesByHolder.clear();
    groupCountsByHolder.clear();
    usedBytes = 0;
    groupsById.forEach(
        (groupId, group) -> {
          String holder = holdersByGroupId.getOrDefault(groupId, "");
          addBytes(holder, group.measureUnsavedBytes());
          groupCountsByHolder.merge(holder, 1L, Long::sum);
        });
  }

  /** Returns whether {@code userName} may add a group to the {@code loadedCount} ones. */
  boolean hasRoomForGroup(int loadedCount, @Nullable String userName) {
    long ownCount = groupCountsByHolder.getOrDefault(toHolder(userName), 0L) + 1;
    return loadedCount
        < HOLDER_LIMITS.computeLimit(maxGroupCount, 100, ownCount, groupCountsByHolder.values());
  }

  /** Returns whether {@code group} may grow. {@code saved} is null if it has never been saved. */
  boolean tryReserveBytes(
      String groupId,
      CoordinatedGroup group,
      @Nullable GroupInfo saved,
      @Nullable String userName,
      long addedBytes) {
    String holder = toHolder(userName);
    if (holdersByGroupId.putIfAbsent(groupId, holder) == null) {
      groupCountsByHolder.merge(holder, 1L, Long::sum);
    }
    if (addedBytes <= 0) {
      return true;
    }
    long groupBytes = group.measureUnsavedBytes() + addedBytes;
    long ownBytes = bytesByHolder.getOrDefault(holder, 0L) + addedBytes;
    long limitBytes =
        HOLDER_LIMITS.computeLimit(
            maxBytes, selectPercent(saved), ownBytes, bytesByHolder.values());
    if (usedBytes + addedBytes > limitBytes || groupBytes > MAX_GROUP_BYTES) {
      LOG.warn(
          "Refused a member of a consumer group: unsaved members would take {} of {} bytes on this node, and {} of {} in the group",
          usedBytes + addedBytes,
          limitBytes,
          groupBytes,
          MAX_GROUP_BYTES);
      return false;
    }
    holdersByGroupId.put(groupId, holder);
    addBytes(holder, addedBytes);
    return true;
  }

  private void addBytes(String holder, long bytes) {
    usedBytes += bytes;
    bytesByHolder.merge(holder, bytes, Long::sum);
  }

  private static String toHolder(@Nullable String userName) {
    return userName == null ? "" : userName;
  }

  private static int selectPercent(@Nullable GroupInfo saved) {
    if (saved == null) {
      return NEW_GROUP_PERCENT;
    }
    return saved.protection().isProvisional() ? PROVISIONAL_GROUP_PERCENT : 100;
  }
}
