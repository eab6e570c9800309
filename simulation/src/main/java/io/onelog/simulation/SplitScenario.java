package io.onelog.simulation;

import static java.util.Objects.requireNonNull;

import io.onelog.metadata.Command;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.StreamInfo;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;

/** A scenario that splits a stream of one shard, which moves {@link #MOVED_KEY} to the child. */
abstract class SplitScenario extends FocusedScenario {
  static final String STREAM_NAME = "valves";
  static final TopicPartition PARENT = new TopicPartition(STREAM_NAME, 0);
  static final TopicPartition CHILD = new TopicPartition(STREAM_NAME, 1);
  static final String MOVED_KEY =
      IntStream.range(0, 100)
          .mapToObj(index -> "valve" + index)
          .filter(key -> Utils.toPositive(Utils.murmur2(Utils.utf8(key))) % 2 == 1)
          .findFirst()
          .orElseThrow();
  static final String MOVED_TOPIC = "$streams/" + STREAM_NAME + "/" + MOVED_KEY;

  SplitScenario(String name, Simulation simulation) {
    super(name, simulation);
  }

  /** The device's publish, at offset 0, makes the next growth a split. */
  final void createParent() {
    createParent(List.of());
  }

  final void createParent(List<Integer> replicaIds) {
    createStream(STREAM_NAME, UnaryOperator.identity(), replicaIds);
    ScriptedDevice device = connectDevice("publisher");
    require(device.publish(MOVED_TOPIC, "initial", true) == 0, "the first publish has failed");
    device.disconnect(true);
  }

  /** Returns once any node knows the child. */
  final void startSplit() {
    requestSplit(List.of());
    waitForChild();
  }

  final void requestSplit(List<List<Integer>> replicaIds) {
    Draws.drawElement(random, cluster.getNodes(NodeRole.CONTROLLER))
        .submitCommand(new Command.AddShards(STREAM_NAME, 2, false, replicaIds), _ -> {});
  }

  final void waitForChild() {
    simulator.runUntil(() -> getStream().getShardCount() == 2, SETTLE_DURATION.multipliedBy(4));
  }

  final void waitForHandoff() {
    waitUntil(() -> !getStream().getRouting().isSplitting(), () -> "the split is incomplete");
    simulation.recover();
  }

  /** Returns the replicas of the only session shard. */
  final List<Integer> listSessionNodeIds() {
    return requireNonNull(cluster.getMetadata().getSessionStream()).shards().getFirst().replicas();
  }

  final List<Integer> listOtherNodeIds(List<Integer> nodeIds) {
    return cluster.getNodes(NodeRole.STORAGE).stream()
        .map(SimulatedNode::getId)
        .filter(id -> !nodeIds.contains(id))
        .toList();
  }

  final StreamInfo getStream() {
    return requireNonNull(cluster.getMetadata().getStreamByName(STREAM_NAME));
  }

  final ScriptedDevice connectDevice(String clientId) {
    ScriptedDevice device = openDevice();
    require(device.connect(clientId, false, null) == 0, "clientId=" + clientId + " is refused");
    return device;
  }
}
