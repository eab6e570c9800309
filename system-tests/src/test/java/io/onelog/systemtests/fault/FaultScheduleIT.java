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

/**
 * A short version of {@code scripts/fault-test}, with security on and faults that need no
 * privileges.
 */
class FaultScheduleIT {
  @RegisterExtension
  static final LocalCluster CLUSTER = new LocalCluster(1, FaultRun.SMALL_FILES).enableSecurity();

  private static final int DEVICE_COUNT = 16;
  private static final long SEED = 1;
  private static final List<FaultKind> KINDS =
      List.of(
          FaultKind.KILL_CONTROLLER_LEADER,
          FaultKind.KILL_TWO,
          FaultKind.FREEZE,
          FaultKind.RESTORE_OLDER_DISK,
          FaultKind.CORRUPT_SEGMENTS);

  @Test
  void shouldKeepEveryPromiseUnderFaults() throws Exception {
    Violations violations =
        FaultRun.createLocal(CLUSTER, ClientTimeouts.SHORT, DEVICE_COUNT, SEED)
            .execute(
                (load, history) -> {
                  FaultInjector injector = new FaultInjector(CLUSTER, load, history, SEED);
                  injector.injectFaults(KINDS, KINDS.size());
                  injector.injectFaults(List.of(FaultKind.FREEZE_BRIEFLY), 1);
                },
                CLUSTER.getDirectory());

    assertThat(violations.getViolatedRules()).as(violations.toString()).isEmpty();
  }
}
