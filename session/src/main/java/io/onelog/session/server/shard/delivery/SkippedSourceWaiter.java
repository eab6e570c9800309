package io.onelog.session.server.shard.delivery;

import io.onelog.core.ShardId;
import io.onelog.core.loop.BudgetedJob;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.source.CommitOffsetConfirmer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;

/**
 * Holds new subscriptions until routing has passed a confirmed offset in the shards that their
 * barrier skipped.
 */
final class SkippedSourceWaiter {
  /** The {@code offsets} are the lowest answers so far, because an accepted loss can lower them. */
  private record Wait(
      long minQueryId, Map<ShardId, Long> offsets, BooleanSupplier isNeeded, Runnable callback) {}

  private final CommitOffsetConfirmer confirmer;
  private final ToLongFunction<ShardId> getPosition;
  private final Queue<Wait> waits = new ArrayDeque<>();
  private final BudgetedJob checkJob;
  private int dueCount;

  SkippedSourceWaiter(SessionShardContext context, ToLongFunction<ShardId> getPosition) {
    this.getPosition = getPosition;
    confirmer = context.offsetConfirmer();
    checkJob = new BudgetedJob(context.loop(), this::checkNextWait);
  }

  /** Also runs {@code callback} once {@code isNeeded} is false. */
  void awaitSources(List<ShardId> sources, BooleanSupplier isNeeded, Runnable callback) {
    Map<ShardId, Long> offsets = new TreeMap<>();
    sources.forEach(source -> offsets.put(source, Long.MAX_VALUE));
    checkWait(new Wait(confirmer.getNextQueryId(), offsets, isNeeded, callback));
  }

  void checkWaits() {
    dueCount = waits.size();
    checkJob.runSteps();
  }

  private boolean checkNextWait() {
    if (dueCount == 0) {
      return false;
    }
    dueCount--;
    checkWait(waits.remove());
    return true;
  }

  private void checkWait(Wait wait) {
    Map<ShardId, Long> offsets = wait.offsets();
    offsets.replaceAll(
        (source, offset) -> {
          var reply = confirmer.pollReply(source, wait.minQueryId());
          return reply == null ? offset : Math.min(offset, reply.offset());
        });
    offsets
        .entrySet()
        .removeIf(entry -> getPosition.applyAsLong(entry.getKey()) >= entry.getValue());
    if (offsets.isEmpty() || !wait.isNeeded().getAsBoolean()) {
      wait.callback().run();
    } else {
      waits.add(wait);
    }
  }
}
