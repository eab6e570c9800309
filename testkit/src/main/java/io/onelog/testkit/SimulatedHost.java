package io.onelog.testkit;

import io.onelog.core.HostPort;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A machine: a network name, a disk and a wall clock, which outlive its processes. */
public final class SimulatedHost {
  private static final long EPOCH_OFFSET_MILLIS = 1_800_000_000_000L;

  private final Simulator simulator;
  private final String name;
  private final SimulatedDisk disk;
  private final List<SimulatedProcess> processes = new ArrayList<>();
  private long clockOffsetMillis = EPOCH_OFFSET_MILLIS;
  private boolean wasClockAdjusted;
  private double clockRate = 1;
  private long rateChangeNanos;
  private long oscillatorBaseNanos;
  private long bootOscillatorNanos;

  SimulatedHost(Simulator simulator, String name) {
    this.simulator = simulator;
    this.name = name;
    this.disk = new SimulatedDisk(simulator.getRandom().split());
  }

  public String getName() {
    return name;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  /** Returns the address of {@code port} on this host. */
  public HostPort getAddress(int port) {
    return new HostPort(name, port);
  }

  public SimulatedProcess startProcess() {
    processes.removeIf(process -> !process.isAlive());
    SimulatedProcess process = new SimulatedProcess(simulator, this);
    processes.add(process);
    return process;
  }

  /** Ends every process without closing its connections, and tears or drops unsynced writes. */
  public void losePower() {
    processes.forEach(process -> process.terminate(false));
    disk.losePower();
    bootOscillatorNanos = getOscillatorNanos();
  }

  /** Moves the wall clock by {@code offset}, which may be negative. */
  public void adjustClock(Duration offset) {
    clockOffsetMillis += offset.toMillis();
    wasClockAdjusted = true;
  }

  /**
   * Makes the wall clock, and the monotonic clock behind cluster time, advance {@code rate} seconds
   * per second. Timers keep the true rate.
   */
  public void setClockRate(double rate) {
    oscillatorBaseNanos = getOscillatorNanos();
    rateChangeNanos = simulator.getNowNanos();
    clockRate = rate;
  }

  /** Restores the true time and rate. */
  public void correctClock() {
    setClockRate(1);
    clockOffsetMillis += getTrueTimeMillis() - getWallClockMillis();
  }

  public long getClockErrorMillis() {
    return getWallClockMillis() - getTrueTimeMillis();
  }

  public boolean hasHadWrongClock() {
    return wasClockAdjusted || isClockWrong() || hadWrongClockRate();
  }

  public boolean isClockWrong() {
    return clockRate != 1 || Math.abs(getClockErrorMillis()) > 1;
  }

  /** Returns whether the monotonic clock behind cluster time has ever run at a wrong rate. */
  public boolean hadWrongClockRate() {
    return getOscillatorNanos() != simulator.getNowNanos();
  }

  /** Returns what a correct wall clock shows. */
  public long getTrueTimeMillis() {
    return toTrueTimeMillis(simulator.getNowNanos());
  }

  public static long toTrueTimeMillis(long simulatedNanos) {
    return TimeUnit.NANOSECONDS.toMillis(simulatedNanos) + EPOCH_OFFSET_MILLIS;
  }

  /** Returns the monotonic clock behind cluster time, which a power loss resets. */
  long getUptimeNanos() {
    return getOscillatorNanos() - bootOscillatorNanos;
  }

  public String getBootId() {
    return getName() + "@" + bootOscillatorNanos;
  }

  private long getOscillatorNanos() {
    return oscillatorBaseNanos + (long) ((simulator.getNowNanos() - rateChangeNanos) * clockRate);
  }

  long getWallClockMillis() {
    return TimeUnit.NANOSECONDS.toMillis(getOscillatorNanos()) + clockOffsetMillis;
  }
}
