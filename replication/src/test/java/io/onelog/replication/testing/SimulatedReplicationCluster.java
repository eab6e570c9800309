package io.onelog.replication.testing;

import static java.util.Objects.requireNonNull;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.ClusterSettings;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.MutableMetadataView;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.metadata.testing.SimulatedMetadataCluster;
import io.onelog.replication.Replica;
import io.onelog.replication.ReplicationConfig;
import io.onelog.replication.node.ReplicationService;
import io.onelog.storage.LogStore;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.log.SharedStore;
import io.onelog.storage.log.WalMark;
import io.onelog.testkit.SimulatedLoop;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import io.onelog.transport.NetworkMessenger;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs three storage nodes, 0 to 2, with the real log store, replication and controller on a {@link
 * Simulator}. Node {@code N} runs on host {@code node<N>}.
 *
 * <pre>{@code
 * var cluster = new SimulatedReplicationCluster(simulator, Options.DEFAULT,
 *     node -> node.replication().start(factory, RetentionGuard.NONE));
 * cluster.start();
 * cluster.getNode(1).process().crash();
 * cluster.startNode(1);
 * cluster.waitUntilHealthy();
 * }</pre>
 */
public final class SimulatedReplicationCluster {
  public static final List<Integer> STORAGE_NODE_IDS = List.of(0, 1, 2);

  private static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(60);

  /**
   * The cluster's settings.
   *
   * @param hasSeparateController whether nodes 3 to 5 are the voters, in place of the storage nodes
   */
  public record Options(
      ClusterSettings settings,
      StorageConfig storage,
      ReplicationConfig replication,
      boolean hasSeparateController) {
    /** Two shards per stream, small buffers, and combined nodes. */
    public static final Options DEFAULT =
        new Options(
            ClusterSettings.DEFAULT.withShardCounts(2, 2),
            StorageConfig.SMALL,
            ReplicationConfig.SMALL,
            false);

    public Options withSettings(ClusterSettings newSettings) {
      return new Options(newSettings, storage, replication, hasSeparateController);
    }

    public Options withSeparateController() {
      return new Options(settings, storage, replication, true);
    }
  }

  /** One shard loop of one run of a storage node. By default it is the main loop. */
  public record StorageNode(
      int id,
      SimulatedProcess process,
      SimulatedLoop loop,
      Messenger messenger,
      MetadataClient metadataClient,
      LogStore store,
      ReplicationService replication) {
    public Environment getEnvironment() {
      return loop.getEnvironment();
    }
  }

  private final Simulator simulator;
  private final Options options;
  private final BiConsumer<SimulatedMetadataCluster.Node, List<StorageNode>> initializer;
  private final SimulatedMetadataCluster metadataCluster;
  private final SortedMap<Integer, List<StorageNode>> nodes = new TreeMap<>();
  private final Map<Integer, StorageConfig> storageConfigs = new TreeMap<>();
  private IntFunction<String> rackNamer = _ -> "";
  private final Set<Integer> storageNodeIds = new TreeSet<>();
  private final Map<Integer, List<DelayingMetadataClient>> replicationClients = new TreeMap<>();

  /**
   * Creates the cluster.
   *
   * @param initializer builds the upper modules at each start of a storage node, and calls {@link
   *     ReplicationService#start}
   */
  public SimulatedReplicationCluster(
      Simulator simulator, Options options, Consumer<StorageNode> initializer) {
    this(simulator, options, 0, (_, shardLoops) -> shardLoops.forEach(initializer));
  }

  /** Creates a cluster with shard loops. {@code initializer} gets a node's main loop and those. */
  public SimulatedReplicationCluster(
      Simulator simulator,
      Options options,
      int shardLoopCount,
      BiConsumer<SimulatedMetadataCluster.Node, List<StorageNode>> initializer) {
    this.simulator = simulator;
    this.options = options;
    this.initializer = initializer;
    metadataCluster =
        new SimulatedMetadataCluster(
            simulator,
            getVoterIds(),
            MetadataConfig.DEFAULT.withClusterSettings(options.settings()));
    metadataCluster.setShardLoopCount(shardLoopCount);
    metadataCluster.setNodeInitializer(this::startStorage);
  }

  /** Starts every node and runs until the cluster is healthy. */
  public void start() {
    if (options.hasSeparateController()) {
      for (int nodeId : getVoterIds()) {
        metadataCluster.startNode(
            ClusterMetadataBuilder.createDescriptor(nodeId, NodeRole.CONTROLLER));
      }
    }
    STORAGE_NODE_IDS.forEach(this::startNode);
    waitUntilHealthy();
  }

  /**
   * Starts or restarts a storage node, which may be a further one. It registers as the simulation
   * runs.
   */
  public StorageNode startNode(int nodeId) {
    storageNodeIds.add(nodeId);
    NodeDescriptor descriptor =
        options.hasSeparateController()
            ? ClusterMetadataBuilder.createDescriptor(nodeId, NodeRole.STORAGE, NodeRole.GATEWAY)
            : ClusterMetadataBuilder.createDescriptor(nodeId, NodeRole.values());
    int walBytes = storageConfigs.getOrDefault(nodeId, options.storage()).walBytes();
    NodeDescriptor racked =
        new NodeDescriptor(
            nodeId,
            descriptor.roles(),
            rackNamer.apply(nodeId),
            descriptor.clusterAddress(),
            descriptor.kafkaAddress(),
            descriptor.mqttAddress(),
            descriptor.httpAddress());
    metadataCluster.startNode(racked.withMaxRecordBytes(walBytes / 32 * 15));
    return getNode(nodeId);
  }

  /** Names the racks of the storage nodes that start afterwards. */
  public void setRackNamer(IntFunction<String> namer) {
    rackNamer = namer;
  }

  /** Replaces {@link Options#storage} for the later starts of {@code nodeId}. */
  public void setStorageConfig(int nodeId, StorageConfig config) {
    storageConfigs.put(nodeId, config);
  }

  /** Runs until every shard has a writable leader and an intact ISR of all its replicas. */
  public void waitUntilHealthy() {
    if (!simulator.tryRunUntil(this::isHealthy, HEALTH_TIMEOUT)) {
      StringBuilder message = new StringBuilder("the cluster is not healthy:");
      getMetadata().forEachShard((id, shard) -> message.append("\n" + id + " " + shard));
      throw new AssertionError(message);
    }
  }

  /** Holds back metadata from the node's replicas, while its heartbeats continue. */
  public void delayMetadata(int nodeId) {
    requireNonNull(replicationClients.get(nodeId)).forEach(DelayingMetadataClient::startDelay);
  }

  public void deliverDelayedMetadata(int nodeId) {
    List<DelayingMetadataClient> clients = requireNonNull(replicationClients.get(nodeId));
    for (int index = 0; index < clients.size(); index++) {
      getShardLoops(nodeId).get(index).loop().execute(clients.get(index)::endDelay);
    }
  }

  /** Returns the controller's fixture, which also starts gateways and executes commands. */
  public SimulatedMetadataCluster getMetadataCluster() {
    return metadataCluster;
  }

  /** Returns the most recent image that any node has. */
  public ClusterMetadata getMetadata() {
    return metadataCluster.getLatestMetadata();
  }

  public ShardInfo getShard(ShardId shardId) {
    return requireNonNull(getMetadata().getShard(shardId));
  }

  /** Returns the first shard loop of the latest run of a storage node. */
  public StorageNode getNode(int nodeId) {
    return getShardLoops(nodeId).getFirst();
  }

  public List<StorageNode> getShardLoops(int nodeId) {
    return requireNonNull(nodes.get(nodeId));
  }

  /** Returns the loop of {@code nodeId} that owns {@code shardId}. */
  public StorageNode getShardLoop(int nodeId, ShardId shardId) {
    return getShardLoops(nodeId).get(getNode(nodeId).messenger().getShardLoopIndex(shardId));
  }

  /** Returns the storage nodes that have neither crashed nor been paused, by ascending id. */
  public List<StorageNode> getRunningNodes() {
    return nodes.values().stream()
        .map(List::getFirst)
        .filter(SimulatedReplicationCluster::isRunning)
        .toList();
  }

  /** Returns the replica of the recorded leader, if it is running and ready. */
  public @Nullable Replica findLeader(ShardId shardId) {
    int leaderId = getMetadata().getLeaderId(shardId);
    StorageNode node = nodes.containsKey(leaderId) ? getShardLoop(leaderId, shardId) : null;
    Replica replica =
        node != null && isRunning(node) ? node.replication().getReplica(shardId) : null;
    return replica != null && replica.isLeader() ? replica : null;
  }

  private static boolean isRunning(StorageNode node) {
    return node.process().isAlive() && !node.process().isPaused();
  }

  private List<Integer> getVoterIds() {
    return options.hasSeparateController() ? List.of(3, 4, 5) : STORAGE_NODE_IDS;
  }

  private boolean isHealthy() {
    ClusterMetadata metadata = getMetadata();
    return metadata.getSessionStream() != null
        && metadata.getStreams().stream()
            .allMatch(
                stream ->
                    IntStream.range(0, stream.getShardCount())
                        .allMatch(index -> isHealthy(new ShardId(stream.id(), index))));
  }

  private boolean isHealthy(ShardId shardId) {
    Replica leader = findLeader(shardId);
    ShardInfo shard = getShard(shardId);
    return leader != null
        && leader.isWritable()
        && shard.replicas().stream()
            .allMatch(
                nodeId -> {
                  Replica replica = getShardLoop(nodeId, shardId).replication().getReplica(shardId);
                  return shard.isIntactIsrMember(nodeId)
                      && replica != null
                      && replica.canServeReads();
                });
  }

  private void startStorage(SimulatedMetadataCluster.Node node) {
    if (!storageNodeIds.contains(node.id())) {
      return;
    }
    NetworkMessenger mainMessenger = node.messenger();
    List<Endpoint> endpoints = mainMessenger.listShardEndpoints(node.id());
    List<SimulatedLoop> loops =
        endpoints.stream()
            .map(
                endpoint ->
                    endpoint.isMain()
                        ? node.process()
                        : node.process().createLoop("shard" + endpoint.instance()))
            .toList();
    SharedStore store;
    try {
      store =
          SharedStore.openOrReplace(
              node.getEnvironment(),
              node.process().getFileSystem(),
              storageConfigs.getOrDefault(node.id(), options.storage()),
              WalMark.NONE,
              loops.stream().map(SimulatedLoop::getEnvironment).toList(),
              mainMessenger::getShardLoopIndex);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    List<DelayingMetadataClient> delayingClients = new ArrayList<>();
    List<StorageNode> shardLoops = new ArrayList<>();
    for (int index = 0; index < loops.size(); index++) {
      SimulatedLoop loop = loops.get(index);
      Endpoint endpoint = endpoints.get(index);
      Messenger messenger =
          endpoint.isMain()
              ? mainMessenger
              : mainMessenger.attachEndpoint(loop.getEnvironment(), endpoint.instance());
      MetadataClient client =
          endpoint.isMain() ? node.getClient() : node.service().createLoopClient(loop);
      delayingClients.add(new DelayingMetadataClient(client));
      LogStore view = store.getView(index);
      ReplicationService replication =
          new ReplicationService(
              loop.getEnvironment(),
              options.replication(),
              view,
              messenger,
              delayingClients.getLast());
      MetadataView savedView = node.service().getSavedView();
      replication.followSavedImages(
          endpoint.isMain() ? savedView : MutableMetadataView.follow(savedView, loop));
      shardLoops.add(
          new StorageNode(node.id(), node.process(), loop, messenger, client, view, replication));
    }
    replicationClients.put(node.id(), delayingClients);
    nodes.put(node.id(), shardLoops);
    initializer.accept(node, shardLoops);
  }
}
