package io.onelog.storage;

/** The purpose of an asynchronous read. Each class has its own queue, executor and buffers. */
public enum IoClass {
  /** Small reads that someone is waiting for: redelivery, and replay into a state machine. */
  REDELIVERY,
  /** Bulk transfer to a follower. It slows to half speed while commits are slow. */
  CATCH_UP,
  /** Consumers far behind the tail. It slows to a quarter of its speed while commits are slow. */
  HISTORICAL
}
