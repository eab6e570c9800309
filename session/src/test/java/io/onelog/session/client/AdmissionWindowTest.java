package io.onelog.session.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class AdmissionWindowTest {
  private static final int MAX_SIZE = 128;
  private static final long ROUND_TRIP_NANOS = Duration.ofMillis(100).toNanos();

  private final AdmissionWindow window = new AdmissionWindow();
  private long nowNanos;

  @Test
  void shouldGrowWithoutQueueAndFallToOneConnectWithQueue() {
    window.setBounds(1, MAX_SIZE, 48);

    assertThat(runRoundTrips(Duration.ZERO)).isEqualTo(MAX_SIZE);
    assertThat(runRoundTrips(Duration.ofMillis(1))).isOne();
  }

  @Test
  void shouldReportCongestionOnlyAtItsFloor() {
    window.setBounds(4, MAX_SIZE, 48);

    assertThat(runRoundTrips(Duration.ofMillis(1))).isEqualTo(4);
    assertThat(window.isCongested(nowNanos)).isTrue();
    assertThat(window.isCongested(nowNanos + Duration.ofSeconds(1).toNanos())).isFalse();

    runRoundTrips(Duration.ofNanos(20_000));
    assertThat(window.isCongested(nowNanos)).isFalse();
  }

  @Test
  void shouldKeepQueueNearItsLimit() {
    window.setBounds(1, MAX_SIZE, 48);

    assertThat(runRoundTrips(Duration.ofNanos(20_000))).isBetween(10, 31);
  }

  /**
   * Fills the windows of 48 shards, whose connects each queue for {@code cost}. Returns the last
   * size.
   */
  private int runRoundTrips(Duration cost) {
    int size = 0;
    for (int round = 0; round < 30; round++) {
      size = 0;
      while (window.hasCapacity(size)) {
        size++;
      }
      long sentAtNanos = nowNanos;
      long queueNanos = 48 * size * cost.toNanos();
      nowNanos += ROUND_TRIP_NANOS + queueNanos;
      window.recordAnswer(sentAtNanos, queueNanos, nowNanos);
    }
    return size;
  }
}
