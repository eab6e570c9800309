package io.onelog.metadata.protocol;

import java.util.List;
import java.util.stream.Stream;

/**
 * A point in the history of one node's data directory. Identity files store this record.
 *
 * @param voterId changes when the disk is replaced, and when the consensus log alone is
 * @param generation increases with each write of the identity file, across all disks of the node
 * @param runs the latest verified boots, oldest first
 */
public record DiskVersion(long voterId, long generation, List<Run> runs) {
  private static final int MAX_RUN_COUNT = 16;

  /** A boot with a random {@code id} that continued the directory from {@code baseGeneration}. */
  public record Run(int id, long baseGeneration) {}

  /** Returns the version at which {@code run} starts. */
  public DiskVersion withRun(Run run) {
    return new DiskVersion(
        voterId,
        run.baseGeneration(),
        Stream.concat(runs.stream().skip(runs.size() < MAX_RUN_COUNT ? 0 : 1), Stream.of(run))
            .toList());
  }

  /**
   * Returns whether neither version precedes the other, which means that the directory was rolled
   * back and then ran with its old vote.
   */
  public boolean conflictsWith(DiskVersion other) {
    return voterId == other.voterId
        && (hasRunBranchingFrom(other) || other.hasRunBranchingFrom(this));
  }

  private boolean hasRunBranchingFrom(DiskVersion other) {
    // The other version may have dropped the runs that precede its oldest one.
    long oldestGeneration = other.runs.isEmpty() ? 0 : other.runs.getFirst().baseGeneration();
    for (Run run : runs) {
      if (run.baseGeneration() >= oldestGeneration
          && run.baseGeneration() < other.generation
          && !other.runs.contains(run)) {
        return true;
      }
    }
    return false;
  }
}
