package io.onelog.simulation.client.kafka;

import static java.util.Objects.requireNonNull;

import io.onelog.metadata.ShardInfo;
import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.client.kafka.TransactionRequests.Identity;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.history.TransactionEvent;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Commits and aborts transactions, in the older protocol or that of KIP-890. It also abandons them,
 * and sends batches that race with their abort.
 */
public final class TransactionalProducer implements Client {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration TRANSACTION_TIMEOUT = Duration.ofSeconds(6);
  private static final int KEY_COUNT = 6;

  /** A timeout of its transaction can cause these, and the producer then starts anew. */
  private static final Set<Errors> FENCING_ERRORS =
      Set.of(
          Errors.PRODUCER_FENCED,
          Errors.INVALID_PRODUCER_EPOCH,
          Errors.INVALID_TXN_STATE,
          Errors.TRANSACTION_ABORTABLE);

  /** A request that is repeated until it succeeds or the producer is fenced. */
  private record Call<T extends ApiMessage>(
      IntSupplier nodeFinder,
      ApiMessage request,
      int version,
      Class<T> responseType,
      Function<T, Short> errorGetter,
      Consumer<T> onSuccess) {}

  private final ClientContext context;
  private final String topic;
  private final IntFunction<String> keySelector;
  private final Consumer<TransactionEvent> listener;
  private final Brokers brokers;
  private final BooleanSupplier mayStart;
  private final boolean bumpsEpoch;
  private final int[] nextSequences = new int[TransactionEvent.PARTITION_COUNT];
  private final Set<TopicPartition> addedPartitions = new HashSet<>();
  private @Nullable Identity identity;
  private int coordinatorId = ShardInfo.NO_NODE;
  private boolean isTopicCreated;
  private boolean isFindingCoordinator;
  private boolean isBusy;
  private boolean isTopicDeleted;

  /** Whether a batch of the current epoch may have been sent to a topic that is deleted. */
  private boolean mayHaveLostBatches;

  private long callStartNanos = Long.MAX_VALUE;
  private int remainingTransactionCount;
  private int transactionCount;
  private int recordCount;

  /** It writes nothing until {@code mayStart} is true. */
  public TransactionalProducer(ClientContext context, BooleanSupplier mayStart) {
    this(
        context,
        TransactionEvent.TOPIC,
        _ -> "k" + context.getRandom().nextInt(KEY_COUNT),
        mayStart,
        context::recordEvent);
  }

  /**
   * It creates no other {@code topic} than {@link TransactionEvent#TOPIC}. {@code keySelector}
   * gives a key for a partition index.
   */
  public TransactionalProducer(
      ClientContext context,
      String topic,
      IntFunction<String> keySelector,
      BooleanSupplier mayStart,
      Consumer<TransactionEvent> listener) {
    this.context = context;
    this.topic = topic;
    this.keySelector = keySelector;
    this.listener = listener;
    isTopicCreated = !topic.equals(TransactionEvent.TOPIC);
    this.mayStart = mayStart;
    brokers = new Brokers(context, REQUEST_TIMEOUT);
    bumpsEpoch = context.getRandom().nextBoolean();
  }

  @Override
  public ClientContext getContext() {
    return context;
  }

  @Override
  public void generateLoad() {
    if (!isTopicCreated) {
      createTopic();
    } else if (!isBusy && mayStart.getAsBoolean() && findCoordinator() != ShardInfo.NO_NODE) {
      isBusy = true;
      remainingTransactionCount = context.getRandom().nextInt(1, 6);
      startTransaction();
    }
  }

  @Override
  public void injectFault() {
    brokers.closeConnections();
  }

  @Override
  public @Nullable String findPendingWork(long sinceNanos) {
    return callStartNanos < sinceNanos ? "awaits a response in " + getTransactionName() : null;
  }

  /** Its topic is being deleted, and may return without batches that were acknowledged. */
  public void expectLostBatches() {
    isTopicDeleted = true;
    mayHaveLostBatches = true;
  }

  /** Its topic exists again, so no batch of a later epoch may be lost. */
  public void onTopicReturned() {
    isTopicDeleted = false;
  }

  private String getTransactionName() {
    return context.name() + "-" + transactionCount;
  }

  private void createTopic() {
    brokers.sendRequest(
        brokers.drawBroker(),
        TransactionRequests.createTopicCreation(Draws.drawChance(context.getRandom(), 30)),
        7,
        CreateTopicsResponseData.class,
        response -> {
          Errors error = Errors.forCode(response.topics().iterator().next().errorCode());
          isTopicCreated |= error == Errors.NONE || error == Errors.TOPIC_ALREADY_EXISTS;
          findCoordinator();
        },
        () -> {});
  }

  /** Any error is retried, because a cluster refuses transactions until it is upgraded. */
  private int findCoordinator() {
    if (coordinatorId == ShardInfo.NO_NODE && !isFindingCoordinator) {
      isFindingCoordinator = true;
      brokers.sendRequest(
          brokers.drawBroker(),
          new FindCoordinatorRequestData().setKey(context.name()).setKeyType((byte) 1),
          3,
          FindCoordinatorResponseData.class,
          response -> {
            isFindingCoordinator = false;
            coordinatorId = response.errorCode() == 0 ? response.nodeId() : ShardInfo.NO_NODE;
          },
          () -> isFindingCoordinator = false);
    }
    return coordinatorId;
  }

  private void startTransaction() {
    if (remainingTransactionCount-- <= 0 || !mayStart.getAsBoolean()) {
      isBusy = false;
      return;
    }
    transactionCount++;
    addedPartitions.clear();
    int batchCount = context.getRandom().nextInt(1, 5);
    if (identity != null) {
      writeBatches(batchCount);
      return;
    }
    startCall(
        new Call<>(
            this::findCoordinator,
            new InitProducerIdRequestData()
                .setTransactionalId(context.name())
                .setTransactionTimeoutMs((int) TRANSACTION_TIMEOUT.toMillis()),
            4,
            InitProducerIdResponseData.class,
            InitProducerIdResponseData::errorCode,
            response -> {
              setIdentity(response.producerId(), response.producerEpoch());
              writeBatches(batchCount);
            }));
  }

  private void setIdentity(long producerId, short epoch) {
    identity = new Identity(context.name(), producerId, epoch);
    Arrays.fill(nextSequences, 0);
    mayHaveLostBatches = isTopicDeleted;
  }

  private void writeBatches(int batchCount) {
    if (batchCount == 0) {
      context.scheduleWithin(
          Duration.ofMillis(Draws.drawValue(context.getRandom(), 1, 1, 1, 50, 1_000)),
          this::endTransaction);
      return;
    }
    TopicPartition partition = drawPartition();
    addPartition(
        partition, () -> startCall(createProduce(partition, () -> writeBatches(batchCount - 1))));
  }

  private TopicPartition drawPartition() {
    return new TopicPartition(topic, context.getRandom().nextInt(TransactionEvent.PARTITION_COUNT));
  }

  private void addPartition(TopicPartition partition, Runnable onAdded) {
    if (bumpsEpoch || !addedPartitions.add(partition)) {
      onAdded.run();
      return;
    }
    startCall(
        new Call<>(
            this::findCoordinator,
            TransactionRequests.createAddition(requireNonNull(identity), partition),
            3,
            AddPartitionsToTxnResponseData.class,
            response ->
                response
                    .resultsByTopicV3AndBelow()
                    .iterator()
                    .next()
                    .resultsByPartition()
                    .iterator()
                    .next()
                    .partitionErrorCode(),
            _ -> onAdded.run()));
  }

  private Call<ProduceResponseData> createProduce(TopicPartition partition, Runnable onStored) {
    SimpleRecord[] records = new SimpleRecord[context.getRandom().nextInt(1, 4)];
    Arrays.setAll(
        records,
        _ ->
            new SimpleRecord(
                0,
                Utils.utf8(keySelector.apply(partition.partition())),
                Utils.utf8(getTransactionName() + "/" + recordCount++)));
    int sequence = nextSequences[partition.partition()];
    nextSequences[partition.partition()] += records.length;
    return new Call<>(
        () -> {
          Brokers.Leader leader = brokers.findLeader(partition);
          return leader == null ? ShardInfo.NO_NODE : leader.nodeId();
        },
        TransactionRequests.createProduce(requireNonNull(identity), partition, sequence, records),
        bumpsEpoch ? 12 : 11,
        ProduceResponseData.class,
        response -> getResult(response).errorCode(),
        response -> {
          long offset = getResult(response).baseOffset();
          for (SimpleRecord record : records) {
            listener.accept(
                new TransactionEvent.RecordStored(
                    partition.partition(),
                    offset++,
                    Utils.utf8(record.key()),
                    Utils.utf8(record.value())));
          }
          onStored.run();
        });
  }

  private static ProduceResponseData.PartitionProduceResponse getResult(
      ProduceResponseData response) {
    return response.responses().iterator().next().partitionResponses().getFirst();
  }

  private void endTransaction() {
    int choice = context.getRandom().nextInt(100);
    if (choice < 55) {
      recordStage(TransactionEvent.Stage.COMMIT_SENT);
      sendEnd(
          true,
          () -> {
            recordStage(TransactionEvent.Stage.COMMIT_ACKNOWLEDGED);
            context.coverage().increment("transaction.commits");
            startTransaction();
          });
    } else if (choice < 75) {
      context.coverage().increment("transaction.aborts");
      sendEnd(false, this::startTransaction);
    } else if (choice < 92) {
      context.coverage().increment("transaction.late_batches");
      TopicPartition partition = drawPartition();
      addPartition(partition, () -> abortDuringBatch(createProduce(partition, () -> {})));
    } else {
      // The next incarnation or the timeout aborts it.
      context.coverage().increment("transaction.abandoned");
      stopIncarnation();
    }
  }

  /** The batch may or may not use its sequences, so the incarnation ends. */
  private void abortDuringBatch(Call<ProduceResponseData> produce) {
    context.scheduleWithin(
        Duration.ofMillis(Draws.drawValue(context.getRandom(), 1, 5, 20, 200)),
        () -> {
          int nodeId = produce.nodeFinder().getAsInt();
          if (nodeId != ShardInfo.NO_NODE) {
            brokers.sendRequest(
                nodeId,
                produce.request(),
                produce.version(),
                ProduceResponseData.class,
                response -> {
                  if (getResult(response).errorCode() == 0) {
                    produce.onSuccess().accept(response);
                  }
                },
                () -> {});
          }
        });
    sendEnd(false, this::stopIncarnation);
  }

  private void sendEnd(boolean isCommit, Runnable onEnded) {
    startCall(
        new Call<>(
            this::findCoordinator,
            TransactionRequests.createEnd(requireNonNull(identity), isCommit),
            bumpsEpoch ? 5 : 4,
            EndTxnResponseData.class,
            EndTxnResponseData::errorCode,
            response -> {
              if (bumpsEpoch) {
                setIdentity(response.producerId(), response.producerEpoch());
              }
              onEnded.run();
            }));
  }

  private void stopIncarnation() {
    identity = null;
    isBusy = false;
  }

  private void recordStage(TransactionEvent.Stage stage) {
    listener.accept(new TransactionEvent.StageReached(getTransactionName(), stage));
  }

  private void startCall(Call<?> call) {
    callStartNanos = context.getNowNanos();
    sendCall(call);
  }

  private <T extends ApiMessage> void sendCall(Call<T> call) {
    int nodeId = call.nodeFinder().getAsInt();
    if (nodeId == ShardInfo.NO_NODE) {
      brokers.scheduleRetry(() -> sendCall(call));
    } else {
      brokers.sendRequest(
          nodeId,
          call.request(),
          call.version(),
          call.responseType(),
          response -> handleResponse(call, response),
          () -> retryCall(call));
    }
  }

  private <T extends ApiMessage> void handleResponse(Call<T> call, T response) {
    Errors error = Errors.forCode(call.errorGetter().apply(response));
    if (error == Errors.NONE) {
      callStartNanos = Long.MAX_VALUE;
      call.onSuccess().accept(response);
    } else if (identity != null
        && (FENCING_ERRORS.contains(error)
            || (mayHaveLostBatches && error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER))) {
      callStartNanos = Long.MAX_VALUE;
      context.coverage().increment("transaction.fenced");
      stopIncarnation();
    } else {
      brokers.requireRetriable(error, call.request());
      retryCall(call);
    }
  }

  private void retryCall(Call<?> call) {
    coordinatorId = ShardInfo.NO_NODE;
    findCoordinator();
    brokers.refreshMetadata();
    brokers.scheduleRetry(() -> sendCall(call));
  }
}
