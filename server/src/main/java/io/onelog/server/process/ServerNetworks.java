package io.onelog.server.process;

import io.micrometer.core.instrument.MeterRegistry;
import io.onelog.core.Environment;
import io.onelog.core.HostPort;
import io.onelog.core.net.Network;
import io.onelog.core.time.ClusterClock;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeRole;
import io.onelog.server.config.ListenerLimits;
import io.onelog.server.config.NodeConfig;
import io.onelog.server.config.TlsConfig;
import io.onelog.server.http.HttpsSetup;
import io.onelog.transport.netty.ConnectionRouter;
import io.onelog.transport.netty.NativeEventLoop;
import io.onelog.transport.netty.NettyNetwork;
import io.onelog.transport.tls.JdkEndpoint;
import io.onelog.transport.tls.TlsEndpoint;
import io.onelog.transport.tls.TlsNetwork;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Gives each loop of a {@link Server} its sockets, with the configured limits and TLS. */
final class ServerNetworks implements AutoCloseable {
  /** Above this part of its connection limit, a gateway loop gets only what it accepts itself. */
  private static final double MAX_ROUTED_FRACTION = 0.9;

  private final NodeConfig config;
  private final GatewayLoopSelector loopSelector;
  private final ConnectionRouter gatewayRouter;
  private final MeterRegistry metrics;
  private final Map<HostPort, TlsEndpoint> endpoints = new HashMap<>();
  private final @Nullable JdkEndpoint httpEndpoint;
  private final ScheduledExecutorService reloadExecutor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("tls-reload").factory());

  /** Reads the TLS files, and throws if one is invalid. */
  ServerNetworks(NodeConfig config, ClusterClock clock, MeterRegistry metrics) throws IOException {
    this.config = config;
    this.metrics = metrics;
    loopSelector = new GatewayLoopSelector(config.gatewayThreadCount());
    gatewayRouter = new ConnectionRouter(config.gatewayThreadCount(), loopSelector);
    TlsConfig tls = config.tls();
    if (tls.cluster() != null) {
      endpoints.put(
          config.cluster().bind(),
          TlsEndpoint.openForCluster(config.nodeId(), tls.cluster(), clock, metrics));
    }
    if (tls.mqtt() != null && config.hasRole(NodeRole.GATEWAY)) {
      endpoints.put(
          config.mqtt().bind(),
          TlsEndpoint.openForClients(
              "mqtt", tls.mqtt(), tls.handshakeThreadCount(), clock, metrics));
    }
    if (tls.kafka() != null && config.hasRole(NodeRole.STORAGE)) {
      TlsEndpoint endpoint = TlsEndpoint.openForClients("kafka", tls.kafka(), 1, clock, metrics);
      config.listKafkaBindAddresses().forEach(address -> endpoints.put(address, endpoint));
    }
    httpEndpoint = tls.http() == null ? null : new JdkEndpoint("http", tls.http(), clock, metrics);
    if (httpEndpoint != null || !endpoints.isEmpty()) {
      long intervalMillis = tls.reloadInterval().toMillis();
      var _ =
          reloadExecutor.scheduleWithFixedDelay(
              this::checkFiles, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
    }
  }

  /** Call it on {@code loop}. */
  Network createForMainLoop(NativeEventLoop loop) {
    ListenerLimits limits = config.limits();
    NettyNetwork network = NettyNetwork.createForMainLoop(loop, config.cluster().bind());
    network.limitIdleBuffers(config.budget().getIdleBufferBytesPerLoop());
    network.setLimits(config.cluster().bind(), "cluster", limits.cluster(), metrics);
    return addTls(loop, network);
  }

  /** Call it on the thread of {@code loop}. */
  Network createForKafka(NativeEventLoop loop) {
    int loopCount = config.kafkaThreadCount();
    NettyNetwork network = new NettyNetwork(loop, loopCount > 1);
    network.limitIdleBuffers(config.budget().getIdleBufferBytesPerLoop() / loopCount);
    network.setLimits(
        config.kafka().bind(), "kafka", config.limits().kafka().divideAmong(loopCount), metrics);
    config
        .listKafkaBindAddresses()
        .forEach(address -> network.shareLimits(config.kafka().bind(), address));
    return addTls(loop, network);
  }

  /** Makes the choice of a device's gateway loop follow {@code metadata}. Thread-safe. */
  void setMetadata(ClusterMetadata metadata) {
    loopSelector.setMetadata(metadata);
  }

  /** Call it on {@code loop}, which also calls {@code connectionCount}. */
  Network createForGateway(NativeEventLoop loop, int loopIndex, IntSupplier connectionCount) {
    int loopCount = config.gatewayThreadCount();
    NettyNetwork network = new NettyNetwork(loop, loopCount > 1);
    network.limitIdleBuffers(config.budget().getIdleBufferBytesPerLoop());
    network.setLimits(
        config.mqtt().bind(), "mqtt", config.limits().mqtt().divideAmong(loopCount), metrics);
    // The client id of an encrypted connection is unknown until its loop has done the handshake.
    if (loopCount > 1 && !endpoints.containsKey(config.mqtt().bind())) {
      int maxCount = config.modules().mqtt().capacity().maxConnections();
      network.joinRouter(
          config.mqtt().bind(),
          gatewayRouter,
          loopIndex,
          () -> connectionCount.getAsInt() < maxCount * MAX_ROUTED_FRACTION);
    }
    return addTls(loop, network);
  }

  /** Returns null if the HTTP listener uses plaintext. */
  @Nullable HttpsSetup createHttpsSetup() {
    return httpEndpoint == null
        ? null
        : new HttpsSetup(httpEndpoint, config.limits().http().connectionsPerSecond());
  }

  private Network addTls(NativeEventLoop loop, Network network) {
    return endpoints.isEmpty()
        ? network
        : new TlsNetwork(
            new Environment(loop, metrics),
            network,
            endpoints,
            endpoints.get(config.cluster().bind()));
  }

  private void checkFiles() {
    endpoints.values().stream().distinct().forEach(TlsEndpoint::checkFiles);
    if (httpEndpoint != null) {
      httpEndpoint.checkFiles();
    }
  }

  @Override
  public void close() {
    reloadExecutor.shutdown();
  }
}
