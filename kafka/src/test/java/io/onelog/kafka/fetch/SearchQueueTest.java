package io.onelog.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.testkit.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SearchQueueTest {
  @Test
  void shouldStartOneSearchForEachThatEndsOrTimesOut() {
    Simulator simulator = new Simulator(1);
    var queue = new SearchQueue(simulator.getHost("node").startProcess().getEnvironment().loop());
    List<Runnable> endCallbacks = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      queue.addSearch(endCallbacks::add);
    }
    simulator.runFor(Duration.ofMillis(20));
    assertThat(endCallbacks).hasSize(2);

    endCallbacks.getFirst().run();
    simulator.runFor(Duration.ofMillis(20));
    assertThat(endCallbacks).hasSize(3);

    simulator.runFor(Duration.ofMillis(20));
    assertThat(endCallbacks).hasSize(4);

    simulator.runFor(Duration.ofSeconds(3));
    assertThat(endCallbacks).hasSize(100);
  }
}
