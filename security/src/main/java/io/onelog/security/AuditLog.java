package io.onelog.security;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs administrative changes with their author. */
public final class AuditLog {
  /** The log never suppresses repeated events of this logger. */
  public static final String LOGGER_NAME = "io.onelog.Audit";

  private static final Logger LOGGER = LoggerFactory.getLogger(LOGGER_NAME);

  private AuditLog() {}

  /** {@code outcome} is a verb such as "applied", and {@code change} must hold no secret. */
  public static void logChange(String userName, String outcome, String change) {
    LOGGER.info("User '{}' {} {}", userName, outcome, change);
  }
}
