package io.onelog.bench.workload;

/** The classes of devices in {@link WorkloadKind#GRID}, from the lowest rank to the highest. */
enum DeviceClass {
  /** Sells grid reserve, and is the only class that gets commands. */
  RESERVE_CHARGER(5, 1),
  CHARGER(20, 10),
  METER(75, 60);

  private final int percentOfDevices;
  private final int periodSeconds;

  DeviceClass(int percentOfDevices, int periodSeconds) {
    this.percentOfDevices = percentOfDevices;
    this.periodSeconds = periodSeconds;
  }

  /** Returns the class of the device with {@code rank} among {@code deviceCount}. */
  static DeviceClass findByRank(int rank, int deviceCount) {
    long percentile = 100L * rank / deviceCount;
    if (percentile < RESERVE_CHARGER.percentOfDevices) {
      return RESERVE_CHARGER;
    }
    return percentile < 100 - METER.percentOfDevices ? CHARGER : METER;
  }

  /** Returns the time between two readings at the workload's default rate. */
  int getPeriodSeconds() {
    return periodSeconds;
  }
}
