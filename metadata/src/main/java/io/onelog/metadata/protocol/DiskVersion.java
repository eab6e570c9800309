package io.onelog.metadata.protocol;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A point in the history of one node's data directory. Identity files store this record.
 *
 * @param voterId changes when the disk is replaced, and when the consensus log alone is
 * @param generation increases with each write of the identity file, across all disks of the node
 * @param runs the latest verified boots, oldest first, including those under earlier voter ids
 */
public record DiskVersion(long voterId, long generation, List<Run> runs) {
  /** Bounds the announcements of a node that restarts repeatedly while another is absent. */
  private static final int MAX_RUN_COUNT = 1_000;

  /** The runs that remain once no node is absent. */
  private static final int TRIMMED_RUN_COUNT = 8;

  /**
   * A boot with a random {@code id} that continued the directory from {@code baseGeneration}.
   *
   * @param isConfirmed whether every possible holder had answered, which proves that nothing was
   *     committed in any generations that the directory lacked
   */
  public record Run(int id, long voterId, long baseGeneration, boolean isConfirmed) {}

  /** Returns the version at which the run {@code runId} continues from {@code baseGeneration}. */
  public DiskVersion withRun(int runId, long baseGeneration, boolean isConfirmed) {
    Run run = new Run(runId, voterId, baseGeneration, isConfirmed);
    return new DiskVersion(
        voterId,
        baseGeneration,
        Stream.concat(streamLatestRuns(MAX_RUN_COUNT - 1), Stream.of(run)).toList());
  }

  /** Returns this version without the runs that only a long absent node could conflict with. */
  public DiskVersion withoutOldRuns() {
    return new DiskVersion(voterId, generation, streamLatestRuns(TRIMMED_RUN_COUNT).toList());
  }

  /** Returns {@code other} if its generation is greater, and otherwise this version. */
  public DiskVersion selectLater(DiskVersion other) {
    return other.generation > generation ? other : this;
  }

  /**
   * Returns whether neither version precedes the other, which means that the directory was rolled
   * back and then ran with its old vote while a possible holder was absent.
   */
  public boolean conflictsWith(DiskVersion other) {
    return !runs.equals(other.runs)
        && (hasRunBranchingFrom(other) || other.hasRunBranchingFrom(this));
  }

  /**
   * Returns whether a run of this version has continued from a copy that is older than {@code
   * other}.
   */
  public boolean isRolledBackFrom(DiskVersion other) {
    return findBranchingRun(other) != null;
  }

  private Stream<Run> streamLatestRuns(int maxCount) {
    return runs.stream().skip(Math.max(0, runs.size() - maxCount));
  }

  private boolean hasRunBranchingFrom(DiskVersion other) {
    Run run = findBranchingRun(other);
    return run != null && !run.isConfirmed();
  }

  private @Nullable Run findBranchingRun(DiskVersion other) {
    // The other version may have dropped the runs that precede its oldest one.
    long oldestGeneration = other.runs.isEmpty() ? 0 : other.runs.getFirst().baseGeneration();
    for (Run run : runs) {
      if (run.voterId() == other.voterId
          && run.baseGeneration() >= oldestGeneration
          && run.baseGeneration() < other.generation
          && !other.runs.contains(run)) {
        return run;
      }
    }
    return null;
  }
}
