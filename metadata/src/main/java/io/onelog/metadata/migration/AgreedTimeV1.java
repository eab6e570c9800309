package io.onelog.metadata.migration;

import io.onelog.core.codec.RecordCodec;
import io.onelog.core.time.ElapsedTimeline;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The file {@code agreed-time} of the releases that computed ages from cluster time and its gaps.
 */
public record AgreedTimeV1(
    long clusterMillis,
    List<TimeGap> gaps,
    @Nullable BackwardStep backwardStep,
    long monotonicMillis,
    String hostBootId) {

  /** An interval of cluster time that some ages excluded. */
  public record TimeGap(
      long startMillis, long endMillis, GapCause cause, @Nullable Correction correction) {}

  /** Every age excluded a step, deletions also a restart, and only session expiry an outage. */
  public enum GapCause {
    STEP,
    RESTART,
    OUTAGE
  }

  /** Limited a gap to some timestamps. Without it, the others age later. */
  public record Correction(
      long minMillis, long maxMillis, long outageEndMillis, boolean isPending) {}

  /** Decided whether the next step was a {@link Correction}. */
  public record BackwardStep(long toMillis, long lengthMillis, long outageEndMillis) {}

  /** Version 0 is two longs: a cluster time, whose first byte is 0, and the monotonic time. */
  public static AgreedTimeV1 decode(byte[] payload) {
    ByteBuffer fields = ByteBuffer.wrap(payload);
    return payload[0] == 0
        ? new AgreedTimeV1(fields.getLong(), List.of(), null, fields.getLong(), "")
        : RecordCodec.of(AgreedTimeV1.class).decode(fields.position(1));
  }

  /**
   * Returns a timeline on which elapsed time equals cluster time, and the age of no stored
   * timestamp rises.
   */
  public ElapsedTimeline toTimeline() {
    ElapsedTimeline timeline = ElapsedTimeline.INITIAL.withNextGeneration();
    for (TimeGap gap : gaps) {
      if (gap.cause() != GapCause.OUTAGE) {
        timeline =
            timeline
                .withDowntime(gap.startMillis(), gap.endMillis())
                .withRefutedDowntime(gap.cause() == GapCause.STEP ? Long.MAX_VALUE : 0);
      }
    }
    return timeline;
  }
}
