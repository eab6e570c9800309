package io.onelog.bench.task;

import io.onelog.bench.audit.Ledgers;

/** A set of clients with their own threads. A task begins to connect when it is created. */
public interface LoadTask extends AutoCloseable {
  /** Returns whether every client is connected and subscribed. */
  boolean isReady();

  /** Begins the schedule. The run clock has its start time by now. */
  void start();

  /** Returns whether every scheduled message has been sent and has completed its exchange. */
  boolean isDrained();

  /**
   * Returns whether the readings topic was read up to {@code endOffsets}, if this task reads it.
   * The reader of outcomes returns whether it has all of them.
   */
  default boolean hasReached(long[] endOffsets) {
    return true;
  }

  /** Stops a task that sends messages, and adds its ledgers to {@code ledgers}. */
  default void stopSending(Ledgers ledgers) throws InterruptedException {}

  /** Precedes {@link #stop} without blocking, so that slow shutdowns of several tasks overlap. */
  default void requestStop() {}

  /** Stops a task that only reads, and adds its ledgers to {@code ledgers}. */
  default void stop(Ledgers ledgers) throws InterruptedException {}

  /**
   * After {@link #stop}, deletes the sessions or groups of this task, which would otherwise hold
   * back the broker's retention. Gives up after a timeout.
   */
  default void deleteBrokerState() throws InterruptedException {}

  /** Releases the threads and sockets, whether or not the task was stopped. */
  @Override
  void close();
}
