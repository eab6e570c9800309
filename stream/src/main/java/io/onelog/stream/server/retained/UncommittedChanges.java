package io.onelog.stream.server.retained;

import io.onelog.stream.server.retained.RetainedChange.Removal;
import io.onelog.stream.server.retained.RetainedChange.TransferRemoval;
import io.onelog.stream.server.retained.RetainedChange.Update;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The changes of a {@link RetainedTable} that wait for their commit, in log order. */
final class UncommittedChanges {
  private final Queue<RetainedChange> changes = new ArrayDeque<>();
  private final Queue<RetainedChange> removals = new ArrayDeque<>(0);
  private final Map<String, Update> latestByTopic = new HashMap<>();

  /** The progress of the first change. */
  private @Nullable SlicedRemoval runningRemoval;

  Collection<RetainedChange> getChanges() {
    return Collections.unmodifiableCollection(changes);
  }

  void addChange(RetainedChange change) {
    changes.add(change);
    if (change instanceof Removal || change instanceof TransferRemoval) {
      removals.add(change);
    }
    if (change instanceof Update update) {
      latestByTopic.put(update.stored().topic(), update);
    }
  }

  /** Returns the first change, if it is below {@code commitOffset}. */
  @Nullable RetainedChange findCommitted(long commitOffset) {
    return changes.isEmpty() || changes.element().getOffset() >= commitOffset
        ? null
        : changes.element();
  }

  /** See {@link RetainedTable#commitSlice}. */
  long commitSlice(long commitOffset, int maxRemovedCount, RetainedTable table) {
    int remainingCount = maxRemovedCount;
    for (RetainedChange change = findCommitted(commitOffset);
        change != null;
        change = findCommitted(commitOffset)) {
      SlicedRemoval removal = runningRemoval == null ? table.beginRemoval(change) : runningRemoval;
      table.resetExpiredUsage();
      while (removal != null && removal.runStep()) {
        if (--remainingCount <= 0) {
          runningRemoval = removal;
          return change.getOffset() + 1;
        }
      }
      removeFirst();
      if (removal == null) {
        table.applyChange(change);
      }
    }
    return -1;
  }

  /** Must precede any change of the table that is not in this queue. */
  void restartRemoval() {
    runningRemoval = null;
  }

  void removeFirst() {
    runningRemoval = null;
    RetainedChange change = changes.remove();
    if (change instanceof Removal || change instanceof TransferRemoval) {
      removals.remove();
    }
    if (change instanceof Update update) {
      latestByTopic.remove(update.stored().topic(), update);
    }
  }

  /** Returns the {@link Removal}s and {@link TransferRemoval}s. */
  Collection<RetainedChange> getRemovals() {
    return Collections.unmodifiableCollection(removals);
  }

  @Nullable Update findLatestUpdate(String topic) {
    return latestByTopic.get(topic);
  }
}
