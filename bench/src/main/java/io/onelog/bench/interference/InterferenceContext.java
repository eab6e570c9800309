package io.onelog.bench.interference;

import io.onelog.bench.workload.RunPlan;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.kafka.common.protocol.Errors;

/** The parameters of an {@link Interference}, and the counts of its outcomes. Thread-safe. */
final class InterferenceContext {
  private static final int FIRST_MQTT_FAILURE_CODE = 0x80;

  private final RunPlan plan;
  private final int scale;
  private final Map<String, Long> servedCounts = new ConcurrentHashMap<>();
  private final Map<String, Long> refusedCounts = new ConcurrentHashMap<>();
  private final Map<String, Long> failedCounts = new ConcurrentHashMap<>();
  private volatile boolean running = true;

  /** The work of one of several concurrent clients. */
  interface ClientTask {
    void run(int clientIndex) throws Exception;
  }

  InterferenceContext(RunPlan plan, int scale) {
    this.plan = plan;
    this.scale = scale;
  }

  RunPlan getPlan() {
    return plan;
  }

  /** Returns {@code baseSize} times {@code --interference-scale}. */
  int scaleSize(int baseSize) {
    return Math.multiplyExact(baseSize, scale);
  }

  /** Returns false once the workload's measurement has ended. */
  boolean isRunning() {
    return running;
  }

  void stop() {
    running = false;
  }

  /** Returns a client id, key or group id that is unique to this run and to {@code index}. */
  String createId(int index) {
    return plan.getDeviceIdPrefix() + "-interference-" + index;
  }

  /** Opens a socket to the MQTT listener with {@code listenerIndex} modulo the listener count. */
  BlockingMqttClient openMqttClient(int listenerIndex) throws IOException {
    return new BlockingMqttClient(
        plan.mqttAddresses().get(listenerIndex % plan.mqttAddresses().size()));
  }

  /** Runs {@code task} on {@code clientCount} virtual threads, and waits for all of them. */
  void runClients(int clientCount, ClientTask task) {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < clientCount; index++) {
        int clientIndex = index;
        executor.execute(
            () -> {
              try {
                task.run(clientIndex);
              } catch (Exception e) {
                recordFailed(e.toString());
              }
            });
      }
    }
  }

  void recordServed(String operation, long count) {
    servedCounts.merge(operation, count, Long::sum);
  }

  /** Counts an {@code operation} that the broker answered with the protocol's {@code error}. */
  void recordRefused(String operation, String error) {
    refusedCounts.merge(operation + " (" + error + ")", 1L, Long::sum);
  }

  /** Counts an operation that was neither served nor clearly refused, which fails the run. */
  void recordFailed(String description) {
    failedCounts.merge(description, 1L, Long::sum);
  }

  /** Counts {@code operation} by its MQTT 5 {@code reasonCode}; returns whether it was served. */
  boolean recordMqttOutcome(String operation, int reasonCode) {
    if (reasonCode >= FIRST_MQTT_FAILURE_CODE) {
      recordRefused(operation, "0x%02X".formatted(reasonCode));
      return false;
    }
    recordServed(operation, 1);
    return true;
  }

  /** Counts {@code operation} by its Kafka {@code errorCode}; returns whether it was served. */
  boolean recordKafkaOutcome(String operation, short errorCode) {
    if (errorCode != Errors.NONE.code()) {
      recordRefused(operation, Errors.forCode(errorCode).name());
      return false;
    }
    recordServed(operation, 1);
    return true;
  }

  InterferenceReport createReport(InterferenceKind kind, ClusterObserver.Changes changes) {
    return new InterferenceReport(
        kind.toString(),
        scale,
        new TreeMap<>(servedCounts),
        new TreeMap<>(refusedCounts),
        new TreeMap<>(failedCounts),
        changes);
  }
}
