package io.onelog.mqtt;

import io.onelog.core.loop.BudgetedJob;
import io.onelog.core.loop.EventLoop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Closes the sockets of idle connections that have lost their sessions, gradually, so that the
 * other gateways get no reconnect storm. Those connections have ended: they neither handle nor send
 * a packet meanwhile. See journal/3913-thawed-gateway-closes-all-sockets.md.
 */
final class IdleSocketCloser {
  private static final Duration INTERVAL = Duration.ofMillis(100);
  private static final int MIN_CLOSES_PER_INTERVAL = 100;
  private static final int MAX_INTERVAL_COUNT = 100;

  /** Two system calls. */
  private static final int WORK_UNITS_PER_CLOSE = 10;

  private final EventLoop loop;
  private final BudgetedJob job;
  private final SequencedMap<MqttConnection, Runnable> closersByConnection = new LinkedHashMap<>();

  /** The most sockets that have waited together since none did. */
  private int peakCount;

  private int remainingCloseCount;
  private boolean isIntervalRunning;

  IdleSocketCloser(EventLoop loop) {
    this.loop = loop;
    job = new BudgetedJob(loop, this::closeDueSocket);
  }

  /** Runs {@code closer} during this call, or within 10 s if many sockets are to be closed. */
  void addSocket(MqttConnection connection, Runnable closer) {
    if (!isIntervalRunning) {
      startInterval();
    }
    if (closersByConnection.isEmpty() && remainingCloseCount > 0) {
      remainingCloseCount--;
      closer.run();
    } else {
      closersByConnection.put(connection, closer);
      peakCount = Math.max(peakCount, closersByConnection.size());
    }
  }

  /** Closes the socket of {@code connection} now, if it waits. */
  void expediteClose(MqttConnection connection) {
    Runnable closer = closersByConnection.remove(connection);
    if (closer != null) {
      closer.run();
    }
  }

  /** Closes the oldest sockets until at most {@code maxCount} wait, which may be negative. */
  void limitSocketCount(int maxCount) {
    while (closersByConnection.size() > Math.max(0, maxCount)) {
      closersByConnection.pollFirstEntry().getValue().run();
    }
  }

  private void startInterval() {
    isIntervalRunning = true;
    remainingCloseCount =
        Math.max(MIN_CLOSES_PER_INTERVAL, Math.ceilDiv(peakCount, MAX_INTERVAL_COUNT));
    loop.schedule(INTERVAL, this::endInterval);
  }

  private void endInterval() {
    if (closersByConnection.isEmpty()) {
      isIntervalRunning = false;
      peakCount = 0;
    } else {
      startInterval();
      job.runSteps();
    }
  }

  private boolean closeDueSocket() {
    if (remainingCloseCount == 0 || closersByConnection.isEmpty()) {
      return false;
    }
    remainingCloseCount--;
    loop.getWorkBudget().charge(WORK_UNITS_PER_CLOSE);
    closersByConnection.pollFirstEntry().getValue().run();
    return true;
  }
}
