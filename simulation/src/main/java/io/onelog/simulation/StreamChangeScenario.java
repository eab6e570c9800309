package io.onelog.simulation;

import io.onelog.simulation.cluster.ClusterShape;
import java.util.random.RandomGenerator;

/**
 * A {@link SensorWorkload} with little other load, so that more faults meet a change of its stream.
 * Every run has an object store, and ends with a {@link RestorePhase}.
 */
final class StreamChangeScenario extends FocusedScenario {
  StreamChangeScenario(Simulation simulation) {
    super("stream-changes", simulation);
  }

  static ClusterShape drawShape(RandomGenerator random) {
    return ClusterShape.drawShape(random).withObjectStore();
  }

  @Override
  void runSteps() {
    SensorWorkload sensors = new SensorWorkload(simulation, simulator.getRandom().split());
    if (random.nextBoolean()) {
      simulation.getWorkload().addTransactionClients();
    }
    faults.getStoreFaults().shortenLocalRetention();
    simulation.getWorkload().setLoadEnabled(true);
    Runnable runFaults = new RandomScenario(simulation)::runOverlappingFaults;
    simulation.recover();
    sensors.completeChanges();
    runFaults.run();
    simulation.recover();
    sensors.completeChanges();
    new RestorePhase(simulation, random, sensors).run(runFaults);
    sensors.finish();
  }
}
