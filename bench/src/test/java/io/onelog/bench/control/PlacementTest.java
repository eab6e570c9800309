package io.onelog.bench.control;

import static io.onelog.bench.control.WorkerRole.CONSUMERS;
import static io.onelog.bench.control.WorkerRole.DEVICES;
import static io.onelog.bench.control.WorkerRole.DISPATCHERS;
import static io.onelog.bench.control.WorkerRole.MONITOR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.tuple;

import io.onelog.bench.TestPlans;
import io.onelog.bench.control.Messages.Assignment;
import io.onelog.bench.workload.DeviceRange;
import io.onelog.bench.workload.RunPlan;
import io.onelog.bench.workload.WorkloadKind;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlacementTest {
  private final RunPlan plan = TestPlans.createPlan(WorkloadKind.DENSE, "--devices=101 --groups=3");

  @Test
  void shouldDivideDevicesAndGroupsByRole() {
    List<WorkerRole> roles = List.of(MONITOR, DEVICES, CONSUMERS, DEVICES, CONSUMERS);

    assertThat(Placement.assignWork(plan, roles, 51, new long[0]))
        .extracting(Assignment::devices, Assignment::groups, Assignment::readsOutcomes)
        .containsExactly(
            tuple(DeviceRange.EMPTY, List.of(), true),
            tuple(new DeviceRange(0, 50), List.of(), false),
            tuple(DeviceRange.EMPTY, List.of(0, 2), false),
            tuple(new DeviceRange(50, 101), List.of(), false),
            tuple(DeviceRange.EMPTY, List.of(1), false));
  }

  @Test
  void shouldDivideDispatchersAndOfflineDevices() {
    RunPlan grid =
        TestPlans.createPlan(
            WorkloadKind.GRID, "--devices=100 --offline-devices=10 --dispatchers=3");
    List<WorkerRole> roles = List.of(MONITOR, DEVICES, DISPATCHERS, DEVICES, DISPATCHERS);

    assertThat(Placement.assignWork(grid, roles, 50, new long[0]))
        .extracting(Assignment::offlineDevices, Assignment::dispatchers)
        .containsExactly(
            tuple(DeviceRange.EMPTY, List.of()),
            tuple(new DeviceRange(100, 105), List.of()),
            tuple(DeviceRange.EMPTY, List.of(0, 2)),
            tuple(new DeviceRange(105, 110), List.of()),
            tuple(DeviceRange.EMPTY, List.of(1)));
  }

  @Test
  void shouldRejectTooFewDeviceWorkers() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Placement.assignWork(plan, List.of(MONITOR, DEVICES), 100, new long[0]))
        .withMessageContaining("--devices-per-worker=100");
  }

  @Test
  void shouldStartEnoughProcessesForTheFleet() {
    RunPlan fleet = TestPlans.createPlan(WorkloadKind.FLEET, "--duration=1");

    assertThat(Placement.chooseLocalProcesses(fleet.workload(), List.of(CONSUMERS), 18_000))
        .hasSize(112)
        .containsOnly(DEVICES);
    assertThat(Placement.chooseLocalProcesses(fleet.workload(), List.of(DEVICES), 18_000))
        .containsExactly(CONSUMERS);
  }
}
