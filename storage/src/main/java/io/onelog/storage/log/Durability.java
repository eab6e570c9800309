package io.onelog.storage.log;

/** How far one log is durable, and whether the {@link Journal} has it on its work lists. */
final class Durability {
  private long durableIndex;
  private int truncationCount;
  private long reportedPosition;
  private boolean commitPointUnwritten;

  long getDurableIndex() {
    return durableIndex;
  }

  /** Returns a number that changes whenever an index may come to mean another entry. */
  int getTruncationCount() {
    return truncationCount;
  }

  void lowerTo(long index) {
    durableIndex = Math.min(durableIndex, index);
    truncationCount++;
  }

  /**
   * Raises the durable index and returns true, unless it is that high already or the log has been
   * truncated since it had {@code expectedTruncationCount}.
   */
  boolean raiseTo(long index, int expectedTruncationCount) {
    if (expectedTruncationCount != truncationCount || index <= durableIndex) {
      return false;
    }
    durableIndex = index;
    return true;
  }

  /** Returns false if the log is already in the report of the sync up to {@code walPosition}. */
  boolean markReported(long walPosition) {
    boolean changed = reportedPosition != walPosition;
    reportedPosition = walPosition;
    return changed;
  }

  /** Returns whether the flag changed. */
  boolean setCommitPointUnwritten(boolean value) {
    boolean changed = commitPointUnwritten != value;
    commitPointUnwritten = value;
    return changed;
  }
}
