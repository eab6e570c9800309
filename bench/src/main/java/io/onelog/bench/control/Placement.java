package io.onelog.bench.control;

import io.onelog.bench.control.Messages.Assignment;
import io.onelog.bench.workload.DeviceRange;
import io.onelog.bench.workload.RunPlan;
import io.onelog.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Divides a run among workers. Worker 0 runs in the coordinator's process. It dispatches the
 * commands, and takes the devices or groups if no other worker offers that role.
 */
final class Placement {
  // Below both limits the devices do not need a heap and a file table of their own.
  private static final int MAX_IN_PROCESS_DEVICES = 2_000;
  private static final int MAX_IN_PROCESS_RATE = 20_000;

  private Placement() {}

  /** Returns the number of child processes for a run that has no remote device worker. */
  static int countLocalProcesses(Workload workload, int maxDevicesPerWorker) {
    int connectionCount = workload.hasDevices() ? workload.deviceCount() : 1;
    boolean fitsInProcess =
        connectionCount <= Math.min(MAX_IN_PROCESS_DEVICES, maxDevicesPerWorker)
            && workload.rate() <= MAX_IN_PROCESS_RATE;
    return fitsInProcess ? 0 : Math.ceilDiv(connectionCount, maxDevicesPerWorker);
  }

  /**
   * Returns one assignment for each element of {@code roles}.
   *
   * @throws IllegalArgumentException if a worker would exceed {@code maxDevicesPerWorker}
   */
  static List<Assignment> assignWork(
      RunPlan plan, List<WorkerRole> roles, int maxDevicesPerWorker, long[] startOffsets) {
    Workload workload = plan.workload();
    List<Integer> senders = findWorkers(roles, WorkerRole.DEVICES);
    List<Integer> readers = findWorkers(roles, WorkerRole.CONSUMERS);
    if (workload.hasDevices()
        && Math.ceilDiv(workload.deviceCount(), senders.size()) > maxDevicesPerWorker) {
      throw new IllegalArgumentException(
          "--devices=%d exceeds %d device workers with --devices-per-worker=%d"
              .formatted(workload.deviceCount(), senders.size(), maxDevicesPerWorker));
    }
    List<DeviceRange> ranges = new DeviceRange(0, workload.deviceCount()).split(senders.size());
    List<Assignment> assignments = new ArrayList<>();
    for (int worker = 0; worker < roles.size(); worker++) {
      int senderIndex = senders.indexOf(worker);
      int readerIndex = readers.indexOf(worker);
      List<Integer> groups =
          IntStream.range(0, workload.groupCount())
              .filter(group -> group % readers.size() == readerIndex)
              .boxed()
              .toList();
      assignments.add(
          new Assignment(
              plan,
              senderIndex < 0 ? DeviceRange.EMPTY : ranges.get(senderIndex),
              Math.ceilDiv(workload.producerCount(), senders.size()),
              groups,
              startOffsets,
              worker == 0 && workload.commandRate() > 0));
    }
    return assignments;
  }

  private static List<Integer> findWorkers(List<WorkerRole> roles, WorkerRole role) {
    List<Integer> workers =
        IntStream.range(0, roles.size()).filter(index -> roles.get(index) == role).boxed().toList();
    return workers.isEmpty() ? List.of(0) : workers;
  }
}
