package io.onelog.bench.control;

import io.onelog.bench.metrics.Sample;

/** Observes the progress of one worker, on that worker's thread. */
public interface WorkerListener {
  WorkerListener NONE = new WorkerListener() {};

  /** Called at each poll of the coordinator before the load starts. */
  default void onSetUp(boolean isReady) {}

  /** Called when the warm-up ends. */
  default void onMeasurementStart() {}

  /** Called for each second from the start of the warm-up. */
  default void onSample(Sample sample) {}
}
