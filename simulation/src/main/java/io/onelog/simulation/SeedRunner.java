package io.onelog.simulation;

import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** Runs a range of seeds on several threads, and sums their coverage. */
public final class SeedRunner {
  private record Total(long count, long seedCount) {
    Total add(Total other) {
      return new Total(count + other.count, seedCount + other.seedCount);
    }
  }

  private final SortedMap<String, Total> totals = new TreeMap<>();
  private final List<String> failures = new ArrayList<>();
  private final Consumer<String> failureListener;
  private final int maxFailures;

  /** No seed starts after {@code maxFailures} failures. Each goes to the listener as it happens. */
  public SeedRunner(int maxFailures, Consumer<String> failureListener) {
    this.maxFailures = maxFailures;
    this.failureListener = failureListener;
  }

  public void runSeeds(long firstSeed, long seedCount, int threadCount) {
    runSeeds(SeedResult::runSeed, firstSeed, seedCount, threadCount);
  }

  public void runSeeds(
      LongFunction<SeedResult> scenario, long firstSeed, long seedCount, int threadCount) {
    AtomicLong nextSeed = new AtomicLong(firstSeed);
    Runnable worker =
        () -> {
          for (long seed = nextSeed.getAndIncrement();
              seed < firstSeed + seedCount && getFailures().size() < maxFailures;
              seed = nextSeed.getAndIncrement()) {
            addResult(scenario.apply(seed));
          }
        };
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      Stream.generate(() -> CompletableFuture.runAsync(worker, executor))
          .limit(threadCount)
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  public synchronized List<String> getFailures() {
    return List.copyOf(failures);
  }

  /** Returns how often {@code name} was reached in all seeds. */
  public synchronized long getCount(String name) {
    return totals.getOrDefault(name, new Total(0, 0)).count();
  }

  /** Prints one line per name: the name, its count and the seeds that reached it, between tabs. */
  public synchronized void printCoverage(PrintStream output) {
    totals.forEach(
        (name, total) -> output.println(name + "\t" + total.count() + "\t" + total.seedCount()));
  }

  private synchronized void addResult(SeedResult result) {
    result
        .coverage()
        .forEach(
            (name, count) -> totals.merge(name, new Total(count, Long.signum(count)), Total::add));
    if (result.failure() != null) {
      failures.add(result.describeFailure());
      failureListener.accept(failures.getLast());
    }
  }
}
