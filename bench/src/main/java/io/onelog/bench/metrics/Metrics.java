package io.onelog.bench.metrics;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** The measurements of one worker. Any thread may record; only the control thread samples. */
public final class Metrics {
  private final long warmupNanos;
  private final List<LongAdder> counters =
      Stream.generate(LongAdder::new).limit(Counter.values().length).toList();
  private final List<LatencyRecorder> recorders = new CopyOnWriteArrayList<>();
  private final Map<String, LongAccumulator> longestStalls = new ConcurrentHashMap<>();
  private final Histograms runHistograms = new Histograms();
  private Map<Counter, Long> sampledCounts = Map.of();

  /** Creates metrics whose run totals omit messages scheduled before {@code warmupNanos}. */
  public Metrics(long warmupNanos) {
    this.warmupNanos = warmupNanos;
  }

  public void increment(Counter counter) {
    add(counter, 1);
  }

  @SuppressWarnings("EnumOrdinal") // The index never leaves this class.
  public void add(Counter counter, long count) {
    counters.get(counter.ordinal()).add(count);
  }

  /** Returns a recorder for use by one thread. */
  public LatencyRecorder createRecorder(Latency latency) {
    LatencyRecorder recorder = new LatencyRecorder(latency, warmupNanos);
    recorders.add(recorder);
    return recorder;
  }

  /**
   * Records an acknowledgment that ends a stall: a period in which a sender had a reading due and
   * received no acknowledgment. Unlike latency, a stall excludes time spent in a moving queue.
   *
   * @param path how the reading traveled, such as the address of an MQTT listener
   * @param previousNanos the time of the previous acknowledgment to the same device or partition
   */
  public void recordStall(String path, long dueNanos, long previousNanos, long nowNanos) {
    if (dueNanos >= warmupNanos) {
      longestStalls
          .computeIfAbsent(path, _ -> new LongAccumulator(Math::max, 0))
          .accumulate(nowNanos - Math.max(dueNanos, previousNanos));
    }
  }

  /**
   * Records the latency of a command whose device was connected to {@code address} when it was due.
   */
  public void recordCommandWait(String address, long dueNanos, long nowNanos) {
    recordStall(getCommandPath(address), dueNanos, dueNanos, nowNanos);
  }

  /** Returns the path under which the stalls list the longest wait of a command. */
  public static String getCommandPath(String address) {
    return "command to " + address;
  }

  /** Returns the totals since this object was created. */
  public Map<Counter, Long> getCounts() {
    Map<Counter, Long> counts = new EnumMap<>(Counter.class);
    Counter[] names = Counter.values();
    for (int index = 0; index < names.length; index++) {
      counts.put(names[index], counters.get(index).sum());
    }
    return counts;
  }

  /** Returns what was recorded since the previous call, labeled as {@code second}. */
  public Sample takeSample(int second, Usage usage) {
    Map<Counter, Long> totals = getCounts();
    Map<Counter, Long> increases = new EnumMap<>(totals);
    increases.replaceAll((counter, total) -> total - sampledCounts.getOrDefault(counter, 0L));
    sampledCounts = totals;
    return new Sample(second, increases, drainRecorders().encode(), usage);
  }

  /** Returns the latencies of all messages that were scheduled after the warm-up. */
  public Histograms collectRunHistograms() {
    drainRecorders();
    return runHistograms;
  }

  /** Returns the longest stall after the warm-up on each path. */
  public Map<String, Long> getLongestStallNanos() {
    Map<String, Long> result = new TreeMap<>();
    longestStalls.forEach((path, stall) -> result.put(path, stall.get()));
    return result;
  }

  private Histograms drainRecorders() {
    Histograms interval = new Histograms();
    recorders.forEach(recorder -> recorder.drainInto(interval, runHistograms));
    return interval;
  }
}
