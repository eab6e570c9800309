package io.onelog.transport;

/** A class of traffic with its own connection, so that large transfers never delay commits. */
public enum Lane {
  LIVE,
  BULK
}
