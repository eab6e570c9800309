package io.onelog.bench.device;

import io.netty.handler.codec.mqtt.MqttConnAckVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttSubAckMessage;
import io.onelog.bench.audit.FindingKind;
import io.onelog.bench.audit.Findings;
import io.onelog.bench.metrics.Counter;
import io.onelog.bench.task.TaskContext;
import io.onelog.bench.workload.DeviceRange;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Makes passes over a range of offline devices on one event loop, with one short connection per
 * device. It keeps no state per device, so the range can be far above the open-file limit.
 */
final class OfflineSessionLoop {
  /** The most sessions of one loop that {@link Step#VERIFY} resumes. */
  private static final int SAMPLE_SIZE = 1_000;

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int TICK_MS = 1_000;

  /** What a pass does with each session. */
  enum Step {
    SUBSCRIBE,
    /** Resumes a sample, and reports each session that is not present. */
    VERIFY,
    DELETE
  }

  private final TaskContext task;
  private final Connector connector;
  private final LoadBalancer balancer;
  private final DeviceRange range;
  private final int maxConnectionCount;

  OfflineSessionLoop(
      TaskContext task, Connector connector, DeviceRange range, int maxConnectionCount) {
    this.task = task;
    this.connector = connector;
    this.balancer = new LoadBalancer(task.plan().mqttAddresses());
    this.range = range;
    this.maxConnectionCount = maxConnectionCount;
  }

  /** Starts a pass after {@code delayNanos}, and returns its completion. Thread-safe. */
  CompletableFuture<Void> startPass(Step step, long delayNanos) {
    Pass pass = new Pass(step);
    connector.schedule(delayNanos, pass::start);
    return pass.completion;
  }

  private final class Pass {
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private final Set<MqttClientConnection> connections = new HashSet<>();
    private final Step step;
    private final int stride;
    private int nextDevice = range.start();
    private int pendingCount;

    Pass(Step step) {
      this.step = step;
      this.stride = step == Step.VERIFY ? Math.ceilDiv(range.getSize(), SAMPLE_SIZE) : 1;
    }

    void start() {
      startNextDevices();
      advanceTime();
    }

    private void startNextDevices() {
      for (; pendingCount < maxConnectionCount && nextDevice < range.end(); nextDevice += stride) {
        pendingCount++;
        connectDevice(nextDevice);
      }
      if (pendingCount == 0) {
        completion.complete(null);
      }
    }

    private void connectDevice(int device) {
      MqttClientConnection connection = new Attempt(device).connection;
      if (step == Step.SUBSCRIBE) {
        connection.suspendResponseTimeout();
      }
      connections.add(connection);
      connector.connect(device, connection);
    }

    private void advanceTime() {
      if (!completion.isDone()) {
        List.copyOf(connections).forEach(connection -> connection.advanceTime(TICK_MS));
        connector.schedule(TimeUnit.MILLISECONDS.toNanos(TICK_MS), this::advanceTime);
      }
    }

    private final class Attempt implements MqttClientConnection.Listener {
      private final int device;
      private final MqttClientConnection connection;
      private boolean hasSucceeded;

      Attempt(int device) {
        this.device = device;
        this.connection =
            new MqttClientConnection(
                task,
                balancer.chooseAddress(),
                MqttPackets.createConnect(task.plan(), device, step != Step.DELETE),
                this);
      }

      @Override
      public void onConnected(MqttClientConnection established, MqttConnAckVariableHeader connAck) {
        if (step == Step.SUBSCRIBE) {
          established.write(MqttPackets.createCommandSubscribe(task.plan(), device));
          return;
        }
        if (step == Step.VERIFY && !connAck.isSessionPresent()) {
          reportFault(FindingKind.SESSION_LOST);
        }
        finishAttempt();
      }

      @Override
      public void onPacket(MqttClientConnection source, MqttMessage packet) {
        if (packet instanceof MqttSubAckMessage subAck) {
          if (subAck.payload().reasonCodes().stream().anyMatch(MqttPackets::isFailure)) {
            reportFault(FindingKind.REFUSED);
          }
          task.metrics().increment(Counter.DEVICES_SUBSCRIBED);
          finishAttempt();
        }
      }

      @Override
      public void onClosed(boolean wasEstablished) {
        connections.remove(connection);
        if (hasSucceeded) {
          pendingCount--;
          connector.schedule(0, Pass.this::startNextDevices);
        } else {
          balancer.recordClosure(connection, wasEstablished);
          task.metrics().increment(Counter.CONNECT_FAILURES);
          connector.schedule(RETRY_DELAY_NANOS, () -> connectDevice(device));
        }
      }

      private void finishAttempt() {
        hasSucceeded = true;
        connection.disconnect();
      }

      private void reportFault(FindingKind fault) {
        task.findings().add(Findings.DEVICES, fault, 1, "offline device=" + device);
      }
    }
  }
}
