package io.onelog.replication.context;

import java.util.BitSet;

/** Combines the scrub passes of a node's loops into passes of the node. It is thread-safe. */
public final class ScrubPasses {
  private final BitSet startedLoops = new BitSet();
  private final BitSet completedLoops = new BitSet();

  public synchronized void startPass(int loopIndex) {
    startedLoops.set(loopIndex);
  }

  /** Returns whether every loop that scrubs has completed a pass since the last true result. */
  public synchronized boolean completePass(int loopIndex) {
    completedLoops.set(loopIndex);
    boolean isNodePassComplete = completedLoops.equals(startedLoops);
    if (isNodePassComplete) {
      completedLoops.clear();
    }
    return isNodePassComplete;
  }
}
