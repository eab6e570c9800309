package io.onelog.metadata.access;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import java.util.Locale;

/**
 * What a rule allows. Each operation implies {@link #DESCRIBE}, and only {@link #ALL} implies more.
 */
public enum AccessOperation {
  /** See that the resource exists, with its settings and state, but no payload. */
  DESCRIBE,
  /** Fetch or subscribe to a stream; join a group and commit its offsets; scrape metrics. */
  READ,
  /** Produce or publish to a stream; connect with a client id. */
  WRITE,
  /** Create, change or delete the resource. */
  MANAGE,
  /** Kafka's ACL All: a rule of its own, so that its deletion leaves the other rules alone. */
  @Since(ClusterVersion.V4)
  ALL;

  public boolean implies(AccessOperation other) {
    return this == other || this == ALL || other == DESCRIBE;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
