package io.onelog.bench.control;

import io.onelog.bench.audit.Auditor;
import io.onelog.bench.audit.FindingKind;
import io.onelog.bench.audit.Findings;
import io.onelog.bench.audit.Ledgers;
import io.onelog.bench.control.Messages.Assignment;
import io.onelog.bench.control.Messages.Directive;
import io.onelog.bench.control.Messages.Phase;
import io.onelog.bench.control.Messages.Result;
import io.onelog.bench.control.Messages.Status;
import io.onelog.bench.kafka.EventSettings;
import io.onelog.bench.kafka.KafkaClients;
import io.onelog.bench.metrics.Counter;
import io.onelog.bench.metrics.Histograms;
import io.onelog.bench.report.ProgressFormatter;
import io.onelog.bench.report.Report;
import io.onelog.bench.report.Timeline;
import io.onelog.bench.workload.DeviceRange;
import io.onelog.bench.workload.RunPlan;
import io.onelog.bench.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.KafkaException;

/** Leads the workers through the phases of one run, and merges their results. */
public final class Coordinator {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(20);
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Lets every worker learn the start time, and collect garbage, before the first message. */
  private static final long START_DELAY_NANOS = SECOND_NANOS;

  /** Reconnects are excluded: a broker that keeps dropping its devices must time out. */
  private static final List<Counter> PROGRESS_COUNTERS =
      List.of(
          Counter.DEVICES_SUBSCRIBED,
          Counter.READINGS_ACKNOWLEDGED,
          Counter.READINGS_CONSUMED,
          Counter.COMMANDS_ACKNOWLEDGED,
          Counter.COMMANDS_RECEIVED,
          Counter.OUTCOMES_READ);

  private final RunPlan plan;
  private final Workload workload;
  private final Deployment deployment;
  private final Consumer<String> progress;
  private final List<WorkerHandle> workers = new ArrayList<>();
  private final List<DeviceRange> lostDevices = new ArrayList<>();
  private final Findings findings = new Findings();
  private volatile Directive directive = Directive.createInitial();

  /** Creates a coordinator that passes lines of text to {@code progress}, from several threads. */
  public Coordinator(RunPlan plan, Deployment deployment, Consumer<String> progress) {
    this.plan = plan;
    this.workload = plan.workload();
    this.deployment = deployment;
    this.progress = progress;
  }

  /**
   * Performs the run. Once the load has started, a broker's failure is a finding of the audit.
   *
   * @param onStart called on this thread when the warm-up begins
   * @throws IOException if the clients cannot be set up, or a worker fails
   */
  public Report run(Runnable onStart) throws IOException, InterruptedException {
    try (WorkerPool pool = new WorkerPool(deployment.timeout())) {
      Timeline timeline = prepareWorkers(pool);
      long startNanos = System.nanoTime() + START_DELAY_NANOS;
      directive = new Directive(Phase.RUN, startNanos, new long[0]);
      waitUntilTime(startNanos);
      progress.accept(ProgressFormatter.HEADER);
      onStart.run();
      waitUntilTime(startNanos + workload.getEndNanos());
      long[] endOffsets = drainWorkers(timeline);
      directive = new Directive(Phase.FINISH, startNanos, endOffsets);
      while (!workers.stream().allMatch(WorkerHandle::isFinished)) {
        Thread.sleep(CHECK_INTERVAL);
      }
      return mergeResults(endOffsets, timeline);
    }
  }

  private Timeline prepareWorkers(WorkerPool pool) throws IOException, InterruptedException {
    fetchEndOffsets(); // Reports an unreachable broker before any worker is awaited.
    KafkaClients.applyTopicSettings(plan, deployment.timeout());
    EventSettings.applyMode(plan, deployment.timeout());
    startWorkers(pool);
    long[] startOffsets = fetchEndOffsets();
    List<Assignment> assignments =
        Placement.assignWork(plan, getRoles(), deployment.maxDevicesPerWorker(), startOffsets);
    Timeline timeline =
        new Timeline(
            workers.size(), entry -> progress.accept(ProgressFormatter.formatRow(workload, entry)));
    long beginNanos = System.nanoTime();
    for (int index = 0; index < workers.size(); index++) {
      workers.get(index).start(assignments.get(index), () -> directive, timeline);
    }
    if (!waitWhileProgressing(statuses -> statuses.stream().allMatch(Status::ready))) {
      throw new IOException(
          "set-up made no progress for --timeout=%d s: %s"
              .formatted(deployment.timeout().toSeconds(), describeSetUp(getStatuses())));
    }
    long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - beginNanos);
    progress.accept("Ready after " + elapsedMs + " ms: " + describeSetUp(getStatuses()));
    return timeline;
  }

  private void startWorkers(WorkerPool pool) throws IOException {
    if (deployment.remoteWorkerCount() > 0) {
      progress.accept(
          "Waiting for %d workers on %s:%d"
              .formatted(
                  deployment.remoteWorkerCount(),
                  deployment.listenAddress().getHostString(),
                  deployment.listenAddress().getPort()));
      workers.addAll(
          pool.acceptRemoteWorkers(deployment.listenAddress(), deployment.remoteWorkerCount()));
    }
    workers.addAll(
        pool.startProcesses(
            Placement.chooseLocalProcesses(
                workload, getRoles(), deployment.maxDevicesPerWorker())));
    workers.addFirst(pool.startThread(deployment.monitor()));
  }

  /** Waits for the open exchanges and then for the readers, and returns the end offsets. */
  private long[] drainWorkers(Timeline timeline) throws IOException, InterruptedException {
    int secondCount = workload.warmupSeconds() + workload.durationSeconds();
    boolean drained =
        waitWhileProgressing(
            statuses ->
                timeline.getEntries().size() >= secondCount
                    && statuses.stream().allMatch(Status::drained)
                    && haveCommandsEnded(statuses));
    if (!drained) {
      findings.add(
          Findings.RUN, FindingKind.TIMED_OUT, 1, "a device, exchange or command is pending");
      directive = new Directive(Phase.STOP_SENDERS, directive.startNanos(), new long[0]);
      while (!getStatuses().stream().allMatch(Status::drained)) {
        Thread.sleep(CHECK_INTERVAL);
      }
    }
    long[] endOffsets;
    try {
      endOffsets = fetchEndOffsets();
    } catch (IOException e) {
      findings.add(Findings.RUN, FindingKind.TIMED_OUT, 1, String.valueOf(e.getMessage()));
      return new long[0];
    }
    directive =
        new Directive(
            Phase.CATCH_UP,
            directive.startNanos(),
            endOffsets,
            sumCounts(getStatuses(), Counter.COMMANDS_ACKNOWLEDGED));
    if (!waitWhileProgressing(statuses -> statuses.stream().allMatch(Status::caughtUp))) {
      findings.add(
          Findings.RUN,
          FindingKind.TIMED_OUT,
          1,
          "a group did not reach the end offsets, or an outcome is pending");
    }
    return endOffsets;
  }

  private boolean haveCommandsEnded(List<Status> statuses) {
    long lastDeadlineNanos =
        directive.startNanos() + workload.getCommandDeadlineNanos(workload.getEndNanos());
    return sumCounts(statuses, Counter.COMMANDS_RECEIVED)
            >= sumCounts(statuses, Counter.COMMANDS_ACKNOWLEDGED)
        || (workload.hasExpiringCommands() && System.nanoTime() - lastDeadlineNanos > 0);
  }

  private Report mergeResults(long[] endOffsets, Timeline timeline) throws IOException {
    removeLostWorkers();
    Ledgers ledgers = Ledgers.createEmpty();
    Histograms histograms = new Histograms();
    Map<Counter, Long> counts = new EnumMap<>(Counter.class);
    Map<String, Double> longestStallsMs = new TreeMap<>();
    for (WorkerHandle worker : workers) {
      Result result = worker.getResult();
      ledgers.addAll(result.ledgers());
      findings.addAll(result.findings());
      histograms.addEncoded(result.histograms());
      result.counts().forEach((counter, count) -> counts.merge(counter, count, Long::sum));
      result
          .longestStallNanos()
          .forEach((path, nanos) -> longestStallsMs.merge(path, nanos / 1e6, Math::max));
    }
    return Report.create(
        plan,
        Auditor.audit(plan, ledgers, endOffsets, lostDevices, findings),
        histograms,
        longestStallsMs,
        counts,
        timeline.getEntries());
  }

  private long[] fetchEndOffsets() throws IOException {
    if (!workload.hasReaders()) {
      return new long[0];
    }
    try {
      return KafkaClients.fetchEndOffsets(plan, deployment.timeout());
    } catch (KafkaException e) {
      throw new IOException(
          "cannot fetch end offsets from " + plan.kafkaAddresses() + ": " + e.getMessage(), e);
    }
  }

  private void waitUntilTime(long deadlineNanos) throws IOException, InterruptedException {
    while (System.nanoTime() - deadlineNanos < 0) {
      getStatuses(); // Throws if a worker has failed.
      Thread.sleep(CHECK_INTERVAL);
    }
  }

  /** Returns true once {@code condition} holds, or false after a timeout without progress. */
  private boolean waitWhileProgressing(Predicate<List<Status>> condition)
      throws IOException, InterruptedException {
    long lastProgress = 0;
    long lastProgressNanos = System.nanoTime();
    long lastPrintNanos = lastProgressNanos;
    while (System.nanoTime() - lastProgressNanos < deployment.timeout().toNanos()) {
      List<Status> statuses = getStatuses();
      if (condition.test(statuses)) {
        return true;
      }
      long currentProgress =
          PROGRESS_COUNTERS.stream().mapToLong(counter -> sumCounts(statuses, counter)).sum();
      if (currentProgress > lastProgress) {
        lastProgress = currentProgress;
        lastProgressNanos = System.nanoTime();
      }
      if (directive.phase() == Phase.PREPARE && System.nanoTime() - lastPrintNanos > SECOND_NANOS) {
        lastPrintNanos = System.nanoTime();
        progress.accept("Connecting: " + describeSetUp(statuses));
      }
      Thread.sleep(CHECK_INTERVAL);
    }
    return false;
  }

  private String describeSetUp(List<Status> statuses) {
    return "%d of %d workers ready, %d devices subscribed, %d failed connects"
        .formatted(
            statuses.stream().filter(Status::ready).count(),
            statuses.size(),
            sumCounts(statuses, Counter.DEVICES_SUBSCRIBED),
            sumCounts(statuses, Counter.CONNECT_FAILURES));
  }

  private List<WorkerRole> getRoles() {
    return workers.stream().map(WorkerHandle::getRole).toList();
  }

  /** The run goes on, so that all that the remaining workers did is still audited. */
  private void removeLostWorkers() throws IOException {
    for (WorkerHandle worker : workers.stream().filter(WorkerHandle::isLost).toList()) {
      if (worker.equals(workers.getFirst())) {
        throw new IOException(worker.describeLoss());
      }
      workers.remove(worker);
      lostDevices.add(worker.getDevices());
      progress.accept(worker.describeLoss());
      if (worker.getRole() != WorkerRole.MONITOR) {
        findings.add(Findings.RUN, FindingKind.WORKER_LOST, 1, worker.describeLoss());
      }
    }
  }

  private List<Status> getStatuses() throws IOException {
    removeLostWorkers();
    List<Status> statuses = new ArrayList<>();
    for (WorkerHandle worker : workers) {
      statuses.add(worker.getStatus());
    }
    return statuses;
  }

  private static long sumCounts(List<Status> statuses, Counter counter) {
    return statuses.stream().mapToLong(status -> status.counts().getOrDefault(counter, 0L)).sum();
  }
}
