package io.onelog.core.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AdaptiveLifoQueueTest {
  private final AdaptiveLifoQueue<Integer> queue = new AdaptiveLifoQueue<>();

  /** Each request is named by its arrival time in milliseconds. */
  @BeforeEach
  void addRequests() {
    for (int arrivalMs : List.of(0, 100, 2000, 2800, 2900, 3000)) {
      queue.addRequest(arrivalMs, toNanos(arrivalMs));
    }
  }

  @Test
  void shouldStayFifoAfterEarlyCancellation() {
    queue.cancelRequest(2900, toNanos(3000));

    assertThat(drainQueue(3000)).containsExactly(0, 100, 2000, 2800, 3000);
  }

  @Test
  void shouldServeNewestFirstAfterTimeout() {
    queue.cancelRequest(0, toNanos(3000));

    assertThat(drainQueue(3000)).containsExactly(3000, 2900, 2800, 2000, 100);
  }

  @Test
  void shouldAlternateWithRequestsThatOutlastedTimeout() {
    queue.cancelRequest(2000, toNanos(3000));

    assertThat(drainQueue(3000)).containsExactly(3000, 0, 2900, 100, 2800);
  }

  @Test
  void shouldReturnToFifoWithoutFurtherTimeouts() {
    queue.cancelRequest(0, toNanos(3000));

    assertThat(drainQueue(8000)).containsExactly(100, 2000, 2800, 2900, 3000);
  }

  private List<Integer> drainQueue(int nowMs) {
    List<Integer> served = new ArrayList<>();
    while (!queue.isEmpty()) {
      served.add(queue.selectRequest(toNanos(nowMs)));
      queue.removeRequest(served.getLast());
    }
    return served;
  }

  private static long toNanos(int millis) {
    return TimeUnit.MILLISECONDS.toNanos(millis);
  }
}
