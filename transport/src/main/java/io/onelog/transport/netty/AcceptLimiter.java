package io.onelog.transport.netty;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.net.Connection;
import io.onelog.transport.AcceptLimits;
import io.onelog.transport.TokenBucket;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/** Enforces the {@link AcceptLimits} of one listener on one loop, with one timer in all. */
final class AcceptLimiter {
  private record Admission(long deadlineNanos, String host) {}

  private final EventLoop loop;
  private final AcceptLimits limits;
  private final Counter rateCounter;
  private final Counter unauthenticatedCounter;
  private final Counter addressCounter;
  private final Counter timeoutCounter;
  private final Counter descriptorCounter;

  /** The unauthenticated connections in the order of their deadlines. */
  private final SequencedMap<Connection, Admission> admissions = new LinkedHashMap<>();

  private final Map<String, Integer> countsByHost = new HashMap<>();

  private final TokenBucket rateBucket;
  private boolean isTimerScheduled;

  AcceptLimiter(
      EventLoop loop,
      String loopName,
      String listenerName,
      AcceptLimits limits,
      MeterRegistry metrics) {
    this.loop = loop;
    this.limits = limits;
    this.rateBucket = new TokenBucket(limits.connectionsPerSecond());
    rateCounter = createCounter(metrics, listenerName, "rate");
    unauthenticatedCounter = createCounter(metrics, listenerName, "unauthenticated");
    addressCounter = createCounter(metrics, listenerName, "unauthenticated_per_address");
    descriptorCounter = createCounter(metrics, listenerName, "descriptors");
    timeoutCounter = createCounter(metrics, listenerName, "authentication_timeout");
    Gauge.builder("onelog.listener.unauthenticated", admissions::size)
        .tags("listener", listenerName, "loop", loopName)
        .register(metrics);
  }

  private static Counter createCounter(MeterRegistry metrics, String listenerName, String reason) {
    return metrics.counter("onelog.listener.refusals", "listener", listenerName, "reason", reason);
  }

  /** Returns whether a connection may keep {@code descriptor}. */
  boolean admitDescriptor(int descriptor) {
    boolean isAdmitted = descriptor < limits.maxDescriptor();
    if (!isAdmitted) {
      descriptorCounter.increment();
    }
    return isAdmitted;
  }

  /** Returns whether {@code connection} may proceed. It then counts until it is released. */
  boolean admitConnection(Connection connection) {
    int hostLimit = limits.maxUnauthenticatedPerAddress();
    String host = hostLimit == 0 ? "" : connection.getRemoteAddress().host();
    long nowNanos = loop.getMonotonicNanos();
    // The limit per address comes first, so that a host at its limit takes no tokens from others.
    if (hostLimit > 0 && countsByHost.getOrDefault(host, 0) >= hostLimit) {
      addressCounter.increment();
    } else if (admissions.size() >= limits.maxUnauthenticated()) {
      unauthenticatedCounter.increment();
    } else if (!rateBucket.tryAcquire(nowNanos)) {
      rateCounter.increment();
    } else {
      long deadlineNanos = nowNanos + limits.authenticationTimeout().toNanos();
      admissions.put(connection, new Admission(deadlineNanos, host));
      countsByHost.merge(host, 1, Integer::sum);
      scheduleTimer();
      return true;
    }
    return false;
  }

  /** Called when {@code connection} has authenticated or closed. */
  void releaseConnection(Connection connection) {
    Admission admission = admissions.remove(connection);
    if (admission != null) {
      countsByHost.computeIfPresent(admission.host(), (_, count) -> count == 1 ? null : count - 1);
    }
  }

  private void scheduleTimer() {
    if (!isTimerScheduled && !admissions.isEmpty()) {
      isTimerScheduled = true;
      long delayNanos =
          admissions.firstEntry().getValue().deadlineNanos() - loop.getMonotonicNanos();
      loop.schedule(Duration.ofNanos(Math.max(0, delayNanos)), this::closeExpiredConnections);
    }
  }

  private void closeExpiredConnections() {
    isTimerScheduled = false;
    long nowNanos = loop.getMonotonicNanos();
    while (!admissions.isEmpty()
        && admissions.firstEntry().getValue().deadlineNanos() <= nowNanos) {
      Connection connection = admissions.firstEntry().getKey();
      releaseConnection(connection);
      timeoutCounter.increment();
      connection.abort();
    }
    scheduleTimer();
  }
}
