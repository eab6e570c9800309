package io.onelog.core;

/**
 * State of one connection that is probably not in the processor's cache. Handling an event follows
 * its references one at a time, and waits for memory at each. A short loop that first loads the
 * state of several connections lets those waits overlap. See journal/56-reading-path.md.
 */
public interface Prefetchable {
  /**
   * Reads a field of each object that the next event needs, and changes nothing. The result has no
   * meaning. The caller stores it, so that the compiler keeps the loads.
   */
  default int prefetchState() {
    return 0;
  }
}
