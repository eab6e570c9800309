package io.onelog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.core.loop.LoopCalls;
import io.onelog.core.loop.WorkBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class SimulatedLoopTest {
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final Simulator simulator = new Simulator(1);
  private final SimulatedProcess main = simulator.getHost("node").startProcess();
  private final SimulatedLoop other = main.createLoop("other");
  private final List<Integer> results = new ArrayList<>();

  @Test
  void shouldDelayTasksOfOtherLoopsAndKeepTheirOrder() {
    Set<Long> delaysNanos = new HashSet<>();
    for (int index = 0; index < 1_000; index++) {
      int number = index;
      main.schedule(
          Duration.ofNanos(index * 20_000L),
          () -> {
            long sentNanos = simulator.getNowNanos();
            other.execute(
                () -> {
                  results.add(number);
                  delaysNanos.add(simulator.getNowNanos() - sentNanos);
                });
          });
    }
    simulator.runFor(SECOND);

    assertThat(results).hasSize(1_000).isSorted();
    assertThat(delaysNanos).hasSizeGreaterThan(100);
  }

  @Test
  void shouldFailTaskThatUsesAnotherLoop() {
    WorkBudget budget = other.getWorkBudget();
    RandomGenerator random = other.getRandom();
    List<Runnable> misuses =
        List.of(
            () -> other.schedule(SECOND, () -> {}),
            other.schedule(SECOND, () -> {})::cancel,
            () -> other.executeInNextCycle(() -> {}),
            () -> budget.charge(1),
            () -> results.add(random.nextInt(2)),
            () ->
                other
                    .getNetwork()
                    .connect(
                        main.getHost().getAddress(1),
                        _ -> {
                          throw new IllegalStateException("unexpected connection");
                        },
                        _ -> {}));

    for (Runnable misuse : misuses) {
      main.execute(misuse);
      assertThatThrownBy(() -> simulator.runFor(SECOND))
          .hasMessage("a task of loop=node/main has used loop=node/other");
    }
  }

  @Test
  void shouldLetCreatingTaskAssembleLoop() {
    main.execute(() -> main.createLoop("new").schedule(Duration.ZERO, () -> results.add(1)));
    simulator.runFor(SECOND);

    assertThat(results).containsExactly(1);
  }

  @Test
  void shouldCollectResultsInTargetOrderOnceStalledLoopContinues() {
    List<SimulatedLoop> loops = List.of(other, main.createLoop("third"));
    other.setStalled(true);
    LoopCalls.<SimulatedLoop, Integer>collectResults(
        main,
        loops,
        loop -> loop,
        (loop, callback) -> callback.accept(loops.indexOf(loop)),
        results::addAll);
    simulator.runFor(SECOND);
    assertThat(results).isEmpty();

    other.setStalled(false);
    simulator.runFor(SECOND);
    assertThat(results).containsExactly(0, 1);
  }

  @Test
  void shouldCombineGaugesOfAllLoops() {
    main.getEnvironment().gauges().registerSum("sum", () -> 2);
    other.getEnvironment().gauges().registerSum("sum", () -> 3);
    main.getEnvironment().gauges().registerMax("max", () -> 2);
    other.getEnvironment().gauges().registerMax("max", () -> 3);

    assertThat(main.getEnvironment().metrics().get("sum").gauge().value()).isEqualTo(5);
    assertThat(main.getEnvironment().metrics().get("max").gauge().value()).isEqualTo(3);
  }
}
