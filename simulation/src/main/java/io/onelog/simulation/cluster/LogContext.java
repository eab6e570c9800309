package io.onelog.simulation.cluster;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Puts the simulated time and the running process into the thread name, which log lines show. */
public final class LogContext {
  private static final Logger LOG = LoggerFactory.getLogger(LogContext.class);

  private LogContext() {}

  /** Labels the following log lines with {@code name}, if logging is on. */
  public static void setLabel(long nowNanos, String name) {
    if (LOG.isInfoEnabled()) {
      Thread.currentThread().setName("%.6f %s".formatted(nowNanos / 1e9, name));
    }
  }
}
