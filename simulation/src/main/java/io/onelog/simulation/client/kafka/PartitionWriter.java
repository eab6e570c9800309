package io.onelog.simulation.client.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.SimulatedMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/** The batches of an idempotent producer for one partition. It retries each until it succeeds. */
final class PartitionWriter {
  private static final int PRODUCE_VERSION = 11;
  private static final int MAX_IN_FLIGHT = 5;
  private static final int MAX_BATCH_SIZE = 4;
  private static final short ACKS_ALL = -1;

  private record Batch(int baseSequence, List<SimulatedMessage> messages) {
    boolean isAcknowledged() {
      return messages.getFirst().isAcknowledged();
    }
  }

  private final ClientContext context;
  private final Brokers brokers;
  private final TopicPartition partition;
  private final long producerId;
  private final Deque<SimulatedMessage> unsent = new ArrayDeque<>();

  /** From the oldest unacknowledged batch on. */
  private final Deque<Batch> window = new ArrayDeque<>();

  private int nextSequence;
  private int inFlightCount;

  /** Set by a failure. Nothing is sent until every request has ended and a backoff has passed. */
  private boolean isRecovering;

  PartitionWriter(
      ClientContext context, Brokers brokers, TopicPartition partition, long producerId) {
    this.context = context;
    this.brokers = brokers;
    this.partition = partition;
    this.producerId = producerId;
  }

  int getBacklogSize() {
    return unsent.size();
  }

  void write(List<SimulatedMessage> messages) {
    unsent.addAll(messages);
    sendNewBatches();
  }

  @Nullable String findPendingWork(long sinceNanos) {
    SimulatedMessage oldest = window.isEmpty() ? null : window.getFirst().messages().getFirst();
    return oldest != null && (isRecovering || oldest.getSentNanos() < sinceNanos)
        ? "awaits the response for " + oldest
        : null;
  }

  private void sendNewBatches() {
    while (!isRecovering && !unsent.isEmpty() && window.size() < MAX_IN_FLIGHT) {
      List<SimulatedMessage> messages = new ArrayList<>();
      while (!unsent.isEmpty() && messages.size() < MAX_BATCH_SIZE) {
        messages.add(unsent.remove());
      }
      window.add(new Batch(nextSequence, messages));
      nextSequence += messages.size();
      sendBatch(window.getLast());
    }
  }

  private void sendBatch(Batch batch) {
    inFlightCount++;
    Brokers.Leader leader = brokers.findLeader(partition);
    if (leader == null) {
      isRecovering = true;
      context.process().execute(this::onFailure);
      return;
    }
    if (!batch.messages().getFirst().getOffsets().isEmpty()) {
      context.coverage().increment("kafka.produce_resent_after_commit");
    }
    batch.messages().forEach(message -> context.recordEvent(new Event.Sent(message)));
    brokers.sendRequest(
        leader.nodeId(),
        createRequest(batch),
        PRODUCE_VERSION,
        ProduceResponseData.class,
        response -> onResponse(batch, response),
        this::onFailure);
  }

  private ProduceRequestData createRequest(Batch batch) {
    long timestamp = context.process().getClock().getHostMillis();
    SimpleRecord[] records =
        batch.messages().stream()
            .map(
                message ->
                    new SimpleRecord(
                        timestamp + message.getOrigin().getClockErrorMillis(),
                        message.getOrigin().key().getBytes(UTF_8),
                        message.createPayload()))
            .toArray(SimpleRecord[]::new);
    var data =
        new ProduceRequestData.PartitionProduceData()
            .setIndex(partition.partition())
            .setRecords(
                MemoryRecords.withIdempotentRecords(
                    Compression.NONE, producerId, (short) 0, batch.baseSequence(), records));
    ProduceRequestData request =
        new ProduceRequestData()
            .setAcks(ACKS_ALL)
            .setTimeoutMs(Draws.drawValue(context.getRandom(), 300, 30_000));
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(partition.topic())
                .setPartitionData(List.of(data)));
    return request;
  }

  private void onResponse(Batch batch, ProduceResponseData response) {
    var result = response.responses().iterator().next().partitionResponses().getFirst();
    Errors error = Errors.forCode(result.errorCode());
    // An idle producer's offsets are only in the log, which retention may have deleted.
    boolean isStoredAtUnknownOffset =
        error == Errors.DUPLICATE_SEQUENCE_NUMBER && context.shape().shrinksProducers();
    if (error != Errors.NONE && !isStoredAtUnknownOffset) {
      // A gap is expected behind a batch that has failed.
      boolean isGap =
          error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER || error == Errors.UNKNOWN_PRODUCER_ID;
      if (!isGap || batch.equals(window.getFirst())) {
        brokers.requireRetriable(error, batch);
      }
      onFailure();
      return;
    }
    long offset = result.baseOffset();
    for (SimulatedMessage message : batch.messages()) {
      if (!isStoredAtUnknownOffset) {
        context.recordEvent(new Event.RecordSeen(context.name(), partition, offset++, message));
      }
      context.recordEvent(new Event.Acknowledged(message));
    }
    while (!window.isEmpty() && window.getFirst().isAcknowledged()) {
      window.remove();
    }
    finishRequest();
  }

  private void onFailure() {
    isRecovering = true;
    brokers.refreshMetadata();
    finishRequest();
  }

  private void finishRequest() {
    if (--inFlightCount == 0 && isRecovering) {
      brokers.scheduleRetry(this::resendBatches);
    }
    sendNewBatches();
  }

  private void resendBatches() {
    isRecovering = false;
    window.stream().filter(batch -> !batch.isAcknowledged()).forEach(this::sendBatch);
    sendNewBatches();
  }
}
