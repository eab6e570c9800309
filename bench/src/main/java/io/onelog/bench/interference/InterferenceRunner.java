package io.onelog.bench.interference;

import io.onelog.bench.workload.RunPlan;
import io.onelog.bench.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Runs one {@link Interference} during the measurement of a workload. */
public final class InterferenceRunner {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(90);

  private final InterferenceKind kind;
  private final Interference interference;
  private final InterferenceContext context;
  private final ClusterObserver observer;
  private final Thread thread =
      Thread.ofPlatform().name("interference").daemon().unstarted(this::runAfterWarmup);

  /** Samples the nodes at {@code httpAddresses}, and then prepares the interference. */
  public InterferenceRunner(
      InterferenceKind kind, int scale, RunPlan plan, List<String> httpAddresses)
      throws IOException, InterruptedException {
    this.kind = kind;
    this.interference = kind.createInterference();
    this.context = new InterferenceContext(plan, scale);
    this.observer = new ClusterObserver(httpAddresses);
    try {
      interference.prepare(context);
    } catch (Exception e) {
      throw new IOException("cannot prepare --interference=" + kind + ": " + e, e);
    }
  }

  /** Must be called when the workload's warm-up begins. */
  public void start() {
    thread.start();
  }

  /** Waits until the interference has returned, and samples the nodes again. */
  public InterferenceReport awaitReport() throws InterruptedException {
    context.stop();
    if (!thread.join(STOP_TIMEOUT)) {
      context.recordFailed("no answer " + STOP_TIMEOUT.toSeconds() + " s after the workload");
    }
    return context.createReport(
        kind, observer.fetchChanges(interference.getPlannedElectionCount()));
  }

  private void runAfterWarmup() {
    Workload workload = context.getPlan().workload();
    CompletableFuture.delayedExecutor(workload.getEndNanos(), TimeUnit.NANOSECONDS)
        .execute(context::stop);
    try {
      Thread.sleep(Duration.ofSeconds(workload.warmupSeconds()));
      interference.run(context);
    } catch (Exception | OutOfMemoryError e) {
      context.recordFailed(e.toString());
    }
  }
}
