package io.onelog.server.process;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.onelog.core.Environment;
import io.onelog.core.HostPort;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.disk.FileSystem;
import io.onelog.core.net.Network;
import io.onelog.core.object.ObjectStore;
import io.onelog.core.time.BootClock;
import io.onelog.core.time.ClusterClock;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.NodeRefusedException;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ratis.RatisConsensusLog;
import io.onelog.metadata.service.VersionMarker;
import io.onelog.mqtt.ReleaseConfig;
import io.onelog.server.BuildName;
import io.onelog.server.GatewayRole;
import io.onelog.server.Node;
import io.onelog.server.UserAuthenticators;
import io.onelog.server.api.ApiContext;
import io.onelog.server.api.ApiRoutes;
import io.onelog.server.api.ClusterQueries;
import io.onelog.server.config.HttpConfig;
import io.onelog.server.config.NodeConfig;
import io.onelog.server.http.HttpApi;
import io.onelog.server.http.HttpAuthenticator;
import io.onelog.server.http.Logins;
import io.onelog.server.http.MainLoop;
import io.onelog.server.http.PendingResetAuthenticator;
import io.onelog.server.http.UserHttpAuthenticator;
import io.onelog.storage.disk.LocalFileSystem;
import io.onelog.tiering.TieringServiceConfig;
import io.onelog.tiering.store.StoreLocation;
import io.onelog.transport.TransportConfig;
import io.onelog.transport.migration.UnversionedHello;
import io.onelog.transport.migration.UnversionedPeerProbe;
import io.onelog.transport.netty.LoopGroup;
import io.onelog.transport.netty.NativeEventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link Node} and its gateways on real threads, sockets and files. */
public final class Server implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Server.class);
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(6);

  private record Gateway(NativeEventLoop loop, GatewayRole role) {}

  private final PrometheusMeterRegistry metrics =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final List<Gateway> gateways = new ArrayList<>();
  private final ServerNetworks networks;
  private final NativeEventLoop mainLoop;
  private final Node node;
  private final HttpApi httpApi;

  /**
   * Starts the node, and returns once it has recovered its data and bound its cluster port.
   *
   * @param failureHandler gets whatever escapes a state machine, and must stop the process
   */
  public Server(NodeConfig config, Consumer<Throwable> failureHandler) throws IOException {
    AdministratorBootstrap bootstrap =
        new AdministratorBootstrap(config.security(), config.hasGatewayPrivilege());
    ClusterClock clock =
        new ClusterClock(
            BootClock.createForHost()::getNanos,
            System::currentTimeMillis,
            Files.readString(Path.of("/proc/sys/kernel/random/boot_id")));
    networks = new ServerNetworks(config, clock, metrics);
    TransportConfig transport = config.modules().transport();
    LoopGroup mainGroup = new LoopGroup("main", clock, failureHandler);
    // A gateway's bursts of system calls would delay every step of a commit on a shared thread.
    LoopGroup gatewayGroup =
        config.hasRole(NodeRole.STORAGE) && config.hasRole(NodeRole.GATEWAY)
            ? new LoopGroup("gateway", clock, failureHandler)
            : mainGroup;
    mainLoop =
        mainGroup.createLoop("main", transport.minPollInterval(), transport.minPollInterval());
    Environment environment = new Environment(mainLoop, metrics);
    VersionGate versionGate =
        environment.getShared(
            VersionGate.class,
            () -> new VersionGate(BuildName.computeName(), ClusterVersion.NEWEST));
    Path dataDirectory = config.dataDirectory();
    FileSystem fileSystem =
        dataDirectory == null ? null : LocalFileSystem.open(dataDirectory, mainLoop);
    Network network = mainLoop.call(() -> networks.createForMainLoop(mainLoop));
    if (fileSystem == null
        || VersionMarker.readSupportedVersion(fileSystem, versionGate)
            == VersionMarker.NO_VERSION) {
      refuseUnversionedCluster(config, network);
    }
    node =
        mainLoop.call(
            () ->
                new Node(
                    config,
                    environment,
                    network,
                    new NativeLoopFactory(mainGroup, networks, transport.minPollInterval()),
                    fileSystem,
                    openObjectStore(config),
                    messenger ->
                        RatisConsensusLog.create(
                            environment,
                            messenger,
                            requireNonNull(dataDirectory).resolve("controller"),
                            config.modules().raft())));
    if (config.hasRole(NodeRole.GATEWAY)) {
      node.forwardMetadata(mainLoop, networks::setMetadata);
      for (int instance = 1; instance <= config.gatewayThreadCount(); instance++) {
        NativeEventLoop loop =
            gatewayGroup.createLoop(
                "gateway-" + instance,
                transport.minPollInterval(),
                transport.maxGatewayPollInterval());
        startGateway(instance, loop, environment.withLoop(loop));
      }
    }
    mainLoop.execute(() -> bootstrap.start(mainLoop, node.getMetadataService().getClient()));
    for (LoopGroup group : Stream.of(mainGroup, gatewayGroup).distinct().toList()) {
      group.listLoops().forEach(loop -> loop.startCycleMetrics(metrics));
      group.startBalancing(
          config.budget().getMaxLoopThreadCount(Runtime.getRuntime().availableProcessors()));
    }
    NodeMetrics.registerGauges(metrics, mainLoop, node);
    Gauge.builder("onelog.mqtt.connections", this::countConnections).register(metrics);
    httpApi = startHttpApi(config, bootstrap);
    LOGGER.info(
        "Node {} started with roles {} on build {}",
        config.nodeId(),
        config.roles(),
        versionGate.getBuild());
  }

  private static @Nullable ObjectStore openObjectStore(NodeConfig config) {
    StoreLocation location = config.objectStore().location();
    TieringServiceConfig tiering = config.modules().tiering();
    return location == null
        ? null
        : location.openStore(tiering.maxConnections(), tiering.requestTimeout());
  }

  /** Opening the data directory converts it, after which the older build could not return. */
  private void refuseUnversionedCluster(NodeConfig config, Network network) {
    Map<Integer, HostPort> peers = new TreeMap<>(config.voters());
    peers.remove(config.nodeId());
    int shardLoopCount = config.modules().transport().shardLoopCount();
    CompletableFuture<OptionalInt> result = new CompletableFuture<>();
    mainLoop.execute(
        () ->
            UnversionedPeerProbe.findUnversionedPeer(
                mainLoop, network, config.nodeId(), shardLoopCount, peers, result::complete));
    OptionalInt peerId = result.join();
    if (peerId.isPresent()) {
      throw new NodeRefusedException(
          "cannot join node %d: %s".formatted(peerId.getAsInt(), UnversionedHello.INCOMPATIBILITY));
    }
  }

  private HttpApi startHttpApi(NodeConfig config, AdministratorBootstrap bootstrap) {
    HttpConfig httpConfig = config.modules().http();
    Logins logins = new Logins(httpConfig, mainLoop::getMonotonicNanos);
    MainLoop calls =
        new MainLoop(mainLoop, node.getMetadataService().getClient(), httpConfig.handlerTimeout());
    ClusterQueries queries =
        new ClusterQueries(
            calls,
            node.getMetadataService().getClient(),
            mainLoop.call(node::startQueries),
            node::getSkippedOffsets);
    return new HttpApi(
        config.http(),
        httpConfig,
        new HttpApi.Security(
            networks.createHttpsSetup(), createHttpAuthenticator(config, calls, bootstrap), logins),
        ApiRoutes.createRoutes(new ApiContext(config, node, calls, queries, metrics, logins)),
        metrics);
  }

  private HttpAuthenticator createHttpAuthenticator(
      NodeConfig config, MainLoop calls, AdministratorBootstrap bootstrap) {
    MetadataView metadata = node.getAccessView();
    return config.security().authenticatesHttp()
        ? mainLoop.call(
            () ->
                new PendingResetAuthenticator(
                    new UserHttpAuthenticator(
                        calls,
                        metadata,
                        UserAuthenticators.create(mainLoop, metadata, node.getRemoteKeyVerifier())),
                    bootstrap::getPendingReset))
        : HttpAuthenticator.ANONYMOUS;
  }

  private void startGateway(int instance, NativeEventLoop loop, Environment environment) {
    AtomicReference<GatewayRole> role = new AtomicReference<>();
    IntSupplier connectionCount = () -> requireNonNull(role.get()).getConnectionCount();
    Network network =
        loop.call(() -> networks.createForGateway(loop, instance - 1, connectionCount));
    gateways.add(
        new Gateway(
            loop,
            loop.call(
                () -> {
                  role.set(new GatewayRole(node, instance, environment, network));
                  return requireNonNull(role.get());
                })));
  }

  private int countConnections() {
    return gateways.stream()
        .mapToInt(gateway -> gateway.loop().call(gateway.role()::getConnectionCount))
        .sum();
  }

  /**
   * Releases devices and hands over leaderships. Nothing acknowledged depends on it: a crash is as
   * safe.
   */
  @Override
  public void close() {
    ReleaseConfig release = node.getConfig().modules().release();
    Duration timeout = release.maxDuration().plus(release.exchangeTimeout()).plus(HANDOVER_TIMEOUT);
    LOGGER.info("Node {} is stopping", node.getConfig().nodeId());
    CompletableFuture<Boolean> drained = new CompletableFuture<>();
    mainLoop.execute(() -> node.prepareStop(() -> drained.complete(true)));
    if (!drained.completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS).join()) {
      LOGGER.warn("Devices and leaderships were not handed over within {} s", timeout.toSeconds());
    }
    httpApi.close();
    networks.close();
    LOGGER.info("Node {} stopped", node.getConfig().nodeId());
  }
}
