package io.onelog.metadata.access;

import java.util.Locale;

/** What a rule allows. Each operation implies {@link #DESCRIBE}, and nothing else. */
public enum AccessOperation {
  /** See that the resource exists, with its settings and state, but no payload. */
  DESCRIBE,
  /** Fetch or subscribe to a stream; join a group and commit its offsets; scrape metrics. */
  READ,
  /** Produce or publish to a stream; connect with a client id. */
  WRITE,
  /** Create, change or delete the resource. */
  MANAGE;

  public boolean implies(AccessOperation other) {
    return this == other || other == DESCRIBE;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
