package io.onelog.stream.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.stream.server.state.ChangeDispatcher;
import org.junit.jupiter.api.Test;

class AppendTimesTest {
  private final AppendTimes times = new AppendTimes(new ChangeDispatcher());

  /** The record at offset N is appended at time N. */
  @Test
  void shouldDelayRetentionByAtMostOneTenthInBoundedSpace() {
    long retentionMillis = 10_000;
    long logStartOffset = 0;
    for (long now = 0; now < 20 * retentionMillis; now++) {
      times.addRange(new AppendTimes.Range(now, now + 1, now, now), logStartOffset);
      long exactOffset = Math.max(0, now - retentionMillis);

      logStartOffset = times.findOffsetAppendedSince(exactOffset, logStartOffset);

      assertThat(logStartOffset).isBetween(exactOffset - retentionMillis / 10, exactOffset);
    }
    assertThat(times.listRanges()).hasSizeLessThanOrEqualTo(AppendTimes.MAX_RANGE_COUNT);
  }

  @Test
  void shouldIgnoreRangeOfDeletedRecords() {
    times.addRange(new AppendTimes.Range(5, 7, 100, 100), 0);

    assertThat(times.findOffsetAppendedSince(100, 6)).isEqualTo(5);
    assertThat(times.findOffsetAppendedSince(100, 7)).isEqualTo(Long.MAX_VALUE);
  }
}
