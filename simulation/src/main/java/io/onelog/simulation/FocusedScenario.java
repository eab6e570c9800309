package io.onelog.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.onelog.core.HostPort;
import io.onelog.core.ShardId;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.StreamConfig;
import io.onelog.replication.Replica;
import io.onelog.simulation.client.kafka.ScriptedKafkaClient;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.fault.Fault;
import io.onelog.simulation.fault.FaultInjector;
import io.onelog.simulation.history.Violation;
import io.onelog.testkit.SimulatedDisk;
import io.onelog.testkit.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * A seeded run that checks one rule without the load of a {@link RandomScenario}, whose checkers
 * allow neither an accepted loss nor a deletion of unread records.
 */
abstract class FocusedScenario {
  static final Duration SETTLE_DURATION = Duration.ofSeconds(5);

  /** With this many values of {@link #FILLER}, a write-ahead log is overwritten twice. */
  private static final int FILLER_COUNT = 90;

  private static final String FILLER = "f".repeat(3_000);

  final Simulation simulation;
  final Simulator simulator;
  final SimulatedCluster cluster;
  final FaultInjector faults;
  final ScriptedKafkaClient kafka;
  final RandomGenerator random;
  private final String name;

  /** {@code name} starts the description of a violation. */
  FocusedScenario(String name, Simulation simulation) {
    this.name = name;
    this.simulation = simulation;
    simulator = simulation.getSimulator();
    cluster = simulation.getCluster();
    faults = simulation.getFaults();
    kafka = new ScriptedKafkaClient(cluster, simulation.getHistory(), simulation.getCoverage());
    random = simulator.getRandom().split();
  }

  final void run() {
    simulation.recover();
    runSteps();
    simulation.recover();
    simulation.finish();
    simulation.getCoverage().increment("scenario." + name);
  }

  /** Starts with a healthy cluster, and throws {@link Violation} if the rule is broken. */
  abstract void runSteps();

  /** Creates a stream with one shard. Without {@code replicaIds}, the controller places it. */
  final TopicPartition createStream(
      String streamName, UnaryOperator<StreamConfig> settings, List<Integer> replicaIds) {
    executeCommand(
        new Command.CreateStream(
            streamName,
            1,
            settings.apply(StreamConfig.createDefault(streamName)),
            false,
            replicaIds.isEmpty() ? List.of() : List.of(replicaIds)));
    simulation.recover();
    return new TopicPartition(streamName, 0);
  }

  final TopicPartition createStream(String streamName) {
    return createStream(streamName, UnaryOperator.identity(), List.of());
  }

  /** Opens a socket to a random gateway. */
  final ScriptedDevice openDevice() {
    SimulatedNode gateway = Draws.drawElement(random, cluster.getNodes(NodeRole.GATEWAY));
    return new ScriptedDevice(
        simulator, new HostPort(gateway.getHost().getName(), ClusterShape.MQTT_PORT));
  }

  final void executeCommand(Command command) {
    List<CommandResult> results = new ArrayList<>();
    Draws.drawElement(random, cluster.getNodes(NodeRole.CONTROLLER))
        .submitCommand(command, results::add);
    waitUntil(() -> !results.isEmpty(), () -> command + " has no result");
    require(results.getFirst().isOk(), command + " got " + results.getFirst());
  }

  /** Appends {@code count} unique values, each in its own entry, and returns them by offset. */
  final NavigableMap<Long, String> appendValues(TopicPartition partition, int count) {
    NavigableMap<Long, String> values = new TreeMap<>();
    for (int index = 0; index < count; index++) {
      String value = createValue();
      values.put(kafka.appendRecord(partition, kafka.createRecord("key", value)), value);
    }
    return values;
  }

  final String createValue() {
    return "value " + random.nextLong() + "x".repeat(random.nextInt(20, 300));
  }

  /**
   * Moves all earlier entries from the write-ahead logs of three storage nodes to their segments.
   */
  final void forceCheckpoint(String fillerName) {
    TopicPartition filler = createStream(fillerName);
    for (int index = 0; index < FILLER_COUNT; index++) {
      kafka.appendRecord(filler, kafka.createRecord(null, FILLER));
    }
    simulator.runFor(SETTLE_DURATION);
  }

  /** Flips a random bit in the last occurrence of {@code bytes} in a segment of {@code shardId}. */
  final void damageSegment(SimulatedNode node, ShardId shardId, String bytes) {
    SimulatedDisk disk = node.getHost().getDisk();
    for (var file : new TreeMap<>(disk.copyImage().files()).descendingMap().entrySet()) {
      int position = new String(file.getValue(), ISO_8859_1).lastIndexOf(bytes);
      if (position >= 0 && file.getKey().matches(".*/" + shardId + "-.*\\.segment")) {
        disk.flipBit(
            file.getKey(),
            (long) Byte.SIZE * position + random.nextInt(Byte.SIZE * bytes.length()));
        return;
      }
    }
    throw new IllegalStateException(node + " has the bytes in no segment of shard " + shardId);
  }

  final void stopNodes(List<SimulatedNode> nodes) {
    nodes.forEach(
        node -> faults.injectFault(random.nextBoolean() ? Fault.CRASH : Fault.POWER_LOSS, node));
  }

  /** Returns the replica on the node that the metadata names as leader, or null. */
  final @Nullable Replica findLeader(ShardId shardId) {
    SimulatedNode node = cluster.findNode(cluster.getMetadata().getLeaderId(shardId));
    return node == null ? null : node.getReplica(shardId);
  }

  final Replica waitForWritableLeader(ShardId shardId) {
    waitUntil(
        () -> Stream.ofNullable(findLeader(shardId)).anyMatch(Replica::isAvailableForWrites),
        () -> "shard " + shardId + " is not writable: " + cluster.getMetadata().getShard(shardId));
    return requireNonNull(findLeader(shardId));
  }

  /** Waits until a consumer from the earliest offset gets exactly {@code expected}. */
  final void waitForValues(TopicPartition partition, Map<Long, String> expected) {
    simulation.waitUntilResolved(
        name,
        () -> {
          Replica leader = waitForWritableLeader(cluster.getShardId(partition));
          Map<Long, String> values = kafka.readValues(partition, leader.getLogStartOffset());
          return values.equals(expected)
              ? null
              : partition
                  + " has the offsets "
                  + values.keySet()
                  + ", expected "
                  + expected.keySet();
        });
  }

  final void waitUntil(BooleanSupplier condition, Supplier<String> problem) {
    simulation.waitUntilResolved(name, () -> condition.getAsBoolean() ? null : problem.get());
  }

  final void require(boolean condition, String problem) {
    if (!condition) {
      throw new Violation(name, problem);
    }
  }
}
