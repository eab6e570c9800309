package io.onelog.simulation.client.kafka;

import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.ClientContext;
import io.onelog.stream.record.RecordBatch;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the life of a topic and of a group that reads it: create, commit one partition, produce,
 * stop, rewind, delete. The topic's retention keeps nothing, and the idempotent producer keeps its
 * sequences from one round to the next.
 */
public final class GroupLifecycleClient implements Client {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration MAX_STOP_DURATION = Duration.ofSeconds(8);
  private static final int BATCH_COUNT = 3;
  private static final long REWOUND_OFFSET = 1;

  /** A position in the previous round's topic, beyond the end of any new one. */
  private static final long STALE_OFFSET = 1_000_000;

  private final ClientContext context;
  private final Brokers brokers;
  private final Deque<Runnable> steps = new ArrayDeque<>();
  private final Map<TopicPartition, Integer> nextSequences = new HashMap<>();
  private GroupRequests group = new GroupRequests("");
  private Uuid topicId = Uuid.ZERO_UUID;
  private int roundCount;
  private int retiredEpoch;
  private int maxEpoch;
  private long producerId = RecordBatch.NO_PRODUCER_ID;
  private long progressNanos;
  private boolean isStopped;

  /**
   * An unanswered request may take effect at any later time, which voids the checks of its kind.
   */
  private boolean hasUnansweredCommit;

  private boolean hasUnansweredProduce;
  private boolean hasRefusedRewind;

  public GroupLifecycleClient(ClientContext context) {
    this.context = context;
    this.brokers = new Brokers(context, REQUEST_TIMEOUT);
  }

  @Override
  public ClientContext getContext() {
    return context;
  }

  @Override
  public void generateLoad() {
    if (!steps.isEmpty()) {
      return;
    }
    group = new GroupRequests("ledger-" + roundCount++);
    hasUnansweredCommit = false;
    hasRefusedRewind = false;
    if (producerId == RecordBatch.NO_PRODUCER_ID || hasUnansweredProduce) {
      steps.add(this::initProducer);
    }
    steps.add(this::createTopic);
    steps.add(this::findNewTopic);
    steps.add(() -> commitOffset(LedgerRequests.PARTITIONS.getFirst(), 0));
    for (int count = 0; count < BATCH_COUNT; count++) {
      addStepPerPartition(this::produceBatch);
    }
    if (roundCount > 1) {
      steps.add(() -> commitOffset(LedgerRequests.PARTITIONS.getFirst(), STALE_OFFSET));
    }
    steps.add(this::stopGroup);
    addStepPerPartition(this::checkLogStart);
    addStepPerPartition(partition -> commitOffset(partition, BATCH_COUNT));
    addStepPerPartition(partition -> commitOffset(partition, REWOUND_OFFSET));
    addStepPerPartition(this::checkRewind);
    steps.add(this::deleteTopic);
    progressNanos = context.getNowNanos();
    steps.element().run();
  }

  @Override
  public void injectFault() {
    brokers.closeConnections();
  }

  @Override
  public @Nullable String findPendingWork(long sinceNanos) {
    // The stop is unfinished work, but no request whose latency could be too high.
    long waitStartNanos = isStopped ? context.getNowNanos() - 1 : progressNanos;
    return !steps.isEmpty() && waitStartNanos < sinceNanos
        ? "has stepCount=" + steps.size() + " left"
        : null;
  }

  private void initProducer() {
    sendRequest(
        brokers.drawBroker(),
        new InitProducerIdRequestData().setTransactionalId(null),
        4,
        InitProducerIdResponseData.class,
        response -> {
          producerId = response.producerId();
          nextSequences.clear();
          hasUnansweredProduce = false;
          finishStep(response.errorCode(), Errors.NONE);
        });
  }

  private void createTopic() {
    sendRequest(
        brokers.drawBroker(),
        LedgerRequests.createTopicCreation(),
        7,
        CreateTopicsResponseData.class,
        response ->
            finishStep(
                response.topics().iterator().next().errorCode(), Errors.TOPIC_ALREADY_EXISTS));
  }

  private void findNewTopic() {
    sendRequest(
        brokers.drawBroker(),
        new MetadataRequestData().setTopics(null),
        12,
        MetadataResponseData.class,
        response -> {
          var topic = response.topics().find(LedgerRequests.TOPIC);
          // The low bits of a topic id are the stream id, which increases.
          if (topic == null
              || topic.topicId().getLeastSignificantBits() <= topicId.getLeastSignificantBits()) {
            retryStep();
            return;
          }
          topicId = topic.topicId();
          retiredEpoch = maxEpoch;
          for (var partition : topic.partitions()) {
            require(
                partition.leaderEpoch() > retiredEpoch,
                "a new topic reuses leaderEpoch=" + partition.leaderEpoch());
          }
          brokers.applyMetadata(response);
          completeStep();
        });
  }

  private void produceBatch(TopicPartition partition) {
    runWithLeader(
        partition,
        leader ->
            brokers.sendRequest(
                leader.nodeId(),
                LedgerRequests.createProduce(
                    partition, producerId, nextSequences.getOrDefault(partition, 0)),
                11,
                ProduceResponseData.class,
                response -> {
                  short errorCode =
                      response
                          .responses()
                          .iterator()
                          .next()
                          .partitionResponses()
                          .getFirst()
                          .errorCode();
                  if (errorCode == Errors.NONE.code()) {
                    nextSequences.merge(partition, 1, Integer::sum);
                  }
                  finishStep(
                      errorCode,
                      hasUnansweredProduce ? Errors.OUT_OF_ORDER_SEQUENCE_NUMBER : Errors.NONE);
                },
                () -> {
                  hasUnansweredProduce = true;
                  retryStep();
                }));
  }

  private void stopGroup() {
    isStopped = true;
    context.scheduleWithin(
        MAX_STOP_DURATION,
        () -> {
          isStopped = false;
          completeStep();
        });
  }

  private void checkLogStart(TopicPartition partition) {
    runWithLeader(
        partition,
        leader ->
            new OffsetQueries(brokers)
                .listOffset(
                    partition,
                    leader,
                    OffsetQueries.EARLIEST,
                    offset -> {
                      require(
                          offset == 0,
                          "unread records of "
                              + partition
                              + " were deleted up to offset="
                              + offset);
                      context.coverage().increment("kafka.stopped_group_holds");
                      completeStep();
                    },
                    this::retryStep));
  }

  private void commitOffset(TopicPartition partition, long offset) {
    sendRequest(
        brokers.drawBroker(),
        new FindCoordinatorRequestData().setKey(group.groupId()),
        3,
        FindCoordinatorResponseData.class,
        coordinator -> {
          if (coordinator.errorCode() != Errors.NONE.code()) {
            retryStep();
            return;
          }
          brokers.sendRequest(
              coordinator.nodeId(),
              group.createCommit("", -1, Map.of(partition, offset)),
              9,
              OffsetCommitResponseData.class,
              response ->
                  finishCommit(
                      offset, response.topics().getFirst().partitions().getFirst().errorCode()),
              () -> {
                hasUnansweredCommit = true;
                context.coverage().increment("kafka.unanswered_rewinds");
                retryStep();
              });
        });
  }

  private void finishCommit(long offset, short errorCode) {
    require(
        offset != STALE_OFFSET || errorCode != Errors.NONE.code(),
        "a new topic accepted offset=" + offset + ", which is beyond its end");
    // After an unanswered Produce, later batches may have been refused, so the log may be short.
    boolean mayExceedEnd = offset == STALE_OFFSET || hasUnansweredProduce;
    if (errorCode == Errors.OFFSET_OUT_OF_RANGE.code()) {
      context.coverage().increment("kafka.refused_stale_offsets");
      hasRefusedRewind |= offset == REWOUND_OFFSET;
    }
    finishStep(errorCode, mayExceedEnd ? Errors.OFFSET_OUT_OF_RANGE : Errors.NONE);
  }

  private void checkRewind(TopicPartition partition) {
    sendRequest(
        brokers.drawBroker(),
        group.createOffsetFetch(List.of(partition)),
        7,
        OffsetFetchResponseData.class,
        response -> {
          if (response.errorCode() == Errors.NONE.code()
              && !hasUnansweredCommit
              && !hasRefusedRewind) {
            long offset = response.topics().getFirst().partitions().getFirst().committedOffset();
            require(
                offset == REWOUND_OFFSET, "a rewind of " + partition + " left offset=" + offset);
            context.coverage().increment("kafka.rewinds");
          }
          finishStep(response.errorCode(), Errors.NONE);
        });
  }

  private void deleteTopic() {
    var topic = new DeleteTopicsRequestData.DeleteTopicState().setName(null).setTopicId(topicId);
    sendRequest(
        brokers.drawBroker(),
        new DeleteTopicsRequestData().setTopics(List.of(topic)),
        6,
        DeleteTopicsResponseData.class,
        response ->
            finishStep(
                response.responses().iterator().next().errorCode(), Errors.UNKNOWN_TOPIC_ID));
  }

  private void runWithLeader(TopicPartition partition, Consumer<Brokers.Leader> action) {
    Brokers.Leader leader = brokers.findLeader(partition);
    if (leader == null) {
      retryStep();
    } else {
      maxEpoch = Math.max(maxEpoch, leader.epoch());
      action.accept(leader);
    }
  }

  private <T extends ApiMessage> void sendRequest(
      int nodeId, ApiMessage request, int version, Class<T> responseType, Consumer<T> onResponse) {
    brokers.sendRequest(nodeId, request, version, responseType, onResponse, this::retryStep);
  }

  private void addStepPerPartition(Consumer<TopicPartition> step) {
    LedgerRequests.PARTITIONS.forEach(partition -> steps.add(() -> step.accept(partition)));
  }

  private void finishStep(short errorCode, Errors acceptedError) {
    Errors error = Errors.forCode(errorCode);
    if (error == Errors.NONE || error == acceptedError) {
      completeStep();
    } else {
      brokers.requireRetriable(error, "stepCount=" + steps.size());
      retryStep();
    }
  }

  private void completeStep() {
    progressNanos = context.getNowNanos();
    steps.remove();
    if (!steps.isEmpty()) {
      steps.element().run();
    }
  }

  private void retryStep() {
    brokers.scheduleRetry(
        () -> {
          brokers.refreshMetadata();
          steps.element().run();
        });
  }

  private void require(boolean condition, String description) {
    if (!condition) {
      context.reportInvalidResponse(description);
    }
  }
}
