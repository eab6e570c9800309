package io.onelog.simulation;

import io.onelog.core.HostPort;
import io.onelog.metadata.Command;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.TopicTemplate;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.fault.Fault;
import java.time.Duration;
import java.util.List;

/**
 * A device publishes to a new stream, and then through a gateway that does not know that stream.
 * The leaders of the catch-all stream and of the device's session may not know it either.
 */
final class StaleGatewayScenario extends FocusedScenario {
  private static final String STREAM_NAME = "meters";
  private static final String TOPIC = "meters/m1/value";

  StaleGatewayScenario(Simulation simulation) {
    super("stale-gateway", simulation);
  }

  /** With several session shards, a session and the catch-all stream can have different leaders. */
  static ClusterShape createShape() {
    ClusterShape shape = ClusterShape.createSeparatedShape(3);
    return new ClusterShape(shape.nodeRoles(), 1, 3, 0, shape.tuning());
  }

  @Override
  void runSteps() {
    String clientId = "meter" + random.nextInt(100);
    SimulatedNode currentGateway = cluster.getNodes(NodeRole.GATEWAY).getFirst();
    SimulatedNode staleGateway = cluster.getNodes(NodeRole.GATEWAY).getLast();
    ScriptedDevice subscriber = connectDevice(currentGateway, "subscriber");
    subscriber.subscribe("meters/#");
    ScriptedDevice first = connectDevice(currentGateway, clientId);

    List<SimulatedNode> storageNodes = cluster.getNodes(NodeRole.STORAGE);
    SimulatedNode staleNode = Draws.drawElement(random, storageNodes);
    faults.injectFault(Fault.CONTROLLER_PARTITION, staleGateway);
    faults.injectFault(Fault.CONTROLLER_PARTITION, staleNode);
    createStreamOn(
        currentGateway,
        storageNodes.stream().filter(node -> !node.equals(staleNode)).toList(),
        staleNode);

    require(first.publish(TOPIC, "first", false) == 0, "the first publish has failed");
    if (random.nextBoolean()) {
      first.disconnect(random.nextBoolean());
    }
    ScriptedDevice second = connectDevice(staleGateway, clientId);
    second.publishWithoutWaiting(TOPIC, "second");
    simulator.runFor(Duration.ofMillis(random.nextInt(2_000)));
    simulation.recover();

    waitUntil(
        () -> subscriber.getPayloads().size() >= (second.isClosed() ? 1 : 2),
        () -> "the subscriber got " + subscriber.getPayloads());
    require(
        subscriber.getPayloads().getFirst().equals("first"),
        "the subscriber got " + subscriber.getPayloads());
  }

  /** Returns when {@code gateway} knows the stream, long before the command has its result. */
  private void createStreamOn(
      SimulatedNode gateway, List<SimulatedNode> currentNodes, SimulatedNode staleNode) {
    StreamConfig config =
        StreamConfig.createDefault(STREAM_NAME).withTemplate(TopicTemplate.parse("meters/{key}/#"));
    List<Integer> replicaIds =
        List.of(currentNodes.getFirst().getId(), currentNodes.getLast().getId(), staleNode.getId());
    currentNodes
        .getFirst()
        .submitCommand(
            new Command.CreateStream(STREAM_NAME, 1, config, false, List.of(replicaIds)), _ -> {});
    simulator.runUntil(
        () -> gateway.getMetadata().getStreamByName(STREAM_NAME) != null, SETTLE_DURATION);
  }

  private ScriptedDevice connectDevice(SimulatedNode gateway, String clientId) {
    ScriptedDevice device =
        new ScriptedDevice(
            simulator, new HostPort(gateway.getHost().getName(), ClusterShape.MQTT_PORT));
    device.connect(clientId, false, null);
    return device;
  }
}
