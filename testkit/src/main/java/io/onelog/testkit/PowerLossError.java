package io.onelog.testkit;

/**
 * Unwinds a blocking task at the disk operation chosen by {@link SimulatedDisk#losePowerAfter}.
 * Code that uses the disk outside a process's task catches it and calls {@link
 * SimulatedHost#losePower}.
 */
public final class PowerLossError extends Error {
  PowerLossError() {
    super("simulated power loss", null, false, false);
  }
}
