package io.onelog.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.systemtests.cluster.LocalCluster;
import io.onelog.systemtests.fault.check.Violations;
import io.onelog.systemtests.fault.injection.FaultInjector;
import io.onelog.systemtests.fault.injection.FaultKind;
import io.onelog.systemtests.fault.load.ClientTimeouts;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** As {@link FaultScheduleIT}, with Kafka clients that use the site ports of one of three sites. */
class SiteFaultScheduleIT {
  @RegisterExtension
  static final LocalCluster CLUSTER =
      new LocalCluster(1, FaultRun.SMALL_FILES).enableSecurity().enableSites();

  private static final int DEVICE_COUNT = 16;
  private static final long SEED = 1;
  private static final List<FaultKind> KINDS =
      List.of(FaultKind.FREEZE_CONTROLLER_LEADER, FaultKind.PLANNED_RESTART, FaultKind.KILL_TWO);

  @Test
  void shouldKeepEveryPromiseUnderFaults() throws Exception {
    Violations violations =
        FaultRun.createLocal(CLUSTER, ClientTimeouts.SHORT, DEVICE_COUNT, SEED)
            .execute(
                (load, history) ->
                    new FaultInjector(CLUSTER, load, history, SEED)
                        .injectFaults(KINDS, KINDS.size()),
                CLUSTER.getDirectory());

    assertThat(violations.getViolatedRules()).as(violations.toString()).isEmpty();
  }
}
