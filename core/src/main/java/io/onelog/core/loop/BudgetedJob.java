package io.onelog.core.loop;

import java.util.function.BooleanSupplier;

/**
 * Repeats a step while it has work, over as many loop cycles as the {@link WorkBudget} requires.
 */
public final class BudgetedJob {
  private final EventLoop loop;
  private final BooleanSupplier step;
  private boolean scheduled;

  /**
   * Creates an idle job. Each call of {@code step} that did some work returns true, and is charged
   * one unit on top of what it charges itself.
   */
  public BudgetedJob(EventLoop loop, BooleanSupplier step) {
    this.loop = loop;
    this.step = step;
  }

  /** Runs steps during this call as far as the budget allows, and the rest in later cycles. */
  public void runSteps() {
    WorkBudget budget = loop.getWorkBudget();
    while (!budget.isExhausted()) {
      if (!step.getAsBoolean()) {
        return;
      }
      budget.charge(1);
    }
    scheduleSteps();
  }

  /** Ensures that steps run in a later cycle. It runs none during this call. */
  public void scheduleSteps() {
    if (!scheduled) {
      scheduled = true;
      loop.executeInNextCycle(
          () -> {
            scheduled = false;
            runSteps();
          });
    }
  }
}
