package io.onelog.bench.fault;

import io.onelog.bench.report.Report;
import java.io.IOException;
import java.util.Map;

/** The faults of one run. Its methods are called in their order here. */
public interface FaultPlan {
  FaultPlan NONE = (_, _) -> {};

  /** Runs before the cluster starts, and may add to the {@code environment} of its nodes. */
  default void prepareHost(Map<String, String> environment)
      throws IOException, InterruptedException {}

  /** Runs before any client connects. */
  default void prepareCluster(FaultContext context) throws IOException, InterruptedException {}

  /** Is called when the warm-up begins, and returns after the last fault. */
  void injectFaults(FaultContext context, LoadPeriod load) throws IOException, InterruptedException;

  /** Describes what the faults have cost. */
  default void reportEffects(FaultContext context, Report report)
      throws IOException, InterruptedException {}
}
