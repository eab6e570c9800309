package io.onelog.bench.control;

import java.util.Locale;

/** The work that a worker offers to do. A worker in any role can also monitor local brokers. */
public enum WorkerRole {
  /** Simulates a share of the devices, or runs producers of the stream workload. */
  DEVICES,
  /** Runs whole consumer groups. */
  CONSUMERS,
  /** Runs a share of the producers of commands. */
  DISPATCHERS,

  /** Runs a share of the scanners. */
  SCANNERS,
  /** Generates no load; it runs on a broker's machine to report the broker's usage. */
  MONITOR;

  /** Returns the name used on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
