package io.onelog.core.time;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * How elapsed time follows from cluster time. Nodes that show the same cluster time converge on the
 * timeline that is last in {@link #ORDER}.
 *
 * @param generation rises with each step of cluster time and each downtime
 * @param stepOffsetMillis cluster time minus elapsed time
 * @param downtimeOffsetMillis the {@code stepOffsetMillis} at the end of the last downtime
 * @param downtimes disjoint, in ascending order
 */
public record ElapsedTimeline(
    long generation, long stepOffsetMillis, long downtimeOffsetMillis, List<Downtime> downtimes) {
  public static final ElapsedTimeline INITIAL = new ElapsedTimeline(0, 0, 0, List.of());

  /**
   * Of two timelines that nodes have computed concurrently, the one with lower ages is last. The
   * hash breaks the remaining ties.
   */
  public static final Comparator<ElapsedTimeline> ORDER =
      Comparator.comparingLong(ElapsedTimeline::generation)
          .thenComparingLong(ElapsedTimeline::stepOffsetMillis)
          .thenComparingLong(ElapsedTimeline::getLastDowntimeEndMillis)
          .thenComparingInt(ElapsedTimeline::hashCode);

  private static final int MAX_DOWNTIME_COUNT = 64;

  /** Returns 0 if there was no downtime. */
  public long getLastDowntimeEndMillis() {
    return downtimes.isEmpty() ? 0 : downtimes.getLast().endMillis();
  }

  public ElapsedTimeline withNextGeneration() {
    return new ElapsedTimeline(generation + 1, stepOffsetMillis, downtimeOffsetMillis, downtimes);
  }

  /** A step back may correct the clocks that have measured the last downtime, and so refutes it. */
  public ElapsedTimeline withStep(long stepMillis) {
    long newOffsetMillis = stepOffsetMillis + stepMillis;
    return new ElapsedTimeline(generation, newOffsetMillis, downtimeOffsetMillis, downtimes)
        .withRefutedDowntime(downtimeOffsetMillis - newOffsetMillis);
  }

  /** Adds the part of an interval that follows all downtimes. Only the latest ones are kept. */
  public ElapsedTimeline withDowntime(long startMillis, long endMillis) {
    long firstMillis = Math.max(startMillis, getLastDowntimeEndMillis());
    if (endMillis <= firstMillis) {
      return this;
    }
    List<Downtime> extended = new ArrayList<>(downtimes);
    extended.add(new Downtime(firstMillis, endMillis, 0));
    if (extended.size() > MAX_DOWNTIME_COUNT) {
      extended.removeFirst();
    }
    return new ElapsedTimeline(
        generation, stepOffsetMillis, stepOffsetMillis, List.copyOf(extended));
  }

  /** Records that the last downtime is too long by at least {@code errorMillis}. */
  public ElapsedTimeline withRefutedDowntime(long errorMillis) {
    if (downtimes.isEmpty()) {
      return this;
    }
    List<Downtime> corrected = new ArrayList<>(downtimes);
    Downtime last = corrected.removeLast();
    long refutedMillis =
        Math.clamp(errorMillis, last.refutedMillis(), last.endMillis() - last.startMillis());
    corrected.add(new Downtime(last.startMillis(), last.endMillis(), refutedMillis));
    return new ElapsedTimeline(
        generation, stepOffsetMillis, downtimeOffsetMillis, List.copyOf(corrected));
  }
}
