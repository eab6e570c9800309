package io.onelog.stream;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.Command;
import io.onelog.metadata.capacity.HeapShare;
import io.onelog.stream.protocol.TransactionCheck;
import io.onelog.stream.protocol.TransactionMarker;
import io.onelog.stream.protocol.TransactionalWrite;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.server.shard.ProduceResult;
import io.onelog.stream.server.shard.ProducedBatch;
import io.onelog.stream.server.shard.ShardConfig;
import io.onelog.stream.server.shard.ShardTransactions;
import io.onelog.transport.Messenger;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A shard with little memory for producers, whose coordinators confirm every transaction. */
@Tag("slow")
class TransactionalProducerMemoryTest {
  private static final long OPEN_PRODUCER_ID = 1;

  private StreamCluster cluster = new StreamCluster(1);
  private int leaderId;
  private int checkCount;
  private boolean isCoordinatorSilent;

  @Test
  void shouldKeepExpiredProducerWhileItsTransactionIsOpen() {
    cluster =
        new StreamCluster(
            1,
            StreamCluster.PUBLISH_CONFIG,
            new ShardConfig(
                300, 1 << 20, Duration.ofHours(1), Duration.ofSeconds(30), 100_000, 1000, 16));
    startCoordinators();
    assertThat(openTransaction(OPEN_PRODUCER_ID)).isEqualTo(ProduceError.NONE);
    long refusedId = fillProducerMemory();
    cluster.simulator.runFor(Duration.ofMinutes(1));

    openTransaction(refusedId);

    assertThat(listProducerIds()).contains(OPEN_PRODUCER_ID);
  }

  @Test
  void shouldForgetProducersOfEndedTransactionsLongBeforeOtherProducers() {
    startCoordinators();
    long refusedId = fillProducerMemory();
    cluster.simulator.runFor(Duration.ofMinutes(61));

    assertThat(openTransaction(refusedId)).isEqualTo(ProduceError.NONE);
    assertThat(listProducerIds()).doesNotContain(OPEN_PRODUCER_ID + 1);
  }

  @Test
  void shouldAdmitNewProducerAfterManyAborts() {
    startCoordinators();
    Messenger messenger = cluster.storage.getNode(leaderId).messenger();
    for (int epoch = 0; epoch < 200; epoch++) {
      assertThat(openTransaction(OPEN_PRODUCER_ID, epoch, "id")).isEqualTo(ProduceError.NONE);
      messenger.send(
          messenger.getLocalEndpoint(),
          new TransactionMarker(cluster.shard, OPEN_PRODUCER_ID, epoch + 1, epoch + 1, 0, false));
      cluster.simulator.runFor(Duration.ofMillis(10));
    }

    assertThat(openTransaction(OPEN_PRODUCER_ID + 1)).isEqualTo(ProduceError.NONE);
  }

  @Test
  void shouldRefuseTransactionOfKnownProducerIfItsIdDoesNotFit() {
    startCoordinators();
    Messenger messenger = cluster.storage.getNode(leaderId).messenger();
    assertThat(openTransaction(OPEN_PRODUCER_ID, 0, "x".repeat(1_000)))
        .isEqualTo(ProduceError.NONE);
    messenger.send(
        messenger.getLocalEndpoint(),
        new TransactionMarker(cluster.shard, OPEN_PRODUCER_ID, 1, 1, 0, true));
    cluster.simulator.runFor(Duration.ofMillis(10));

    assertThat(openTransaction(OPEN_PRODUCER_ID, 1, "x".repeat(32_000)))
        .isEqualTo(ProduceError.NOT_ENOUGH_REPLICAS);
    assertThat(openTransaction(OPEN_PRODUCER_ID + 1)).isEqualTo(ProduceError.NONE);
  }

  @Test
  void shouldSendChecksWithLongIdsInTurn() {
    startCoordinators();
    isCoordinatorSilent = true;

    for (long producerId = 0; producerId < 50; producerId++) {
      cluster
          .getService(leaderId)
          .appendValidated(createBatch(producerId, 0, "x".repeat(32_000)), _ -> {});
    }
    cluster.simulator.runFor(Duration.ofMillis(100));
    assertThat(checkCount).isBetween(1, 5);

    isCoordinatorSilent = false;
    assertThat(openTransaction(50)).isEqualTo(ProduceError.NONE);
  }

  @Test
  void shouldLeaveMemoryBesideBatchesOfSilentCoordinator() {
    startCoordinators();
    isCoordinatorSilent = true;
    for (int count = 0; count < 200; count++) {
      cluster
          .getService(leaderId)
          .appendValidated(createBatch(OPEN_PRODUCER_ID, 0, "silent", 100_000), _ -> {});
      cluster.simulator.runFor(Duration.ofMillis(1));
    }
    isCoordinatorSilent = false;

    assertThat(openTransaction(OPEN_PRODUCER_ID + 1)).isEqualTo(ProduceError.NONE);
  }

  @Test
  void shouldRefuseBatchThatAwaitedCoordinatorAcrossMarker() {
    startCoordinators();
    isCoordinatorSilent = true;
    ProducedBatch late =
        createBatch(OPEN_PRODUCER_ID, 1, "id").withTransaction(new TransactionalWrite("id", false));
    Messenger messenger = cluster.storage.getNode(leaderId).messenger();

    ProduceResult result =
        cluster.waitForResult(
            done -> {
              cluster.getService(leaderId).appendValidated(late, done::accept);
              messenger.send(
                  messenger.getLocalEndpoint(),
                  new TransactionMarker(cluster.shard, OPEN_PRODUCER_ID, 1, 1, 0, false));
              cluster.simulator.runFor(Duration.ofMillis(100));
              isCoordinatorSilent = false;
            });

    assertThat(result.error()).isEqualTo(ProduceError.NOT_ENOUGH_REPLICAS);
  }

  private void startCoordinators() {
    cluster.metadata.executeCommand(0, new Command.CreateTransactionStream());
    cluster.shrinkFollower(HeapShare.PRODUCERS.computeRequiredHeapBytes(8_000));
    for (int nodeId = 0; nodeId < StreamCluster.STORAGE_NODE_COUNT; nodeId++) {
      Messenger messenger = cluster.storage.getNode(nodeId).messenger();
      messenger.register(
          TransactionCheck.class,
          (sender, check) -> {
            checkCount++;
            if (isCoordinatorSilent) {
              return;
            }
            messenger.send(
                sender,
                new TransactionCheck.Reply(
                    check.checkId(),
                    check.shard(),
                    TransactionCheck.Status.INCLUDED,
                    check.producerEpoch() + 1));
          });
    }

    leaderId = cluster.waitForLeader();
  }

  /** Commits one transaction of each new producer until one is refused, and returns its id. */
  private long fillProducerMemory() {
    Messenger messenger = cluster.storage.getNode(leaderId).messenger();
    long producerId = OPEN_PRODUCER_ID + 1;
    for (; openTransaction(producerId) == ProduceError.NONE; producerId++) {
      messenger.send(
          messenger.getLocalEndpoint(),
          new TransactionMarker(cluster.shard, producerId, 1, 1, 0, true));
      assertThat(producerId).isLessThan(200);
    }
    assertThat(producerId).isGreaterThan(5);
    return producerId;
  }

  private ProduceError openTransaction(long producerId) {
    return openTransaction(producerId, 0, "id-" + producerId);
  }

  private ProduceError openTransaction(long producerId, int epoch, String transactionalId) {
    ProducedBatch batch = createBatch(producerId, epoch, transactionalId);
    return cluster
        .<ProduceResult>waitForResult(
            done -> cluster.getService(leaderId).appendValidated(batch, done::accept))
        .error();
  }

  private ProducedBatch createBatch(long producerId, int epoch, String transactionalId) {
    return createBatch(producerId, epoch, transactionalId, 1);
  }

  private ProducedBatch createBatch(
      long producerId, int epoch, String transactionalId, int valueBytes) {
    ByteBuffer bytes =
        MemoryRecords.withTransactionalRecords(
                Compression.NONE,
                producerId,
                (short) epoch,
                0,
                new SimpleRecord(1, new byte[valueBytes]))
            .buffer();
    return cluster
        .getService(leaderId)
        .createValidator(KafkaBatches.DECOMPRESSOR, (_, records) -> records, Integer.MAX_VALUE)
        .validateBatch(cluster.metadata.getLatestMetadata(), cluster.shard, bytes)
        .withTransaction(new TransactionalWrite(transactionalId, true));
  }

  private List<Long> listProducerIds() {
    return requireNonNull(ShardTransactions.fromReplica(cluster.getReplica(leaderId)))
        .listProducers()
        .stream()
        .map(ShardTransactions.ProducerDescription::producerId)
        .toList();
  }
}
