package io.onelog.simulation.cluster;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.net.PeerIdentity;
import io.onelog.metadata.ClusterMembership;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.testing.SimulatedConsensus;
import io.onelog.replication.Replica;
import io.onelog.replication.ReplicaManager;
import io.onelog.server.Node;
import io.onelog.server.config.NodeConfig;
import io.onelog.server.config.NodeConfigReader;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.History;
import io.onelog.simulation.history.Records;
import io.onelog.testkit.SimulatedHost;
import io.onelog.testkit.SimulatedObjectStore;
import io.onelog.testkit.Simulator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/** The nodes of one run. Every record that a replica commits goes into the history. */
public final class SimulatedCluster {
  private final Simulator simulator;
  private final Coverage coverage;
  private final SimulatedConsensus consensus = new SimulatedConsensus();
  private final ClusterShape shape;
  private final History history;
  private final @Nullable SimulatedObjectStore objectStore;
  private final List<SimulatedNode> nodes = new ArrayList<>();

  private final List<BiConsumer<SimulatedNode, Replica>> commitObservers = new ArrayList<>();
  private int nextNodeId;
  private boolean recordsCommits = true;
  private boolean hasAuthenticatingListeners;
  private boolean hasCertificates;

  /** Creates the nodes, stopped. */
  public SimulatedCluster(
      Simulator simulator, ClusterShape shape, History history, Coverage coverage) {
    this.shape = shape;
    this.history = history;
    this.simulator = simulator;
    this.coverage = coverage;
    this.objectStore = shape.hasObjectStore() ? new SimulatedObjectStore(simulator) : null;
    shape.nodeRoles().forEach(roles -> addNode(roles, shape.getNodeIds(NodeRole.CONTROLLER)));
  }

  /**
   * Creates a stopped node with the next id, whose configuration names {@code seedIds} as
   * controllers.
   */
  public SimulatedNode addNode(List<NodeRole> roles, List<Integer> seedIds) {
    int nodeId = nextNodeId++;
    SimulatedHost host = simulator.getHost(ClusterShape.getHostName(nodeId));
    nodes.add(
        new SimulatedNode(
            shape.createNodeConfig(nodeId, roles, seedIds),
            host,
            consensus,
            objectStore,
            coverage,
            this::completeStart));
    if (hasCertificates) {
      issueCertificate(nodes.getLast());
    }
    return nodes.getLast();
  }

  /** Identifies the nodes on all later connections between them, as TLS does. */
  public void issueCertificates() {
    hasCertificates = true;
    nodes.forEach(this::issueCertificate);
  }

  /** A gateway with an odd id has a node's certificate, so only its registration limits it. */
  private void issueCertificate(SimulatedNode node) {
    PeerIdentity.Kind kind =
        node.isGatewayOnly() && node.getId() % 2 == 0
            ? PeerIdentity.Kind.GATEWAY
            : PeerIdentity.Kind.NODE;
    simulator
        .getNetwork()
        .setCertificate(
            node.getHost().getAddress(NodeConfigReader.DEFAULT_CLUSTER_PORT),
            new PeerIdentity(kind, Integer.toString(node.getId()), 0));
  }

  /** Returns the counters of all processes so far whose names start with {@code prefix}. */
  public List<String> listCounterNames(String prefix) {
    Coverage current = new Coverage();
    nodes.forEach(node -> current.addCounters(node.getProcess().getEnvironment().metrics()));
    return Stream.of(coverage, current)
        .flatMap(counters -> counters.getCounts().keySet().stream())
        .filter(name -> name.startsWith(prefix))
        .toList();
  }

  /** Returns the node that executes an operator's request to {@code node}, after a redirect. */
  public SimulatedNode followRedirect(SimulatedNode node) {
    return hasCertificates && node.isGatewayOnly()
        ? getNodes(NodeRole.STORAGE).stream()
            .min(Comparator.comparing(other -> !other.isRunning()))
            .orElseThrow()
        : node;
  }

  /**
   * Returns a stopped node on another host with a copy of the directory of {@code original}. It is
   * no member.
   */
  public SimulatedNode createCopy(SimulatedNode original) {
    SimulatedHost host = simulator.getHost("copy");
    host.getDisk().restoreImage(original.getHost().getDisk().copyImage());
    List<Integer> seedIds =
        original.getSeedIds().stream().filter(id -> id != original.getId()).toList();
    NodeConfig config =
        shape.createNodeConfig(original.getId(), host.getName(), original.getRoles(), seedIds);
    return new SimulatedNode(config, host, consensus, objectStore, coverage, _ -> {});
  }

  public SimulatedConsensus getConsensus() {
    return consensus;
  }

  /** {@code observer} runs whenever the commit index of a replica rises. */
  public void addCommitObserver(BiConsumer<SimulatedNode, Replica> observer) {
    commitObservers.add(observer);
  }

  public boolean hasHadWrongClock() {
    return IntStream.range(0, nextNodeId)
        .anyMatch(id -> simulator.getHost(ClusterShape.getHostName(id)).hasHadWrongClock());
  }

  /** Returns whether several clocks are wrong now, so that no majority may agree on the time. */
  public boolean hasSeveralWrongClocks() {
    return nodes.stream().filter(node -> node.getHost().isClockWrong()).count() > 1;
  }

  public int countFormedClusters() {
    return consensus.getClusterCount();
  }

  /** Stops {@code node}, which the controller has removed, for the rest of the run. */
  public void discardNode(SimulatedNode node) {
    node.destroy();
    node.collectCounters();
    nodes.remove(node);
  }

  /** Returns the node, or null if it has been discarded. */
  public @Nullable SimulatedNode findNode(int nodeId) {
    return nodes.stream().filter(node -> node.getId() == nodeId).findFirst().orElse(null);
  }

  /**
   * Returns the addresses that an operator would give to clients: crashed nodes, but no retired
   * ones.
   */
  public List<Integer> listClientNodeIds(NodeRole role) {
    ClusterMembership membership = getMetadata().getMembership();
    List<Integer> nodeIds =
        getNodes(role).stream()
            .filter(node -> !node.isDestroyed() && !membership.isRemoved(node.getId()))
            .map(SimulatedNode::getId)
            .filter(id -> role != NodeRole.GATEWAY || !membership.isDraining(id))
            .toList();
    return nodeIds.isEmpty() ? shape.getNodeIds(role) : nodeIds;
  }

  /** Gives each gateway node that starts from now on a second listener, which authenticates. */
  public void enableAuthenticatingListeners() {
    hasAuthenticatingListeners = true;
  }

  /** Keeps committed records out of the history, for a cluster whose records have another one. */
  public void stopRecordingCommits() {
    recordsCommits = false;
  }

  public Simulator getSimulator() {
    return simulator;
  }

  /** Returns null if the cluster has no store. */
  public @Nullable SimulatedObjectStore getObjectStore() {
    return objectStore;
  }

  public ClusterShape getShape() {
    return shape;
  }

  /** Returns the nodes that have not been discarded, by ascending id. */
  public List<SimulatedNode> getNodes() {
    return nodes;
  }

  public List<SimulatedNode> getNodes(NodeRole role) {
    return nodes.stream().filter(node -> node.hasRole(role)).toList();
  }

  /** Returns the newest image that a running node has. */
  public ClusterMetadata getMetadata() {
    return nodes.stream()
        .map(SimulatedNode::getMetadata)
        .max(Comparator.comparingLong(ClusterMetadata::getVersion))
        .orElseThrow();
  }

  /** Returns the shard behind {@code partition}. The cluster must have formed and be running. */
  public ShardId getShardId(TopicPartition partition) {
    return new ShardId(
        requireNonNull(getMetadata().getStreamByName(partition.topic())).id(),
        partition.partition());
  }

  /**
   * Returns what keeps the cluster from full health, or null if every replica is in sync. Replicas
   * that are joining or destroyed, and removed nodes, are left to the operator.
   */
  public @Nullable String findHealthProblem() {
    ClusterMembership membership = getMetadata().getMembership();
    for (SimulatedNode node : nodes) {
      if (node.isDestroyed() || membership.isRemoved(node.getId())) {
        continue;
      }
      if (node.isStopping() || !node.isReady()) {
        return "node "
            + node.getId()
            + " is not ready ("
            + node.describeReadiness()
            + "); "
            + describeShards();
      }
      ClusterMetadata metadata = node.getMetadata();
      List<ShardId> lagging = new ArrayList<>();
      metadata.forEachShard(
          (shardId, shard) -> {
            Replica replica = node.getReplica(shardId);
            if (!shard.replicas().stream()
                    .allMatch(id -> shard.isIntactIsrMember(id) || isExemptFromSync(shard, id))
                || (replica != null
                    && !replica.canServeReads()
                    && !isExemptFromSync(shard, node.getId()))) {
              lagging.add(shardId);
            }
          });
      if (!lagging.isEmpty()) {
        return "node "
            + node.getId()
            + " sees a replica of shard "
            + lagging.getFirst()
            + " out of sync: "
            + metadata.getShard(lagging.getFirst())
            + describeReplicas(lagging.getFirst());
      }
    }
    return null;
  }

  /** Returns the shortest log's end in each shard whose replicas differ by over {@code minLag}. */
  public Map<ShardId, Long> findLaggingLogEnds(long minLag) {
    Map<ShardId, Long> logEnds = new TreeMap<>();
    getMetadata()
        .forEachShard(
            (shardId, _) -> {
              LongSummaryStatistics ends =
                  nodes.stream()
                      .map(node -> node.getReplica(shardId))
                      .filter(Objects::nonNull)
                      .mapToLong(Replica::getLastIndex)
                      .summaryStatistics();
              if (ends.getCount() > 0 && ends.getMax() - ends.getMin() > minLag) {
                logEnds.put(shardId, ends.getMin());
              }
            });
    return logEnds;
  }

  /**
   * Returns an effect of earlier faults that is still to come, or null. A follower that has not
   * reconnected may yet leave the ISR, and the former id of a restarted member has yet to expire.
   *
   * @param memberCounts the number of running members by group id
   */
  public @Nullable String findPendingEffect(Map<String, Long> memberCounts) {
    for (SimulatedNode node : getNodes(NodeRole.STORAGE)) {
      Node running = requireNonNull(node.getNode());
      if (!node.listReplicaManagers().stream()
          .flatMap(replicas -> replicas.getReplicas().stream())
          .allMatch(Replica::isLeaderReachable)) {
        return "node " + node.getId() + " has no connection to a leader";
      }
      for (GroupInfo group : running.getMetadataService().getClient().getGroups().getGroups()) {
        if (group.membership().members().size()
            > memberCounts.getOrDefault(group.groupId(), Long.MAX_VALUE)) {
          return "groupId=" + group.groupId() + " has a member that no longer exists";
        }
      }
    }
    return null;
  }

  /** Adds the counters of the running processes to the coverage. */
  public void collectCounters() {
    nodes.forEach(SimulatedNode::collectCounters);
  }

  /** Returns the applied index of each replica that is replaying its log, by node and shard. */
  public Map<String, Long> findReplayPositions() {
    Map<String, Long> positions = new TreeMap<>();
    for (SimulatedNode node : nodes) {
      node.listReplicaManagers().stream()
          .flatMap(replicas -> replicas.getReplicas().stream())
          .filter(replica -> !replica.isStateCurrent())
          .forEach(
              replica ->
                  positions.put(node + "/" + replica.getShardId(), replica.getAppliedIndex()));
    }
    return positions;
  }

  private boolean isExemptFromSync(ShardInfo shard, int nodeId) {
    SimulatedNode node = findNode(nodeId);
    return shard.isJoining(nodeId) || (node != null && node.isDestroyed());
  }

  private String describeReplicas(ShardId shardId) {
    return nodes.stream()
        .map(node -> node.getReplica(shardId))
        .map(
            replica ->
                replica == null ? "-" : replica.getCommitIndex() + "/" + replica.getLastIndex())
        .collect(Collectors.joining(" ", ", commitIndex/lastIndex by node: ", ""));
  }

  private String describeShards() {
    ClusterMetadata metadata = getMetadata();
    StringJoiner leaderless = new StringJoiner(", ", "shards without a live leader: [", "]");
    metadata.forEachShard(
        (shardId, shard) -> {
          if (!metadata.isAlive(shard.leaderId())) {
            leaderless.add(shardId + " " + shard);
          }
        });
    return leaderless.toString();
  }

  private void completeStart(SimulatedNode node) {
    if (recordsCommits) {
      watchCommits(node);
    }
    if (hasAuthenticatingListeners && node.hasRole(NodeRole.GATEWAY)) {
      node.startAuthenticatingGateway();
    }
  }

  private void watchCommits(SimulatedNode node) {
    for (ReplicaManager replicas : node.listReplicaManagers()) {
      Map<Replica, Long> readOffsets = new HashMap<>();
      replicas.addCommitListener(
          committed -> committed.forEach(replica -> readCommitted(node, replica, readOffsets)));
    }
  }

  /** Reads from memory only, so that watching causes no disk access. */
  private void readCommitted(SimulatedNode node, Replica replica, Map<Replica, Long> readOffsets) {
    commitObservers.forEach(observer -> observer.accept(node, replica));
    Long offset = readOffsets.put(replica, replica.getCommitOffset());
    ShardId shardId = replica.getShardId();
    StreamInfo stream = node.getMetadata().getStoredStream(shardId.streamId());
    if (offset == null
        || offset >= replica.getCommitOffset()
        || offset < replica.getLogStartOffset()
        || stream == null) {
      return;
    }
    TopicPartition partition = new TopicPartition(stream.name(), shardId.index());
    replica.readCachedRecords(
        offset,
        Integer.MAX_VALUE,
        entry -> {
          MemoryRecords records = MemoryRecords.readableRecords(entry.sliceRecords());
          if (ClusterShape.TOPICS.contains(stream.name())) {
            Records.readRecords(history, node.getHost().getName(), partition, records);
          } else if (!stream.holdsEvents()) {
            Records.readResentMessages(history, shardId, records);
          }
          return true;
        });
  }
}
