package io.onelog.session.source;

import io.onelog.session.protocol.CommitHistoryQuery;
import java.util.ArrayList;
import java.util.List;

/** Past commit offsets of one replica. The interval between samples grows with their age. */
final class CommitHistory {
  static final int MAX_SAMPLE_COUNT = 256;

  private record Sample(long offset, long nanos, long clusterMillis) {}

  private final List<Sample> samples = new ArrayList<>();

  void recordOffset(long commitOffset, long nowNanos, long clusterMillis) {
    if (!samples.isEmpty() && commitOffset < samples.getLast().offset()) {
      // The log was rolled back, so its offsets may be assigned again.
      samples.clear();
    }
    if (samples.isEmpty() || commitOffset > samples.getLast().offset()) {
      samples.add(new Sample(commitOffset, nowNanos, clusterMillis));
    }
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.remove(findEvictionIndex(nowNanos));
    }
  }

  List<CommitHistoryQuery.Sample> listSamples(long nowNanos) {
    return samples.stream()
        .map(
            sample ->
                new CommitHistoryQuery.Sample(
                    sample.offset(), nowNanos - sample.nanos(), sample.clusterMillis()))
        .toList();
  }

  /** Selects the sample whose removal leaves the shortest interval in relation to its age. */
  private int findEvictionIndex(long nowNanos) {
    int evictionIndex = 1;
    double minRatio = Double.MAX_VALUE;
    for (int index = 1; index < samples.size() - 1; index++) {
      long startNanos = samples.get(index - 1).nanos();
      double ratio = (samples.get(index + 1).nanos() - startNanos) / (nowNanos - startNanos + 1.0);
      if (ratio < minRatio) {
        minRatio = ratio;
        evictionIndex = index;
      }
    }
    return evictionIndex;
  }
}
