package io.onelog.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.StreamInfo;
import io.onelog.session.protocol.ClientIdPartitioner;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The first gateway forwards its session frames, with the resend timeout of a congested network.
 */
class ForwardedConnectTest {
  private static final int STORAGE_NODE_COUNT = 6;
  private static final int GATEWAY_ID = 9;
  private static final int OTHER_GATEWAY_ID = 10;
  private static final String FORWARDED_FRAMES = "onelog.transport.frames.forwarded";

  private final ScriptedScenario scenario = new ScriptedScenario(createShape());
  private final ScriptedDevice meter = scenario.resumeSession(GATEWAY_ID, "meter");
  private int relayId;

  /** One for each leader of a session shard, except for the relay. */
  private List<String> clientIds = List.of();

  @BeforeEach
  void startForwarding() {
    publishReadings(Duration.ofSeconds(6));
    assertThat(getCount(GATEWAY_ID, FORWARDED_FRAMES)).isPositive();
    relayId =
        IntStream.range(0, STORAGE_NODE_COUNT)
            .boxed()
            .max(Comparator.comparing(id -> getCount(id, "onelog.stream.relayed.batches")))
            .orElseThrow();
    SortedMap<Integer, String> clientIdsByLeaderId = new TreeMap<>();
    IntStream.range(0, 100)
        .mapToObj(index -> "device" + index)
        .forEach(id -> clientIdsByLeaderId.putIfAbsent(getSessionLeaderId(id), id));
    clientIdsByLeaderId.remove(relayId);
    clientIds = List.copyOf(clientIdsByLeaderId.values());
  }

  @Test
  void shouldStoreMessageOfUnansweredConnectionWhileRelayIsFrozen() {
    ScriptedDevice observer = scenario.resumeSession(OTHER_GATEWAY_ID, "observer");
    observer.subscribe("events");
    Map<String, ScriptedDevice> olderDevices = openSockets(GATEWAY_ID);
    Map<String, ScriptedDevice> newerDevices = openSockets(OTHER_GATEWAY_ID);
    publishReadings(Duration.ofSeconds(1));

    getNode(relayId).getProcess().pause();
    olderDevices.forEach(
        (id, device) -> {
          device.sendConnect(id, true, null);
          device.publishQos0AndClose("events", id);
        });
    publishReadings(Duration.ofMillis(350));
    newerDevices.forEach((id, device) -> device.sendConnect(id, true, null));
    publishReadings(Duration.ofMillis(350));
    getNode(relayId).getProcess().resume();

    assertThat(scenario.collectPayloads(observer)).containsExactlyInAnyOrderElementsOf(clientIds);
  }

  /** After 250 ms without an answer, a leader would skip the gateway of a clean session. */
  @Test
  void shouldTakeOverWithinAnswerTimeoutWhileRelayIsFrozen() {
    clientIds.forEach(id -> scenario.resumeSession(GATEWAY_ID, id));
    Map<String, ScriptedDevice> newerDevices = openSockets(OTHER_GATEWAY_ID);
    publishReadings(Duration.ofSeconds(1));

    getNode(relayId).getProcess().pause();
    newerDevices.forEach((id, device) -> device.sendConnect(id, false, null));
    publishReadings(Duration.ofMillis(250));

    assertThat(newerDevices.values()).allMatch(ScriptedDevice::hasResponse);
  }

  /** The connects take 100 ms of simulated time, and 750 ms if their frames are forwarded. */
  @Test
  void shouldNotShrinkAdmissionWindowBecauseRelayDefersFrames() {
    List<ScriptedDevice> devices =
        IntStream.range(0, 2000)
            .mapToObj(
                _ -> {
                  meter.publishWithoutWaiting("readings", "reading");
                  return scenario.openSocket(GATEWAY_ID, ClusterShape.MQTT_PORT);
                })
            .toList();

    for (int index = 0; index < devices.size(); index++) {
      devices.get(index).sendConnect("storm" + index, true, null);
    }
    scenario.simulator.runFor(Duration.ofMillis(300));

    assertThat(devices).filteredOn(ScriptedDevice::hasResponse).hasSameSizeAs(devices);
  }

  @Test
  void shouldForwardOnlyWhileGatewayWrites() {
    scenario.simulator.runFor(Duration.ofSeconds(3));
    double idleCount = getCount(GATEWAY_ID, FORWARDED_FRAMES);

    scenario.simulator.runFor(Duration.ofSeconds(3));
    assertThat(getCount(GATEWAY_ID, FORWARDED_FRAMES)).isEqualTo(idleCount);

    publishReadings(Duration.ofSeconds(1));
    assertThat(getCount(GATEWAY_ID, FORWARDED_FRAMES)).isGreaterThan(idleCount);
  }

  private Map<String, ScriptedDevice> openSockets(int gatewayId) {
    Map<String, ScriptedDevice> devicesByClientId = new TreeMap<>();
    for (String clientId : clientIds) {
      devicesByClientId.put(clientId, scenario.openSocket(gatewayId, ClusterShape.MQTT_PORT));
    }
    return devicesByClientId;
  }

  private void publishReadings(Duration duration) {
    for (long step = 0; step < duration.toMillis() / 10; step++) {
      meter.publishWithoutWaiting("readings/" + step % 7, "reading");
      scenario.simulator.runFor(Duration.ofMillis(10));
    }
  }

  private int getSessionLeaderId(String id) {
    StreamInfo stream = requireNonNull(scenario.cluster.getMetadata().getSessionStream());
    int shardIndex = ClientIdPartitioner.getShardIndex(id, stream.getShardCount());
    return stream.shards().get(shardIndex).leaderId();
  }

  private double getCount(int nodeId, String name) {
    return getNode(nodeId).getProcess().getEnvironment().metrics().counter(name).count();
  }

  private SimulatedNode getNode(int nodeId) {
    return scenario.cluster.getNodes().get(nodeId);
  }

  private static ClusterShape createShape() {
    ClusterShape shape = ForwardedSessionTest.createShape(STORAGE_NODE_COUNT);
    shape.tuning().put("transport.forwarding.min_resend_timeout", "600ms");
    return shape;
  }
}
