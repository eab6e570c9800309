package io.onelog.bench.workload;

import java.util.Locale;

/** The contents of a reading. */
public enum PayloadFormat {
  /** Incompressible bytes of a chosen length. */
  RANDOM,
  /** The values of a three-phase meter, in about 400 bytes. */
  JSON;

  /** Returns the name used on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
