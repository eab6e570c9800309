package io.onelog.server;

import static java.util.Objects.requireNonNull;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.disk.FileSystem;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.net.Network;
import io.onelog.core.object.ObjectStore;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.clock.ClockReport;
import io.onelog.metadata.clock.ClockSynchronizer;
import io.onelog.metadata.consensus.ConsensusLog;
import io.onelog.metadata.service.MetadataService;
import io.onelog.metadata.state.ControllerBackup;
import io.onelog.mqtt.ClientHistory;
import io.onelog.replication.ReplicaManager;
import io.onelog.replication.SkippedOffsets;
import io.onelog.security.StoredKeyVerifier;
import io.onelog.server.admin.EventSettingsBarrier;
import io.onelog.server.admin.QueryClient;
import io.onelog.server.admin.QueryServer;
import io.onelog.server.admin.RetentionMonitor;
import io.onelog.server.admin.StorageAccess;
import io.onelog.server.config.NodeConfig;
import io.onelog.session.client.CredentialClient;
import io.onelog.tiering.TieringService;
import io.onelog.tiering.restore.RestorePlanFile;
import io.onelog.transaction.client.TransactionClient;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import io.onelog.transport.NetworkMessenger;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The state machines on a node's main loop, shard loops and Kafka loops. Production and the
 * simulator both assemble a node here.
 */
public final class Node {
  private final ClientHistory clientHistory = new ClientHistory();
  private final List<GatewayRole> gateways = new CopyOnWriteArrayList<>();
  private final NodeConfig config;
  private final Environment environment;
  private final NetworkMessenger messenger;
  private final MetadataService metadata;
  private final ClockSynchronizer clock;
  private final CredentialClient credentials;
  private final AccessEnforcer accessEnforcer;
  private final @Nullable TieringService tiering;
  private final @Nullable StorageRole storage;
  private final MetadataView readableView;
  private final DeviceRelease deviceRelease;
  private final StopLeaseHolder stopLeaseHolder;
  private final GatewayLinkMonitor linkMonitor;
  private final @Nullable StoredKeyVerifier remoteKeyVerifier;
  private @Nullable QueryClient queries;

  /**
   * Recovers the data directory, which blocks, then binds the listeners and starts the roles.
   *
   * @param fileSystem null on a gateway-only node
   * @param objectStore null if none is configured
   * @param consensusLogFactory called only if the node is a controller voter
   */
  public Node(
      NodeConfig config,
      Environment environment,
      Network network,
      LoopFactory loopFactory,
      @Nullable FileSystem fileSystem,
      @Nullable ObjectStore objectStore,
      Function<Messenger, ConsensusLog> consensusLogFactory)
      throws IOException {
    this.config = config;
    this.environment = environment;
    messenger =
        new NetworkMessenger(
            environment, network, Endpoint.ofNode(config.nodeId()), config.modules().transport());
    messenger.listen(config.cluster().bind(), config.cluster().advertised());
    ConsensusLog consensusLog =
        config.hasRole(NodeRole.CONTROLLER) ? consensusLogFactory.apply(messenger) : null;
    metadata =
        new MetadataService(
            environment,
            config.modules().metadata(),
            config.toDescriptor(),
            config.voters(),
            messenger,
            fileSystem,
            consensusLog);
    clock =
        new ClockSynchronizer(
            environment,
            config.modules().clock(),
            messenger,
            config.voters().keySet(),
            metadata.getClient(),
            metadata.getClient()::submit,
            fileSystem);
    clock.start();
    accessEnforcer =
        new AccessEnforcer(
            environment.loop(),
            environment.getVersionGate(),
            messenger,
            metadata,
            config.modules().metadata().failureTimeout(),
            config.hasRole(NodeRole.GATEWAY));
    credentials =
        new CredentialClient(
            environment.loop(), config.modules().session(), messenger, metadata.getClient());
    ControllerBackup backup =
        hasDataDirectory() ? RestorePlanFile.readBackup(requireNonNull(fileSystem)) : null;
    tiering =
        objectStore == null || !hasDataDirectory()
            ? null
            : new TieringService(
                environment,
                config.modules().tiering(),
                objectStore,
                messenger,
                metadata,
                requireNonNull(fileSystem),
                config.objectStore().isReadOnly());
    storage =
        config.hasRole(NodeRole.STORAGE)
            ? new StorageRole(
                this,
                environment,
                loopFactory,
                requireNonNull(fileSystem),
                tiering,
                messenger,
                metadata)
            : null;
    readableView = createReadableView(environment.loop());
    remoteKeyVerifier = startPasswordChecks();
    deviceRelease =
        new DeviceRelease(
            environment.loop(),
            metadata.getClient(),
            config.hasRole(NodeRole.GATEWAY) ? config.gatewayThreadCount() : 0);
    stopLeaseHolder = new StopLeaseHolder(environment, metadata.getClient());
    linkMonitor = new GatewayLinkMonitor(messenger, metadata.getClient());
    linkMonitor.registerHandlers();
    if (config.hasRole(NodeRole.GATEWAY)) {
      linkMonitor.start(environment.loop());
    }
    if (storage != null) {
      storage.addLoopsTo(accessEnforcer);
    }
    if (hasDataDirectory()) {
      metadata
          .getIdentityManager()
          .addDivergenceListener(() -> deviceRelease.releaseForStop(() -> {}));
    }
    if (backup != null) {
      metadata.setBackup(backup);
      metadata.getClient().addListener(new RestoreWatcher(requireNonNull(fileSystem))::onMetadata);
    }
    metadata.start();
  }

  /** Returns null without an object store or a data directory. */
  public @Nullable TieringService getTiering() {
    return tiering;
  }

  public MetadataService getMetadataService() {
    return metadata;
  }

  /** Thread-safe. */
  public VersionGate getVersionGate() {
    return environment.getVersionGate();
  }

  public ClockReport getClockReport() {
    return clock.getReport();
  }

  public AccessEnforcer getAccessEnforcer() {
    return accessEnforcer;
  }

  public CredentialClient getCredentialClient() {
    return credentials;
  }

  /** Returns the replicas of each shard loop. Each element is confined to its loop. */
  public List<ReplicaManager> listReplicaManagers() {
    return storage == null
        ? List.of()
        : storage.getShardLoops().stream().<ReplicaManager>map(ShardLoop::replication).toList();
  }

  /** Returns whether the node has registered, reaches the controller, and its voter is current. */
  public boolean hasCurrentMetadata() {
    MetadataClient client = metadata.getClient();
    return client.isControllerReachable()
        && !metadata.isVoterLagging()
        && client.getMetadata().getSessionStream() != null;
  }

  /**
   * Asks the shard loops, and gives {@code callback} the result of {@link
   * #selectUnavailableShards}.
   */
  public void findUnavailableShards(Consumer<Set<ShardId>> callback) {
    if (storage == null) {
      callback.accept(selectUnavailableShards(_ -> false));
    } else {
      storage.findWritableShards(
          writable -> callback.accept(selectUnavailableShards(writable::contains)));
    }
  }

  /** Gives {@code callback} the shards of which this node is still copying lost segment files. */
  public void findIncompleteShards(Consumer<List<ShardId>> callback) {
    if (storage == null) {
      callback.accept(List.of());
    } else {
      storage.findIncompleteShards(callback);
    }
  }

  /**
   * Returns a new set of the shards that have no live leader, or are led here and refuse writes.
   */
  public Set<ShardId> selectUnavailableShards(Predicate<ShardId> isWritable) {
    ClusterMetadata cluster = metadata.getClient().getMetadata();
    Set<ShardId> unavailable = new TreeSet<>();
    cluster.forEachShard(
        (shardId, shard) -> {
          if (!cluster.isAlive(shard.leaderId())
              || (shard.leaderId() == config.nodeId() && !isWritable.test(shardId))) {
            unavailable.add(shardId);
          }
        });
    return unavailable;
  }

  /** Returns whether a gateway holds new CONNECTs, because its lease has expired. Thread-safe. */
  public boolean hasExpiredGatewayLease() {
    return gateways.stream().anyMatch(GatewayRole::isLeaseExpired);
  }

  /** See {@link GatewayLinkMonitor#isPartitioned}. Thread-safe. */
  public boolean isGatewayPartitioned() {
    return linkMonitor.isPartitioned();
  }

  /** Returns whether the node takes no new device, because it drains or stops. */
  public boolean isReleasingDevices() {
    return deviceRelease.isReleasing();
  }

  /**
   * Moves this node's leaderships to other nodes, releases the devices, closes the Kafka listener,
   * then runs {@code onDone}. The shards go before the controller, whose elections they need.
   */
  public void prepareStop(Runnable onDone) {
    stopLeaseHolder.announceStop();
    Runnable finish =
        hasDataDirectory() ? () -> metadata.getIdentityManager().recordPlannedStop(onDone) : onDone;
    if (storage == null) {
      metadata.handOverController(() -> deviceRelease.releaseForStop(finish));
    } else {
      Runnable releaseDevices =
          () -> deviceRelease.releaseForStop(() -> storage.closeAfterDelay(finish));
      storage.handOverLeaderships(() -> metadata.handOverController(releaseDevices));
    }
  }

  /** Thread-safe. */
  void addGateway(EventLoop loop, GatewayRole gateway) {
    gateways.add(gateway);
    environment.loop().execute(() -> accessEnforcer.addLoop(loop, gateway::enforceAccess));
    environment.loop().execute(() -> deviceRelease.addGateway(loop, gateway));
  }

  /**
   * Passes each metadata image, the current one first, to {@code listener} on {@code loop}.
   * Thread-safe.
   */
  public void forwardMetadata(EventLoop loop, Consumer<ClusterMetadata> listener) {
    Consumer<ClusterMetadata> forwarder = image -> loop.execute(() -> listener.accept(image));
    environment
        .loop()
        .execute(
            () -> {
              forwarder.accept(metadata.getClient().getMetadata());
              metadata.getClient().addListener(forwarder);
            });
  }

  /**
   * Starts answering the HTTP API's queries unless it has, and returns the client that sends them.
   */
  public QueryClient startQueries() {
    if (queries != null) {
      return queries;
    }
    StorageAccess access = storage == null ? null : storage.getAccess();
    RetentionMonitor retention = storage == null ? null : storage.getRetentionMonitor();
    new QueryServer(environment, metadata, clock, access, retention, config.dataDirectory())
        .register(messenger);
    queries = new QueryClient(environment, messenger);
    return queries;
  }

  /** See {@link EventSettingsBarrier#awaitSessionShards}. */
  public void confirmEventSettings(Consumer<Optional<String>> callback) {
    EventSettingsBarrier.awaitSessionShards(
        environment, metadata.getClient(), startQueries(), callback);
  }

  /** As {@link RetentionMonitor#getSkippedOffsets}; empty without the storage role. */
  public Map<ShardId, SkippedOffsets> getSkippedOffsets() {
    return storage == null ? Map.of() : storage.getRetentionMonitor().getSkippedOffsets();
  }

  public TransactionClient getTransactionClient() {
    return TransactionClient.getForMainLoop(environment, messenger, metadata.getClient());
  }

  /** See {@link NetworkMessenger#attachEndpoint}. */
  Messenger attachEndpoint(Environment endpointEnvironment, int instance) {
    return messenger.attachEndpoint(endpointEnvironment, instance);
  }

  /**
   * Returns the source of users and rules, which is the saved image while the node cannot register.
   */
  public MetadataView getAccessView() {
    return readableView;
  }

  /** Returns null if this node has the keys of the users' passwords. Thread-safe. */
  public @Nullable StoredKeyVerifier getRemoteKeyVerifier() {
    return remoteKeyVerifier;
  }

  /** Returns the nodes with a data directory. Those that are most likely to answer come first. */
  public List<NodeInfo> listPrivilegedNodes() {
    return metadata.getClient().getMetadata().getNodes().stream()
        .filter(node -> !node.descriptor().isGatewayOnly())
        .sorted(
            Comparator.comparing(
                    (NodeInfo node) ->
                        !messenger.isConnected(node.id()) || messenger.isSilent(node.id()))
                .thenComparing(node -> !node.alive()))
        .toList();
  }

  public NodeConfig getConfig() {
    return config;
  }

  ClientHistory getClientHistory() {
    return clientHistory;
  }

  private MetadataView createReadableView(EventLoop loop) {
    if (storage != null) {
      return storage.getReadableView();
    }
    if (!hasDataDirectory()) {
      return metadata.getClient();
    }
    ReadableView view = new ReadableView(loop, metadata.getClient());
    view.addLoopView(metadata.getSavedView());
    return view.getView();
  }

  /** Returns the client on a gateway. Any other node starts the server, and returns null. */
  private @Nullable StoredKeyVerifier startPasswordChecks() {
    if (hasDataDirectory()) {
      new PasswordCheckServer(environment.loop(), messenger, readableView).start();
      return null;
    }
    return new PasswordCheckClient(
        environment.loop(),
        messenger,
        () -> listPrivilegedNodes().stream().map(NodeInfo::id).toList());
  }

  private boolean hasDataDirectory() {
    return config.hasRole(NodeRole.STORAGE) || config.hasRole(NodeRole.CONTROLLER);
  }
}
