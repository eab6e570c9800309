package io.onelog.metadata.state;

import static java.util.Objects.requireNonNullElse;

import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.GroupSize;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/** The size and number of all groups, and of each creator's. Those without one are one holder. */
final class GroupUsage {
  /** The use of some groups. */
  record Use(GroupSize size, long groupCount) {
    static final Use ZERO = new Use(GroupSize.ZERO, 0);

    Use plus(Use other) {
      return new Use(size.plus(other.size), groupCount + other.groupCount);
    }
  }

  private final Map<String, Use> usesByHolder = new HashMap<>();
  private Use total = Use.ZERO;

  void addGroup(GroupInfo group, GroupSize size) {
    addUse(group, new Use(size, 1));
  }

  void removeGroup(GroupInfo group, GroupSize size) {
    addUse(group, new Use(GroupSize.ZERO.minus(size), -1));
  }

  Use getTotal() {
    return total;
  }

  /** Returns the use of the holder to which {@code group} is charged. */
  Use getHolderUse(GroupInfo group) {
    return usesByHolder.getOrDefault(getHolder(group), Use.ZERO);
  }

  List<Long> listHolderUses(ToLongFunction<Use> part) {
    return usesByHolder.values().stream().map(part::applyAsLong).toList();
  }

  private void addUse(GroupInfo group, Use delta) {
    total = total.plus(delta);
    usesByHolder.merge(
        getHolder(group),
        delta,
        (sum, added) -> sum.groupCount() + added.groupCount() == 0 ? null : sum.plus(added));
  }

  private static String getHolder(GroupInfo group) {
    return requireNonNullElse(group.protection().creatorName(), "");
  }
}
