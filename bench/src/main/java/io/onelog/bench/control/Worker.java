package io.onelog.bench.control;

import io.onelog.bench.audit.Ledgers;
import io.onelog.bench.control.Messages.Assignment;
import io.onelog.bench.control.Messages.Directive;
import io.onelog.bench.control.Messages.Hello;
import io.onelog.bench.control.Messages.Phase;
import io.onelog.bench.control.Messages.Result;
import io.onelog.bench.control.Messages.Status;
import io.onelog.bench.device.DeviceTask;
import io.onelog.bench.device.OfflineSessionTask;
import io.onelog.bench.device.SubscriberTask;
import io.onelog.bench.kafka.ConsumerGroupTask;
import io.onelog.bench.kafka.OutcomeTask;
import io.onelog.bench.kafka.ProducerTask;
import io.onelog.bench.kafka.ScanTask;
import io.onelog.bench.metrics.Metrics;
import io.onelog.bench.metrics.ProcessMonitor;
import io.onelog.bench.metrics.RunClock;
import io.onelog.bench.metrics.Sample;
import io.onelog.bench.task.LoadTask;
import io.onelog.bench.task.TaskContext;
import io.onelog.bench.workload.DeviceRange;
import io.onelog.bench.workload.RunPlan;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one assignment. All load stops when the connection to the coordinator ends. */
public final class Worker {
  /** The longest silence between a worker and the coordinator once the assignment is sent. */
  static final Duration EXCHANGE_TIMEOUT = Duration.ofMinutes(2);

  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long POLL_INTERVAL_NANOS = SECOND_NANOS / 5;
  private static final int CONNECT_TIMEOUT_MS = 5_000;
  private static final int CLOCK_PROBES_PER_POLL = 2;

  private final ControlChannel channel;
  private final ProcessMonitor monitor;
  private final WorkerListener listener;
  private final RunClock clock = new RunClock();
  private final AtomicReference<@Nullable String> failure = new AtomicReference<>();
  private final List<LoadTask> tasks = new ArrayList<>();
  private final TaskContext context;
  private final Ledgers ledgers = Ledgers.createEmpty();
  private boolean hasStoppedSenders;
  private Directive directive = Directive.createInitial();

  /** The next second to sample. Second -1 is the time before the start, and is not reported. */
  private int nextSecond = -1;

  private Worker(
      ControlChannel channel, ProcessMonitor monitor, RunPlan plan, WorkerListener listener) {
    this.listener = listener;
    this.channel = channel;
    this.monitor = monitor;
    this.context = TaskContext.create(plan, clock, this::recordFailure);
  }

  /**
   * Takes part in one run, and returns when it is complete.
   *
   * @param planAdapter replaces what is specific to this worker in the coordinator's plan
   * @param timeout how long to wait for the coordinator to listen, and then for an assignment
   * @throws IOException if the coordinator is unreachable or aborts the run
   */
  public static void run(
      InetSocketAddress coordinator,
      WorkerRole role,
      ProcessMonitor monitor,
      UnaryOperator<RunPlan> planAdapter,
      Duration timeout,
      WorkerListener listener)
      throws IOException, InterruptedException {
    try (ControlChannel channel = new ControlChannel(connect(coordinator, timeout))) {
      channel.send(new Hello(Messages.PROTOCOL_VERSION, role));
      channel.setReadTimeout(timeout);
      Assignment assignment = channel.receive(Assignment.class);
      channel.setReadTimeout(EXCHANGE_TIMEOUT);
      RunPlan plan = planAdapter.apply(assignment.plan());
      new Worker(channel, monitor, plan, listener).runAssignment(assignment);
    }
  }

  private static Socket connect(InetSocketAddress address, Duration timeout)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      Socket socket = new Socket();
      try {
        socket.connect(address, CONNECT_TIMEOUT_MS);
        return socket;
      } catch (IOException e) {
        socket.close();
        if (System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
        TimeUnit.NANOSECONDS.sleep(POLL_INTERVAL_NANOS);
      }
    }
  }

  private void runAssignment(Assignment assignment) throws IOException, InterruptedException {
    try {
      try {
        createTasks(assignment);
      } catch (RuntimeException e) {
        recordFailure(e);
      }
      while (directive.phase() != Phase.FINISH) {
        // Polls are aligned to the run's seconds, so that all workers sample at the same time.
        TimeUnit.NANOSECONDS.sleep(
            POLL_INTERVAL_NANOS - Math.floorMod(clock.getElapsedNanos(), POLL_INTERVAL_NANOS));
        pollCoordinator();
        if (directive.phase() == Phase.STOP_SENDERS) {
          stopSenders();
        }
      }
      channel.send(stopTasks());
      for (LoadTask task : tasks) {
        task.deleteBrokerState();
      }
    } finally {
      tasks.forEach(LoadTask::close);
    }
  }

  private void createTasks(Assignment assignment) {
    for (int group : assignment.groups()) {
      tasks.add(new ConsumerGroupTask(context, group, assignment.startOffsets()));
    }
    for (int scanner : assignment.scanners()) {
      tasks.add(new ScanTask(context, scanner, assignment.startOffsets()));
    }
    if (assignment.subscribesToReadings()) {
      tasks.add(new SubscriberTask(context));
    }
    for (int dispatcher : assignment.dispatchers()) {
      tasks.add(ProducerTask.createDispatcher(context, dispatcher));
    }
    if (assignment.readsOutcomes()) {
      tasks.add(new OutcomeTask(context, () -> directive.acknowledgedCommandCount()));
    }
    if (assignment.offlineDevices().getSize() > 0) {
      tasks.add(new OfflineSessionTask(context, assignment.offlineDevices()));
    }
    if (assignment.devices().getSize() == 0) {
      return;
    }
    if (assignment.plan().workload().hasDevices()) {
      tasks.add(new DeviceTask(context, assignment.devices()));
    } else {
      for (DeviceRange keys : assignment.devices().split(assignment.producerCount())) {
        tasks.add(ProducerTask.createReadingProducer(context, keys));
      }
    }
  }

  private void pollCoordinator() throws IOException {
    Status status = createStatus();
    if (directive.phase() == Phase.PREPARE) {
      listener.onSetUp(status.ready());
    }
    for (int probe = 0; probe < CLOCK_PROBES_PER_POLL; probe++) {
      channel.probeClock(clock);
    }
    channel.send(status);
    Phase previousPhase = directive.phase();
    directive = channel.receive(Directive.class);
    if (previousPhase == Phase.PREPARE && directive.phase() != Phase.PREPARE) {
      // Moves the connections' state to the old generation before any latency is measured.
      System.gc();
      clock.setStartNanos(directive.startNanos());
      tasks.forEach(LoadTask::start);
    }
  }

  private Status createStatus() {
    List<Sample> samples = new ArrayList<>();
    while (directive.phase() != Phase.PREPARE
        && clock.getElapsedNanos() >= (nextSecond + 1) * SECOND_NANOS) {
      Sample sample = context.metrics().takeSample(nextSecond++, monitor.takeSample());
      if (nextSecond == context.plan().workload().warmupSeconds()) {
        listener.onMeasurementStart();
      }
      if (sample.second() >= 0) {
        samples.add(sample);
        listener.onSample(sample);
      }
    }
    return new Status(
        tasks.stream().allMatch(LoadTask::isReady),
        hasStoppedSenders || tasks.stream().allMatch(LoadTask::isDrained),
        directive.phase() == Phase.CATCH_UP
            && tasks.stream().allMatch(task -> task.hasReached(directive.endOffsets())),
        context.metrics().getCounts(),
        samples,
        failure.get());
  }

  private void stopSenders() throws InterruptedException {
    if (!hasStoppedSenders) {
      for (LoadTask task : tasks) {
        task.stopSending(ledgers);
      }
      hasStoppedSenders = true;
    }
  }

  private Result stopTasks() throws InterruptedException {
    tasks.forEach(LoadTask::requestStop);
    stopSenders();
    for (LoadTask task : tasks) {
      task.stop(ledgers);
    }
    Metrics metrics = context.metrics();
    return new Result(
        ledgers,
        context.findings().toList(),
        metrics.getCounts(),
        metrics.collectRunHistograms().encode(),
        metrics.getLongestStallNanos());
  }

  private void recordFailure(Throwable cause) {
    if (failure.compareAndSet(null, cause.toString())) {
      LOG.error("The load generator failed", cause);
    }
  }
}
