package io.onelog.metadata;

/** A function that a node performs. A node runs any combination. */
public enum NodeRole {
  /** Holds device connections and nothing durable. */
  GATEWAY,
  /** Holds shard replicas and serves the Kafka protocol. */
  STORAGE,
  /** Votes in the controller's consensus group. */
  CONTROLLER
}
