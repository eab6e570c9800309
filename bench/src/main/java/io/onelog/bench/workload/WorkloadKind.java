package io.onelog.bench.workload;

import java.util.Locale;

/** The standard workloads, with the defaults in which they differ. */
public enum WorkloadKind {
  /** Few devices with uneven rates, sized for three nodes on one machine. */
  DENSE(new Defaults(36_000, 100_000, 0.5, 16, 20, 2_000)),
  /** Two million devices that each publish every 10 seconds. */
  FLEET(new Defaults(2_000_000, 200_000, 0, 1, 20, 2_000)),
  /** {@link #FLEET} with every device at QoS 2. */
  FLEET_EXACTLY_ONCE(new Defaults(2_000_000, 200_000, 0, 1, 100, 2_000)),
  /** {@link #FLEET} with JSON readings. */
  FLEET_JSON(new Defaults(2_000_000, 200_000, 0, 1, 20, 2_000)),
  /** Ten million devices of three {@link DeviceClass classes}, and commands that expire. */
  GRID(new Defaults(10_000_000, 825_000, 0, 1, 20, 125_000)),

  /** Idempotent Kafka producers instead of devices; the device count is the number of keys. */
  STREAM(new Defaults(36_000, 200_000, 1, 1, 100, 0));

  /** Default values for the {@link Workload} components of the same names. */
  public record Defaults(
      int deviceCount,
      int rate,
      double zipfExponent,
      int maxInFlight,
      int qos2Percent,
      int commandRate) {}

  @SuppressWarnings("ImmutableEnumChecker") // Defaults is a record of primitives.
  private final Defaults defaults;

  WorkloadKind(Defaults defaults) {
    this.defaults = defaults;
  }

  public Defaults getDefaults() {
    return defaults;
  }

  /** Returns the default total rate. A smaller fleet keeps the rate of each device. */
  public int getDefaultRate(int deviceCount) {
    if (this == FLEET || this == FLEET_EXACTLY_ONCE || this == FLEET_JSON || this == GRID) {
      return (int) Math.ceilDiv((long) defaults.rate() * deviceCount, defaults.deviceCount());
    }
    return defaults.rate();
  }

  /** Returns the default total rate of commands. A smaller grid keeps the rate of each device. */
  public int getDefaultCommandRate(int deviceCount) {
    return this == GRID
        ? (int) Math.ceilDiv((long) defaults.commandRate() * deviceCount, defaults.deviceCount())
        : defaults.commandRate();
  }

  /** Returns the name used on the command line, such as {@code fleet-exactly-once}. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
