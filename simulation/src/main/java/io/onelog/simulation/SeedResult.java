package io.onelog.simulation;

import static java.util.Objects.requireNonNull;

import io.onelog.core.loop.WorkBudget;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.Violation;
import io.onelog.testkit.Simulator;
import java.time.Duration;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one seed.
 *
 * @param failure a {@link Violation} or an exception that escaped from a node; null if it passed
 * @param digest depends on the time of every event, so two runs of one seed agree on it
 */
public record SeedResult(
    long seed, @Nullable Throwable failure, long digest, SortedMap<String, Long> coverage) {
  /** Runs the {@link RandomScenario} of {@code seed} on the calling thread. */
  public static SeedResult runSeed(long seed) {
    return runScenario(
        seed, ClusterShape::drawShape, simulation -> new RandomScenario(simulation).run());
  }

  /** Runs the {@link FocusedScenario} of {@code seed} on the calling thread. */
  public static SeedResult runFocusedSeed(long seed) {
    FocusedScenarioKind kind =
        FocusedScenarioKind.ALL.get(Math.floorMod(seed, FocusedScenarioKind.ALL.size()));
    return runScenario(seed, kind.shape(), simulation -> kind.factory().apply(simulation).run());
  }

  private static SeedResult runScenario(
      long seed, Function<RandomGenerator, ClusterShape> shape, Consumer<Simulation> scenario) {
    Simulator simulator = new Simulator(seed);
    simulator.setWorkLimit(Draws.drawValue(simulator.getRandom(), 1, 8, WorkBudget.DEFAULT_LIMIT));
    Coverage coverage = new Coverage();
    long startNanos = simulator.getNowNanos();
    Simulation simulation =
        new Simulation(simulator, shape.apply(simulator.getRandom().split()), coverage);
    Throwable failure = null;
    try {
      scenario.accept(simulation);
    } catch (RuntimeException | AssertionError | StackOverflowError thrown) {
      failure = thrown;
    }
    simulation.getCluster().collectCounters();
    coverage.add("run.messages", simulation.getHistory().getMessages().size());
    coverage.add("run.events", simulator.getEventCount());
    coverage.add(
        "run.simulated_seconds",
        Duration.ofNanos(simulator.getNowNanos() - startNanos).toSeconds());
    coverage.increment(failure == null ? "seeds.passed" : "seeds.failed");
    return new SeedResult(
        seed,
        failure,
        31 * simulation.getHistory().getDigest() + simulator.getEventCount(),
        coverage.getCounts());
  }

  /** Returns one line that names the seed, and the checker or the code that failed. */
  public String describeFailure() {
    Throwable thrown = requireNonNull(failure);
    String description =
        thrown instanceof Violation
            ? thrown.getMessage()
            : "crash: " + thrown + " at " + Stream.of(thrown.getStackTrace()).limit(3).toList();
    return "FAILED seed " + seed + " " + description;
  }
}
