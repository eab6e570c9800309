package io.onelog.simulation;

import io.onelog.simulation.client.Workload;
import io.onelog.simulation.client.mqtt.SparkplugClients;

/** Runs {@link SparkplugClients} through faults, with no stream for their topics. */
final class SparkplugOrderScenario extends FocusedScenario {
  SparkplugOrderScenario(Simulation simulation) {
    super("sparkplug-order", simulation);
  }

  @Override
  void runSteps() {
    SparkplugClients clients = new SparkplugClients();
    Workload workload = simulation.getWorkload();
    workload.addClient("sparkplug-host", clients::createHost);
    workload.addClient("sparkplug-edge", clients::createEdgeNode);
    workload.setLoadEnabled(true);
    simulator.runFor(SETTLE_DURATION);
    new RandomScenario(simulation).runOverlappingFaults();
  }
}
