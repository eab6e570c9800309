package io.onelog.replication.remote;

import java.util.List;

/**
 * The result of one step of a search: below {@code endOffset}, only {@code spans} may have records
 * that a {@link RecordQuery} selects.
 *
 * @param spans disjoint and in ascending order
 */
public record CandidateSpans(List<Span> spans, long endOffset) {
  /**
   * The records from {@code startOffset} up to {@code endOffset}.
   *
   * @param sizeBytes the length of their entries, or {@link Integer#MAX_VALUE} if it is unknown
   */
  public record Span(long startOffset, long endOffset, int sizeBytes) {}

  /** Returns the result for offsets that no index covers. */
  public static CandidateSpans ofUnindexed(long startOffset, long endOffset) {
    return new CandidateSpans(
        startOffset < endOffset
            ? List.of(new Span(startOffset, endOffset, Integer.MAX_VALUE))
            : List.of(),
        Math.max(startOffset, endOffset));
  }
}
