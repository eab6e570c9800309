package io.onelog.bench.interference;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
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

  private record NodeSample(
      String address, long startTimeSeconds, long controllerTermCount, Map<String, Long> epochs) {}

  /** Takes the first sample. */
  ClusterObserver(List<String> httpAddresses) throws IOException, InterruptedException {
    for (String address : httpAddresses) {
      initialSamples.add(sampleNode(address));
    }
  }

  Changes fetchChanges() throws InterruptedException {
    Map<String, Long> epochIncreases = new HashMap<>();
    long controllerElectionCount = 0;
    int nodeExitCount = 0;
    for (NodeSample before : initialSamples) {
      try {
        NodeSample after = sampleNode(before.address());
        boolean restarted = after.startTimeSeconds() != before.startTimeSeconds();
        nodeExitCount += restarted ? 1 : 0;
        controllerElectionCount +=
            after.controllerTermCount() - (restarted ? 0 : before.controllerTermCount());
        before
            .epochs()
            .forEach(
                (shard, epoch) ->
                    epochIncreases.merge(
                        shard, after.epochs().getOrDefault(shard, epoch) - epoch, Math::max));
      } catch (IOException e) {
        nodeExitCount++;
      }
    }
    long shardElectionCount = epochIncreases.values().stream().mapToLong(Long::longValue).sum();
    return new Changes(shardElectionCount, controllerElectionCount, nodeExitCount);
  }

  private static NodeSample sampleNode(String address) throws IOException, InterruptedException {
    Map<String, Long> epochs = new HashMap<>();
    JsonNode cluster = new ObjectMapper().readTree(fetchResource(address, "/v1/cluster"));
    for (JsonNode stream : cluster.path("streams")) {
      JsonNode shards = stream.path("shards");
      for (int index = 0; index < shards.size(); index++) {
        epochs.put(
            stream.path("name").asText() + "/" + index, shards.get(index).path("epoch").asLong());
      }
    }
    String metrics = fetchResource(address, "/metrics");
    return new NodeSample(
        address,
        parseMetric(metrics, "process_start_time_seconds"),
        parseMetric(metrics, "onelog_metadata_controller_terms_total"),
        epochs);
  }

  private static long parseMetric(String metrics, String name) {
    return metrics
        .lines()
        .filter(line -> line.startsWith(name + " "))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(name.length())))
        .sum();
  }

  private static String fetchResource(String address, String path)
      throws IOException, InterruptedException {
    URI uri = URI.create("http://" + address + path);
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpResponse<String> response =
          client.send(
              HttpRequest.newBuilder(uri).timeout(REQUEST_TIMEOUT).build(),
              HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() != HttpURLConnection.HTTP_OK) {
        throw new IOException(uri + " answered " + response.statusCode());
      }
      return response.body();
    }
  }
}
