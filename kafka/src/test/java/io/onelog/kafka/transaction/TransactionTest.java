package io.onelog.kafka.transaction;

import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.kafka.testing.Requests.assertError;
import static io.onelog.kafka.testing.TransactionalProducer.ID;
import static io.onelog.kafka.testing.TransactionalProducer.TIMEOUT_MS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.kafka.testing.GroupClient;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.Requests;
import io.onelog.kafka.testing.TransactionalProducer;
import io.onelog.kafka.testing.WireClient;
import io.onelog.metadata.Command;
import io.onelog.metadata.StreamKind;
import io.onelog.replication.Replica;
import io.onelog.stream.protocol.TransactionCheck;
import io.onelog.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionTest {
  private static final Duration COMPLETION_TIME = Duration.ofSeconds(1);

  private final KafkaCluster cluster = new KafkaCluster();

  @Test
  void shouldCreateCoordinatorShardsOnlyOnDemand() {
    assertThat(cluster.getNodes().getMetadata().getStream(StreamKind.TRANSACTIONS_ID)).isNull();

    FindCoordinatorResponseData response =
        cluster
            .connect(0)
            .call(new FindCoordinatorRequestData().setKey(ID).setKeyType((byte) 1), 3);

    assertError(response.errorCode(), Errors.NONE);
    assertThat(response.nodeId())
        .isEqualTo(TransactionalProducer.start(cluster, 0, true).findCoordinatorId());
    assertThat(cluster.getNodes().getMetadata().getStreamByName("__transactions")).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldCommitAndAbortRecordsWithOffsets(boolean followsKip890) {
    TransactionalProducer producer = TransactionalProducer.start(cluster, 0, followsKip890);
    for (int number = 1; number <= 4; number++) {
      producer.sendValue(0, "a" + number);
      producer.sendValue(1, "b" + number);
      producer.sendOffset(number);
      assertError(producer.fetchOffset(true).errorCode(), Errors.UNSTABLE_OFFSET_COMMIT);
      assertThat(producer.fetchOffset(false).committedOffset()).isLessThan(number);
      assertThat(producer.endTransaction(number % 2 == 1)).isEqualTo(Errors.NONE);
    }
    cluster.runFor(COMPLETION_TIME);

    assertThat(producer.readCommittedValues(0)).containsExactly("a1", "a3");
    assertThat(producer.readCommittedValues(1)).containsExactly("b1", "b3");
    assertThat(producer.fetchOffset(true).committedOffset()).isEqualTo(3);
    assertThat(producer.getEpoch()).isEqualTo((short) (followsKip890 ? 4 : 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldFenceOlderProducerAndAbortItsTransaction(boolean followsKip890) {
    TransactionalProducer older = TransactionalProducer.start(cluster, 0, followsKip890);
    older.sendValue(0, "older");
    older.sendOffset(7);

    TransactionalProducer newer = TransactionalProducer.start(cluster, 1, followsKip890);

    assertThat(newer.getProducerId()).isEqualTo(older.getProducerId());
    assertThat(older.produceValue(0, "late")).isEqualTo(Errors.INVALID_PRODUCER_EPOCH);
    assertThat(older.produceValue(1, "late")).isEqualTo(Errors.INVALID_PRODUCER_EPOCH);
    assertThat(older.addGroup()).isEqualTo(Errors.PRODUCER_FENCED);
    assertThat(older.commitOffsets(older.connectToGroupCoordinator(), older.createOffsetCommit(8)))
        .isEqualTo(Errors.INVALID_PRODUCER_EPOCH);
    assertThat(older.endTransaction(true)).isEqualTo(Errors.PRODUCER_FENCED);
    newer.sendValue(0, "newer");
    assertThat(older.initProducer(TIMEOUT_MS)).isEqualTo(Errors.PRODUCER_FENCED);
    assertThat(newer.endTransaction(true)).isEqualTo(Errors.NONE);
    cluster.runFor(COMPLETION_TIME);
    assertThat(newer.readCommittedValues(0)).containsExactly("newer");
    assertError(newer.fetchOffset(true).errorCode(), Errors.NONE);
    assertThat(newer.fetchOffset(true).committedOffset()).isEqualTo(-1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldAbortAtTimeoutAndLetProducerRecover(boolean followsKip890) {
    TransactionalProducer producer = TransactionalProducer.start(cluster, 0, followsKip890);
    producer.sendValue(0, "slow");
    cluster.runFor(Duration.ofMillis(TIMEOUT_MS).minusSeconds(1));
    assertThat(producer.describeId().transactionState()).isEqualTo("Ongoing");

    cluster.runFor(Duration.ofSeconds(3));

    assertThat(producer.describeId().transactionState()).isEqualTo("CompleteAbort");
    assertThat(producer.endTransaction(true)).isEqualTo(Errors.PRODUCER_FENCED);
    assertThat(producer.initProducer(TIMEOUT_MS)).isEqualTo(Errors.NONE);
    producer.sendValue(0, "fast");
    assertThat(producer.endTransaction(true)).isEqualTo(Errors.NONE);
    cluster.runFor(COMPLETION_TIME);
    assertThat(producer.readCommittedValues(0)).containsExactly("fast");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldEndTransactionOnFullDisks(boolean timesOut) {
    TransactionalProducer producer = TransactionalProducer.start(cluster, 0, false);
    producer.sendValue(0, "open");
    for (int nodeId = 0; nodeId < KafkaCluster.NODE_COUNT; nodeId++) {
      SimulatedDisk disk = cluster.getProcess(nodeId).getHost().getDisk();
      disk.setCapacityBytes(disk.getUsedBytes() + 1_000);
    }
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(producer.addGroup()).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);

    if (timesOut) {
      cluster.runFor(Duration.ofMillis(TIMEOUT_MS));
    } else {
      assertThat(producer.endTransaction(false)).isEqualTo(Errors.NONE);
      cluster.runFor(COMPLETION_TIME);
    }

    assertThat(producer.describeId().transactionState()).isEqualTo("CompleteAbort");
  }

  @Test
  void shouldRefuseWritesOutsideOfTransaction() {
    TransactionalProducer producer = TransactionalProducer.start(cluster, 0, false);
    producer.sendValue(0, "first");
    assertThat(producer.produceValue(1, "not added")).isEqualTo(Errors.TRANSACTION_ABORTABLE);
    assertThat(producer.endTransaction(false)).isEqualTo(Errors.NONE);
    cluster.runFor(COMPLETION_TIME);

    assertThat(producer.produceValue(0, "late")).isEqualTo(Errors.TRANSACTION_ABORTABLE);
    assertThat(
            producer.commitOffsets(
                producer.connectToGroupCoordinator(), producer.createOffsetCommit(1)))
        .isEqualTo(Errors.TRANSACTION_ABORTABLE);

    Requests.appendValues(cluster.connectToLeader(0), "plain");
    assertThat(producer.readCommittedValues(0)).containsExactly("plain");
    assertError(producer.fetchOffset(true).errorCode(), Errors.NONE);
  }

  @Test
  void shouldNotEndTransactionByLateCopyOfEarlierEnd() {
    TransactionalProducer producer = TransactionalProducer.start(cluster, 0, false);
    producer.sendValue(0, "first");
    WireClient abandoned = cluster.connect(1);
    WireClient idle = cluster.connect(2);
    EndTxnRequestData lateCopy = producer.createEnd(true);
    assertThat(producer.endTransaction(true)).isEqualTo(Errors.NONE);
    producer.sendValue(0, "second");

    WireClient.Call<EndTxnResponseData> first = abandoned.send(lateCopy, 3);
    WireClient.Call<EndTxnResponseData> pipelined = abandoned.send(lateCopy, 3);

    assertError(first.awaitResponse().errorCode(), Errors.CONCURRENT_TRANSACTIONS);
    assertError(pipelined.awaitResponse().errorCode(), Errors.CONCURRENT_TRANSACTIONS);
    assertThat(producer.describeId().transactionState()).isEqualTo("Ongoing");
    // A live client repeats its request.
    producer.setConnection(idle);
    assertThat(producer.endTransaction(false)).isEqualTo(Errors.CONCURRENT_TRANSACTIONS);
    assertThat(producer.endTransaction(false)).isEqualTo(Errors.NONE);
    cluster.runFor(COMPLETION_TIME);
    assertThat(producer.readCommittedValues(0)).containsExactly("first");
  }

  @Test
  void shouldNotLowerStagedOffsetByLateCopyOfEarlierCommit() {
    TransactionalProducer producer = TransactionalProducer.start(cluster, 0, false);
    WireClient abandoned = producer.connectToGroupCoordinator();
    producer.sendOffset(10);
    assertThat(producer.endTransaction(true)).isEqualTo(Errors.NONE);
    producer.sendOffset(20);

    var _ = abandoned.send(producer.createOffsetCommit(10), 4);
    cluster.runFor(COMPLETION_TIME);

    assertThat(abandoned.isClosed()).isTrue();
    assertThat(producer.endTransaction(true)).isEqualTo(Errors.NONE);
    cluster.runFor(COMPLETION_TIME);
    assertThat(producer.fetchOffset(true).committedOffset()).isEqualTo(20);
  }

  @Test
  void shouldRefuseOffsetsOfEarlierGenerationAndKeepLaterPlainCommit() {
    GroupClient member = new GroupClient(cluster, null);
    GroupClient.formGroup(member);
    TransactionalProducer producer = TransactionalProducer.start(cluster, 0, true);
    TxnOffsetCommitRequestData commit =
        producer
            .createOffsetCommit(5)
            .setMemberId(member.getMemberId())
            .setGenerationIdOrMemberEpoch(member.getGeneration() - 1);
    WireClient client = producer.connectToGroupCoordinator();

    assertThat(producer.commitOffsets(client, commit)).isEqualTo(Errors.ILLEGAL_GENERATION);
    assertThat(producer.commitOffsets(client, commit.duplicate().setMemberId("other")))
        .isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(
            producer.commitOffsets(
                client, commit.setGenerationIdOrMemberEpoch(member.getGeneration())))
        .isEqualTo(Errors.NONE);
    assertThat(member.commitOffset(9)).isEqualTo(Errors.NONE);
    assertThat(producer.endTransaction(true)).isEqualTo(Errors.NONE);
    cluster.runFor(COMPLETION_TIME);

    assertThat(producer.fetchOffset(true).committedOffset()).isEqualTo(9);
  }

  @Test
  void shouldHoldRetentionAtStagedRewind() {
    Requests.appendValues(cluster.connectToLeader(0), "a", "b");
    assertThat(new GroupClient(cluster, null).commitOffset(2)).isEqualTo(Errors.NONE);
    TransactionalProducer producer = TransactionalProducer.start(cluster, 0, true);
    producer.sendOffset(0);

    cluster.setTopicSetting(TOPIC, "retention.ms", "1000");
    cluster.runFor(Duration.ofSeconds(25));

    assertThat(producer.endTransaction(true)).isEqualTo(Errors.NONE);
    assertThat(producer.readCommittedValues(0)).containsExactly("a", "b");
  }

  @Test
  void shouldLogCompletionWithNextTransaction() {
    TransactionalProducer producer = TransactionalProducer.start(cluster, 0, false);
    ShardId shardId =
        requireNonNull(TransactionCheck.findCoordinatorShard(cluster.getNodes().getMetadata(), ID));
    Replica leader = requireNonNull(cluster.getNodes().findLeader(shardId));
    long startIndex = leader.getLastIndex();

    for (int count = 0; count < 100; count++) {
      producer.sendValue(0, "value");
      assertThat(producer.endTransaction(true)).isEqualTo(Errors.NONE);
      cluster.runFor(Duration.ofMillis(20));
    }

    // One entry begins each transaction, and one decides it.
    assertThat(leader.getLastIndex() - startIndex).isBetween(200L, 220L);
  }

  @Test
  void shouldRefuseInvalidRequests() {
    TransactionalProducer producer = TransactionalProducer.start(cluster, 0, false);

    assertThat(producer.initProducer(0)).isEqualTo(Errors.INVALID_TRANSACTION_TIMEOUT);
    assertThat(producer.initProducer(900_001)).isEqualTo(Errors.INVALID_TRANSACTION_TIMEOUT);
    assertThat(producer.addPartitions(TOPIC, 0, 99))
        .containsExactly(Errors.OPERATION_NOT_ATTEMPTED, Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(producer.endTransaction(true)).isEqualTo(Errors.INVALID_TXN_STATE);
    assertThat(
            new TransactionalProducer(cluster, "", false, cluster.connect(0))
                .initProducer(TIMEOUT_MS))
        .isEqualTo(Errors.INVALID_REQUEST);
    TransactionalProducer unknown =
        new TransactionalProducer(cluster, "unknown", false, cluster.connect(0));
    assertThat(unknown.addGroup()).isEqualTo(Errors.INVALID_PRODUCER_ID_MAPPING);
    assertError(unknown.describeId().errorCode(), Errors.TRANSACTIONAL_ID_NOT_FOUND);
  }

  @Test
  void shouldCompleteTransactionWhoseTopicIsDeleted() {
    TransactionalProducer producer = TransactionalProducer.start(cluster, 0, true);
    producer.sendValue(0, "deleted");
    producer.sendOffset(1);
    cluster
        .getNodes()
        .getMetadataCluster()
        .executeCommand(0, new Command.DeleteStream(cluster.getStream().id()));

    assertThat(producer.endTransaction(true)).isEqualTo(Errors.NONE);
    cluster.runFor(COMPLETION_TIME);

    assertThat(producer.describeId().transactionState()).isEqualTo("CompleteCommit");
  }

  @Test
  void shouldListEachIdOnceAndApplyFilters() {
    WireClient client = cluster.connect(0);
    List<String> names =
        IntStream.range(0, 60).mapToObj(index -> index + "-" + "x".repeat(10_000)).toList();
    names.forEach(
        name ->
            assertThat(
                    new TransactionalProducer(cluster, name, true, client).initProducer(TIMEOUT_MS))
                .isEqualTo(Errors.NONE));
    TransactionalProducer producer = TransactionalProducer.start(cluster, 0, true);
    producer.sendValue(2, "open");

    assertThat(listIds(new ListTransactionsRequestData())).hasSize(61).containsAll(names);
    assertThat(listIds(new ListTransactionsRequestData().setStateFilters(List.of("Ongoing"))))
        .containsExactly(ID);
    assertThat(
            listIds(
                new ListTransactionsRequestData()
                    .setProducerIdFilters(List.of(producer.getProducerId()))))
        .containsExactly(ID);
    assertThat(listIds(new ListTransactionsRequestData().setTransactionalIdPattern("bill.*")))
        .containsExactly(ID);
    assertThat(
            listIds(
                new ListTransactionsRequestData()
                    .setStateFilters(List.of("Ongoing"))
                    .setDurationFilter(20_000)))
        .isEmpty();
    ListTransactionsResponseData refusal =
        client.call(new ListTransactionsRequestData().setTransactionalIdPattern("("), 2);
    assertError(refusal.errorCode(), Errors.INVALID_REGULAR_EXPRESSION);
    assertThat(producer.describeId().topics().find(TOPIC).partitions()).containsExactly(2);
  }

  private List<String> listIds(ListTransactionsRequestData request) {
    return IntStream.range(0, KafkaCluster.NODE_COUNT)
        .mapToObj(nodeId -> cluster.connect(nodeId).<ListTransactionsResponseData>call(request, 2))
        .flatMap(response -> response.transactionStates().stream())
        .map(state -> state.transactionalId())
        .toList();
  }
}
