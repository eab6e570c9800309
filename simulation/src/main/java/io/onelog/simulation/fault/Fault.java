package io.onelog.simulation.fault;

/** The kinds of fault. {@link FaultInjector} gives each its effect. */
public enum Fault {
  CRASH,
  QUICK_RESTART,
  GRACEFUL_STOP,
  PAUSE,
  BRIEF_PAUSE,
  /** One of a node's loops runs no task for a while, and the others continue. */
  LOOP_STALL,
  POWER_LOSS,
  POWER_LOSS_DURING_WRITE,
  POWER_LOSS_EVERYWHERE,
  /** The storage nodes that are unavailable return, and most of the others stop. */
  AVAILABILITY_SWAP,
  NETWORK_DELAY,
  CONNECTION_RESET,
  FULL_PARTITION,
  NODE_ISOLATION,
  PARTIAL_PARTITION,
  /** A node cannot reach the storage nodes, but still reaches the rest. */
  STORAGE_PARTITION,
  /** A node cannot reach the voters, but still reaches the rest. */
  CONTROLLER_PARTITION,
  ONE_WAY_PARTITION,
  /** The nodes of one site exchange no packet with any other node or client. */
  SILENT_SITE,
  SLOW_DISK,
  SYNC_ERROR,
  FULL_DISK,
  BIT_FLIP,
  /** A segment file or its index gets the contents of another shard's. */
  MISDIRECTED_WRITE,
  ERASED_DISK,
  OLDER_DISK,
  STORE_OUTAGE,
  SLOW_STORE,
  /** Some requests to the object store fail, take effect late, or lose or corrupt their bytes. */
  STORE_ERRORS,
  /** A stream's local retention changes, or its uploads are switched on or off. */
  TIERING_CHANGE,
  CLOCK_JUMP,
  STREAM_CHURN,
  NODE_ADDITION,
  /** A node starts or stops draining. */
  NODE_DRAIN,
  /** A node is drained, loses its vote and is removed, often after a replacement has been added. */
  NODE_RETIREMENT,
  /** A node and its disk are lost for good, and it is replaced by one with a new id. */
  NODE_DESTRUCTION,
  VOTER_CHANGE,
  REPLICA_MOVE,
  BALANCING_SWITCH,
  CLIENT_RECONNECT,
  CLIENT_STALL
}
