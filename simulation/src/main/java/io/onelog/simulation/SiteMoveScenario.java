package io.onelog.simulation;

import io.onelog.simulation.cluster.ClusterShape;
import java.util.random.RandomGenerator;

/** A {@link SiteMovePhase} in a cluster that always qualifies for it. */
final class SiteMoveScenario extends FocusedScenario {
  SiteMoveScenario(Simulation simulation) {
    super("site-move", simulation);
  }

  static ClusterShape drawShape(RandomGenerator random) {
    return ClusterShape.createSeparatedShape(random.nextInt(4, 7))
        .withSiteCount(SilentSitePhase.SITE_COUNT);
  }

  @Override
  void runSteps() {
    appendValues(createStream("archive"), 50);
    new SiteMovePhase(simulation, random).run();
  }
}
