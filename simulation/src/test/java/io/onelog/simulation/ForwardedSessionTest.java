package io.onelog.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.NodeInfo;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 0 to 2 store the shards, 3 to 5 vote, and 6 and 7 are the gateways. */
class ForwardedSessionTest {
  private static final int GATEWAY_ID = 6;
  private static final int DEVICE_COUNT = 12;
  private static final int STORAGE_NODE_COUNT = 3;

  private final ScriptedScenario scenario = new ScriptedScenario(createShape(STORAGE_NODE_COUNT));
  private final ScriptedDevice meter = scenario.resumeSession(GATEWAY_ID, "meter");
  private final ScriptedDevice dispatcher = scenario.resumeSession(7, "dispatcher");
  private final List<String> commands = new ArrayList<>();

  /** One of the nodes is the gateway's relay. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldDeliverEachCommandOnceAndKeepConnectionsWhileNodeIsFrozen(int nodeId) {
    List<ScriptedDevice> devices =
        IntStream.range(0, DEVICE_COUNT)
            .mapToObj(index -> scenario.resumeSession(GATEWAY_ID, "device" + index))
            .toList();
    devices.forEach(device -> device.subscribe("commands"));
    runLoad(Duration.ofSeconds(6));
    assertThat(getCount(GATEWAY_ID, "onelog.transport.frames.forwarded")).isPositive();
    assertThat(IntStream.range(0, STORAGE_NODE_COUNT))
        .filteredOn(id -> getCount(id, "onelog.transport.frames.forwarded") > 0)
        .hasSizeGreaterThanOrEqualTo(2);

    getNode(nodeId).getProcess().pause();
    runLoad(Duration.ofSeconds(4));
    getNode(nodeId).getProcess().resume();
    runLoad(Duration.ofSeconds(4));

    for (ScriptedDevice device : devices) {
      assertThat(scenario.collectPayloads(device)).isEqualTo(commands);
      assertThat(device.isClosed()).isFalse();
    }
  }

  private void runLoad(Duration duration) {
    for (long step = 0; step < duration.toMillis() / 20; step++) {
      meter.publishWithoutWaiting("readings/" + step % 7, "reading");
      if (step % 25 == 0) {
        commands.add("command" + commands.size());
        dispatcher.publishWithoutWaiting("commands", commands.getLast());
      }
      scenario.simulator.runFor(Duration.ofMillis(20));
      NodeInfo gateway = requireNonNull(scenario.cluster.getMetadata().getNode(GATEWAY_ID));
      assertThat(gateway.alive()).isTrue();
    }
  }

  private double getCount(int nodeId, String name) {
    return getNode(nodeId).getProcess().getEnvironment().metrics().counter(name).count();
  }

  private SimulatedNode getNode(int nodeId) {
    return scenario.cluster.getNodes().get(nodeId);
  }

  static ClusterShape createShape(int storageNodeCount) {
    ClusterShape separated = ClusterShape.createSeparatedShape(storageNodeCount);
    SortedMap<String, String> tuning = new TreeMap<>(separated.tuning());
    tuning.put("relay.min_publish_gap", "0ms");
    tuning.put("relay.min_batches_per_round", "0");
    tuning.put("transport.forwarding.min_peer_count", "1");
    tuning.put("transport.forwarding.min_packets_per_second", "0");
    tuning.put("transport.forwarding.invitation_interval", "2s");
    return new ClusterShape(separated.nodeRoles(), storageNodeCount, storageNodeCount, 0, tuning);
  }
}
