package io.onelog.mqtt;

import io.onelog.core.loop.Cancellable;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Closes a gateway's connections gradually, so that the other gateways get no reconnect storm. A
 * connection whose turn has come starts no further exchange, and closes when its open ones are
 * complete. So nothing that was stored or delivered is repeated on its next connection.
 */
final class ConnectionReleaser {
  /** Lets the last requests reach their session shards before the process may end. */
  private static final int TRAILING_CHECK_COUNT = 5;

  private record Closing(MqttConnection connection, long deadlineNanos) {}

  private final GatewayContext context;
  private final ReleaseConfig config;
  private final Runnable onReleased;
  private final Queue<MqttConnection> waiting;
  private final List<Closing> closing = new ArrayList<>();
  private final double connectionsPerCheck;
  private final Cancellable timer;

  private double allowance;
  private long lastDeadlineNanos;
  private int idleCheckCount;
  private boolean isCancelled;

  /** Starts to release the current connections. No further one may be accepted. */
  ConnectionReleaser(GatewayContext context, ReleaseConfig config, Runnable onReleased) {
    this.context = context;
    this.config = config;
    this.onReleased = onReleased;
    this.waiting = new ArrayDeque<>(context.connections.getConnections());
    double checksPerSecond =
        (double) Duration.ofSeconds(1).toNanos() / config.checkInterval().toNanos();
    this.connectionsPerCheck =
        Math.max(
            config.minConnectionsPerSecond() / checksPerSecond,
            (double) waiting.size()
                / Math.max(1, config.maxDuration().dividedBy(config.checkInterval())));
    this.lastDeadlineNanos = context.loop.getMonotonicNanos() + config.exchangeTimeout().toNanos();
    this.timer = context.loop.schedulePeriodic(config.checkInterval(), this::releaseBatch);
  }

  /** Keeps the connections whose turn has not come. The callback does not run. */
  void cancel() {
    isCancelled = true;
    waiting.clear();
  }

  private void releaseBatch() {
    long nowNanos = context.loop.getMonotonicNanos();
    // A delivery that was on its way at the start of a turn has arrived by the next check.
    closing.removeIf(entry -> tryClose(entry.connection(), nowNanos >= entry.deadlineNanos()));
    for (allowance += connectionsPerCheck; allowance >= 1 && !waiting.isEmpty(); allowance--) {
      MqttConnection connection = waiting.remove();
      connection.finishExchanges();
      connection.liftRateLimit();
      lastDeadlineNanos = nowNanos + config.exchangeTimeout().toNanos();
      closing.add(new Closing(connection, lastDeadlineNanos));
    }
    boolean areEndsReported = context.sessionClient.flushEndReports();
    if (waiting.isEmpty()
        && closing.isEmpty()
        && (nowNanos >= lastDeadlineNanos
            || (context.drainingConnections.isEmpty() && areEndsReported))
        && ++idleCheckCount == TRAILING_CHECK_COUNT) {
      timer.cancel();
      if (!isCancelled) {
        onReleased.run();
      }
    }
  }

  private static boolean tryClose(MqttConnection connection, boolean isOverdue) {
    if (connection.finishExchanges()) {
      connection.close(CloseCause.SHUTDOWN);
    } else if (isOverdue) {
      connection.closeOnTimeout(CloseCause.SHUTDOWN);
    }
    return connection.isClosed();
  }
}
