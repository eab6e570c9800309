package io.onelog.metadata.clock;

/** What a node's cluster time rests on, in ascending order of confidence. */
public enum ClockState {
  /** Neither this process nor a source that it reaches has seen a majority of clocks agree. */
  UNSYNCHRONIZED,
  /** The time continues from an earlier agreement, on the monotonic clock. */
  HOLDOVER,
  /** A majority of the sources' wall clocks shows this time now. */
  AGREED
}
