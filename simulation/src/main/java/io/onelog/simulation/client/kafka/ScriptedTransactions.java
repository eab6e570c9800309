package io.onelog.simulation.client.kafka;

import static java.util.Objects.requireNonNull;

import io.onelog.simulation.client.kafka.TransactionRequests.Identity;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.history.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * A KIP-890 producer and a {@code read_committed} consumer of one partition, which a scenario
 * drives.
 */
public final class ScriptedTransactions {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration RETRY_BACKOFF = Duration.ofMillis(20);
  private static final int TRANSACTION_TIMEOUT_MS = 900_000;

  private final SimulatedCluster cluster;
  private final ScriptedKafkaClient kafka;
  private final TopicPartition partition;
  private final String transactionalId;
  private @Nullable Identity identity;
  private int nextSequence;

  public ScriptedTransactions(
      SimulatedCluster cluster,
      ScriptedKafkaClient kafka,
      TopicPartition partition,
      String transactionalId) {
    this.cluster = cluster;
    this.kafka = kafka;
    this.partition = partition;
    this.transactionalId = transactionalId;
  }

  /** Adds a record to the open transaction or starts one, and returns its offset. */
  public long appendRecord(String key, String value) {
    if (identity == null) {
      restartProducer();
    }
    ProduceRequestData request =
        TransactionRequests.createProduce(
            requireNonNull(identity), partition, nextSequence++, kafka.createRecord(key, value));
    return repeatCall(
            () ->
                this.<ProduceResponseData>callNode(this::findLeaderId, request, 12)
                    .responses()
                    .iterator()
                    .next()
                    .partitionResponses()
                    .getFirst(),
            ProduceResponseData.PartitionProduceResponse::errorCode)
        .baseOffset();
  }

  /** Adds an offset of the scripted client's group to the open transaction. */
  public void stageOffset(TopicPartition input, long offset) {
    Identity producer = requireNonNull(identity);
    var committed =
        new TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition()
            .setPartitionIndex(input.partition())
            .setCommittedOffset(offset);
    TxnOffsetCommitRequestData request =
        new TxnOffsetCommitRequestData()
            .setTransactionalId(transactionalId)
            .setGroupId(ScriptedKafkaClient.GROUP_ID)
            .setProducerId(producer.producerId())
            .setProducerEpoch(producer.epoch())
            .setTopics(
                List.of(
                    new TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic()
                        .setName(input.topic())
                        .setPartitions(List.of(committed))));
    repeatCall(
        () -> kafka.<TxnOffsetCommitResponseData>callCoordinator(request, 5),
        response -> response.topics().getFirst().partitions().getFirst().errorCode());
  }

  public long getProducerId() {
    return requireNonNull(identity).producerId();
  }

  /** Starts a new incarnation, which aborts the open transaction of the previous one. */
  public void restartProducer() {
    InitProducerIdResponseData response =
        callCoordinator(
            new InitProducerIdRequestData()
                .setTransactionalId(transactionalId)
                .setTransactionTimeoutMs(TRANSACTION_TIMEOUT_MS),
            4,
            InitProducerIdResponseData::errorCode);
    identity = new Identity(transactionalId, response.producerId(), response.producerEpoch());
    nextSequence = 0;
  }

  public void endTransaction(boolean isCommit) {
    EndTxnResponseData response =
        callCoordinator(
            TransactionRequests.createEnd(requireNonNull(identity), isCommit),
            5,
            EndTxnResponseData::errorCode);
    identity = new Identity(transactionalId, response.producerId(), response.producerEpoch());
    nextSequence = 0;
  }

  /** Returns the committed values from {@code offset} on, once no transaction is open. */
  public List<String> readCommittedValues(long offset) {
    List<String> values = new ArrayList<>();
    long deadlineNanos = cluster.getSimulator().getNowNanos() + TIMEOUT.toNanos();
    long nextOffset = offset;
    while (cluster.getSimulator().getNowNanos() < deadlineNanos) {
      FetchResponseData.PartitionData result = fetchCommitted(nextOffset);
      CommittedPage page = CommittedPage.filterRecords(result, nextOffset);
      values.addAll(page.valuesByOffset().values());
      nextOffset = page.nextOffset();
      if (nextOffset == result.highWatermark()) {
        return values;
      }
    }
    throw new Violation("transactions", "hanging transaction at offset=" + nextOffset);
  }

  private FetchResponseData.PartitionData fetchCommitted(long offset) {
    FetchRequestData request = TransactionRequests.createFetch(partition, offset, 1 << 20);
    return repeatCall(
        () ->
            this.<FetchResponseData>callNode(this::findLeaderId, request, 12)
                .responses()
                .getFirst()
                .partitions()
                .getFirst(),
        FetchResponseData.PartitionData::errorCode);
  }

  private int findLeaderId() {
    IntSupplier leaderId = () -> cluster.getMetadata().getLeaderId(cluster.getShardId(partition));
    cluster.getSimulator().runUntil(() -> leaderId.getAsInt() >= 0, TIMEOUT);
    return leaderId.getAsInt();
  }

  private <T extends ApiMessage> T callCoordinator(
      ApiMessage request, int version, Function<T, Short> errorGetter) {
    FindCoordinatorRequestData lookup =
        new FindCoordinatorRequestData().setKey(transactionalId).setKeyType((byte) 1);
    IntSupplier coordinatorFinder =
        () ->
            repeatCall(
                    () -> this.<FindCoordinatorResponseData>callNode(this::findLeaderId, lookup, 3),
                    FindCoordinatorResponseData::errorCode)
                .nodeId();
    return repeatCall(() -> this.<T>callNode(coordinatorFinder, request, version), errorGetter);
  }

  /** Repeats {@code request} after a lost connection. */
  @SuppressWarnings("TypeParameterUnusedInFormals") // The caller names the response type.
  private <T extends ApiMessage> T callNode(
      IntSupplier nodeFinder, ApiMessage request, int version) {
    long deadlineNanos = cluster.getSimulator().getNowNanos() + TIMEOUT.toNanos();
    Optional<T> response = kafka.tryCall(nodeFinder.getAsInt(), request, version);
    while (response.isEmpty() && cluster.getSimulator().getNowNanos() < deadlineNanos) {
      cluster.getSimulator().runFor(RETRY_BACKOFF);
      response = kafka.tryCall(nodeFinder.getAsInt(), request, version);
    }
    return response.orElseThrow();
  }

  private <T> T repeatCall(Supplier<T> call, Function<T, Short> errorGetter) {
    long deadlineNanos = cluster.getSimulator().getNowNanos() + TIMEOUT.toNanos();
    while (true) {
      T result = call.get();
      short errorCode = errorGetter.apply(result);
      if (!(Errors.forCode(errorCode).exception() instanceof RetriableException)
          || cluster.getSimulator().getNowNanos() > deadlineNanos) {
        ScriptedKafkaClient.assertSuccess(errorCode);
        return result;
      }
      cluster.getSimulator().runFor(RETRY_BACKOFF);
    }
  }
}
