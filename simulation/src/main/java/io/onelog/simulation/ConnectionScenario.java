package io.onelog.simulation;

import io.micrometer.core.instrument.Gauge;
import io.onelog.metadata.NodeRole;
import io.onelog.simulation.client.Workload;
import io.onelog.simulation.client.mqtt.ConnectionProbe;
import io.onelog.simulation.cluster.SimulatedNode;
import java.time.Duration;
import org.apache.kafka.common.TopicPartition;

/**
 * Checks the states of a connection on its gateway and on its session shard. Its messages, its will
 * and its successor's messages are stored in that order and at most once, and all of them without a
 * fault. A lost connection always gets its will, and no closed one still waits on a gateway.
 */
final class ConnectionScenario extends FocusedScenario {
  private static final String NAME = "connection";

  /** A new leader's grace period for a lost gateway, and some margin. */
  private static final Duration WILL_DELAY = Duration.ofSeconds(20);

  ConnectionScenario(Simulation simulation) {
    super(NAME, simulation);
  }

  @Override
  void runSteps() {
    TopicPartition partition = createStream(ConnectionProbe.STREAM);
    Workload workload = simulation.getWorkload();
    ConnectionProbe probe = workload.addClient("connection", ConnectionProbe::new);
    workload.setLoadEnabled(true);
    simulator.runFor(Duration.ofSeconds(2));
    workload.setLoadEnabled(false);
    simulation.waitUntilResolved(
        NAME, () -> probe.findProblem(kafka.readValues(partition, 0).values(), true));

    workload.setLoadEnabled(true);
    new RandomScenario(simulation).runOverlappingFaults();
    workload.setLoadEnabled(false);
    simulation.recover();
    simulator.runFor(WILL_DELAY);
    simulation.waitUntilResolved(
        NAME, () -> probe.findProblem(kafka.readValues(partition, 0).values(), false));
    for (SimulatedNode gateway : cluster.getNodes(NodeRole.GATEWAY)) {
      for (Gauge gauge :
          gateway
              .getProcess()
              .getEnvironment()
              .metrics()
              .get("onelog.mqtt.connections.waiting")
              .gauges()) {
        require(gauge.value() == 0, gateway + " has " + gauge.getId() + "=" + gauge.value());
      }
    }
  }
}
