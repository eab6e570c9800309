package io.onelog.simulation.cluster;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.MeterRegistry;
import io.onelog.core.Environment;
import io.onelog.core.HostPort;
import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.disk.DiskFullException;
import io.onelog.core.object.ObjectStore;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.NodeRefusedException;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.testing.SimulatedConsensus;
import io.onelog.replication.Replica;
import io.onelog.replication.ReplicaManager;
import io.onelog.security.SecurityConfig;
import io.onelog.security.device.DeviceConfig;
import io.onelog.server.GatewayRole;
import io.onelog.server.Node;
import io.onelog.server.config.NodeConfig;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.Violation;
import io.onelog.testkit.SimulatedHost;
import io.onelog.testkit.SimulatedLoop;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.tiering.restore.StreamRestorer;
import java.io.IOException;
import java.io.SyncFailedException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's host, and the production {@link Node} that runs on it from time to time. */
public final class SimulatedNode {
  public static final int AUTHENTICATING_MQTT_PORT = 8883;

  private static final int MAX_SIMULTANEOUS_TASK_COUNT = 1_000_000;

  private static final Logger LOG = LoggerFactory.getLogger(SimulatedNode.class);

  private final NodeConfig config;
  private final SimulatedHost host;
  private final SimulatedConsensus consensus;
  private final @Nullable ObjectStore objectStore;
  private final Coverage coverage;
  private final Consumer<SimulatedNode> startListener;
  private SimulatedProcess process;
  private @Nullable Node node;

  private long lastDataLossNanos;
  private long lastTaskNanos;
  private int simultaneousTaskCount;
  private boolean isStopping;
  private boolean isDestroyed;
  private boolean isRefusalExpected;
  private boolean wasRefused;
  private ClusterVersion installedVersion = ClusterVersion.NEWEST;
  private boolean hasRunNewestBuild;
  private boolean wasOlderBuildRefused;

  SimulatedNode(
      NodeConfig config,
      SimulatedHost host,
      SimulatedConsensus consensus,
      @Nullable ObjectStore objectStore,
      Coverage coverage,
      Consumer<SimulatedNode> startListener) {
    this.config = config;
    this.host = host;
    this.consensus = consensus;
    this.objectStore = objectStore;
    this.coverage = coverage;
    this.startListener = startListener;
    this.process = host.startProcess();
    process.crash();
  }

  public int getId() {
    return config.nodeId();
  }

  public boolean hasRole(NodeRole role) {
    return config.hasRole(role);
  }

  public boolean isGatewayOnly() {
    return config.toDescriptor().isGatewayOnly();
  }

  public List<NodeRole> getRoles() {
    return config.roles();
  }

  /** Returns the nodes that the configuration names as controllers. */
  public Set<Integer> getSeedIds() {
    return config.voters().keySet();
  }

  /** Stops the node, which then never starts again. */
  public void destroy() {
    isDestroyed = true;
    process.crash();
  }

  public boolean isDestroyed() {
    return isDestroyed;
  }

  /** Call it before a command that may remove the node. Any other refusal fails the run. */
  public void expectRefusal() {
    isRefusalExpected = true;
  }

  /** Returns whether a process has stopped because the node had been removed. */
  public boolean wasRefused() {
    return wasRefused;
  }

  /** Makes the next processes run a build that decodes no version after {@code newestVersion}. */
  public void installBuild(ClusterVersion newestVersion) {
    installedVersion = newestVersion;
  }

  public boolean hasRunNewestBuild() {
    return hasRunNewestBuild;
  }

  /** Returns whether a process has stopped because its build lacked the cluster's version. */
  public boolean wasOlderBuildRefused() {
    return wasOlderBuildRefused;
  }

  public SimulatedHost getHost() {
    return host;
  }

  /** Returns the latest process, which may be dead. */
  public SimulatedProcess getProcess() {
    return process;
  }

  public boolean isRunning() {
    return process.isAlive() && !process.isPaused();
  }

  /** Returns the node, or null unless it has started and is alive. */
  public @Nullable Node getNode() {
    return process.isAlive() ? node : null;
  }

  /** Returns the running node's replica, or null. */
  public @Nullable Replica getReplica(ShardId shardId) {
    for (ReplicaManager replicas : listReplicaManagers()) {
      Replica replica = replicas.getReplica(shardId);
      if (replica != null) {
        return replica;
      }
    }
    return null;
  }

  /** Returns the replicas of each shard loop of the running node. */
  public List<ReplicaManager> listReplicaManagers() {
    Node running = getNode();
    return running == null ? List.of() : running.listReplicaManagers();
  }

  /**
   * Returns whether the node has current metadata, every shard has a live leader, and those led
   * here accept writes.
   */
  boolean isReady() {
    Node running = getNode();
    return running != null
        && running.hasCurrentMetadata()
        && running.selectUnavailableShards(this::isAvailableForWrites).isEmpty();
  }

  /** Explains why {@link #isReady} is false. */
  String describeReadiness() {
    Node running = getNode();
    return running == null
        ? "not running"
        : "hasCurrentMetadata=%s, unavailableShards=%s"
            .formatted(
                running.hasCurrentMetadata(),
                running.selectUnavailableShards(this::isAvailableForWrites).stream()
                    .map(shardId -> shardId + "=" + getMetadata().getShard(shardId))
                    .toList());
  }

  private boolean isAvailableForWrites(ShardId shardId) {
    Replica replica = getReplica(shardId);
    return replica != null && replica.isAvailableForWrites();
  }

  /** Returns the running node's image of the cluster, or an empty one. */
  public ClusterMetadata getMetadata() {
    Node running = getNode();
    return running == null
        ? ClusterMetadata.EMPTY
        : running.getMetadataService().getClient().getMetadata();
  }

  /** Returns when a fault last destroyed synced data here, or 0. */
  public long getLastDataLossNanos() {
    return lastDataLossNanos;
  }

  public void recordDataLoss() {
    lastDataLossNanos = process.getMonotonicNanos();
  }

  /** Starts a process unless one is alive. A disk fault may end it during recovery. */
  public void start() {
    if (!process.isAlive() && !isDestroyed) {
      collectCounters();
      node = null;

      isStopping = false;
      process = host.startProcess();
      process.setTaskRunner(this::runTask);
      process.execute(this::assembleNode);
    }
  }

  /** Submits {@code command} if the node runs. A crash drops {@code callback}. */
  public void submitCommand(Command command, Consumer<CommandResult> callback) {
    Node running = getNode();
    if (running != null) {
      process.execute(() -> running.getMetadataService().getClient().submit(command, callback));
    }
  }

  /** As {@code onelog stream restore}. The node must run, with a store. */
  public void restoreStream(String name, int streamId, Consumer<StreamRestorer.Outcome> callback) {
    process.execute(
        () ->
            requireNonNull(requireNonNull(node).getTiering())
                .getStreamRestorer()
                .restoreStream(name, streamId, callback));
  }

  /** Stops as on SIGTERM. */
  public void stopGracefully() {
    isStopping = true;
    SimulatedProcess stopping = process;
    stopping.execute(() -> requireNonNull(node).prepareStop(stopping::crash));
  }

  /** Returns whether {@link #stopGracefully} has been called on the latest process. */
  public boolean isStopping() {
    return isStopping;
  }

  @Override
  public String toString() {
    return host.getName();
  }

  /** Moves the counters of the latest process to the coverage. */
  void collectCounters() {
    MeterRegistry metrics = process.getEnvironment().metrics();
    coverage.addCounters(metrics);
    metrics.clear();
  }

  /** Starts a second gateway instance in the running process. */
  void startAuthenticatingGateway() {
    new GatewayRole(
        requireNonNull(node),
        2,
        process.getEnvironment(),
        process.getNetwork(),
        new HostPort(config.mqtt().bind().host(), AUTHENTICATING_MQTT_PORT),
        new SecurityConfig(true, false, false, null, false, DeviceConfig.DEFAULT));
  }

  private void assembleNode() {
    Environment environment = process.getEnvironment();
    environment.getShared(
        VersionGate.class, () -> new VersionGate(installedVersion.name(), installedVersion));
    hasRunNewestBuild |= installedVersion == ClusterVersion.NEWEST;
    if (getId() == Collections.min(getSeedIds())) {
      consensus.declareFirstCluster(process);
    }
    boolean hasDisk = hasRole(NodeRole.STORAGE) || hasRole(NodeRole.CONTROLLER);
    try {
      node =
          new Node(
              config,
              environment,
              process.getNetwork(),
              new SimulatedLoopFactory(process),
              hasDisk ? process.getFileSystem() : null,
              objectStore,
              messenger -> consensus.createLog(process, messenger));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    if (hasRole(NodeRole.GATEWAY)) {
      SimulatedLoop loop = hasRole(NodeRole.STORAGE) ? process.createLoop("gateway-1") : process;
      new GatewayRole(node, 1, loop.getEnvironment(), loop.getNetwork());
    }
    startListener.accept(this);
  }

  /** Tasks take no simulated time, so a node that spins would keep its seed running for ever. */
  private void checkTimeAdvances() {
    long nowNanos = process.getMonotonicNanos();
    simultaneousTaskCount = nowNanos == lastTaskNanos ? simultaneousTaskCount + 1 : 0;
    lastTaskNanos = nowNanos;
    if (simultaneousTaskCount > MAX_SIMULTANEOUS_TASK_COUNT) {
      throw new Violation("liveness", this + " runs tasks without waiting for anything");
    }
  }

  private void runTask(Runnable task) {
    checkTimeAdvances();
    LogContext.setLabel(process.getMonotonicNanos(), host.getName());
    try {
      task.run();
    } catch (UncheckedIOException failure) {
      if (!isExpectedStop(failure)) {
        throw failure;
      }
      LOG.info("The node stops: {}", failure.toString());
      coverage.increment("node.stopped_by_disk_error");
      process.crash();
    } catch (NodeRefusedException refusal) {
      if (String.valueOf(refusal.getMessage()).endsWith("start a newer build")) {
        coverage.increment("node.refused_older_build");
        wasOlderBuildRefused = true;
        installedVersion = ClusterVersion.NEWEST;
        process.crash();
        return;
      }
      if (!isRefusalExpected) {
        throw refusal;
      }
      LOG.info("The node stops: {}", refusal.getMessage());
      coverage.increment("node.refused_after_removal");
      wasRefused = true;
      process.crash();
    }
  }

  /** A failed sync stops a node. A full disk may only keep it from starting. */
  private boolean isExpectedStop(UncheckedIOException failure) {
    return failure.getCause() instanceof SyncFailedException
        || (failure.getCause() instanceof DiskFullException
            && getMetadata().getIncarnation(getId()) == 0);
  }
}
