package io.onelog.bench.interference;

import io.onelog.bench.cluster.ApiClient;
import io.onelog.bench.cluster.ClusterState;
import io.onelog.bench.cluster.MetricValues;
import io.onelog.bench.workload.Credentials;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts elections and node exits, by comparing two samples of every node's HTTP API. */
public final class ClusterObserver {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);

  private final List<NodeSample> initialSamples = new ArrayList<>();

  /**
   * The events between the two samples.
   *
   * @param nodeExitCount the nodes that have restarted or no longer answer
   */
  public record Changes(long shardElectionCount, long controllerElectionCount, int nodeExitCount) {
    static final Changes NONE = new Changes(0, 0, 0);
  }

  private record NodeSample(String address, ClusterState state, MetricValues metrics) {}

  /** Takes the first sample. */
  ClusterObserver(List<String> httpAddresses) throws IOException, InterruptedException {
    for (String address : httpAddresses) {
      initialSamples.add(sampleNode(address));
    }
  }

  Changes fetchChanges(int plannedElectionCount) throws InterruptedException {
    Map<String, Long> epochIncreases = new HashMap<>();
    long controllerElectionCount = 0;
    int nodeExitCount = 0;
    for (NodeSample before : initialSamples) {
      try {
        NodeSample after = sampleNode(before.address());
        boolean restarted = !after.metrics().isSameProcess(before.metrics());
        nodeExitCount += restarted ? 1 : 0;
        controllerElectionCount +=
            after.metrics().countControllerTerms()
                - (restarted ? 0 : before.metrics().countControllerTerms());
        for (String shard : before.state().shards().keySet()) {
          epochIncreases.merge(
              shard, before.state().countElections(shard, after.state()), Math::max);
        }
      } catch (IOException e) {
        nodeExitCount++;
      }
    }
    long shardElectionCount = epochIncreases.values().stream().mapToLong(Long::longValue).sum();
    return new Changes(
        Math.max(0, shardElectionCount - plannedElectionCount),
        controllerElectionCount,
        nodeExitCount);
  }

  private static NodeSample sampleNode(String address) throws IOException, InterruptedException {
    try (ApiClient client = new ApiClient(Credentials.NONE, REQUEST_TIMEOUT)) {
      return new NodeSample(
          address, client.fetchClusterState(address), client.fetchMetrics(address));
    }
  }
}
