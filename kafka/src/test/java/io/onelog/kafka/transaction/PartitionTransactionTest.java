package io.onelog.kafka.transaction;

import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.kafka.testing.Requests.assertError;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.onelog.core.ShardId;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.Requests;
import io.onelog.kafka.testing.TransactionalProducer;
import io.onelog.kafka.testing.WireClient;
import io.onelog.replication.Replica;
import io.onelog.stream.protocol.TransactionMarker;
import io.onelog.stream.server.shard.ShardTransactions;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What one partition answers about transactions, on its leader and through a follower's site port.
 */
class PartitionTransactionTest {
  private final KafkaCluster cluster = KafkaCluster.createWithSites(false);
  private final int leaderId = cluster.getShard(0).leaderId();
  private final WireClient leader = cluster.connect(leaderId);
  private final TransactionalProducer producer =
      TransactionalProducer.start(cluster, leaderId, false);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldStopCommittedReadsAtOpenTransaction(boolean usesFollower) {
    WireClient reader = connectReader(usesFollower);
    Requests.appendValues(leader, "before");
    producer.sendValue(0, "open");
    Requests.appendValues(leader, "after");
    cluster.runFor(Duration.ofMillis(100));

    PartitionData committed = fetchCommitted(reader, 0);
    assertThat(Requests.getValues(committed)).containsExactly("before");
    assertThat(committed.lastStableOffset()).isEqualTo(1);
    assertThat(committed.highWatermark()).isEqualTo(3);
    assertThat(Requests.getValues(fetchCommitted(reader, 2))).isEmpty();
    PartitionData uncommitted = Requests.fetch(reader, 0);
    assertThat(Requests.getValues(uncommitted)).containsExactly("before", "open", "after");
    assertThat(uncommitted.lastStableOffset()).isEqualTo(1);
    assertThat(listCommittedOffset(reader, Requests.LATEST)).isEqualTo(1);
    assertThat(Requests.listOffset(reader, Requests.LATEST).offset()).isEqualTo(3);
  }

  @Test
  void shouldFindNoOffsetByTimeAboveStableOffset() {
    producer.sendValue(0, "open");
    assertThat(listCommittedOffset(leader, 1_000)).isEqualTo(-1);

    endTransaction(true);

    assertThat(listCommittedOffset(leader, 1_000)).isZero();
  }

  @Test
  void shouldListOnlyAbortedTransactionsThatResponseHolds() {
    for (boolean isCommit : List.of(false, true, false)) {
      producer.sendValue(0, "a");
      producer.sendValue(0, "b");
      endTransaction(isCommit);
    }

    assertThat(listAbortedOffsets(0)).containsExactly(0L, 6L);
    assertThat(listAbortedOffsets(1)).containsExactly(0L, 6L);
    assertThat(listAbortedOffsets(3)).containsExactly(6L);
  }

  @Test
  void shouldListTransactionOfEachAbortMarkerInOrderOfResponse() {
    TransactionalProducer other = new TransactionalProducer(cluster, "other", false, leader);
    assertThat(other.initProducer(TransactionalProducer.TIMEOUT_MS)).isEqualTo(Errors.NONE);
    other.sendValue(0, "a");
    producer.sendValue(0, "b");
    endTransaction(false);
    other.sendValue(0, "c");
    assertThat(other.endTransaction(false)).isEqualTo(Errors.NONE);
    cluster.runFor(Duration.ofMillis(100));

    assertThat(listAbortedOffsets(1)).containsExactly(1L, 0L);
    assertThat(listAbortedOffsets(2)).containsExactly(2L, 0L);
    assertThat(listAbortedOffsets(4)).containsExactly(4L);
  }

  /**
   * {@code kafka-transactions.sh find-hanging} takes an old timestamp for a hanging transaction.
   */
  @Test
  void shouldDescribeAgeOfOpenTransactionAtFollower() {
    producer.sendValue(0, "open");
    cluster.runFor(Duration.ofMillis(100));

    assertThat(
            describeProducer(cluster.connect((leaderId + 1) % KafkaCluster.NODE_COUNT))
                .lastTimestamp())
        .isCloseTo(describeProducer(leader).lastTimestamp(), within(1_000L));
  }

  @Test
  void shouldStoreUncompressedMarkerInKafkaFormat() {
    cluster.setTopicSetting(TOPIC, "compression.type", "gzip");
    producer.sendValue(0, "a");
    endTransaction(true);

    var marker = ((MemoryRecords) fetchCommitted(leader, 1).records()).batches().iterator().next();

    marker.ensureValid();
    assertThat(marker.isControlBatch() && marker.isTransactional() && !marker.isCompressed())
        .isTrue();
    assertThat(marker.producerId()).isEqualTo(producer.getProducerId());
    assertThat(EndTransactionMarker.deserialize(marker.iterator().next()).controlType())
        .isEqualTo(ControlRecordType.COMMIT);
  }

  @Test
  void shouldRefuseBatchesThatDoNotFitOpenTransaction() {
    producer.sendValue(0, "open");
    long id = producer.getProducerId();
    SimpleRecord[] records = Requests.createRecords("x");
    SimpleRecord retained =
        new SimpleRecord(
            0,
            new byte[1],
            new byte[1],
            new Header[] {new RecordHeader("mqtt.retain", new byte[] {'1'})});

    assertError(
        Requests.produce(
                leader,
                0,
                MemoryRecords.withIdempotentRecords(
                    Compression.NONE, id, producer.getEpoch(), 1, records))
            .errorCode(),
        Errors.INVALID_TXN_STATE);
    assertError(
        Requests.produce(
                leader,
                0,
                MemoryRecords.withTransactionalRecords(
                    Compression.NONE, id, producer.getEpoch(), 1, records))
            .errorCode(),
        Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
    assertThat(
            Requests.produce(
                    leader,
                    0,
                    MemoryRecords.withTransactionalRecords(
                        Compression.NONE, id, producer.getEpoch(), 1, retained))
                .errorMessage())
        .contains("mqtt.retain");
  }

  @Test
  void shouldIgnoreLateMarkerOfEarlierTransaction() {
    producer.sendValue(0, "first");
    ShardId shardId = new ShardId(cluster.getStream().id(), 0);
    Replica replica = requireNonNull(cluster.getNodes().findLeader(shardId));
    long number =
        requireNonNull(ShardTransactions.fromReplica(replica).findOldestOpenTransaction()).number();
    endTransaction(true);
    producer.sendValue(0, "second");

    var node = cluster.getNodes().getShardLoop(leaderId, shardId);
    node.messenger()
        .send(
            node.messenger().getLocalEndpoint(),
            new TransactionMarker(
                shardId, producer.getProducerId(), producer.getEpoch(), number, 1, true));
    cluster.runFor(Duration.ofMillis(100));
    endTransaction(false);

    assertThat(producer.readCommittedValues(0)).containsExactly("first");
  }

  @Test
  void shouldRaiseStableOffsetWithDeletionAndKeepRestOfTransactionHidden() {
    producer.sendValue(0, "deleted");
    producer.sendValue(0, "kept");
    var topic = new DeleteRecordsRequestData.DeleteRecordsTopic().setName(TOPIC);
    topic.partitions().add(new DeleteRecordsRequestData.DeleteRecordsPartition().setOffset(1));
    leader.call(new DeleteRecordsRequestData().setTopics(List.of(topic)), 2);

    assertThat(listCommittedOffset(leader, Requests.LATEST)).isEqualTo(1);
    assertThat(Requests.getValues(fetchCommitted(leader, 1))).isEmpty();
    endTransaction(false);
    assertThat(listAbortedOffsets(1)).containsExactly(0L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldDescribeProducerAndAbortItsTransaction(boolean usesFollower) {
    WireClient operator = connectReader(usesFollower);
    producer.sendValue(0, "committed");
    endTransaction(true);
    producer.sendValue(0, "open");
    DescribeProducersResponseData.ProducerState state = describeProducer(operator);
    assertThat(state.currentTxnStartOffset()).isEqualTo(2);
    assertThat(state.lastSequence()).isEqualTo(1);

    assertThat(
            writeMarker(
                operator, state.duplicate().setProducerEpoch(state.producerEpoch() - 1), false))
        .isEqualTo(Errors.INVALID_PRODUCER_EPOCH);
    assertThat(
            writeMarker(
                operator,
                state.duplicate().setCoordinatorEpoch(state.coordinatorEpoch() - 1),
                false))
        .isEqualTo(Errors.TRANSACTION_COORDINATOR_FENCED);
    assertThat(writeMarker(operator, state, true)).isEqualTo(Errors.INVALID_REQUEST);
    assertThat(writeMarker(operator, state, false)).isEqualTo(Errors.NONE);

    assertThat(describeProducer(operator).currentTxnStartOffset()).isEqualTo(-1);
    Requests.appendValues(leader, "later");
    assertThat(producer.readCommittedValues(0)).containsExactly("committed", "later");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldAbortWholeTransactionForMarkerOfOnePartition(boolean followsKip890) {
    TransactionalProducer aborted = TransactionalProducer.start(cluster, leaderId, followsKip890);
    aborted.sendValue(0, "first");
    aborted.sendValue(1, "second");
    aborted.sendOffset(1);

    assertThat(writeMarker(leader, describeProducer(leader), false)).isEqualTo(Errors.NONE);

    assertThat(aborted.endTransaction(true)).isEqualTo(Errors.PRODUCER_FENCED);
    cluster.runFor(Duration.ofMillis(100));
    assertThat(aborted.readCommittedValues(0)).isEmpty();
    assertThat(aborted.readCommittedValues(1)).isEmpty();
    assertThat(aborted.fetchOffset(false).committedOffset()).isNegative();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 250, 500, 1_000, 2_000, 4_000, 8_000})
  void shouldKeepTransactionAtomicIfAbortOverlapsCommit(int abortDelayMicros) {
    producer.sendValue(0, "first");
    producer.sendValue(1, "second");
    DescribeProducersResponseData.ProducerState state = describeProducer(leader);
    WireClient operator = cluster.connect(leaderId);
    WireClient committer = cluster.connect(producer.findCoordinatorId());

    WireClient.Call<EndTxnResponseData> commit = committer.send(producer.createEnd(true), 4);
    cluster.runFor(Duration.of(abortDelayMicros, ChronoUnit.MICROS));
    writeMarker(operator, state, false);

    int expectedCount = commit.awaitResponse().errorCode() == Errors.NONE.code() ? 1 : 0;
    cluster.runFor(Duration.ofMillis(100));
    assertThat(producer.readCommittedValues(0)).hasSize(expectedCount);
    assertThat(producer.readCommittedValues(1)).hasSize(expectedCount);
  }

  private WireClient connectReader(boolean usesFollower) {
    return usesFollower ? cluster.connectInSite((leaderId + 1) % KafkaCluster.NODE_COUNT) : leader;
  }

  private void endTransaction(boolean isCommit) {
    assertThat(producer.endTransaction(isCommit)).isEqualTo(Errors.NONE);
    cluster.runFor(Duration.ofMillis(100));
  }

  private List<Long> listAbortedOffsets(long fetchOffset) {
    return fetchCommitted(leader, fetchOffset).abortedTransactions().stream()
        .map(aborted -> aborted.firstOffset())
        .toList();
  }

  private static PartitionData fetchCommitted(WireClient client, long offset) {
    PartitionData result =
        Requests.fetch(
            client,
            Requests.createFetch(offset, 100)
                .setIsolationLevel(IsolationLevel.READ_COMMITTED.id()));
    assertError(result.errorCode(), Errors.NONE);
    return result;
  }

  private static long listCommittedOffset(WireClient client, long timestamp) {
    ListOffsetsResponseData response =
        client.call(
            Requests.createListOffsets(timestamp)
                .setIsolationLevel(IsolationLevel.READ_COMMITTED.id()),
            7);
    return response.topics().getFirst().partitions().getFirst().offset();
  }

  private static DescribeProducersResponseData.ProducerState describeProducer(WireClient client) {
    var topic =
        new DescribeProducersRequestData.TopicRequest()
            .setName(TOPIC)
            .setPartitionIndexes(List.of(0, 1, 2));
    DescribeProducersRequestData request = new DescribeProducersRequestData();
    request.topics().add(topic);
    DescribeProducersResponseData response = client.call(request, 0);
    return response.topics().getFirst().partitions().stream()
        .flatMap(partition -> partition.activeProducers().stream())
        .findFirst()
        .orElseThrow();
  }

  private static Errors writeMarker(
      WireClient client, DescribeProducersResponseData.ProducerState state, boolean isCommit) {
    var marker =
        new WriteTxnMarkersRequestData.WritableTxnMarker()
            .setProducerId(state.producerId())
            .setProducerEpoch((short) state.producerEpoch())
            .setCoordinatorEpoch(state.coordinatorEpoch())
            .setTransactionResult(isCommit);
    marker
        .topics()
        .add(
            new WriteTxnMarkersRequestData.WritableTxnMarkerTopic()
                .setName(TOPIC)
                .setPartitionIndexes(List.of(0)));
    WriteTxnMarkersResponseData response =
        client.call(new WriteTxnMarkersRequestData().setMarkers(List.of(marker)), 1);
    return Errors.forCode(
        response.markers().getFirst().topics().getFirst().partitions().getFirst().errorCode());
  }
}
