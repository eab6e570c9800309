package io.onelog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.fault.Fault;
import io.onelog.testkit.SimulatedHost;
import io.onelog.tiering.TieringServiceConfig;
import io.onelog.tiering.restore.RestorePlanner;
import java.io.IOException;
import java.time.Duration;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The age of the restore point, in simulated time, with the default intervals. */
class RestorePointTest extends TieringFixture {
  private static final Logger LOGGER = LoggerFactory.getLogger(RestorePointTest.class);

  RestorePointTest() {
    super(createShape());
  }

  @Test
  void shouldStayBelowFiveMinutesWhileEachNodeCrashesJustBeforeBackup() throws IOException {
    scenario.simulator.runFor(Duration.ofMinutes(1));
    long maxAgeMillis = 0;
    int crashCount = 0;
    for (int second = 0; second < 600; second += 2) {
      scenario.runLoad(Duration.ofMillis(20));
      scenario.simulator.runFor(Duration.ofMillis(1_980));
      long nowMillis = SimulatedHost.toTrueTimeMillis(scenario.simulator.getNowNanos());
      RestorePlanner.Report report =
          new RestorePlanner(new BlockingMapStore(store.getObjects()))
              .planRestore(true, RestorePlanner.Selection.CUT, nowMillis);
      assertThat(report.plan().point().isCut()).isTrue();
      assertThat(report.shardsWithoutBackup()).isEmpty();
      long ageMillis = nowMillis - report.plan().point().timeMillis();
      maxAgeMillis = Math.max(maxAgeMillis, ageMillis);
      if (ageMillis > 115_000 && second > 130 * crashCount && crashCount < 3) {
        scenario.faults.injectFault(Fault.POWER_LOSS, cluster.getNodes().get(crashCount++));
        scenario.simulation.recover();
      }
    }

    LOGGER.info("The oldest restore point had ageMillis={}", maxAgeMillis);
    assertThat(crashCount).isEqualTo(3);
    assertThat(Duration.ofMillis(maxAgeMillis)).isLessThan(Duration.ofMinutes(5));
  }

  private static ClusterShape createShape() {
    ClusterShape shape = ClusterShape.createFixedShape();
    SortedMap<String, String> tuning = new TreeMap<>(shape.tuning());
    tuning.put("tiering.range_bytes", "1MiB");
    tuning.put(
        "tiering.upload_interval", TieringServiceConfig.DEFAULT.uploadInterval().toSeconds() + "s");
    tuning.put(
        "tiering.check_interval", TieringServiceConfig.DEFAULT.checkInterval().toSeconds() + "s");
    return new ClusterShape(shape.nodeRoles(), 1, 1, 0, tuning);
  }
}
