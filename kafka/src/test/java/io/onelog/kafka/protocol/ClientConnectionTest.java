package io.onelog.kafka.protocol;

import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.kafka.testing.Requests.FETCH_VERSION;
import static io.onelog.kafka.testing.Requests.LATEST;
import static io.onelog.kafka.testing.Requests.PRODUCE_VERSION;
import static io.onelog.kafka.testing.Requests.appendValues;
import static io.onelog.kafka.testing.Requests.assertError;
import static io.onelog.kafka.testing.Requests.createBatch;
import static io.onelog.kafka.testing.Requests.createFetch;
import static io.onelog.kafka.testing.Requests.createMetadata;
import static io.onelog.kafka.testing.Requests.createProduce;
import static io.onelog.kafka.testing.Requests.describeTopic;
import static io.onelog.kafka.testing.Requests.getResult;
import static io.onelog.kafka.testing.Requests.getValues;
import static io.onelog.kafka.testing.Requests.listOffset;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.net.RateLimit;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.WireClient;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientConnectionTest {
  private static final ConnectionLimits LIMITS =
      new ConnectionLimits(
          4,
          64 << 10,
          1_000,
          4,
          1 << 10,
          136 << 10,
          new RateLimit(1_000, 100, Long.MAX_VALUE),
          Duration.ofMinutes(1));

  private final KafkaCluster cluster = new KafkaCluster(LIMITS);
  private final WireClient client = cluster.connect(0);

  @Test
  void shouldAdvertiseProduceFromVersionZero() {
    ApiVersionsResponseData response = client.call(new ApiVersionsRequestData(), 4);

    assertThat(response.apiKeys().find(ApiKeys.PRODUCE.id).minVersion()).isZero();
    assertThat(response.apiKeys().find(ApiKeys.SHARE_FETCH.id)).isNull();
  }

  @Test
  void shouldAnswerUnknownApiVersionsVersionInVersionZero() {
    WireClient.Call<ApiVersionsResponseData> call =
        client.expectResponse(new ApiVersionsRequestData(), 0);
    client.sendBytes(WireClient.encodeFrame(new ApiVersionsRequestData(), 5, 0));

    assertError(call.awaitResponse().errorCode(), Errors.UNSUPPORTED_VERSION);
    assertThat(call.awaitResponse().apiKeys().find(ApiKeys.API_VERSIONS.id).maxVersion())
        .isEqualTo((short) 4);
    assertThat(client.isClosed()).isFalse();
  }

  @Test
  void shouldAssembleRequestFromSingleBytes() {
    WireClient.Call<MetadataResponseData> call = client.expectResponse(createMetadata(TOPIC), 12);
    ByteBuffer frame = WireClient.encodeFrame(createMetadata(TOPIC), 12, 0);
    for (int index = 0; index < frame.limit(); index++) {
      client.sendBytes(frame.slice(index, 1));
      cluster.runFor(Duration.ofMillis(5));
    }

    assertThat(call.awaitResponse().brokers()).hasSize(KafkaCluster.NODE_COUNT);
  }

  @ParameterizedTest
  @CsvSource({
    "7fffffff, oversized_request",
    "ffffffff, malformed_request",
    "00000002 0003, malformed_request",
    // An unknown API, an API that is not offered, and Produce v2.
    "0000000a 7fff 0000 00000001 ffff, unsupported_request",
    "0000000a 004e 0001 00000001 ffff, unsupported_request",
    "0000000a 0000 0002 00000001 ffff, unsupported_request",
    // Metadata that claims 2^31 - 1 topics, a long client id, and an invalid UTF-8 client id.
    "0000000e 0003 0001 00000001 ffff 7fffffff, malformed_request",
    "0000000a 0003 0001 00000001 7fff, malformed_request",
    "0000000f 0003 0001 00000001 0001ff 00000000, malformed_request",
    // Header tags that claim 2^31 - 1 fields, and one field of 2^31 - 1 bytes.
    "0000000f 0003 0009 00000001 ffff ffffffff07, malformed_request",
    "00000011 0003 0009 00000001 ffff 01 00 ffffffff07, malformed_request",
  })
  void shouldCloseOnlyTheConnectionThatSentInvalidBytes(String hex, String reason) {
    WireClient other = cluster.connect(0);

    client.sendBytes(ByteBuffer.wrap(HexFormat.of().parseHex(hex.replace(" ", ""))));

    assertClosed(client, reason);
    assertError(describeTopic(other, TOPIC).errorCode(), Errors.NONE);
  }

  @Test
  void shouldCloseConnectionWhoseRequestHasTooManyFields() {
    List<MetadataRequestTopic> topics =
        Collections.nCopies(200, new MetadataRequestTopic().setName("t"));

    client.send(new MetadataRequestData().setTopics(topics), 1);

    assertClosed(client, "malformed_request");
  }

  @Test
  void shouldRefuseConnectionsAboveTheLimit() {
    for (int count = 1; count < LIMITS.maxConnections(); count++) {
      cluster.connect(0);
    }

    assertClosed(cluster.connect(0), "connection_limit");
    assertThat(client.isClosed()).isFalse();
  }

  @Test
  void shouldCloseIdleConnection() {
    cluster.runFor(LIMITS.idleTimeout().plusSeconds(10));

    assertClosed(client, "idle_timeout");
  }

  @Test
  void shouldStartOtherRequestsOnlyAfterEarlierProducesHaveCompleted() {
    WireClient leader = cluster.connectToLeader(0);
    List<WireClient.Call<ProduceResponseData>> produces = new ArrayList<>();
    for (int index = 0; index < 3 * LIMITS.maxPipelinedProduces(); index++) {
      produces.add(leader.send(createProduce(0, createBatch("v" + index)), PRODUCE_VERSION));
    }

    assertThat(listOffset(leader, LATEST).offset()).isEqualTo(produces.size());
    assertThat(produces.stream().map(call -> getResult(call.awaitResponse()).baseOffset()))
        .containsExactlyElementsOf(LongStream.range(0, produces.size()).boxed().toList());
  }

  @Test
  void shouldStopReadingProducerWithTooManyBytesInProgress() {
    int leaderId = cluster.getShard(0).leaderId();
    WireClient leader = cluster.connect(leaderId);
    cluster.getShard(0).replicas().stream()
        .filter(id -> id != leaderId)
        .forEach(id -> cluster.getProcess(id).pause());

    for (int count = 0; count < 3; count++) {
      leader.send(createProduce(0, createBatch("x".repeat(35_000))), PRODUCE_VERSION);
    }
    cluster.runFor(Duration.ofMillis(100));

    assertThat(cluster.getCount(leaderId, "onelog.kafka.requests", "api", "Produce")).isEqualTo(2);
  }

  @Test
  void shouldStopServingClientThatDoesNotRead() {
    int leaderId = cluster.getShard(0).leaderId();
    WireClient leader = cluster.connect(leaderId);
    appendValues(leader, "x".repeat(50_000));
    leader.setReadEnabled(false);
    List<WireClient.Call<FetchResponseData>> fetches = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      fetches.add(leader.send(createFetch(0, 0), FETCH_VERSION));
    }
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(cluster.getCount(leaderId, "onelog.kafka.requests", "api", "Fetch")).isLessThan(100);
    leader.setReadEnabled(true);
    assertThat(getValues(getResult(fetches.getLast().awaitResponse()))).hasSize(1);
  }

  @Test
  void shouldCloseTheLongestStalledConnectionWhenMemoryIsExhausted() {
    List<WireClient> stalled = List.of(cluster.connect(0), cluster.connect(0), cluster.connect(0));
    for (WireClient sender : stalled) {
      sender.sendBytes(ByteBuffer.allocate(50 << 10).putInt(0, LIMITS.maxRequestBytes()));
      cluster.runFor(Duration.ofMillis(100));
    }

    assertClosed(stalled.getFirst(), "memory_limit");
    assertThat(stalled.subList(1, 3)).noneMatch(WireClient::isClosed);
    assertError(describeTopic(client, TOPIC).errorCode(), Errors.NONE);
  }

  @Test
  void shouldChargeCapacityOfReceiveBuffers() {
    List<WireClient> stalled = List.of(cluster.connect(0), cluster.connect(0), cluster.connect(0));
    for (WireClient sender : stalled) {
      sender.sendBytes(ByteBuffer.allocate(33 << 10).putInt(0, LIMITS.maxRequestBytes()));
      cluster.runFor(Duration.ofMillis(100));
    }

    assertClosed(stalled.getFirst(), "memory_limit");
  }

  @Test
  void shouldKeepOldestGrowingRequestWhenMemoryIsExhausted() {
    List<WireClient> senders = List.of(cluster.connect(0), cluster.connect(0), cluster.connect(0));
    for (int round = 0; round < 12; round++) {
      for (WireClient sender : senders) {
        sender.sendBytes(ByteBuffer.allocate(5 << 10).putInt(0, LIMITS.maxRequestBytes()));
        cluster.runFor(Duration.ofMillis(100));
      }
    }

    assertThat(senders.getFirst().isClosed()).isFalse();
    assertThat(senders).anyMatch(WireClient::isClosed);
  }

  @Test
  void shouldChargeUnsentResponsesOfClosedConnections() {
    int leaderId = cluster.getShard(0).leaderId();
    WireClient first = cluster.connect(leaderId);
    appendValues(first, "x".repeat(60_000));
    cluster.getSimulator().getNetwork().setWindowBytes(1000);

    for (WireClient reader : List.of(first, cluster.connect(leaderId), cluster.connect(leaderId))) {
      reader.setReadEnabled(false);
      var _ = reader.send(createFetch(0, 0), FETCH_VERSION);
      cluster.runFor(Duration.ofMillis(100));
      reader.sendBytes(ByteBuffer.allocate(Integer.BYTES).putInt(0, -1));
      cluster.runFor(Duration.ofMillis(100));
      assertThat(getMemoryBytes(leaderId)).isBetween(50_000.0, (double) LIMITS.maxMemoryBytes());
    }

    cluster.runFor(Duration.ofSeconds(6));
    assertThat(getMemoryBytes(leaderId)).isLessThan(1000);
  }

  @Test
  void shouldDelayRequestsAboveTheRateLimit() {
    List<WireClient.Call<MetadataResponseData>> calls = new ArrayList<>();
    for (int count = 0; count < 3 * LIMITS.rate().controlPerSecond(); count++) {
      calls.add(client.send(createMetadata(TOPIC), 12));
    }
    cluster.runFor(Duration.ofMillis(900));

    assertThat(calls).filteredOn(WireClient.Call::isDone).hasSize(LIMITS.rate().controlPerSecond());
    assertThat(calls.getLast().awaitResponse().topics()).hasSize(1);
  }

  private void assertClosed(WireClient connection, String reason) {
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(connection.isClosed()).isTrue();
    assertThat(cluster.getCount(0, "onelog.kafka.connections.closed", "reason", reason))
        .isEqualTo(1);
  }

  private double getMemoryBytes(int nodeId) {
    return cluster.getGauge(nodeId, "onelog.kafka.connections.memory.bytes");
  }
}
