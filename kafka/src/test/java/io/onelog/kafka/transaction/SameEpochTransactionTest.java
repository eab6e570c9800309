package io.onelog.kafka.transaction;

import static io.onelog.kafka.testing.KafkaCluster.TOPIC;
import static io.onelog.kafka.testing.TransactionalProducer.TIMEOUT_MS;
import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.testing.GroupClient;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.TransactionalProducer;
import io.onelog.kafka.testing.WireClient;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Before KIP-890, a producer's consecutive transactions share one epoch. */
class SameEpochTransactionTest {
  private static final Duration SILENCE = Duration.ofSeconds(2);

  private final KafkaCluster cluster = new KafkaCluster();
  private final TransactionalProducer producer = TransactionalProducer.start(cluster, 0, false);

  @Test
  void shouldStoreBatchThatEqualsLastAbortedOne() {
    producer.sendValue(0, "transfer");
    beginNextTransaction(false, 0);

    assertThat(produceWithRetries("transfer")).isEqualTo(Errors.NONE);
    producer.setSequence(0, 0);
    assertThat(producer.produceValue(0, "transfer")).isEqualTo(Errors.NONE);

    assertThat(commitAndRead()).containsExactly("transfer");
  }

  /** With 7 batches, the first is no longer among those that the shard lists. */
  @ParameterizedTest
  @ValueSource(ints = {2, 7})
  void shouldRefuseBatchThatEqualsEarlierAbortedOne(int batchCount) {
    for (int count = 0; count < batchCount; count++) {
      producer.sendValue(0, "transfer");
    }
    beginNextTransaction(false, 0);

    assertThat(produceWithRetries("transfer")).isEqualTo(Errors.UNKNOWN_PRODUCER_ID);

    assertThat(producer.initProducer(TIMEOUT_MS)).isEqualTo(Errors.NONE);
    producer.sendValue(0, "transfer");
    assertThat(commitAndRead()).containsExactly("transfer");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldNotStoreLateCopyOfEndedBatch(boolean isCommit) {
    producer.sendValue(0, "first");
    beginNextTransaction(isCommit, 0);

    assertThat(producer.produceValue(0, "first"))
        .isEqualTo(isCommit ? Errors.NONE : Errors.NOT_ENOUGH_REPLICAS);

    producer.setSequence(0, 1);
    producer.sendValue(0, "second");
    assertThat(commitAndRead())
        .isEqualTo(isCommit ? List.of("first", "second") : List.of("second"));
  }

  @Test
  void shouldRefuseBatchWhoseSequenceLateBatchHasTaken() {
    assertThat(producer.addPartitions(TOPIC, 0)).containsExactly(Errors.NONE);
    beginNextTransaction(false, 0);
    assertThat(producer.produceValue(0, "aborted")).isEqualTo(Errors.NONE);

    producer.setSequence(0, 0);

    assertThat(produceWithRetries("committed")).isEqualTo(Errors.UNKNOWN_PRODUCER_ID);
  }

  @Test
  void shouldRefuseLateBatchThatFollowsRefusedOne() {
    assertThat(producer.addPartitions(TOPIC, 0)).containsExactly(Errors.NONE);
    beginNextTransaction(false, 0);
    producer.sendValue(0, "committed");

    for (int sequence = 0; sequence < 3; sequence++) {
      producer.setSequence(0, sequence);
      assertThat(producer.produceValue(0, "late")).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    }

    producer.setSequence(0, 1);
    producer.sendValue(0, "next");
    assertThat(commitAndRead()).containsExactly("committed", "next");
  }

  /** The late batch has the next sequence, so nothing in the shard contradicts it. */
  @Test
  void shouldDiscardBatchOfClosedConnection() {
    producer.sendValue(0, "aborted");
    WireClient abandoned = connectAndIdle(cluster.getShard(0).leaderId());
    beginNextTransaction(false, 1);
    producer.sendValue(0, "committed");

    var _ = abandoned.send(producer.createProduce(0, "late"), 11);
    abandoned.closeGracefully();
    cluster.runFor(SILENCE);

    assertThat(commitAndRead()).containsExactly("committed");
  }

  @Test
  void shouldDiscardBatchOfConnectionWhoseCloseProxyHides() {
    producer.sendValue(0, "aborted");
    WireClient abandoned = connectAndIdle(cluster.getShard(0).leaderId());
    beginNextTransaction(false, 1);
    producer.sendValue(0, "committed");

    var _ = abandoned.send(producer.createProduce(0, "late"), 11);
    cluster.runFor(SILENCE);

    assertThat(commitAndRead()).containsExactly("committed");
  }

  @Test
  void shouldContinueTransactionOnSilentConnectionIfClientRepeatsBatch() {
    producer.sendValue(0, "aborted");
    WireClient other = connectAndIdle(cluster.getShard(0).leaderId());
    beginNextTransaction(false, 1);
    producer.sendValue(0, "first");

    assertThat(producer.produceValue(other, 0, "second")).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(producer.produceValue(other, 0, "second")).isEqualTo(Errors.NONE);

    assertThat(commitAndRead()).containsExactly("first", "second");
  }

  @Test
  void shouldRefuseNoBatchOfProducerThatKeepsItsConnectionAcrossAbort() {
    producer.sendValue(0, "aborted");
    WireClient client = connectAndIdle(cluster.getShard(0).leaderId());
    beginNextTransaction(false, 1);

    var _ = client.send(producer.createProduce(0, "first"), 11);
    producer.setSequence(0, 2);
    assertThat(producer.produceValue(client, 0, "second")).isEqualTo(Errors.NONE);
    cluster.runFor(SILENCE);
    assertThat(producer.produceValue(client, 0, "third")).isEqualTo(Errors.NONE);

    assertThat(commitAndRead()).containsExactly("first", "second", "third");
  }

  /** The producer skips the sequence of the batch that it has given up. */
  @Test
  void shouldDiscardBatchThatBeginsTransactionBehindProxy() {
    producer.sendValue(0, "aborted");
    WireClient abandoned = connectAndIdle(cluster.getShard(0).leaderId());
    beginNextTransaction(false, 1);

    var _ = abandoned.send(producer.createProduce(0, "late"), 11);
    cluster.runFor(SILENCE);
    producer.setSequence(0, 2);
    var _ = produceWithRetries("committed");

    List<String> values = commitAndRead();
    expectFailure("late-close-joins-transaction", () -> assertThat(values).doesNotContain("late"));
  }

  @Test
  void shouldStorePipelinedBatchesAfterSilenceInOrder() {
    WireClient client = connectAndIdle(cluster.getShard(0).leaderId());
    assertThat(producer.addPartitions(TOPIC, 0)).containsExactly(Errors.NONE);

    var _ = client.send(producer.createProduce(0, "first"), 11);
    producer.setSequence(0, 1);

    assertThat(producer.produceValue(client, 0, "second")).isEqualTo(Errors.NONE);
    assertThat(commitAndRead()).containsExactly("first", "second");
  }

  @Test
  void shouldDiscardOffsetsOfClosedConnection() {
    WireClient abandoned = connectAndIdle(GroupClient.findCoordinator(cluster, 0));
    assertThat(producer.addGroup()).isEqualTo(Errors.NONE);
    assertThat(producer.endTransaction(false)).isEqualTo(Errors.NONE);
    producer.sendOffset(5);

    var _ = abandoned.send(producer.createOffsetCommit(20), 4);
    abandoned.closeGracefully();
    cluster.runFor(SILENCE);

    assertThat(commitAndRead()).isEmpty();
    assertThat(producer.fetchOffset(true).committedOffset()).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldBeginNoTransactionForClosedConnection(boolean addsGroup) {
    WireClient abandoned = connectAndIdle(producer.findCoordinatorId());

    var _ =
        abandoned.send(
            addsGroup ? producer.createAddGroup() : producer.createAddPartitions(TOPIC, 0), 3);
    abandoned.closeGracefully();
    cluster.runFor(SILENCE);

    assertThat(producer.describeId().transactionState()).isEqualTo("Empty");
  }

  @Test
  void shouldStageOffsetsOfOpenConnectionAfterAbortOnlyIfClientRepeatsThem() {
    WireClient client = connectAndIdle(GroupClient.findCoordinator(cluster, 0));
    assertThat(producer.addGroup()).isEqualTo(Errors.NONE);
    assertThat(producer.endTransaction(false)).isEqualTo(Errors.NONE);
    assertThat(producer.addGroup()).isEqualTo(Errors.NONE);
    cluster.runFor(Duration.ofMillis(50));

    assertThat(producer.commitOffsets(client, producer.createOffsetCommit(20)))
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(producer.commitOffsets(client, producer.createOffsetCommit(5)))
        .isEqualTo(Errors.NONE);

    assertThat(commitAndRead()).isEmpty();
    assertThat(producer.fetchOffset(true).committedOffset()).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldEndTransactionAtNextCoordinatorThatHasServedProducer(boolean hasEndedThere) {
    int coordinatorId = producer.findCoordinatorId();
    List<WireClient> clients = List.of(cluster.connect(0), cluster.connect(1), cluster.connect(2));
    for (WireClient client : clients) {
      producer.setConnection(client);
      assertThat(producer.addPartitions(TOPIC, 0)).containsExactly(Errors.NONE);
      if (hasEndedThere) {
        assertThat(producer.endTransaction(true)).isEqualTo(Errors.NONE);
      }
    }
    producer.setConnection(clients.get(coordinatorId));
    assertThat(producer.addGroup()).isEqualTo(Errors.NONE);
    assertThat(producer.endTransaction(true)).isEqualTo(Errors.NONE);
    cluster.runFor(SILENCE);
    assertThat(producer.addGroup()).isEqualTo(Errors.NONE);
    cluster.crashNode(coordinatorId);
    cluster.runFor(Duration.ofSeconds(5));

    int successorId = producer.findCoordinatorId();
    producer.setConnection(
        clients.get(hasEndedThere ? 3 - coordinatorId - successorId : successorId));

    assertThat(producer.endTransaction(true)).isEqualTo(Errors.NONE);
  }

  @Test
  void shouldEndTransactionAtFirstRequestOfNewConnection() {
    producer.sendValue(0, "first");
    beginNextTransaction(true, 1);
    producer.sendValue(0, "second");
    cluster.runFor(SILENCE);

    producer.setConnection(cluster.connect(1));

    assertThat(commitAndRead()).containsExactly("first", "second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldEndTransactionAtNextCoordinatorOnlyIfClientStillWaits(boolean isAbandoned) {
    int coordinatorId = producer.findCoordinatorId();
    int otherId = (coordinatorId + 1) % KafkaCluster.NODE_COUNT;
    WireClient client = connectAndIdle(otherId);
    producer.setConnection(cluster.connect(otherId));
    producer.sendValue(0, "first");
    beginNextTransaction(true, 1);
    cluster.crashNode(coordinatorId);
    cluster.runFor(Duration.ofSeconds(5));

    var _ = client.send(producer.createEnd(true), 3);
    cluster.runFor(Duration.ofMillis(200));
    if (isAbandoned) {
      client.closeGracefully();
    }
    cluster.runFor(SILENCE);

    assertThat(producer.describeId().transactionState())
        .isEqualTo(isAbandoned ? "Ongoing" : "CompleteCommit");
  }

  private WireClient connectAndIdle(int nodeId) {
    WireClient client = cluster.connect(nodeId);
    client.call(new ApiVersionsRequestData(), 0);
    cluster.runFor(SILENCE);
    return client;
  }

  private void beginNextTransaction(boolean isCommit, int nextSequence) {
    assertThat(producer.endTransaction(isCommit)).isEqualTo(Errors.NONE);
    assertThat(producer.addPartitions(TOPIC, 0)).containsExactly(Errors.NONE);
    producer.setSequence(0, nextSequence);
  }

  private Errors produceWithRetries(String value) {
    Errors error = producer.produceValue(0, value);
    for (int count = 0; count < 15 && error == Errors.NOT_ENOUGH_REPLICAS; count++) {
      cluster.runFor(Duration.ofSeconds(1));
      error = producer.produceValue(0, value);
    }
    return error;
  }

  private List<String> commitAndRead() {
    assertThat(producer.endTransaction(true)).isEqualTo(Errors.NONE);
    cluster.runFor(Duration.ofSeconds(1));
    return producer.readCommittedValues(0);
  }
}
