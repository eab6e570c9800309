package io.onelog.metadata;

/**
 * The controller's finding that a node is much slower than its peers. The node keeps its replicas
 * and its vote, and leads only where no other node can.
 *
 * @param delayMs the node's delay when it was demoted
 * @param peerDelayMs that of its peers
 */
public record Demotion(Cause cause, long delayMs, long peerDelayMs) {
  /** What was slow. */
  public enum Cause {
    /** A task's pass through the node's loops. */
    LOOPS,
    /** The round trip from its peers, which also includes pauses of its process. */
    ROUND_TRIP,
    /** A small write with a sync. */
    DISK
  }

  /** Describes the finding for an operator. */
  public String describe() {
    String subject =
        switch (cause) {
          case LOOPS -> "loop delay";
          case ROUND_TRIP -> "round trip";
          case DISK -> "disk sync";
        };
    return "%s of %d ms against %d ms on its peers".formatted(subject, delayMs, peerDelayMs);
  }
}
