package io.onelog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.simulation.client.kafka.ScriptedKafkaClient;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.history.Coverage;
import io.onelog.testkit.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A recovered cluster of the fixed shape, whose only clients are those that a test drives. */
final class ScriptedScenario {
  static final int GATEWAY_ID = 3;
  static final int OTHER_GATEWAY_ID = 4;

  final Simulator simulator = new Simulator(1);
  final Coverage coverage = new Coverage();
  final Simulation simulation;
  final SimulatedCluster cluster;
  final ScriptedKafkaClient kafka;
  final List<ScriptedDevice> devices = new ArrayList<>();

  ScriptedScenario() {
    this(ClusterShape.createFixedShape());
  }

  ScriptedScenario(ClusterShape shape) {
    this(shape, ClusterVersion.NEWEST);
  }

  ScriptedScenario(ClusterShape shape, ClusterVersion version) {
    simulation = new Simulation(simulator, shape, coverage);
    cluster = simulation.getCluster();
    cluster.getNodes().forEach(node -> node.installBuild(version));
    kafka = new ScriptedKafkaClient(cluster, simulation.getHistory(), coverage);
    cluster.enableAuthenticatingListeners();
    simulation.recover();
  }

  ScriptedDevice openSocket(int gatewayId, int port) {
    ScriptedDevice device =
        new ScriptedDevice(simulator, new HostPort(ClusterShape.getHostName(gatewayId), port));
    devices.add(device);
    return device;
  }

  ScriptedDevice connectDevice(
      int gatewayId, String clientId, boolean isCleanStart, ScriptedDevice.@Nullable Will will) {
    ScriptedDevice device = openSocket(gatewayId, ClusterShape.MQTT_PORT);
    assertThat(device.connect(clientId, isCleanStart, will)).isZero();
    return device;
  }

  ScriptedDevice resumeSession(int gatewayId, String clientId) {
    return connectDevice(gatewayId, clientId, false, null);
  }

  void publishMessage(String topic, String payload, boolean isRetained) {
    assertThat(resumeSession(OTHER_GATEWAY_ID, "publisher").publish(topic, payload, isRetained))
        .isZero();
  }

  /** Returns all that {@code device} has received after a time in which nothing stays pending. */
  List<String> collectPayloads(ScriptedDevice device) {
    simulator.runFor(Duration.ofSeconds(5));
    return device.getPayloads();
  }
}
