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
  /** Runs {@code seed} on the calling thread. */
  public static SeedResult runSeed(long seed) {
    Simulator simulator = new Simulator(seed);
    simulator.setWorkLimit(Draws.drawValue(simulator.getRandom(), 1, 8, WorkBudget.DEFAULT_LIMIT));
    Coverage coverage = new Coverage();
    long startNanos = simulator.getNowNanos();
    Simulation simulation =
        new Simulation(simulator, ClusterShape.drawShape(simulator.getRandom().split()), coverage);
    Throwable failure = null;
    try {
      new RandomScenario(simulation).run();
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
