package io.onelog.metadata.testing;

import static java.util.Objects.requireNonNull;

import io.onelog.core.Environment;
import io.onelog.core.HostPort;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.ClusterSettings;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.LogEnd;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.consensus.ConsensusLog;
import io.onelog.metadata.identity.Declaration;
import io.onelog.metadata.service.MetadataService;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import io.onelog.transport.Endpoint;
import io.onelog.transport.NetworkMessenger;
import io.onelog.transport.TransportConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Runs the real controller and metadata clients on a {@link Simulator}. Node {@code N} runs on host
 * {@code node<N>}. Nodes below {@code voterCount} have all roles by default, the others are
 * gateways.
 *
 * <pre>{@code
 * SimulatedMetadataCluster cluster = new SimulatedMetadataCluster(simulator, 3, settings);
 * cluster.setNodeInitializer(node -> new MyService(node.getEnvironment(), node.getClient()));
 * cluster.startVoters();
 * cluster.getNode(1).process().crash();
 * cluster.startNode(1);
 * }</pre>
 */
public final class SimulatedMetadataCluster {
  private static final Duration START_TIMEOUT = Duration.ofSeconds(10);

  private final Simulator simulator;
  private TransportConfig transportConfig = TransportConfig.DEFAULT;
  private final MetadataConfig config;
  private final SimulatedConsensus consensus = new SimulatedConsensus();
  private final SortedMap<Integer, HostPort> voters = new TreeMap<>();
  private final SortedMap<Integer, Node> nodes = new TreeMap<>();
  private Consumer<Node> nodeInitializer = _ -> {};

  /** One run of a node. {@code messenger} is the listening messenger of its main loop. */
  public record Node(
      int id, SimulatedProcess process, NetworkMessenger messenger, MetadataService service) {
    public MetadataClient getClient() {
      return service.getClient();
    }

    public Environment getEnvironment() {
      return process.getEnvironment();
    }
  }

  public SimulatedMetadataCluster(Simulator simulator, int voterCount, ClusterSettings settings) {
    this(simulator, voterCount, MetadataConfig.DEFAULT.withClusterSettings(settings));
  }

  public SimulatedMetadataCluster(Simulator simulator, int voterCount, MetadataConfig config) {
    this(simulator, IntStream.range(0, voterCount).boxed().toList(), config);
  }

  public SimulatedMetadataCluster(
      Simulator simulator, List<Integer> voterIds, MetadataConfig config) {
    this.simulator = simulator;
    this.config = config;
    for (int nodeId : voterIds) {
      voters.put(nodeId, ClusterMetadataBuilder.createDescriptor(nodeId).clusterAddress());
    }
  }

  /** Sets what to build on each node that starts from now on, before it sees any metadata. */
  public void setNodeInitializer(Consumer<Node> initializer) {
    nodeInitializer = initializer;
  }

  /** Applies to the nodes that start afterwards. */
  public void setShardLoopCount(int count) {
    transportConfig = transportConfig.withShardLoopCount(count);
  }

  /** Starts every voter, and runs until all of them see the initial streams. */
  public void startVoters() {
    voters.keySet().forEach(this::startNode);
    waitUntilReady();
  }

  /** Starts or restarts a node with its default roles. It registers as the simulation runs. */
  public Node startNode(int nodeId) {
    return startNode(
        voters.containsKey(nodeId)
            ? ClusterMetadataBuilder.createDescriptor(nodeId, NodeRole.values())
            : ClusterMetadataBuilder.createDescriptor(nodeId, NodeRole.GATEWAY));
  }

  /** Starts or restarts a node on the host of its cluster address. */
  public Node startNode(NodeDescriptor descriptor) {
    return startNode(descriptor, voters);
  }

  /** As {@link #startNode(NodeDescriptor)}, with its own {@code cluster.controllers}. */
  public Node startNode(NodeDescriptor descriptor, Map<Integer, HostPort> configuredVoters) {
    HostPort address = descriptor.clusterAddress();
    SimulatedProcess process = simulator.getHost(address.host()).startProcess();
    if (descriptor.id() == voters.firstKey()) {
      consensus.declareFirstCluster(process);
    }
    NetworkMessenger messenger =
        new NetworkMessenger(
            process.getEnvironment(),
            process.getNetwork(),
            Endpoint.ofNode(descriptor.id()),
            transportConfig);
    messenger.listen(address, address);
    ConsensusLog log =
        descriptor.hasRole(NodeRole.CONTROLLER) ? consensus.createLog(process, messenger) : null;
    MetadataService service =
        new MetadataService(
            process.getEnvironment(),
            config,
            descriptor,
            configuredVoters,
            messenger,
            process.getFileSystem(),
            log);
    Node node = new Node(descriptor.id(), process, messenger, service);
    nodes.put(node.id(), node);
    nodeInitializer.accept(node);
    service.start();
    return node;
  }

  /** Runs until every running node is registered and sees the initial streams. */
  public void waitUntilReady() {
    simulator.runUntil(
        () ->
            getRunningNodes().stream()
                .allMatch(node -> node.getClient().getMetadata().getSessionStream() != null),
        START_TIMEOUT);
  }

  /** Runs {@code onelog node restore} on the stopped node {@code nodeId}. */
  public void declareRestored(int nodeId) {
    SimulatedProcess process = getNode(nodeId).process().getHost().startProcess();
    try {
      Declaration.RESTORED.writeTo(process.getFileSystem());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    process.crash();
  }

  /** Returns the latest run of {@code nodeId}. */
  public Node getNode(int nodeId) {
    return requireNonNull(nodes.get(nodeId));
  }

  /** Returns the nodes that have neither crashed nor been paused, by ascending id. */
  public List<Node> getRunningNodes() {
    return nodes.values().stream()
        .filter(node -> node.process().isAlive() && !node.process().isPaused())
        .toList();
  }

  /** Returns the most recent image that any node has. */
  public ClusterMetadata getLatestMetadata() {
    return nodes.values().stream()
        .map(node -> node.getClient().getMetadata())
        .max(Comparator.comparingLong(ClusterMetadata::getVersion))
        .orElse(ClusterMetadata.EMPTY);
  }

  /** Returns the first running node that believes it leads the controller, or -1. */
  public int getControllerLeaderId() {
    return getRunningNodes().stream()
        .filter(node -> node.service().isControllerLeader())
        .map(Node::id)
        .findFirst()
        .orElse(ShardInfo.NO_NODE);
  }

  public SimulatedConsensus getConsensus() {
    return consensus;
  }

  /** Submits {@code command} from {@code nodeId} and runs until it has a result. */
  public CommandResult executeCommand(int nodeId, Command command) {
    List<CommandResult> results = new ArrayList<>();
    getNode(nodeId).getClient().submit(command, results::add);
    simulator.runUntil(() -> !results.isEmpty(), config.commandTimeout().multipliedBy(2));
    return results.getFirst();
  }

  /**
   * Stands in for replication: votes in each of the client's elections with an empty log, so that
   * tests without replicas get new leaders.
   */
  public static void voteWithEmptyLogs(MetadataClient client) {
    client.addListener(
        metadata -> {
          List<LogEnd> votes = new ArrayList<>();
          metadata.forEachShard(
              (shardId, shard) -> {
                if (!shard.hasLeader() && shard.isIntactIsrMember(client.getNodeId())) {
                  votes.add(new LogEnd(shardId, shard.leaderEpoch(), 0, 0, 0));
                }
              });
          client.reportLogEnds(votes);
        });
  }
}
