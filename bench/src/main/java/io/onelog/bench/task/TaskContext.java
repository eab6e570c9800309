package io.onelog.bench.task;

import io.onelog.bench.audit.Findings;
import io.onelog.bench.metrics.Metrics;
import io.onelog.bench.metrics.RunClock;
import io.onelog.bench.workload.RunPlan;
import io.onelog.bench.workload.Schedule;
import java.util.function.Consumer;

/**
 * What all tasks of a worker share. Every component is thread-safe.
 *
 * @param failureHandler aborts the run because of an error in the load generator itself
 */
public record TaskContext(
    RunPlan plan,
    Schedule readingSchedule,
    Schedule commandSchedule,
    RunClock clock,
    Metrics metrics,
    Findings findings,
    Consumer<Throwable> failureHandler) {

  /** Creates a context with empty metrics and findings. */
  public static TaskContext create(
      RunPlan plan, RunClock clock, Consumer<Throwable> failureHandler) {
    return new TaskContext(
        plan,
        plan.createReadingSchedule(),
        plan.createCommandSchedule(),
        clock,
        new Metrics(plan.workload().getWarmupNanos()),
        new Findings(),
        failureHandler);
  }

  /** Starts a daemon thread whose uncaught exception aborts the run. */
  public Thread startThread(String name, Runnable body) {
    return Thread.ofPlatform()
        .name(name)
        .daemon()
        .uncaughtExceptionHandler((_, failure) -> failureHandler.accept(failure))
        .start(body);
  }
}
