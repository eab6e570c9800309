package io.onelog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.core.loop.WorkBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkBudgetTest {
  private final Simulator simulator = new Simulator(1);
  private final SimulatedProcess process = simulator.getHost("node").startProcess();
  private final List<String> events = new ArrayList<>();

  @Test
  void shouldFailTaskThatDoesNotYield() {
    process.execute(() -> process.getWorkBudget().charge(100_000));

    assertThatThrownBy(() -> simulator.runFor(Duration.ofSeconds(1)))
        .hasMessageContaining("used 100000 work units");
  }

  @Test
  void shouldAlternateUnfinishedJobsAndRunTimersBetweenThem() {
    process.executeInNextCycle(() -> runJob("a", 2));
    process.executeInNextCycle(() -> runJob("b", 2));
    process.schedule(Duration.ofNanos(1_500_000), () -> events.add("timer"));

    simulator.runFor(Duration.ofSeconds(1));

    assertThat(events).containsExactly("a", "b", "timer", "a", "b");
  }

  private void runJob(String name, int sliceCount) {
    events.add(name);
    process.getWorkBudget().charge(WorkBudget.DEFAULT_LIMIT);
    if (sliceCount > 1) {
      process.executeInNextCycle(() -> runJob(name, sliceCount - 1));
    }
  }
}
