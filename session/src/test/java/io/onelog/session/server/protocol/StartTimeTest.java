package io.onelog.session.server.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.stream.server.shard.ClockStamp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StartTimeTest {
  private final StartTime time = new StartTime(2, 5_000, 3, 100_000, 98_000);

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "earlier epoch, 1, 9000, 200000, false, true",
    "just before, 2, 4999, 99999, true, true",
    "same millisecond, 2, 5000, 100000, true, false",
    "cluster time stepped back, 2, 5001, 70000, true, false",
    "slow leader clock, 2, 3000, 99800, true, false",
    "no agreement, 2, 4000, 99000, false, false",
    "unannounced leader beyond the skew, 3, 9000, 97999, true, true",
    "unannounced leader within the skew, 3, 0, 98000, true, false",
    "later leader after a step back, 4, 0, 70000, true, false"
  })
  void shouldSkipOnlyEntriesThatAreCertainlyEarlier(
      String name,
      int epoch,
      long monotonicMillis,
      long clusterMillis,
      boolean isAgreed,
      boolean isSkipped) {
    ClockStamp appended = new ClockStamp(monotonicMillis, clusterMillis, isAgreed);
    assertThat(time.isAfterAppend(epoch, appended)).as(name).isEqualTo(isSkipped);
  }

  @Test
  void shouldSkipEntryWithoutTimeOnlyByItsEpoch() {
    assertThat(time.isAfterAppend(1, null)).isTrue();
    assertThat(time.isAfterAppend(3, null)).isFalse();
  }
}
