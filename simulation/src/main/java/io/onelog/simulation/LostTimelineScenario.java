package io.onelog.simulation;

import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.fault.Fault;
import io.onelog.simulation.history.Event;
import io.onelog.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/**
 * Every node loses the file with the sum of the clock steps. {@code AgeChecker} judges the ages.
 */
final class LostTimelineScenario extends FocusedScenario {
  LostTimelineScenario(Simulation simulation) {
    super("lost-timeline", simulation);
  }

  @Override
  void runSteps() {
    Duration step = Duration.ofMinutes(random.nextInt(1, 30));
    cluster.getNodes().forEach(node -> node.getHost().adjustClock(step));
    simulator.runFor(SETTLE_DURATION.multipliedBy(3));

    cluster.getNodes().forEach(node -> faults.injectFault(Fault.CRASH, node));
    simulation.getHistory().recordEvent(new Event.TimelinesLost());
    for (SimulatedNode node : cluster.getNodes()) {
      SimulatedDisk disk = node.getHost().getDisk();
      SimulatedDisk.Image image = disk.copyImage();
      Map<String, byte[]> files = new TreeMap<>(image.files());
      files.keySet().removeIf(path -> path.endsWith("agreed-time"));
      disk.restoreImage(new SimulatedDisk.Image(files, image.directories()));
    }
    simulation.recover();
    simulator.runFor(SETTLE_DURATION);
  }
}
