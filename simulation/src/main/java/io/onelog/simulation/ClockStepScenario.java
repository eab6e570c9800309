package io.onelog.simulation;

import io.onelog.simulation.client.Workload;
import io.onelog.simulation.client.mqtt.ExpiryProbe;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.fault.Fault;
import java.time.Duration;
import java.util.List;

/** Steps all wall clocks while messages and sessions expire, which {@code AgeChecker} judges. */
final class ClockStepScenario extends FocusedScenario {
  private static final List<Fault> NODE_FAULTS =
      List.of(Fault.BRIEF_PAUSE, Fault.QUICK_RESTART, Fault.NODE_ISOLATION, Fault.PAUSE);

  ClockStepScenario(Simulation simulation) {
    super("clock-steps", simulation);
  }

  @Override
  void runSteps() {
    Workload workload = simulation.getWorkload();
    workload.addClient("expiry", ExpiryProbe::new);
    workload.setLoadEnabled(true);
    for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
      simulator.runFor(Draws.drawDuration(random, Duration.ofMillis(100), SETTLE_DURATION));
      faults.injectFault(
          Draws.drawElement(random, NODE_FAULTS), Draws.drawElement(random, cluster.getNodes()));
      // Clocks that are further behind would refuse the timestamps of producers.
      Duration error = Duration.ofMinutes(random.nextInt(-10, 30));
      for (SimulatedNode node : cluster.getNodes()) {
        node.getHost().correctClock();
        node.getHost().adjustClock(error);
      }
      simulator.runFor(Draws.drawDuration(random, SETTLE_DURATION, Duration.ofSeconds(15)));
      simulation.recover();
    }
  }
}
