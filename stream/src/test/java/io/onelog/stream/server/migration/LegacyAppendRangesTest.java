package io.onelog.stream.server.migration;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LegacyAppendRangesTest {
  private final LegacyAppendRanges times = new LegacyAppendRanges();

  /** The record at offset N is appended at time N. */
  @Test
  void shouldDelayRetentionByAtMostOneTenthInBoundedSpace() {
    long retentionMillis = 10_000;
    long logStartOffset = 0;
    for (long now = 0; now < 20 * retentionMillis; now++) {
      times.addRange(new LegacyAppendRanges.Range(now, now + 1, now, now), logStartOffset);
      long exactOffset = Math.max(0, now - retentionMillis);

      logStartOffset = times.findOffsetAppendedSince(exactOffset, logStartOffset);

      assertThat(logStartOffset).isBetween(exactOffset - retentionMillis / 10, exactOffset);
    }
    assertThat(times.listRanges()).hasSizeLessThanOrEqualTo(LegacyAppendRanges.MAX_RANGE_COUNT);
  }

  @Test
  void shouldIgnoreRangeOfDeletedRecords() {
    times.addRange(new LegacyAppendRanges.Range(5, 7, 100, 100), 0);

    assertThat(times.findOffsetAppendedSince(100, 6)).isEqualTo(5);
    assertThat(times.findOffsetAppendedSince(100, 7)).isEqualTo(Long.MAX_VALUE);
  }
}
