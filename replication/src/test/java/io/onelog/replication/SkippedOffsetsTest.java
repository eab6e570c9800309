package io.onelog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.OffsetGap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SkippedOffsetsTest {
  private static final List<OffsetGap> GAPS =
      List.of(new OffsetGap(1, 100, false), new OffsetGap(2, 200, true));

  /** The records are at 0 to 2, at 100 to 104, and from 200 on. */
  private static final SkippedOffsets SKIPPED =
      SkippedOffsets.fromGaps(GAPS, epoch -> epoch == 1 ? 3 : 105);

  @ParameterizedTest
  @CsvSource({
    "0, 2, 2",
    "0, 50, 3",
    "3, 100, 0",
    "50, 101, 1",
    "0, 200, 8",
    "2, 207, 13",
    "200, 207, 7",
    "150, 2, 0"
  })
  void shouldCountOnlyRecords(long fromOffset, long endOffset, long expectedCount) {
    assertThat(SKIPPED.countRecords(fromOffset, endOffset)).isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"3, 3", "50, 3", "100, 3", "101, 101", "200, 105", "201, 201"})
  void shouldTrimEndToLastRecord(long endOffset, long expectedOffset) {
    assertThat(SKIPPED.trimEnd(endOffset)).isEqualTo(expectedOffset);
  }

  @Test
  void shouldSubtractOverlappingGapsOnce() {
    SkippedOffsets overlapping = SkippedOffsets.fromGaps(GAPS, _ -> 3);

    assertThat(overlapping.countRecords(0, 201)).isEqualTo(4);
    assertThat(overlapping.trimEnd(200)).isEqualTo(3);
  }
}
