package io.onelog.server.http;

import static java.util.Comparator.comparingLong;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.onelog.server.config.HttpConfig;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Limits the HTTP listener's connections so that no address can lock out another, such as that of a
 * health probe. One address, which may be a load balancer's, can use every connection while no
 * other needs one. Thread-safe.
 */
final class ConnectionAdmission {
  /** The rate of a listener without TLS, whose connections cost no handshake. */
  static final int UNLIMITED_RATE = 0;

  private static final long RATE_WINDOW_NANOS = Duration.ofSeconds(1).toNanos();

  /** An accepted connection. No method blocks. */
  interface Connection {
    InetAddress getAddress();

    long getLastTransferNanos();

    void close();
  }

  private final HttpConfig config;
  private final int connectionsPerSecond;
  private final Counter rateRefusals;
  private final Counter capacityRefusals;
  private final Counter evictions;
  private final Set<Connection> connections = new LinkedHashSet<>();
  private final Map<InetAddress, Integer> openCounts = new HashMap<>();
  private final Map<InetAddress, Integer> windowCounts = new HashMap<>();
  private int windowTotal;
  private long windowIndex;

  ConnectionAdmission(HttpConfig config, int connectionsPerSecond, MeterRegistry metrics) {
    this.config = config;
    this.connectionsPerSecond = connectionsPerSecond;
    rateRefusals = createCounter(metrics, "rate");
    capacityRefusals = createCounter(metrics, "connections");
    evictions = createCounter(metrics, "evicted");
    Gauge.builder("onelog.http.connections", this::getConnectionCount).register(metrics);
  }

  /** Returns whether {@code connection} may proceed. It may close another one to free a slot. */
  synchronized boolean admitConnection(Connection connection, long nowNanos) {
    InetAddress address = connection.getAddress();
    if (!isWithinRate(address, nowNanos)) {
      rateRefusals.increment();
      return false;
    }
    if (connections.size() >= config.maxConnections()) {
      Connection evicted = selectEviction(address, nowNanos);
      if (evicted == null) {
        capacityRefusals.increment();
        return false;
      }
      evictions.increment();
      releaseConnection(evicted);
      evicted.close();
    }
    connections.add(connection);
    openCounts.merge(address, 1, Integer::sum);
    if (connectionsPerSecond != UNLIMITED_RATE) {
      windowCounts.merge(address, 1, Integer::sum);
      windowTotal++;
    }
    return true;
  }

  /** Frees the slot of {@code connection}, unless it is free already. */
  synchronized void releaseConnection(Connection connection) {
    if (connections.remove(connection)) {
      openCounts.compute(connection.getAddress(), (_, count) -> count == 1 ? null : count - 1);
    }
  }

  private synchronized int getConnectionCount() {
    return connections.size();
  }

  /**
   * An address gets half of what the other addresses have left of this second's connections. Its
   * first connection may exceed the rate, for as many addresses as the rate has connections.
   */
  private boolean isWithinRate(InetAddress address, long nowNanos) {
    long index = Math.floorDiv(nowNanos, RATE_WINDOW_NANOS);
    if (index != windowIndex) {
      windowIndex = index;
      windowCounts.clear();
      windowTotal = 0;
    }
    int count = windowCounts.getOrDefault(address, 0);
    return connectionsPerSecond == UNLIMITED_RATE
        || count < connectionsPerSecond - (count == 0 ? windowCounts.size() : windowTotal);
  }

  /** Returns the connection that gives way to a new one from {@code address}, or null. */
  private @Nullable Connection selectEviction(InetAddress address, long nowNanos) {
    // The server's timeouts do not end a connection whose client has stopped reading.
    long stalledBeforeNanos = nowNanos - config.responseTimeout().toNanos();
    int maxCount = Collections.max(openCounts.values());
    boolean isBelowShare = openCounts.getOrDefault(address, 0) + 1 < maxCount;
    return connections.stream()
        .filter(
            other ->
                other.getLastTransferNanos() < stalledBeforeNanos
                    || (isBelowShare && openCounts.getOrDefault(other.getAddress(), 0) == maxCount))
        .min(comparingLong(Connection::getLastTransferNanos))
        .orElse(null);
  }

  private static Counter createCounter(MeterRegistry metrics, String reason) {
    return metrics.counter("onelog.listener.refusals", "listener", "http", "reason", reason);
  }
}
