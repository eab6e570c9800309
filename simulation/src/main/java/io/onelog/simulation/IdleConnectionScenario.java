package io.onelog.simulation;

import io.onelog.metadata.NodeRole;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.fault.Fault;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A connection that stays idle through failovers stays open, gets its commands, can be taken over,
 * and has its will once its gateway dies.
 */
final class IdleConnectionScenario extends FocusedScenario {
  private static final int SILENT_DEVICE_COUNT = 4;

  /** Longer than a grace period and a gateway's lease. */
  private static final Duration IDLE_DURATION = Duration.ofSeconds(45);

  IdleConnectionScenario(Simulation simulation) {
    super("idle-connections", simulation);
  }

  @Override
  void runSteps() {
    ScriptedDevice watcher = connectDevice("watcher", null);
    watcher.subscribe("status/#");
    watcher.disconnect(false);
    ScriptedDevice charger = connectDevice("charger", null);
    charger.subscribe("setpoints/charger");
    ScriptedDevice displaced = connectDevice("displaced", createWill("displaced"));
    List<String> silentIds =
        IntStream.range(0, SILENT_DEVICE_COUNT).mapToObj(index -> "silent" + index).toList();
    List<ScriptedDevice> silent =
        silentIds.stream().map(id -> connectDevice(id, createWill(id))).toList();

    for (SimulatedNode node : cluster.getNodes(NodeRole.STORAGE)) {
      stopNodes(List.of(node));
      simulator.runFor(Duration.ofMillis(random.nextInt(100, 3_000)));
      simulation.recover();
    }
    simulator.runFor(IDLE_DURATION);

    connectDevice("dispatcher", null).publish("setpoints/charger", "stop", false);
    waitUntil(
        () -> charger.getPayloads().equals(List.of("stop")),
        () -> "the charger got " + charger.getPayloads());
    require(silent.stream().noneMatch(ScriptedDevice::isClosed), "an idle connection was closed");
    connectDevice("displaced", null);
    waitUntil(displaced::isClosed, () -> "the displaced connection is open");
    requireWills(List.of("displaced"));

    cluster.getNodes(NodeRole.GATEWAY).forEach(node -> faults.injectFault(Fault.CRASH, node));
    simulator.runFor(IDLE_DURATION);
    simulation.recover();
    requireWills(silentIds);
  }

  /** Requires exactly the wills of {@code clientIds} since the last call. */
  private void requireWills(List<String> clientIds) {
    ScriptedDevice watcher = connectDevice("watcher", null);
    simulator.runFor(SETTLE_DURATION);
    List<String> payloads = watcher.getPayloads().stream().sorted().toList();
    require(payloads.equals(clientIds), "the wills are " + payloads + ", expected " + clientIds);
    watcher.disconnect(false);
  }

  private ScriptedDevice connectDevice(String clientId, ScriptedDevice.@Nullable Will will) {
    ScriptedDevice device = openDevice();
    int reasonCode = device.connect(clientId, false, will);
    require(reasonCode == 0, "clientId=" + clientId + " got reasonCode=" + reasonCode);
    return device;
  }

  private static ScriptedDevice.Will createWill(String clientId) {
    return new ScriptedDevice.Will("status/" + clientId, 0, clientId, false);
  }
}
