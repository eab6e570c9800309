package io.onelog.metadata;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.codec.Since;

/**
 * Whether the broker writes events: to an event stream, or about the deliveries of another stream.
 * The formats store the ordinal.
 */
@Since(V3)
public enum EventSetting {
  /** On for the event streams and for {@code commands}. */
  DEFAULT,
  ON,
  OFF
}
