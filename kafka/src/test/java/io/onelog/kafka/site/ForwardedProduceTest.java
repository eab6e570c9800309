package io.onelog.kafka.site;

import static io.onelog.kafka.testing.Requests.PRODUCE_VERSION;
import static io.onelog.kafka.testing.Requests.assertError;
import static io.onelog.kafka.testing.Requests.createBatch;
import static io.onelog.kafka.testing.Requests.createProduce;
import static io.onelog.kafka.testing.Requests.fetch;
import static io.onelog.kafka.testing.Requests.getResult;
import static io.onelog.kafka.testing.Requests.getValues;
import static io.onelog.kafka.testing.Requests.produce;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.KafkaConfig;
import io.onelog.kafka.produce.ProduceConfig;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.Requests;
import io.onelog.kafka.testing.WireClient;
import io.onelog.metadata.Command;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.testing.SimulatedMetadataCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A producer writes through a node that does not lead its partition. */
class ForwardedProduceTest {
  private final KafkaCluster cluster = KafkaCluster.createWithSites(false);
  private final int leaderId = cluster.getShard(0).leaderId();
  private final int entryId = (leaderId + 1) % KafkaCluster.NODE_COUNT;
  private final WireClient client = cluster.connectInSite(entryId);

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 600, 900, 1_200, 2_000, 4_000})
  void shouldStorePipelinedBatchesOnceAndInOrderWhenLeaderGoesSilent(int pauseDelayMicros) {
    List<WireClient.Call<ProduceResponseData>> calls = sendSequencedBatches(5);
    cluster.runFor(Duration.ofNanos(pauseDelayMicros * 1_000L));
    cluster.getProcess(leaderId).pause();

    cluster.runFor(Duration.ofSeconds(3));

    assertStoredInOrder(calls);
  }

  /** A refused batch would be lost, or repeated after later ones. */
  @ParameterizedTest
  @ValueSource(shorts = {0, 1})
  void shouldSlowProducerWithoutSequencesInsteadOfRefusingItsBatches(short acks) {
    ProduceConfig defaults = ProduceConfig.DEFAULT;
    KafkaConfig config =
        KafkaConfig.DEFAULT.withProduce(
            new ProduceConfig(
                defaults.maxHoldTime(),
                100_000,
                defaults.holdRetryInterval(),
                defaults.producerIdBlockSize()));
    KafkaCluster small = KafkaCluster.createWithSites(config, false);
    int smallLeaderId = small.getShard(0).leaderId();
    WireClient producer = small.connectInSite((smallLeaderId + 1) % KafkaCluster.NODE_COUNT);
    small.getProcess(smallLeaderId).pause();

    for (int count = 0; count < 40; count++) {
      var _ =
          producer.send(
              createProduce(0, createBatch("x".repeat(10_000))).setAcks(acks), PRODUCE_VERSION);
    }
    small.runFor(Duration.ofMillis(100));
    small.getProcess(smallLeaderId).resume();
    small.runFor(Duration.ofSeconds(2));

    assertThat(Requests.listOffset(small.connectToLeader(0), Requests.LATEST).offset())
        .isEqualTo(40);
  }

  @Test
  void shouldResendAfterBrokenConnection() {
    List<WireClient.Call<ProduceResponseData>> calls = sendSequencedBatches(5);
    cluster.getSimulator().runUntil(() -> countForwardedBatches() > 0, KafkaCluster.TIMEOUT);
    cluster.getProcess(leaderId).resetConnections();

    cluster.runFor(Duration.ofSeconds(1));

    assertStoredInOrder(calls);
    assertThat(countForwardedBatches()).isGreaterThan(5);
  }

  @Test
  void shouldNotTakeItsOwnResendForRetryOfUnknownProducer() {
    InitProducerIdResponseData producer =
        client.call(new InitProducerIdRequestData().setTransactionalId(null), 4);
    StreamInfo stream = cluster.getStream();
    SimulatedMetadataCluster controller = cluster.getNodes().getMetadataCluster();
    controller.executeCommand(0, new Command.DeleteStream(stream.id()));
    controller.executeCommand(
        0, new Command.CreateStream(stream.name(), 1, stream.config(), false));
    cluster.runFor(Duration.ofSeconds(2));
    int newLeaderId = cluster.getShard(0).leaderId();
    int newEntryId = (newLeaderId + 1) % KafkaCluster.NODE_COUNT;
    WireClient entry = cluster.connectInSite(newEntryId);

    // Each batch has a lower sequence than the last, so none is a retry. Some reset loses only the
    // result.
    for (int sequence = 40; sequence > 0; sequence--) {
      double forwardedCount = countForwardedBatches(newEntryId);
      MemoryRecords batch =
          MemoryRecords.withIdempotentRecords(
              Compression.NONE,
              producer.producerId(),
              (short) 0,
              sequence,
              Requests.createRecords("v"));
      WireClient.Call<ProduceResponseData> call =
          entry.send(createProduce(0, batch), PRODUCE_VERSION);
      cluster
          .getSimulator()
          .runUntil(() -> countForwardedBatches(newEntryId) > forwardedCount, KafkaCluster.TIMEOUT);
      cluster.runFor(Duration.ofNanos(sequence * 20_000L));
      cluster.getProcess(newLeaderId).resetConnections();
      cluster.runFor(Duration.ofSeconds(1));

      assertThat(Errors.forCode(getResult(call.awaitResponse()).errorCode()))
          .isNotEqualTo(Errors.NONE);
    }
  }

  @Test
  void shouldNeverResendBatchWithoutSequence() {
    cluster.getProcess(leaderId).pause();

    PartitionProduceResponse result = produce(client, 0, createBatch("a"));

    assertError(result.errorCode(), Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(result.currentLeader().leaderId()).isIn(ShardInfo.NO_NODE, entryId);
    assertThat(countForwardedBatches()).isEqualTo(1);
    assertThat(produce(client, 0, createBatch("b")).baseOffset()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"-1, 2", "1, 2", "0, 3"})
  void shouldDiscardLateBatchWithoutSequenceThatItsClientHasRepeated(short acks, int valueCount) {
    assertThat(sendLateBatch(cluster.connectInSite(entryId), acks, false)).hasSize(valueCount);
  }

  @Test
  void shouldDiscardLateBatchThatOrdinaryPortReadsWithItsClose() {
    assertThat(sendLateBatch(cluster.connect(leaderId), (short) 1, true)).hasSize(2);
  }

  @Test
  void shouldDiscardLateBatchThatReachesOrdinaryPortBeforeItsClose() {
    // The network draws the delay of each close.
    int roundCount = 30;
    for (int round = 0; round < roundCount; round++) {
      sendLateBatch(cluster.connect(leaderId), (short) 1, false);
    }

    assertThat(getValues(fetch(client, 0))).hasSize(2 * roundCount);
  }

  @ParameterizedTest
  @CsvSource({"false, 0, 1", "true, 0, 1", "false, -1500, 0", "true, -1500, 0", "true, 60000, 0"})
  void shouldStoreBatchThatPrecedesCloseOnlyIfItIsRecent(
      boolean usesSitePort, long timestampOffsetMs, int valueCount) {
    WireClient closing = usesSitePort ? cluster.connectInSite(entryId) : cluster.connect(leaderId);
    cluster.runFor(Duration.ofSeconds(2));
    long nowMs = cluster.getProcess(leaderId).getClock().getTimeMillis();
    SimpleRecord record = new SimpleRecord(nowMs + timestampOffsetMs, new byte[1]);

    sendWithClose(
        closing,
        usesSitePort ? entryId : leaderId,
        createProduce(0, MemoryRecords.withRecords(Compression.NONE, record)));

    assertThat(getValues(fetch(client, 0))).hasSize(valueCount);
  }

  @Test
  void shouldStoreOnlyBatchWithoutAcknowledgmentBehindDiscardedBatch() {
    WireClient closing = cluster.connect(leaderId);
    cluster.runFor(Duration.ofSeconds(2));

    sendWithClose(
        closing,
        leaderId,
        createProduce(0, createBatch("late")),
        createProduce(0, createBatch("later")),
        createProduce(0, createBatch("unacknowledged")).setAcks((short) 0));

    assertThat(getValues(fetch(client, 0))).containsExactly("unacknowledged");
  }

  /** Has {@code nodeId} read {@code requests} when the close has already arrived. */
  private void sendWithClose(WireClient closing, int nodeId, ProduceRequestData... requests) {
    cluster.getProcess(nodeId).pause();
    for (ProduceRequestData request : requests) {
      closing.send(request, PRODUCE_VERSION);
    }
    closing.closeGracefully();
    cluster.runFor(Duration.ofMillis(20));
    cluster.getProcess(nodeId).resume();
    cluster.runFor(Duration.ofSeconds(1));
  }

  /** Returns the values of the shard, after two batches and a late copy of the first. */
  private List<String> sendLateBatch(WireClient abandoned, short acks, boolean pausesLeader) {
    cluster.runFor(Duration.ofSeconds(2));
    produce(client, 0, createBatch("first"));
    produce(client, 0, createBatch("second"));
    if (pausesLeader) {
      cluster.getProcess(leaderId).pause();
    }
    abandoned.send(createProduce(0, createBatch("first")).setAcks(acks), PRODUCE_VERSION);
    abandoned.closeGracefully();
    cluster.runFor(Duration.ofMillis(20));
    if (pausesLeader) {
      cluster.getProcess(leaderId).resume();
    }
    cluster.runFor(Duration.ofSeconds(1));
    return getValues(fetch(client, 0));
  }

  @Test
  void shouldDiscardBatchWithoutSequenceWhoseClientClosesWhileItAwaitsLeader() {
    int voterId = (leaderId + 2) % KafkaCluster.NODE_COUNT;
    cluster.getProcess(voterId).pause();
    cluster.crashNode(leaderId);
    cluster.runFor(Duration.ofMillis(2));

    client.send(createProduce(0, createBatch("abandoned")), PRODUCE_VERSION);
    cluster.runFor(Duration.ofMillis(50));
    client.closeGracefully();
    cluster.runFor(Duration.ofMillis(50));
    cluster.getProcess(voterId).resume();
    cluster.runFor(Duration.ofSeconds(6));

    assertThat(getValues(fetch(cluster.connectToLeader(0), 0))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"700, 1, false, abc", "700, 1, true, ac", "200, 1, true, ac", "700, 0, true, abc"})
  void shouldDiscardBatchesBehindCutLinkOnlyIfTheirClientMayHaveRepeatedThem(
      int cutMs, short acks, boolean isClosed, String expectedValues) {
    produce(client, 0, createBatch("a"));
    var network = cluster.getSimulator().getNetwork();
    network.blockLink(
        cluster.getProcess(entryId).getHost().getName(),
        cluster.getProcess(leaderId).getHost().getName());

    client.send(createProduce(0, createBatch("b")).setAcks(acks), PRODUCE_VERSION);
    cluster.runFor(Duration.ofMillis(cutMs));
    if (isClosed) {
      client.closeGracefully();
    }
    network.heal();
    (isClosed ? cluster.connectInSite(entryId) : client)
        .send(createProduce(0, createBatch("c")).setAcks((short) 0), PRODUCE_VERSION);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(getValues(fetch(cluster.connectToLeader(0), 0)))
        .containsExactly(expectedValues.split(""));
  }

  /** The controller is on the third node, so that the backlog delays no heartbeat. */
  @Test
  void shouldStoreBacklogThatOutlastsTimeoutOfClientQuery() {
    int controllerId = cluster.getNodes().getMetadataCluster().getControllerLeaderId();
    int partition = leaderId == controllerId ? 1 : 0;
    int senderId = 3 - controllerId - cluster.getShard(partition).leaderId();
    WireClient producer = cluster.connectInSite(senderId);
    var network = cluster.getSimulator().getNetwork();
    network.setWindowBytes(16 << 10);
    String senderHost = cluster.getProcess(senderId).getHost().getName();
    network.blockLink(senderHost, "node" + cluster.getShard(partition).leaderId());
    ProduceRequestData request =
        createProduce(partition, createBatch("x".repeat(16_000))).setTimeoutMs(30_000);

    List<WireClient.Call<ProduceResponseData>> calls =
        IntStream.range(0, 200)
            .mapToObj(_ -> producer.<ProduceResponseData>send(request, PRODUCE_VERSION))
            .toList();
    cluster.runFor(Duration.ofMillis(200));
    network.setHostDelay(senderHost, Duration.ofMillis(40));
    network.heal();

    for (int index = 0; index < calls.size(); index++) {
      PartitionProduceResponse result = getResult(calls.get(index).awaitResponse());
      assertThat(result.baseOffset()).as("%s", result).isEqualTo(index);
    }
  }

  @Test
  void shouldStoreBatchOfOtherNodeWhileLateBatchAwaitsItsQuery() {
    WireClient other = cluster.connectInSite(3 - leaderId - entryId);
    var network = cluster.getSimulator().getNetwork();
    network.blockLink("node" + entryId, "node" + leaderId);
    client.send(createProduce(0, createBatch("late")), PRODUCE_VERSION);
    cluster.runFor(Duration.ofMillis(200));
    cluster.getProcess(entryId).pause();
    network.heal();
    cluster.runFor(Duration.ofMillis(20));

    WireClient.Call<ProduceResponseData> call =
        other.send(createProduce(0, createBatch("other")), PRODUCE_VERSION);
    cluster.runFor(Duration.ofMillis(100));

    assertThat(call.isDone()).isTrue();
    assertThat(getResult(call.awaitResponse()).baseOffset()).isZero();
  }

  @Test
  void shouldKeepOrderWhenLeaderValidatesOnWorker() {
    String large = "x".repeat(300 << 10);
    client.send(
        createProduce(
            0,
            MemoryRecords.withRecords(Compression.gzip().build(), Requests.createRecords(large))),
        PRODUCE_VERSION);

    assertThat(produce(client, 0, createBatch("small")).baseOffset()).isEqualTo(1);
  }

  @Test
  void shouldReportInvalidBatch() {
    MemoryRecords batch = createBatch("a");
    batch.buffer().put(batch.sizeInBytes() - 2, (byte) 'b');

    assertError(produce(client, 0, batch).errorCode(), Errors.CORRUPT_MESSAGE);
  }

  @Test
  void shouldAnswerBeforeClientTimeoutWithoutQuorum() {
    WireClient.Call<ProduceResponseData> call = sendSequencedBatches(1).getFirst();
    IntStream.range(0, KafkaCluster.NODE_COUNT)
        .filter(id -> id != entryId)
        .forEach(id -> cluster.getProcess(id).pause());

    cluster.runFor(Duration.ofSeconds(6));

    assertThat(call.isDone()).isTrue();
    assertThat(Errors.forCode(getResult(call.awaitResponse()).errorCode()))
        .isIn(Errors.NOT_LEADER_OR_FOLLOWER, Errors.REQUEST_TIMED_OUT);
  }

  private List<WireClient.Call<ProduceResponseData>> sendSequencedBatches(int count) {
    InitProducerIdResponseData producer =
        client.call(new InitProducerIdRequestData().setTransactionalId(null), 4);
    List<WireClient.Call<ProduceResponseData>> calls = new ArrayList<>();
    for (int sequence = 0; sequence < count; sequence++) {
      MemoryRecords batch =
          MemoryRecords.withIdempotentRecords(
              Compression.NONE,
              producer.producerId(),
              (short) 0,
              sequence,
              Requests.createRecords("v" + sequence));
      calls.add(client.send(createProduce(0, batch), PRODUCE_VERSION));
    }
    return calls;
  }

  private void assertStoredInOrder(List<WireClient.Call<ProduceResponseData>> calls) {
    assertThat(calls).allMatch(WireClient.Call::isDone);
    assertThat(calls)
        .extracting(call -> getResult(call.awaitResponse()).baseOffset())
        .containsExactly(0L, 1L, 2L, 3L, 4L);
    assertThat(getValues(fetch(client, 0))).containsExactly("v0", "v1", "v2", "v3", "v4");
  }

  private double countForwardedBatches() {
    return countForwardedBatches(entryId);
  }

  private double countForwardedBatches(int nodeId) {
    return cluster.getCount(nodeId, "onelog.kafka.forwarded", "api", "Produce");
  }
}
