package io.onelog.simulation.client.kafka;

import static java.util.Objects.requireNonNull;

import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.client.mqtt.ResendingPublisher;
import io.onelog.simulation.history.Event;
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
 * sequences from one round to the next. A QoS 2 message is sent before the deletion, and again
 * after it.
 */
public final class GroupLifecycleClient implements Client {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration MAX_STOP_DURATION = Duration.ofSeconds(8);
  private static final int BATCH_COUNT = 3;
  private static final long REWOUND_OFFSET = 1;

  private final ClientContext context;
  private final Brokers brokers;
  private final Deque<Runnable> steps = new ArrayDeque<>();
  private final Map<TopicPartition, Integer> nextSequences = new HashMap<>();
  private final Map<TopicPartition, Long> firstOffsets = new HashMap<>();
  private final Map<TopicPartition, Long> endOffsets = new HashMap<>();
  private final ResendingPublisher publisher;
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

  public GroupLifecycleClient(ClientContext context) {
    this.context = context;
    this.publisher =
        new ResendingPublisher(context, LedgerRequests.TOPIC + "/" + Event.ResentMessageStored.KEY);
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
    firstOffsets.clear();
    long staleOffset = endOffsets.getOrDefault(LedgerRequests.PARTITIONS.getFirst(), 0L);
    if (producerId == RecordBatch.NO_PRODUCER_ID || hasUnansweredProduce) {
      steps.add(this::initProducer);
    }
    steps.add(this::createTopic);
    steps.add(this::findNewTopic);
    steps.add(() -> commitOffset(LedgerRequests.PARTITIONS.getFirst(), 0));
    for (int count = 0; count < BATCH_COUNT; count++) {
      addStepPerPartition(this::produceBatch);
    }
    steps.add(() -> commitStalePosition(LedgerRequests.PARTITIONS.getFirst(), staleOffset));
    steps.add(this::stopGroup);
    addStepPerPartition(this::checkLogStart);
    addStepPerPartition(
        partition -> commitOffset(partition, getFirstOffset(partition) + BATCH_COUNT));
    addStepPerPartition(
        partition -> commitOffset(partition, getFirstOffset(partition) + REWOUND_OFFSET));
    addStepPerPartition(this::checkRewind);
    steps.add(() -> publisher.publishMessage(roundCount, this::completeStep));
    steps.add(this::deleteTopic);
    steps.add(() -> publisher.publishMessage(roundCount, this::completeStep));
    steps.add(() -> publisher.releaseMessage(this::completeStep));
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
                  var result =
                      response.responses().iterator().next().partitionResponses().getFirst();
                  if (result.errorCode() == Errors.NONE.code()) {
                    recordWrite(partition, result.baseOffset());
                  }
                  finishStep(
                      result.errorCode(),
                      hasUnansweredProduce ? Errors.OUT_OF_ORDER_SEQUENCE_NUMBER : Errors.NONE);
                },
                () -> {
                  hasUnansweredProduce = true;
                  retryStep();
                }));
  }

  private void recordWrite(TopicPartition partition, long offset) {
    nextSequences.merge(partition, 1, Integer::sum);
    firstOffsets.putIfAbsent(partition, offset);
    endOffsets.put(partition, offset + 1);
    context.recordEvent(new Event.RecreatedTopicWritten(group.groupId(), partition, offset));
  }

  /** Returns the first acknowledged offset of this round, or else the listed log start. */
  private long getFirstOffset(TopicPartition partition) {
    return requireNonNull(firstOffsets.get(partition));
  }

  /** A topic starts at 0 if all earlier groups have expired, and their positions with them. */
  private void commitStalePosition(TopicPartition partition, long offset) {
    commitOffset(partition, offset <= firstOffsets.getOrDefault(partition, 0L) ? offset : 0);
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
                          offset <= firstOffsets.computeIfAbsent(partition, _ -> offset),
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
                  finishStep(
                      response.topics().getFirst().partitions().getFirst().errorCode(),
                      Errors.NONE),
              () -> {
                hasUnansweredCommit = true;
                context.coverage().increment("kafka.unanswered_rewinds");
                retryStep();
              });
        });
  }

  private void checkRewind(TopicPartition partition) {
    sendRequest(
        brokers.drawBroker(),
        group.createOffsetFetch(List.of(partition)),
        7,
        OffsetFetchResponseData.class,
        response -> {
          if (response.errorCode() == Errors.NONE.code() && !hasUnansweredCommit) {
            long offset = response.topics().getFirst().partitions().getFirst().committedOffset();
            require(
                offset == getFirstOffset(partition) + REWOUND_OFFSET,
                "a rewind of " + partition + " left offset=" + offset);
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
