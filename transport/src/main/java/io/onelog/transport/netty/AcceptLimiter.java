package io.onelog.transport.netty;

import static java.util.Objects.requireNonNull;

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
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** Enforces the {@link AcceptLimits} of one listener on one loop, with one timer in all. */
final class AcceptLimiter {
  /** An address with at most this part of the slots is never evicted. */
  private static final double MAX_PROTECTED_SHARE = 1.0 / 16;

  /** A client on a slow link may take this long for one step of its handshake. */
  private static final long MIN_EVICTED_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  private record Admission(long deadlineNanos, String host) {}

  private final EventLoop loop;
  private final AcceptLimits limits;
  private final Counter rateCounter;
  private final Counter unauthenticatedCounter;
  private final Counter addressCounter;
  private final Counter timeoutCounter;
  private final Counter descriptorCounter;
  private final Counter evictionCounter;

  /** The unauthenticated connections in the order of their deadlines. */
  private final SequencedMap<Connection, Admission> admissions = new LinkedHashMap<>();

  /** Those that wait for their peer, with the start of that wait and in its order. */
  private final SequencedMap<Connection, Long> peerWaitStartNanos = new LinkedHashMap<>();

  private final Map<String, SequencedSet<Connection>> connectionsByHost = new HashMap<>();

  /** The host with the most connections, as of each host's latest attempt. */
  private String largestHost = "";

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
    evictionCounter = createCounter(metrics, listenerName, "evicted");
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

  /**
   * Returns whether {@code descriptor} is allowed, and at least half of every other limit is free.
   */
  boolean hasHeadroom(int descriptor) {
    int hostLimit = limits.maxUnauthenticatedPerAddress();
    return descriptor < limits.maxDescriptor()
        && 2L * (admissions.size() + 1) <= limits.maxUnauthenticated()
        && (hostLimit == 0 || 2L * (countConnections(largestHost) + 1) <= hostLimit)
        && rateBucket.isHalfFull(loop.getMonotonicNanos());
  }

  /** Returns whether {@code connection} may proceed. It then counts until it is released. */
  boolean admitConnection(Connection connection) {
    String host = connection.getRemoteAddress().host();
    // The limit per address comes first, so that a host at its limit takes no tokens from others.
    if (!admitHost(host)) {
      return false;
    }
    boolean isFull = admissions.size() >= limits.maxUnauthenticated();
    long nowNanos = loop.getMonotonicNanos();
    Connection victim = isFull ? selectVictim(host, nowNanos) : null;
    if (isFull && victim == null) {
      unauthenticatedCounter.increment();
    } else if (!rateBucket.tryAcquire(nowNanos)) {
      rateCounter.increment();
    } else {
      if (victim != null) {
        releaseConnection(victim);
        evictionCounter.increment();
        victim.abort();
      }
      peerWaitStartNanos.put(connection, nowNanos);
      long deadlineNanos = nowNanos + limits.authenticationTimeout().toNanos();
      putAdmission(connection, new Admission(deadlineNanos, host));
      scheduleTimer();
      return true;
    }
    return false;
  }

  /**
   * Counts the admitted {@code connection} for {@code host} instead of its socket's address, and
   * returns whether it may proceed. Its deadline stays.
   */
  boolean reassignConnection(Connection connection, String host) {
    Admission admission = requireNonNull(admissions.get(connection));
    if (admission.host().equals(host)) {
      return true;
    } else if (!admitHost(host)) {
      return false;
    }
    removeFromHost(connection, admission.host());
    putAdmission(connection, new Admission(admission.deadlineNanos(), host));
    return true;
  }

  private boolean admitHost(String host) {
    if (countConnections(host) >= countConnections(largestHost)) {
      largestHost = host;
    }
    int hostLimit = limits.maxUnauthenticatedPerAddress();
    boolean isAdmitted = hostLimit == 0 || countConnections(host) < hostLimit;
    if (!isAdmitted) {
      addressCounter.increment();
    }
    return isAdmitted;
  }

  private void putAdmission(Connection connection, Admission admission) {
    admissions.put(connection, admission);
    connectionsByHost.computeIfAbsent(admission.host(), _ -> new LinkedHashSet<>()).add(connection);
  }

  private void removeFromHost(Connection connection, String host) {
    SequencedSet<Connection> connections = requireNonNull(connectionsByHost.get(host));
    connections.remove(connection);
    if (connections.isEmpty()) {
      connectionsByHost.remove(host);
    }
  }

  private int countConnections(String host) {
    SequencedSet<Connection> connections = connectionsByHost.get(host);
    return connections == null ? 0 : connections.size();
  }

  /** The factor keeps load balancers with similar shares from evicting each other's connections. */
  private boolean canEvictFor(String host) {
    int largestCount = countConnections(largestHost);
    return largestCount > MAX_PROTECTED_SHARE * limits.maxUnauthenticated()
        && largestCount > 2 * countConnections(host) + 1;
  }

  /**
   * Returns the connection whose slot one from {@code host} may take: the newest of a much larger
   * host, which has cost the least work, or else the one whose peer has stalled for longest.
   */
  private @Nullable Connection selectVictim(String host, long nowNanos) {
    if (canEvictFor(host)) {
      return requireNonNull(connectionsByHost.get(largestHost)).getLast();
    }
    Map.Entry<Connection, Long> oldest = peerWaitStartNanos.firstEntry();
    if (oldest == null || nowNanos - oldest.getValue() < MIN_EVICTED_WAIT_NANOS) {
      return null;
    }
    // A host must not gain slots at the expense of a smaller one.
    String oldestHost = requireNonNull(admissions.get(oldest.getKey())).host();
    return countConnections(oldestHost) >= countConnections(host) ? oldest.getKey() : null;
  }

  /** See {@link Connection#setAwaitingServer}. */
  void setAwaitingServer(Connection connection, boolean isAwaiting) {
    peerWaitStartNanos.remove(connection);
    if (!isAwaiting && admissions.containsKey(connection)) {
      peerWaitStartNanos.put(connection, loop.getMonotonicNanos());
    }
  }

  /** Called when {@code connection} has authenticated or closed. */
  void releaseConnection(Connection connection) {
    Admission admission = admissions.remove(connection);
    if (admission != null) {
      peerWaitStartNanos.remove(connection);
      removeFromHost(connection, admission.host());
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
