package io.onelog.bench.device;

import io.netty.handler.codec.mqtt.MqttConnAckVariableHeader;
import io.onelog.bench.audit.Ledgers;
import io.onelog.bench.metrics.Latency;
import io.onelog.bench.metrics.LatencyRecorder;
import io.onelog.bench.task.TaskContext;
import io.onelog.bench.workload.ArrivalQueue;
import io.onelog.bench.workload.DeviceRange;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * The devices of one event loop, driven by one timer. Only {@link #isReady} and {@link #isDrained}
 * may be called from another thread.
 */
final class DeviceLoop {
  /** Bounds the handshakes in progress during set-up and clean-up, but not during reconnects. */
  private static final int MAX_CONCURRENT_HANDSHAKES = 256;

  /** Trades this much added latency for fewer timer wake-ups. */
  private static final long MIN_TIMER_DELAY_NANOS = 200_000;

  /** Bounds the time for which a backlog of due readings delays the reading of sockets. */
  private static final int MAX_READINGS_PER_TIMER = 256;

  private static final long DRAIN_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int TICK_MS = 1_000;

  /** The resolution of {@code --response-timeout}. */
  private static final int TIMEOUT_TICK_MS = 200;

  private final LoopContext context;
  private final int tickMs;
  private final DeviceRange range;
  private final List<Device> devices;
  private final ArrivalQueue arrivals;
  private final LatencyRecorder lag;
  private final CountDownLatch unreadyDevices;
  private volatile boolean drained;
  private boolean stopped;
  private int startedCount;
  private int deletedCount;

  DeviceLoop(TaskContext task, Connector connector, DeviceRange range) {
    this.context = LoopContext.create(task, connector, range);
    this.range = range;
    this.tickMs = task.plan().workload().responseTimeoutSeconds() > 0 ? TIMEOUT_TICK_MS : TICK_MS;
    this.devices =
        IntStream.range(range.start(), range.end())
            .mapToObj(index -> new Device(context, index))
            .toList();
    this.arrivals = new ArrivalQueue(task.readingSchedule(), range);
    this.lag = task.metrics().createRecorder(Latency.GENERATOR_LAG);
    this.unreadyDevices = new CountDownLatch(range.getSize());
  }

  void connectDevices() {
    for (int count = 0; count < MAX_CONCURRENT_HANDSHAKES; count++) {
      startNextDevice();
    }
    context.connector().schedule(TimeUnit.MILLISECONDS.toNanos(tickMs), this::advanceTime);
  }

  boolean isReady() {
    return unreadyDevices.getCount() == 0;
  }

  boolean isDrained() {
    return drained;
  }

  /** Publishes the readings that are due, and schedules itself again. */
  void publishDueReadings() {
    if (stopped) {
      return;
    }
    long nowNanos = context.task().clock().getElapsedNanos();
    int count = 0;
    for (; count < MAX_READINGS_PER_TIMER && arrivals.getNextDueNanos() <= nowNanos; count++) {
      lag.recordLatency(arrivals.getNextDueNanos(), context.task().clock().getElapsedNanos());
      devices.get(arrivals.removeNext() - range.start()).publishReading();
    }
    long delayNanos;
    if (arrivals.isEmpty()) {
      drained = devices.stream().allMatch(Device::isDrained);
      delayNanos = DRAIN_CHECK_NANOS;
    } else if (count == MAX_READINGS_PER_TIMER) {
      delayNanos = 0;
    } else {
      long wakeUpNanos = Math.max(arrivals.getNextDueNanos(), nowNanos + MIN_TIMER_DELAY_NANOS);
      delayNanos = wakeUpNanos - context.task().clock().getElapsedNanos();
    }
    context.connector().schedule(delayNanos, this::publishDueReadings);
  }

  /** Disconnects all devices and returns their ledgers. */
  Ledgers stop() {
    stopped = true;
    Ledgers ledgers = Ledgers.createEmpty();
    for (int index = 0; index < devices.size(); index++) {
      if (!devices.get(index).isConnected()) {
        ledgers.offlineDevices().add(context.readings().devices().start() + index);
      }
    }
    devices.forEach(Device::stop);
    ledgers.readingsSent().add(context.readings());
    ledgers.commandsReceived().add(context.commands().createLedger());
    return ledgers;
  }

  /** Makes one clean connection per device, and counts {@code remaining} down for each. */
  void deleteSessions(CountDownLatch remaining) {
    for (int count = 0; count < MAX_CONCURRENT_HANDSHAKES; count++) {
      deleteNextSession(remaining);
    }
  }

  private void startNextDevice() {
    if (startedCount < devices.size()) {
      devices
          .get(startedCount++)
          .start(
              () -> {
                unreadyDevices.countDown();
                startNextDevice();
              });
    }
  }

  private void deleteNextSession(CountDownLatch remaining) {
    if (deletedCount == devices.size()) {
      return;
    }
    context.openConnection(
        range.start() + deletedCount++,
        false,
        new MqttClientConnection.Listener() {
          @Override
          public void onConnected(
              MqttClientConnection connection, MqttConnAckVariableHeader connAck) {
            connection.disconnect();
          }

          @Override
          public void onClosed(boolean wasEstablished) {
            remaining.countDown();
            context.connector().schedule(0, () -> deleteNextSession(remaining));
          }
        });
  }

  private void advanceTime() {
    if (!stopped) {
      devices.forEach(device -> device.advanceTime(tickMs));
      context.connector().schedule(TimeUnit.MILLISECONDS.toNanos(tickMs), this::advanceTime);
    }
  }
}
