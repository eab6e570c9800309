package io.onelog.simulation;

import static java.util.Objects.requireNonNull;

import io.onelog.core.HostPort;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.StreamInfo;
import io.onelog.simulation.client.Workload;
import io.onelog.simulation.client.kafka.ScriptedKafkaClient;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.History;
import io.onelog.simulation.history.Violation;
import io.onelog.testkit.SimulatedHost;
import io.onelog.testkit.SimulatedObjectStore;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import io.onelog.tiering.restore.RestorePlanFile;
import io.onelog.tiering.restore.RestorePlanner;
import io.onelog.tiering.store.BlockingStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A cluster in a simulator of its own, formed from a copy of another's objects. */
final class RestoredCluster {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  final Simulator simulator;
  final SimulatedCluster cluster;
  final ScriptedKafkaClient kafka;
  final SimulatedObjectStore store;
  RestorePlanner.Selection selection = RestorePlanner.Selection.CUT;

  private final SimulatedCluster source;
  private final Coverage coverage = new Coverage();
  private final History history;
  private RestorePlanner.@Nullable Report lastReport;

  /**
   * The nodes of {@code shape} are stopped and empty. The store has what that of {@code source} has
   * now.
   */
  RestoredCluster(SimulatedCluster source, ClusterShape shape, long seed) {
    simulator = new Simulator(seed);
    simulator.runFor(
        Duration.ofNanos(source.getSimulator().getNowNanos() - simulator.getNowNanos()));
    this.source = source;
    history = new History(simulator);
    cluster = new SimulatedCluster(simulator, shape, history, coverage);
    cluster.stopRecordingCommits();
    kafka = new ScriptedKafkaClient(cluster, history, coverage);
    store = requireNonNull(cluster.getObjectStore());
    store.getObjects().putAll(requireNonNull(source.getObjectStore()).getObjects());
  }

  RestoredCluster(SimulatedCluster source) {
    this(source, source.getShape(), source.getSimulator().getEventCount());
  }

  /** Runs {@code onelog restore} on {@code node}, against {@code backups}. */
  RestorePlanner.Report prepareVoter(
      SimulatedNode node, BlockingStore backups, boolean isRehearsal) {
    SimulatedProcess process = node.getHost().startProcess();
    try {
      RestorePlanner.Report report =
          new RestorePlanner(backups)
              .planRestore(
                  isRehearsal, selection, SimulatedHost.toTrueTimeMillis(simulator.getNowNanos()));
      process
          .getFileSystem()
          .replaceFile(
              RestorePlanFile.PATH, ByteBuffer.wrap(report.plan().encode(ClusterVersion.NEWEST)));
      lastReport = report;
      return report;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } finally {
      process.crash();
    }
  }

  RestorePlanner.Report prepareVoters(boolean isRehearsal) {
    return cluster.getNodes(NodeRole.CONTROLLER).stream()
        .map(node -> prepareVoter(node, new BlockingMapStore(store.getObjects()), isRehearsal))
        .toList()
        .getLast();
  }

  /** Starts the stopped nodes, and runs until the cluster is healthy. */
  void startNodes() {
    cluster.getNodes().forEach(SimulatedNode::start);
    if (!simulator.tryRunUntil(() -> findProblem() == null, TIMEOUT)) {
      throw new Violation("restore", "no progress: " + findProblem());
    }
  }

  /** As {@link #startNodes}, after a time in which nodes lose power and the store fails. */
  void startNodesWithFaults() {
    RandomGenerator random = simulator.getRandom().split();
    for (SimulatedObjectStore.Fault fault :
        List.of(
            SimulatedObjectStore.Fault.REFUSED,
            SimulatedObjectStore.Fault.LOST_RESPONSE,
            SimulatedObjectStore.Fault.CORRUPT_READ)) {
      store.setFaultProbability(fault, Draws.drawValue(random, 0, 2, 20) / 100.0);
    }
    for (int remaining = random.nextInt(8); remaining > 0; remaining--) {
      cluster.getNodes().forEach(SimulatedNode::start);
      long requestCount = store.getRequestCount() + random.nextInt(1, 80);
      simulator.tryRunUntil(() -> store.getRequestCount() >= requestCount, Duration.ofSeconds(3));
      simulator.runFor(Draws.drawDuration(random, Duration.ofMillis(1), Duration.ofMillis(50)));
      cluster.getNodes().stream()
          .filter(_ -> Draws.drawChance(random, 40))
          .forEach(node -> node.getHost().losePower());
    }
    store.clearFaults();
    startNodes();
  }

  /**
   * Runs until the preferred replicas lead, because a scripted write does not follow a handover.
   */
  void waitForPreferredLeaders() {
    simulator.runUntil(
        () ->
            cluster
                    .getMetadata()
                    .streamShards()
                    .allMatch(shard -> shard.leaderId() == shard.getPreferredLeaderId())
                && findProblem() == null,
        TIMEOUT);
  }

  boolean isCut() {
    return requireNonNull(lastReport).plan().point().isCut();
  }

  /** Returns the time before which every acknowledged record of {@code stream} is restored. */
  long getCompleteNanos(StreamInfo stream) {
    RestorePlanner.Report report = requireNonNull(lastReport);
    boolean hasBackups =
        report.shardsWithoutBackup().stream()
            .noneMatch(name -> name.startsWith(stream.name() + "/"));
    return hasBackups ? toSimulatedNanos(source, report.plan().point().timeMillis()) : 0;
  }

  /** Returns 0 if a wrong clock of {@code cluster} may have given {@code timeMillis}. */
  static long toSimulatedNanos(SimulatedCluster cluster, long timeMillis) {
    return cluster.hasHadWrongClock()
        ? 0
        : TimeUnit.MILLISECONDS.toNanos(
            Math.max(0, timeMillis - SimulatedHost.toTrueTimeMillis(0)));
  }

  /** Returns a workload without clients, in which an invalid response is a violation. */
  Workload createWorkload() {
    history.addListener(
        event -> {
          if (event instanceof Event.InvalidResponse) {
            throw new Violation("restore", event.toString());
          }
        });
    return new Workload(simulator, cluster, history, coverage);
  }

  ScriptedDevice openDevice(int port) {
    return new ScriptedDevice(
        simulator,
        new HostPort(cluster.getNodes(NodeRole.GATEWAY).getFirst().getHost().getName(), port));
  }

  private @Nullable String findProblem() {
    return cluster.getMetadata().getSessionStream() == null
        ? "the cluster has not formed"
        : cluster.findHealthProblem();
  }
}
