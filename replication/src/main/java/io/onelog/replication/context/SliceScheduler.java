package io.onelog.replication.context;

import io.onelog.core.loop.EventLoop;
import io.onelog.replication.SlicedTask;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Runs the {@link SlicedTask}s of a node's replicas, one slice per loop cycle, so that commits and
 * heartbeats interleave with them. The queue is bounded by the number of replicas, because an
 * abandoned task completes at its next slice.
 */
public final class SliceScheduler {

  private final EventLoop loop;
  private final int sliceBytes;
  private final Queue<SlicedTask> tasks = new ArrayDeque<>();
  private boolean scheduled;

  SliceScheduler(EventLoop loop, int sliceBytes) {
    this.loop = loop;
    this.sliceBytes = sliceBytes;
  }

  /** Runs the first slice of {@code task} during this call, and any others in later cycles. */
  public void startTask(SlicedTask task) {
    if (!task.runSlice(sliceBytes)) {
      tasks.add(task);
      scheduleSlice();
    }
  }

  private void scheduleSlice() {
    if (!scheduled && !tasks.isEmpty()) {
      scheduled = true;
      loop.executeInNextCycle(this::runNextSlice);
    }
  }

  private void runNextSlice() {
    scheduled = false;
    startTask(tasks.remove());
    loop.getWorkBudget().exhaust();
    scheduleSlice();
  }
}
