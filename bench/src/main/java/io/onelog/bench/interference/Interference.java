package io.onelog.bench.interference;

/**
 * A disruptive but valid client. To add one, implement this interface, and list the class in {@link
 * InterferenceKind}.
 *
 * <p>An implementation records the outcome of each operation in the context. An exception that it
 * throws counts as an operation that was neither served nor clearly refused, and fails the run.
 */
interface Interference {
  /** Runs before the workload's devices connect, so its effect on latency is not measured. */
  default void prepare(InterferenceContext context) throws Exception {}

  /**
   * Runs on its own thread from the end of the warm-up. It may return early, and must return soon
   * after {@link InterferenceContext#isRunning} has become false.
   */
  void run(InterferenceContext context) throws Exception;

  /** Returns the new leader epochs that its requests ask for, which do not fail the run. */
  default int getPlannedElectionCount() {
    return 0;
  }
}
