package io.onelog.bench.kafka;

import io.onelog.bench.audit.FindingKind;
import io.onelog.bench.audit.Findings;
import io.onelog.bench.audit.Ledgers;
import io.onelog.bench.audit.Ledgers.Gap;
import io.onelog.bench.audit.Ledgers.SendLedger;
import io.onelog.bench.metrics.Counter;
import io.onelog.bench.metrics.Latency;
import io.onelog.bench.metrics.LatencyRecorder;
import io.onelog.bench.task.LoadTask;
import io.onelog.bench.task.TaskContext;
import io.onelog.bench.workload.ArrivalQueue;
import io.onelog.bench.workload.DeviceRange;
import io.onelog.bench.workload.PayloadCodec;
import io.onelog.bench.workload.RunPlan;
import io.onelog.bench.workload.Workload;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * One idempotent producer that sends a schedule, keyed by device id: either the commands of
 * dispatch or readings of the stream workload. The task's thread sends; the producer's I/O thread
 * records the acknowledgments.
 */
public final class ProducerTask implements LoadTask {
  private static final long MIN_PARK_NANOS = 200_000;
  private static final String DEADLINE_HEADER = "mqtt.expires-at";
  private static final String READINGS_STALL_PATH = "producers";
  private static final String COMMANDS_STALL_PATH = "dispatch";

  private final TaskContext context;
  private final boolean sendsCommands;
  private final boolean broadcasts;
  private final String topic;
  private final PayloadCodec codec;
  private final ArrivalQueue arrivals;
  private final SendLedger ledger;

  /** By ledger index. Both threads record refusals, under this map's monitor. */
  private final Map<Integer, BitSet> refusedSequences = new TreeMap<>();

  private final LatencyRecorder latency;
  private final AtomicLong remainingCount;
  private final Producer<byte[], byte[]> producer;
  private final CountDownLatch startSignal = new CountDownLatch(1);
  private final Thread thread;
  private volatile long[] lastAcknowledgmentNanos = new long[0];
  private volatile boolean stopped;

  private ProducerTask(TaskContext context, DeviceRange devices, boolean sendsCommands) {
    RunPlan plan = context.plan();
    this.context = context;
    this.sendsCommands = sendsCommands;
    this.broadcasts = sendsCommands && plan.workload().broadcast();
    this.topic = sendsCommands ? plan.getCommandStream() : RunPlan.READINGS_TOPIC;
    this.codec = sendsCommands ? plan.createCommandCodec() : plan.createReadingCodec();
    this.arrivals =
        new ArrivalQueue(
            sendsCommands ? context.commandSchedule() : context.readingSchedule(), devices);
    this.ledger = SendLedger.createEmpty(devices);
    this.latency = context.metrics().createRecorder(Latency.ACKNOWLEDGMENT);
    this.remainingCount = new AtomicLong(arrivals.getMessageCount());
    String name = topic + "-" + devices.start();
    this.producer = KafkaClients.createProducer(plan, name);
    this.thread = context.startThread("bench-" + name, this::produceUntilStopped);
  }

  /** Starts the producer with {@code index} among those that share the commands. */
  public static ProducerTask createDispatcher(TaskContext context, int index) {
    Workload workload = context.plan().workload();
    DeviceRange targets =
        workload.broadcast()
            ? new DeviceRange(RunPlan.BROADCAST_DEVICE, RunPlan.BROADCAST_DEVICE + 1)
            : new DeviceRange(0, workload.deviceCount())
                .split(workload.dispatcherCount())
                .get(index);
    return new ProducerTask(context, targets, true);
  }

  /** Starts a producer of the readings of {@code keys}. */
  public static ProducerTask createReadingProducer(TaskContext context, DeviceRange keys) {
    return new ProducerTask(context, keys, false);
  }

  @Override
  public boolean isReady() {
    return lastAcknowledgmentNanos.length > 0;
  }

  @Override
  public void start() {
    startSignal.countDown();
  }

  @Override
  public boolean isDrained() {
    return remainingCount.get() == 0;
  }

  @Override
  public void stopSending(Ledgers ledgers) throws InterruptedException {
    close();
    thread.join();
    synchronized (refusedSequences) {
      refusedSequences.forEach(this::addRefusalsToLedger);
    }
    (sendsCommands ? ledgers.commandsSent() : ledgers.readingsSent())
        .add(broadcasts ? createBroadcastLedger() : ledger);
  }

  private void addRefusalsToLedger(int index, BitSet sequences) {
    int start = sequences.nextSetBit(0);
    while (start >= 0) {
      int end = sequences.nextClearBit(start);
      ledger.refusals().add(new Gap(ledger.devices().start() + index, start, end));
      start = sequences.nextSetBit(end);
    }
  }

  private SendLedger createBroadcastLedger() {
    SendLedger expanded =
        SendLedger.createEmpty(new DeviceRange(0, context.plan().workload().deviceCount()));
    Arrays.fill(expanded.sentCounts(), ledger.sentCounts()[0]);
    Arrays.fill(expanded.acknowledgedCounts(), ledger.acknowledgedCounts()[0]);
    for (Gap refusal : ledger.refusals()) {
      for (int device = 0; device < expanded.devices().end(); device++) {
        expanded.refusals().add(new Gap(device, refusal.start(), refusal.end()));
      }
    }
    return expanded;
  }

  @Override
  public void close() {
    stopped = true;
    thread.interrupt();
    // Joins the I/O thread, which makes its updates of the ledger visible.
    producer.close(Duration.ZERO);
  }

  private void produceUntilStopped() {
    try {
      lastAcknowledgmentNanos = new long[producer.partitionsFor(topic).size()];
      startSignal.await();
      while (!stopped && !arrivals.isEmpty()) {
        long dueNanos = arrivals.getNextDueNanos();
        long delayNanos = dueNanos - context.clock().getElapsedNanos();
        if (delayNanos > 0) {
          LockSupport.parkNanos(Math.max(delayNanos, MIN_PARK_NANOS));
        } else {
          sendMessage(arrivals.removeNext(), dueNanos);
        }
      }
    } catch (InterruptedException | KafkaException | IllegalStateException e) {
      if (!stopped) {
        context.findings().add(getScope(), FindingKind.PROTOCOL_ERROR, 1, e.toString());
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback receives the outcome.
  private void sendMessage(int device, long dueNanos) {
    int index = device - ledger.devices().start();
    int sequence = ledger.sentCounts()[index]++;
    RunPlan plan = context.plan();
    byte[] key =
        (broadcasts ? plan.getCommandTopic(device) : plan.getDeviceId(device))
            .getBytes(StandardCharsets.US_ASCII);
    var record = new ProducerRecord<>(topic, key, codec.encode(device, sequence));
    if (sendsCommands && plan.workload().hasExpiringCommands()) {
      long remainingNanos =
          plan.workload().getCommandDeadlineNanos(dueNanos) - context.clock().getElapsedNanos();
      long deadlineMs = System.currentTimeMillis() + TimeUnit.NANOSECONDS.toMillis(remainingNanos);
      record
          .headers()
          .add(DEADLINE_HEADER, Long.toString(deadlineMs).getBytes(StandardCharsets.US_ASCII));
    }
    producer.send(
        record,
        (metadata, failure) -> completeMessage(index, sequence, dueNanos, metadata, failure));
  }

  private void completeMessage(
      int index,
      int sequence,
      long dueNanos,
      RecordMetadata metadata,
      @Nullable Exception failure) {
    if (failure == null) {
      // A batch that timed out after its append is acknowledged by a retry, after later batches.
      // The producer is idempotent, so N acknowledgments in any order promise the first N records
      // that were not refused.
      ledger.acknowledgedCounts()[index]++;
      recordAcknowledgment(metadata.partition(), dueNanos);
    } else if (!stopped) {
      synchronized (refusedSequences) {
        refusedSequences.computeIfAbsent(index, _ -> new BitSet()).set(sequence);
      }
      context.findings().add(getScope(), FindingKind.REFUSED, 1, failure.toString());
    }
    remainingCount.decrementAndGet();
  }

  private void recordAcknowledgment(int partition, long dueNanos) {
    long nowNanos = context.clock().getElapsedNanos();
    long[] previousNanos = lastAcknowledgmentNanos;
    if (partition >= previousNanos.length) {
      previousNanos = Arrays.copyOf(previousNanos, partition + 1);
      lastAcknowledgmentNanos = previousNanos;
    }
    String stallPath = sendsCommands ? COMMANDS_STALL_PATH : READINGS_STALL_PATH;
    context.metrics().recordStall(stallPath, dueNanos, previousNanos[partition], nowNanos);
    previousNanos[partition] = nowNanos;
    if (sendsCommands) {
      context.metrics().increment(Counter.COMMANDS_ACKNOWLEDGED);
    } else {
      latency.recordLatency(dueNanos, nowNanos);
      context.metrics().increment(Counter.READINGS_ACKNOWLEDGED);
    }
  }

  private String getScope() {
    return sendsCommands ? Findings.COMMANDS : Findings.READINGS;
  }
}
