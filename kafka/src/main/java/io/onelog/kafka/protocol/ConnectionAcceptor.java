package io.onelog.kafka.protocol;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.core.net.RateLimiter;
import io.onelog.security.Authorizer;
import io.onelog.security.UserAuthenticator;
import java.time.Duration;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts the connections of one I/O loop, closes idle ones and counts their events. */
public final class ConnectionAcceptor {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionAcceptor.class);
  private static final Duration MIN_LOG_INTERVAL = Duration.ofSeconds(5);
  private static final int IDLE_CHECKS_PER_TIMEOUT = 10;

  private final Environment environment;
  private final ConnectionLimits limits;
  private final ApiRegistry registry;
  private final NodeConnections nodeConnections;
  private final MainLoopApis mainLoopApis;
  private final Authorizer authorizer;
  private final @Nullable UserAuthenticator authenticator;
  private final Set<KafkaConnection> connections = new LinkedHashSet<>();
  private final Map<ApiKeys, Counter> requestCounters = new EnumMap<>(ApiKeys.class);
  private final Cancellable idleTimer;

  private final RequestScheduler scheduler;
  private final RateLimiter.Shared rateLimiting;
  private long earliestLogNanos;

  /**
   * Creates an acceptor.
   *
   * @param authenticator null if every client is anonymous
   */
  public ConnectionAcceptor(
      Environment environment,
      NodeConnections nodeConnections,
      ApiRegistry registry,
      MainLoopApis mainLoopApis,
      Authorizer authorizer,
      @Nullable UserAuthenticator authenticator) {
    this.authorizer = authorizer;
    this.authenticator = authenticator;
    authorizer.addChangeListener(() -> connections.forEach(KafkaConnection::closeIfRevoked));
    this.environment = environment;
    this.nodeConnections = nodeConnections;
    this.limits = nodeConnections.getLimits();
    this.registry = registry;
    this.mainLoopApis = mainLoopApis;
    this.scheduler = nodeConnections.createScheduler(environment);
    this.rateLimiting =
        new RateLimiter.Shared(
            environment.loop(),
            limits.rate(),
            environment.metrics().counter("onelog.kafka.connections.throttled"));
    nodeConnections.getMemory().addAcceptor(this);
    this.idleTimer =
        environment
            .loop()
            .schedulePeriodic(
                limits.idleTimeout().dividedBy(IDLE_CHECKS_PER_TIMEOUT),
                this::closeIdleConnections);
  }

  /** Returns the handler of a {@code socket} that the port of {@code site} has accepted. */
  public ConnectionHandler acceptConnection(Connection socket, @Nullable String site) {
    KafkaConnection connection = new KafkaConnection(this, socket, limits, site);
    if (nodeConnections.tryAddConnection()) {
      connections.add(connection);
      mainLoopApis.announceConnection(connection.getClientState());
    } else {
      connection.close(
          KafkaCloseReason.CONNECTION_LIMIT, "maxConnections=" + limits.maxConnections());
    }
    return connection;
  }

  /** Closes every connection. */
  public void close() {
    idleTimer.cancel();
    closeConnections();
  }

  public void closeConnections() {
    connections.forEach(KafkaConnection::close);
  }

  /** Closes the connections of {@code site} that have been idle for {@code idleTimeout}. */
  public void closeIdleSiteConnections(String site, Duration idleTimeout) {
    long nowNanos = getMonotonicNanos();
    for (KafkaConnection connection : connections) {
      if (site.equals(connection.getClientState().getSite())) {
        connection.closeIfIdle(nowNanos, idleTimeout);
      }
    }
  }

  ApiRegistry getRegistry() {
    return registry;
  }

  KafkaConnectionState createClientState(@Nullable String site) {
    return new KafkaConnectionState(
        environment.loop().getRandom().nextLong(), environment.loop().getMonotonicNanos(), site);
  }

  ClientAuthentication createAuthentication(KafkaConnection connection, Connection socket) {
    return new ClientAuthentication(connection, socket, authorizer, authenticator);
  }

  /** Counts a delay that a quota causes, and runs {@code onEnd} after it. */
  void countQuotaDelay() {
    environment.metrics().counter("onelog.kafka.quota.delays").increment();
  }

  RequestScheduler getScheduler() {
    return scheduler;
  }

  MemoryBudget getMemory() {
    return nodeConnections.getMemory();
  }

  EventLoop getLoop() {
    return environment.loop();
  }

  Set<KafkaConnection> getConnections() {
    return connections;
  }

  RateLimiter.Shared getRateLimiting() {
    return rateLimiting;
  }

  long getMonotonicNanos() {
    return environment.loop().getMonotonicNanos();
  }

  void removeConnection(KafkaConnection connection) {
    if (connections.remove(connection)) {
      nodeConnections.removeConnection();
    }
  }

  void recordRequest(ApiKeys key) {
    requestCounters.computeIfAbsent(key, this::createRequestCounter).increment();
  }

  void recordClose(Connection socket, KafkaCloseReason reason, String detail) {
    String tag = reason.name().toLowerCase(Locale.ROOT);
    environment.metrics().counter("onelog.kafka.connections.closed", "reason", tag).increment();
    if (reason != KafkaCloseReason.IDLE_TIMEOUT && getMonotonicNanos() >= earliestLogNanos) {
      earliestLogNanos = getMonotonicNanos() + MIN_LOG_INTERVAL.toNanos();
      LOG.warn("Closed Kafka connection from {}: {}: {}", socket.getRemoteAddress(), tag, detail);
    }
  }

  private Counter createRequestCounter(ApiKeys key) {
    return environment.metrics().counter("onelog.kafka.requests", "api", key.name);
  }

  private void closeIdleConnections() {
    long nowNanos = getMonotonicNanos();
    connections.forEach(connection -> connection.closeIfIdle(nowNanos, limits.idleTimeout()));
  }
}
