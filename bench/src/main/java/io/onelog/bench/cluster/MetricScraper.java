package io.onelog.bench.cluster;

import io.onelog.bench.workload.Credentials;
import io.onelog.bench.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Reads each node's metrics when the measurement begins and when it ends. */
public final class MetricScraper implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private final Workload workload;
  private final List<String> httpAddresses;
  private final Consumer<String> progress;
  private final ApiClient client;
  private final List<Thread> threads = new ArrayList<>();
  private final List<MetricValues> nodeRates = new CopyOnWriteArrayList<>();

  /** Creates a scraper that tells {@code progress} about each node that does not answer. */
  public MetricScraper(
      Workload workload,
      Credentials credentials,
      List<String> httpAddresses,
      Consumer<String> progress)
      throws IOException {
    this.workload = workload;
    this.httpAddresses = httpAddresses;
    this.progress = progress;
    client = new ApiClient(credentials, REQUEST_TIMEOUT);
  }

  /** Call this when the warm-up begins. */
  public void start() {
    long startNanos = System.nanoTime();
    for (String address : httpAddresses) {
      threads.add(Thread.startVirtualThread(() -> scrapeNode(address, startNanos)));
    }
  }

  /** Returns the rates per second of each node that answered both times. */
  public List<MetricValues> awaitRates() throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
    return List.copyOf(nodeRates);
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
    client.close();
  }

  private void scrapeNode(String address, long startNanos) {
    try {
      // A node's first scrape loads classes, which must not count as measured CPU time.
      client.fetchMetrics(address);
      TimeUnit.NANOSECONDS.sleep(startNanos + workload.getWarmupNanos() - System.nanoTime());
      long firstNanos = System.nanoTime();
      MetricValues first = client.fetchMetrics(address);
      TimeUnit.NANOSECONDS.sleep(startNanos + workload.getEndNanos() - System.nanoTime());
      double elapsedSeconds = (System.nanoTime() - firstNanos) / 1e9;
      nodeRates.add(client.fetchMetrics(address).computeRates(first, elapsedSeconds));
    } catch (IOException e) {
      progress.accept("The report omits the metrics of a node: " + e.getMessage());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
