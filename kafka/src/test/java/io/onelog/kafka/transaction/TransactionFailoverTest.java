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
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.CommittedOffset;
import io.onelog.stream.protocol.TransactionCheck;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionFailoverTest {
  private static final Duration RECOVERY_TIME = Duration.ofSeconds(8);

  /** The crash falls on each step between the request's arrival and the last marker. */
  @ParameterizedTest
  @ValueSource(ints = {0, 300, 600, 1_000, 1_500, 2_000, 3_000, 4_000, 6_000, 10_000})
  void shouldCompleteCommitAfterCoordinatorCrash(int crashDelayMicros) {
    KafkaCluster cluster = new KafkaCluster();
    TransactionalProducer producer =
        TransactionalProducer.start(cluster, 0, crashDelayMicros % 1_000 == 0);
    int coordinatorId = producer.findCoordinatorId();
    WireClient client = cluster.connect((coordinatorId + 1) % KafkaCluster.NODE_COUNT);
    producer.setConnection(client);
    for (int partition = 0; partition < KafkaCluster.PARTITION_COUNT; partition++) {
      producer.sendValue(partition, "value");
    }
    producer.sendOffset(5);

    WireClient.Call<EndTxnResponseData> end =
        client.send(producer.createEnd(true), crashDelayMicros % 1_000 == 0 ? 5 : 3);
    cluster.runFor(Duration.ofNanos(1_000L * crashDelayMicros));
    cluster.crashNode(coordinatorId);
    cluster.runFor(RECOVERY_TIME);

    assertError(end.awaitResponse().errorCode(), Errors.NONE);
    for (int partition = 0; partition < KafkaCluster.PARTITION_COUNT; partition++) {
      assertThat(producer.readCommittedValues(partition)).containsExactly("value");
    }
    assertThat(producer.fetchOffset(true).committedOffset()).isEqualTo(5);
  }

  /** librdkafka aborts after an AddPartitionsToTxn that may have been lost. */
  @Test
  void shouldAcceptAbortWithoutTransactionUnlessItMayReferToCommittedOne() {
    TransactionalProducer producer = TransactionalProducer.start(new KafkaCluster(), 0, false);

    assertThat(producer.endTransaction(false)).isEqualTo(Errors.NONE);
    producer.sendValue(0, "value");
    assertThat(producer.endTransaction(true)).isEqualTo(Errors.NONE);
    assertThat(producer.endTransaction(false)).isEqualTo(Errors.INVALID_TXN_STATE);
  }

  @Test
  void shouldCommitAfterRestartOfProducerAndOfAllNodes() {
    KafkaCluster cluster = new KafkaCluster();
    TransactionalProducer producer = TransactionalProducer.start(cluster, 0, false);
    // These write a snapshot.
    for (int count = 0; count < 2_200; count++) {
      assertThat(producer.addGroup()).isEqualTo(Errors.NONE);
      assertThat(producer.endTransaction(false)).isEqualTo(Errors.NONE);
    }
    assertThat(producer.initProducer(TIMEOUT_MS)).isEqualTo(Errors.NONE);
    producer.sendValue(0, "prepared");
    producer.sendOffset(1);

    IntStream.range(0, KafkaCluster.NODE_COUNT).forEach(cluster::crashNode);
    IntStream.range(0, KafkaCluster.NODE_COUNT).forEach(cluster::restartNode);
    cluster.runFor(RECOVERY_TIME);
    producer.setConnection(cluster.connect(1));

    assertError(producer.fetchOffset(true).errorCode(), Errors.UNSTABLE_OFFSET_COMMIT);
    assertThat(producer.endTransaction(true)).isEqualTo(Errors.NONE);
    assertThat(producer.endTransaction(true)).isEqualTo(Errors.NONE);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(producer.readCommittedValues(0)).containsExactly("prepared");
    assertThat(producer.fetchOffset(true).committedOffset()).isEqualTo(1);
  }

  @Test
  void shouldNotForwardBatchAfterItsClientHasClosed() {
    KafkaCluster cluster = KafkaCluster.createWithSites(false);
    int leaderId = cluster.getShard(0).leaderId();
    int otherId = (leaderId + 1) % KafkaCluster.NODE_COUNT;
    TransactionalProducer producer = TransactionalProducer.start(cluster, otherId, false);
    assertThat(producer.addPartitions(TOPIC, 0)).containsExactly(Errors.NONE);
    WireClient client = cluster.connectInSite(otherId);
    cluster.getProcess(leaderId).pause();

    var _ = client.send(producer.createProduce(0, "abandoned"), 11);
    cluster.runFor(Duration.ofMillis(10));
    client.closeGracefully();
    cluster.runFor(Duration.ofMillis(10));
    cluster.crashNode(leaderId);
    cluster.runFor(Duration.ofSeconds(6));

    assertThat(Requests.getValues(Requests.fetch(cluster.connectToLeader(0), 0))).isEmpty();
  }

  /** The link holds the batch until the next transaction has added its partition. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldStoreBatchBehindCutLinkOnlyIfItsClientStillWaits(boolean isAbandoned) {
    KafkaCluster cluster = KafkaCluster.createWithSites(false);
    int leaderId = cluster.getShard(0).leaderId();
    TransactionalProducer producer = TransactionalProducer.start(cluster, leaderId, false);
    int entryId = findThirdNode(leaderId, producer.findCoordinatorId());
    assertThat(producer.addPartitions(TOPIC, 0)).containsExactly(Errors.NONE);
    WireClient client = cluster.connectInSite(entryId);
    blockLink(cluster, entryId, leaderId);

    var _ = client.send(producer.createProduce(0, "delayed"), 11);
    cluster.runFor(Duration.ofMillis(700));
    if (isAbandoned) {
      client.closeGracefully();
      assertThat(producer.endTransaction(false)).isEqualTo(Errors.NONE);
      assertThat(producer.addPartitions(TOPIC, 0)).containsExactly(Errors.NONE);
    }
    cluster.getSimulator().getNetwork().heal();
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(producer.endTransaction(true)).isEqualTo(Errors.NONE);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(producer.readCommittedValues(0)).hasSize(isAbandoned ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 700})
  void shouldNotFenceProducerByInitThatCutLinkHasDelayed(int cutMs) {
    KafkaCluster cluster = KafkaCluster.createWithSites(false);
    TransactionalProducer producer = TransactionalProducer.start(cluster, 0, false);
    int coordinatorId = producer.findCoordinatorId();
    int entryId = findThirdNode(coordinatorId, coordinatorId);
    WireClient abandoned = cluster.connectInSite(entryId);
    // This gives the node a block of producer ids.
    producer.setConnection(abandoned);
    assertThat(producer.initProducer(TIMEOUT_MS)).isEqualTo(Errors.NONE);
    blockLink(cluster, entryId, coordinatorId);

    var _ = abandoned.send(createFirstInit(producer), 4);
    cluster.runFor(Duration.ofMillis(cutMs));
    abandoned.closeGracefully();
    producer.setConnection(cluster.connect(coordinatorId));
    assertThat(producer.initProducer(TIMEOUT_MS)).isEqualTo(Errors.NONE);
    cluster.getSimulator().getNetwork().heal();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(producer.addPartitions(TOPIC, 0)).containsExactly(Errors.NONE);
  }

  /** It would begin a transaction that nobody ends, and whose timeout fences the producer. */
  @ParameterizedTest
  @ValueSource(ints = {100, 700, 2_500})
  void shouldNotBeginTransactionByAddThatCutLinkHasDelayed(int cutMs) {
    KafkaCluster cluster = KafkaCluster.createWithSites(false);
    TransactionalProducer producer = TransactionalProducer.start(cluster, 0, false);
    int coordinatorId = producer.findCoordinatorId();
    int entryId = findThirdNode(coordinatorId, coordinatorId);
    WireClient abandoned = cluster.connectInSite(entryId);
    blockLink(cluster, entryId, coordinatorId);

    var _ = abandoned.send(producer.createAddPartitions(TOPIC, 0), 3);
    cluster.runFor(Duration.ofMillis(cutMs));
    abandoned.closeGracefully();
    producer.setConnection(cluster.connect(findThirdNode(coordinatorId, entryId)));
    assertThat(producer.addPartitions(TOPIC, 0)).containsExactly(Errors.NONE);
    assertThat(producer.endTransaction(true)).isEqualTo(Errors.NONE);
    cluster.getSimulator().getNetwork().heal();
    cluster.runFor(Duration.ofMillis(TIMEOUT_MS).plusSeconds(5));

    assertThat(producer.addPartitions(TOPIC, 0)).containsExactly(Errors.NONE);
  }

  /** librdkafka 2.14 looks for a dead group coordinator's successor only after such an event. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldCloseConnectionOnlyIfNoOffsetsFollowAddedGroup(boolean sendsOffsets) {
    KafkaCluster cluster = new KafkaCluster();
    TransactionalProducer producer = TransactionalProducer.start(cluster, 0, false);
    int coordinatorId = GroupClient.findCoordinator(cluster, 0);
    WireClient client = cluster.connect((coordinatorId + 1) % KafkaCluster.NODE_COUNT);
    producer.setConnection(client);

    assertThat(producer.addGroup()).isEqualTo(Errors.NONE);
    if (sendsOffsets) {
      assertThat(
              producer.commitOffsets(
                  cluster.connect(coordinatorId), producer.createOffsetCommit(1)))
          .isEqualTo(Errors.NONE);
    }
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(client.isClosed()).isEqualTo(!sendsOffsets);
  }

  @Test
  void shouldKeepConnectionThatHasEndedTransactionWithoutOffsets() {
    KafkaCluster cluster = new KafkaCluster();
    TransactionalProducer producer = TransactionalProducer.start(cluster, 0, false);
    WireClient client = cluster.connect(0);
    producer.setConnection(client);

    assertThat(producer.addGroup()).isEqualTo(Errors.NONE);
    assertThat(producer.endTransaction(false)).isEqualTo(Errors.NONE);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(client.isClosed()).isFalse();
  }

  @Test
  void shouldRepeatLateRequestWhileItsClientWaits() {
    KafkaCluster cluster = KafkaCluster.createWithSites(false);
    TransactionalProducer producer = TransactionalProducer.start(cluster, 0, false);
    int coordinatorId = producer.findCoordinatorId();
    int entryId = findThirdNode(coordinatorId, coordinatorId);
    producer.setConnection(cluster.connectInSite(entryId));
    blockLink(cluster, entryId, coordinatorId);
    cluster
        .getSimulator()
        .schedule(Duration.ofMillis(700), cluster.getSimulator().getNetwork()::heal);

    assertThat(producer.addPartitions(TOPIC, 0)).containsExactly(Errors.NONE);
  }

  @Test
  void shouldNotFenceProducerByInitThatArrivesBeforeItsClose() {
    KafkaCluster cluster = new KafkaCluster();
    TransactionalProducer producer = TransactionalProducer.start(cluster, 0, false);
    // The network draws the delay of each close.
    for (int round = 0; round < 10; round++) {
      WireClient abandoned = cluster.connect(0);
      cluster.runFor(Duration.ofSeconds(2));
      assertThat(producer.initProducer(TIMEOUT_MS)).isEqualTo(Errors.NONE);

      var _ = abandoned.send(createFirstInit(producer), 4);
      abandoned.closeGracefully();
      cluster.runFor(Duration.ofSeconds(1));

      assertThat(producer.addPartitions(TOPIC, 0)).containsExactly(Errors.NONE);
    }
  }

  private static InitProducerIdRequestData createFirstInit(TransactionalProducer producer) {
    return producer.createInit(TIMEOUT_MS).setProducerId(-1).setProducerEpoch((short) -1);
  }

  private static int findThirdNode(int firstId, int secondId) {
    return IntStream.range(0, KafkaCluster.NODE_COUNT)
        .filter(nodeId -> nodeId != firstId && nodeId != secondId)
        .findFirst()
        .orElseThrow();
  }

  private static void blockLink(KafkaCluster cluster, int sourceId, int targetId) {
    cluster
        .getSimulator()
        .getNetwork()
        .blockLink(
            cluster.getProcess(sourceId).getHost().getName(),
            cluster.getProcess(targetId).getHost().getName());
  }

  @Test
  void shouldNotStageForwardedOffsetsThatOutlastPauseOfGroupCoordinator() {
    KafkaCluster cluster = KafkaCluster.createWithSites(false);
    int pausedId = GroupClient.findCoordinator(cluster, 0);
    WireClient client = cluster.connectInSite((pausedId + 1) % KafkaCluster.NODE_COUNT);
    TransactionalProducer.start(cluster, 0, false);
    TransactionalProducer producer =
        IntStream.range(0, 100)
            .mapToObj(number -> new TransactionalProducer(cluster, "job" + number, false, client))
            .filter(candidate -> candidate.findCoordinatorId() != pausedId)
            .findFirst()
            .orElseThrow();
    assertThat(producer.initProducer(TIMEOUT_MS)).isEqualTo(Errors.NONE);
    assertThat(producer.addGroup()).isEqualTo(Errors.NONE);
    cluster.getProcess(pausedId).pause();
    assertThat(producer.commitOffsets(client, producer.createOffsetCommit(100)))
        .isEqualTo(Errors.NONE);
    assertThat(producer.endTransaction(false)).isEqualTo(Errors.NONE);
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(producer.addGroup()).isEqualTo(Errors.NONE);

    cluster.getProcess(pausedId).resume();
    cluster.runFor(Duration.ofSeconds(3));
    // The node has closed the connection, because no offsets have followed the group.
    producer.setConnection(cluster.connectInSite((pausedId + 1) % KafkaCluster.NODE_COUNT));
    assertThat(producer.endTransaction(true)).isEqualTo(Errors.NONE);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(producer.fetchOffset(true).committedOffset()).isEqualTo(-1);
  }

  @Test
  void shouldNotAcknowledgeCommitThatIsOnOneDisk() {
    KafkaCluster cluster = KafkaCluster.createWithSeparateController();
    TransactionalProducer producer = TransactionalProducer.start(cluster, 0, true);
    int coordinatorId = producer.findCoordinatorId();
    producer.setConnection(cluster.connect(coordinatorId));
    producer.sendValue(0, "value");

    IntStream.range(0, KafkaCluster.NODE_COUNT)
        .filter(id -> id != coordinatorId)
        .forEach(cluster::crashNode);

    assertThat(producer.endTransaction(true)).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
  }

  @Test
  void shouldDiscardOffsetsThatWereStagedForLostEntry() {
    KafkaCluster cluster = new KafkaCluster();
    TransactionalProducer producer = TransactionalProducer.start(cluster, 0, true);
    int coordinatorId = producer.findCoordinatorId();
    int otherId = (coordinatorId + 1) % KafkaCluster.NODE_COUNT;
    producer.setConnection(cluster.connect(otherId));
    ClusterMetadata metadata = cluster.getNodes().getMetadata();
    ShardId shardId = requireNonNull(TransactionCheck.findCoordinatorShard(metadata, ID));
    Command stage =
        new Command.StageOffsets(
            GroupClient.GROUP_ID,
            new Command.TransactionOrigin(
                ID, 1, shardId, requireNonNull(metadata.getShard(shardId)).leaderEpoch()),
            -1,
            Map.of(new ShardId(cluster.getStream().id(), 0), new CommittedOffset(5, -1, "")),
            null);
    cluster.getNodes().getMetadataCluster().executeCommand(coordinatorId, stage);
    assertError(producer.fetchOffset(true).errorCode(), Errors.UNSTABLE_OFFSET_COMMIT);

    cluster.crashNode(coordinatorId);
    cluster.runFor(RECOVERY_TIME);

    assertThat(cluster.getNodes().getMetadataCluster().executeCommand(otherId, stage).status())
        .isEqualTo(CommandResult.Status.COORDINATOR_FENCED);
    assertError(producer.fetchOffset(true).errorCode(), Errors.NONE);
    assertThat(producer.fetchOffset(true).committedOffset()).isEqualTo(-1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldServeWholeTransactionThroughEachSitePort(boolean followsKip890) {
    KafkaCluster cluster = KafkaCluster.createWithSites(false);
    for (int nodeId = 0; nodeId < KafkaCluster.NODE_COUNT; nodeId++) {
      WireClient client = cluster.connectInSite(nodeId);
      FindCoordinatorResponseData found =
          client.call(new FindCoordinatorRequestData().setKey(ID).setKeyType((byte) 1), 3);
      assertThat(found.nodeId()).isEqualTo(nodeId);
      TransactionalProducer producer =
          new TransactionalProducer(cluster, ID, followsKip890, client);
      assertThat(producer.initProducer(TIMEOUT_MS)).isEqualTo(Errors.NONE);
      if (!followsKip890) {
        assertThat(producer.addPartitions(TOPIC, 0)).containsExactly(Errors.NONE);
        assertThat(producer.addGroup()).isEqualTo(Errors.NONE);
      }

      assertThat(producer.produceValue(client, 0, "site" + nodeId)).isEqualTo(Errors.NONE);
      assertThat(producer.commitOffsets(client, producer.createOffsetCommit(nodeId)))
          .isEqualTo(Errors.NONE);
      assertThat(producer.endTransaction(true)).isEqualTo(Errors.NONE);

      cluster.runFor(Duration.ofSeconds(1));
      assertThat(producer.readCommittedValues(0)).hasSize(nodeId + 1).endsWith("site" + nodeId);
      assertThat(producer.fetchOffset(true).committedOffset()).isEqualTo(nodeId);
    }
  }
}
