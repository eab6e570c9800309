package io.onelog.bench.workload;

import java.util.Locale;

/** What a run does with the broker's event streams. A change of their settings outlasts the run. */
public enum EventMode {
  /** Changes nothing, and audits the outcomes of the commands if the broker reports them. */
  KEEP,

  /** Switches both streams on, also for a broadcast's stream, and audits the outcomes. */
  ON,
  OFF;

  /** Returns the name used on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
