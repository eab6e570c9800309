package io.onelog.metadata.access;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.codec.Since;
import java.util.Locale;

/** The kind of thing that a rule is about. */
public enum Resource {
  /** A stream, by name, over any protocol. */
  STREAM,
  /** A Kafka consumer group or the group of an MQTT shared subscription. */
  GROUP,
  /** An MQTT client id, with its session and its device credential. */
  CLIENT,
  /** Nodes, shard placement and MQTT topic templates. */
  CLUSTER,
  /** The Prometheus endpoint. */
  METRICS,
  /** Users and rules. */
  ACCESS,
  /** A Kafka producer's transactional id. */
  @Since(V3)
  TRANSACTION;

  /** Returns whether there are many resources of this kind, which rules select by name. */
  public boolean isNamed() {
    return this == STREAM || this == GROUP || this == CLIENT || this == TRANSACTION;
  }

  /** Returns whether {@code operation} has a meaning for this kind of resource. */
  public boolean supports(AccessOperation operation) {
    return switch (operation) {
      case DESCRIBE, MANAGE -> this != METRICS;
      case READ -> this == STREAM || this == GROUP || this == METRICS;
      case WRITE -> this == STREAM || this == CLIENT || this == TRANSACTION;
      case ALL -> this == STREAM || this == GROUP || this == TRANSACTION;
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
