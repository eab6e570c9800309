package io.onelog.bench.control;

import io.onelog.bench.control.Messages.Assignment;
import io.onelog.bench.workload.DeviceRange;
import io.onelog.bench.workload.RunPlan;
import io.onelog.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Divides a run among workers. Worker 0 runs in the coordinator's process. It reads the outcomes,
 * and takes the devices, dispatchers, groups or scanners if no other worker offers that role.
 */
final class Placement {
  // Below both limits a run needs no child process.
  private static final int MAX_IN_PROCESS_DEVICES = 2_000;
  private static final int MAX_IN_PROCESS_RATE = 20_000;

  private Placement() {}

  /** Returns the roles of the child processes that a run needs besides {@code remoteRoles}. */
  static List<WorkerRole> chooseLocalProcesses(
      Workload workload, List<WorkerRole> remoteRoles, int maxDevicesPerWorker) {
    int connectionCount = workload.hasDevices() ? workload.deviceCount() : 1;
    List<WorkerRole> roles = new ArrayList<>();
    if (connectionCount <= Math.min(MAX_IN_PROCESS_DEVICES, maxDevicesPerWorker)
        && workload.rate() <= MAX_IN_PROCESS_RATE) {
      return roles;
    }
    if (!remoteRoles.contains(WorkerRole.DEVICES)) {
      int count = Math.ceilDiv(connectionCount, maxDevicesPerWorker);
      roles.addAll(Collections.nCopies(count, WorkerRole.DEVICES));
    }
    // The consumers' garbage must not pause the dispatcher.
    if (!remoteRoles.contains(WorkerRole.CONSUMERS)
        && (workload.groupCount() > 0 || workload.mqttSubscriber())) {
      roles.add(WorkerRole.CONSUMERS);
    }
    if (!remoteRoles.contains(WorkerRole.DISPATCHERS) && workload.dispatcherCount() > 1) {
      roles.add(WorkerRole.DISPATCHERS);
    }
    if (!remoteRoles.contains(WorkerRole.SCANNERS) && workload.scannerCount() > 0) {
      roles.add(WorkerRole.SCANNERS);
    }
    return roles;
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
    List<Integer> dispatchers = findWorkers(roles, WorkerRole.DISPATCHERS);
    List<Integer> scanners = findWorkers(roles, WorkerRole.SCANNERS);
    if (workload.hasDevices()
        && Math.ceilDiv(workload.deviceCount(), senders.size()) > maxDevicesPerWorker) {
      throw new IllegalArgumentException(
          "--devices=%d exceeds %d device workers with --devices-per-worker=%d"
              .formatted(workload.deviceCount(), senders.size(), maxDevicesPerWorker));
    }
    List<DeviceRange> ranges = new DeviceRange(0, workload.deviceCount()).split(senders.size());
    List<DeviceRange> offlineRanges = workload.getOfflineDevices().split(senders.size());
    boolean hasCommands = workload.commandRate() > 0;
    List<Assignment> assignments = new ArrayList<>();
    for (int worker = 0; worker < roles.size(); worker++) {
      int senderIndex = senders.indexOf(worker);
      assignments.add(
          new Assignment(
              plan,
              senderIndex < 0 ? DeviceRange.EMPTY : ranges.get(senderIndex),
              senderIndex < 0 ? DeviceRange.EMPTY : offlineRanges.get(senderIndex),
              Math.ceilDiv(workload.producerCount(), senders.size()),
              selectShare(workload.groupCount(), readers, worker),
              selectShare(workload.scannerCount(), scanners, worker),
              startOffsets,
              worker == readers.getLast() && workload.mqttSubscriber(),
              selectShare(hasCommands ? workload.dispatcherCount() : 0, dispatchers, worker),
              worker == 0 && hasCommands));
    }
    return assignments;
  }

  /**
   * Returns the indexes below {@code count} that {@code worker} gets in a round-robin over {@code
   * workers}.
   */
  private static List<Integer> selectShare(int count, List<Integer> workers, int worker) {
    return IntStream.range(0, count)
        .filter(index -> workers.get(index % workers.size()) == worker)
        .boxed()
        .toList();
  }

  private static List<Integer> findWorkers(List<WorkerRole> roles, WorkerRole role) {
    List<Integer> workers =
        IntStream.range(0, roles.size()).filter(index -> roles.get(index) == role).boxed().toList();
    return workers.isEmpty() ? List.of(0) : workers;
  }
}
