package io.onelog.bench.device;

import io.onelog.bench.metrics.Latency;
import io.onelog.bench.metrics.LatencyRecorder;
import io.onelog.bench.task.TaskContext;
import io.onelog.bench.workload.DeviceRange;
import java.util.Arrays;

/**
 * Times the devices of one event loop in a reconnect storm: the recovery of those that lost a
 * connection, and the latencies of those that did not. It records nothing in other runs.
 */
final class StormRecorder {
  private static final long NEVER = Long.MIN_VALUE;

  private final TaskContext task;
  private final boolean enabled;

  /** Whether a device counts as connected again for the messages that are due after its CONNACK. */
  private final boolean timesByConnection;

  private final int firstDevice;
  private final long[] disconnectNanos;
  private final long[] reconnectNanos;
  private final LatencyRecorder recovery;
  private final LatencyRecorder connectedAcknowledgment;
  private final LatencyRecorder connectedCommand;

  StormRecorder(TaskContext task, DeviceRange devices) {
    this.task = task;
    timesByConnection = task.plan().workload().timesByConnection();
    enabled = task.plan().workload().reconnectStorm() || timesByConnection;
    firstDevice = devices.start();
    disconnectNanos = new long[enabled ? devices.getSize() : 0];
    reconnectNanos = new long[disconnectNanos.length];
    Arrays.fill(disconnectNanos, NEVER);
    recovery = task.metrics().createRecorder(Latency.RECOVERY);
    connectedAcknowledgment = task.metrics().createRecorder(Latency.CONNECTED_ACKNOWLEDGMENT);
    connectedCommand = task.metrics().createRecorder(Latency.CONNECTED_COMMAND);
  }

  void recordDisconnect(int device) {
    if (enabled) {
      disconnectNanos[device - firstDevice] = task.clock().getElapsedNanos();
    }
  }

  void recordConnect(int device) {
    int index = device - firstDevice;
    if (enabled && disconnectNanos[index] != NEVER) {
      reconnectNanos[index] = task.clock().getElapsedNanos();
      recovery.recordLatency(disconnectNanos[index], reconnectNanos[index]);
    }
  }

  void recordAcknowledgment(int device, long dueNanos, long nowNanos) {
    recordMessage(connectedAcknowledgment, device - firstDevice, dueNanos, nowNanos);
  }

  void recordCommand(int device, long dueNanos, long nowNanos) {
    recordMessage(connectedCommand, device - firstDevice, dueNanos, nowNanos);
  }

  private void recordMessage(LatencyRecorder connected, int index, long dueNanos, long nowNanos) {
    if (!enabled) {
      return;
    }
    if (disconnectNanos[index] == NEVER) {
      connected.recordLatency(dueNanos, nowNanos);
    } else if (dueNanos <= reconnectNanos[index]) {
      recovery.recordLatency(disconnectNanos[index], nowNanos);
    } else if (timesByConnection) {
      connected.recordLatency(dueNanos, nowNanos);
    }
  }
}
