package io.onelog.kafka.fetch;

import static io.onelog.kafka.testing.Requests.FETCH_VERSION;
import static io.onelog.kafka.testing.Requests.appendValues;
import static io.onelog.kafka.testing.Requests.createFetch;
import static io.onelog.kafka.testing.Requests.getResult;
import static io.onelog.kafka.testing.Requests.getValues;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.KafkaConfig;
import io.onelog.kafka.protocol.ConnectionLimits;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.WireClient;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.message.FetchResponseData;
import org.junit.jupiter.api.Test;

/** The memory of a node's connections holds three batches, and a response takes about a second. */
class LargeBatchFetchTest {
  private static final String VALUE = "x".repeat(100_000);
  private static final long MAX_MEMORY_BYTES = 350_000;

  private final KafkaCluster cluster = createCluster();

  @Test
  void shouldSendBatchToEachConsumerInTurn() {
    List<WireClient> clients = Stream.generate(() -> cluster.connectToLeader(0)).limit(8).toList();

    List<WireClient.Call<FetchResponseData>> calls =
        clients.stream().map(LargeBatchFetchTest::startFetch).toList();

    for (WireClient.Call<FetchResponseData> call : calls) {
      assertThat(getValues(getResult(call.awaitResponse()))).containsExactly(VALUE);
    }
    assertThat(clients).noneMatch(WireClient::isClosed);
  }

  @Test
  void shouldSendForwardedBatchToEachConsumerInTurn() {
    KafkaCluster sites =
        KafkaCluster.createWithSites(KafkaConfig.DEFAULT.withConnections(createLimits()), false);
    int entryId = sites.addNodeWithoutReplicas();
    appendValues(sites.connectToLeader(0), VALUE);
    List<WireClient> clients =
        Stream.generate(() -> sites.connectInSite(entryId)).limit(8).toList();
    clients.forEach(client -> client.setReadEnabled(false));
    sites.getSimulator().getNetwork().setWindowBytes(20_000);

    List<WireClient.Call<FetchResponseData>> calls =
        clients.stream().map(LargeBatchFetchTest::startFetch).toList();
    sites.runFor(Duration.ofSeconds(1));
    clients.forEach(client -> client.setReadEnabled(true));
    sites.runFor(Duration.ofSeconds(1));

    assertThat(clients).noneMatch(WireClient::isClosed);
    for (WireClient.Call<FetchResponseData> call : calls) {
      assertThat(getValues(getResult(call.awaitResponse()))).containsExactly(VALUE);
    }
  }

  @Test
  void shouldReadNoMoreForAnotherNodeThanItsMemoryHolds() {
    KafkaCluster sites =
        KafkaCluster.createWithSites(KafkaConfig.DEFAULT.withConnections(createLimits()), false);
    int entryId = sites.addNodeWithoutReplicas();
    int leaderId = sites.getShard(0).leaderId();
    List<WireClient.Call<FetchResponseData>> calls =
        Stream.generate(() -> startFetch(sites.connectInSite(entryId))).limit(20).toList();
    sites.runFor(Duration.ofMillis(100));
    sites.getProcess(entryId).pause();

    appendValues(sites.connectToLeader(0), VALUE);
    sites.runFor(Duration.ofMillis(300));

    assertThat(sites.getCount(leaderId, "onelog.kafka.fetch.bytes", "source", "cache"))
        .isBetween(100_000.0, (double) MAX_MEMORY_BYTES);
    sites.getProcess(entryId).resume();
    sites.runFor(Duration.ofSeconds(3));
    assertThat(calls).allMatch(WireClient.Call::isDone);
    for (WireClient.Call<FetchResponseData> call : calls) {
      assertThat(getValues(getResult(call.awaitResponse()))).containsExactly(VALUE);
    }
  }

  @Test
  void shouldNotWaitForStalledConsumer() {
    WireClient stalled = cluster.connectToLeader(0);
    stalled.setReadEnabled(false);
    var _ = startFetch(stalled);
    cluster.runFor(Duration.ofMillis(100));

    WireClient.Call<FetchResponseData> call = startFetch(cluster.connectToLeader(0));
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(call.isDone()).isTrue();
    assertThat(getValues(getResult(call.awaitResponse()))).containsExactly(VALUE);
  }

  private static WireClient.Call<FetchResponseData> startFetch(WireClient client) {
    return client.send(createFetch(0, 50_000), FETCH_VERSION);
  }

  private static ConnectionLimits createLimits() {
    ConnectionLimits defaults = ConnectionLimits.DEFAULT;
    return new ConnectionLimits(
        defaults.maxConnections(),
        defaults.maxRequestBytes(),
        defaults.maxRequestFields(),
        defaults.maxPipelinedProduces(),
        defaults.maxQueuedResponseBytes(),
        MAX_MEMORY_BYTES,
        defaults.rate(),
        defaults.idleTimeout());
  }

  private static KafkaCluster createCluster() {
    KafkaCluster cluster = new KafkaCluster(createLimits());
    appendValues(cluster.connectToLeader(0), VALUE);
    cluster.getSimulator().getNetwork().setWindowBytes(1_000);
    cluster.getSimulator().getNetwork().setHostDelay("client", Duration.ofMillis(5));
    return cluster;
  }
}
