package io.onelog.simulation.client.kafka;

import static java.util.Objects.requireNonNull;

import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.history.SensorEvent;
import io.onelog.simulation.history.SensorHistory;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;

/**
 * The only consumer of a group, which assigns itself every partition of a topic. It reads them at
 * random speeds, and requires each key's values to be 1, 2, 3 and so on. A partition without a
 * committed offset is a violation, because {@code auto.offset.reset=latest} would skip records.
 */
public final class KeyOrderConsumer implements Client {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration MAX_STALL = Duration.ofSeconds(4);

  private final ClientContext context;
  private final Brokers brokers;
  private final GroupRequests requests;
  private final String topic;
  private final SensorHistory history;
  private final IsolationLevel isolation;
  private final int fetchVersion;

  /** Whether the optional sequences must be in order too. */
  private final boolean isReplayOrdered;

  private final Map<TopicPartition, Long> positions = new LinkedHashMap<>();
  private final Map<String, Integer> sequencesByKey = new TreeMap<>();
  private final Map<String, Set<Integer>> partitionsByKey = new TreeMap<>();

  /** Otherwise it commits {@link #consumedOffsets}, as librdkafka does. */
  private final boolean commitsPositions;

  /** The offset after the last record that it has consumed, without markers. */
  private final Map<TopicPartition, Long> consumedOffsets = new LinkedHashMap<>();

  /**
   * Resets the group to the earliest offsets of {@code resetPartitionCount} partitions, which may
   * be 0, and starts at the committed ones.
   */
  public KeyOrderConsumer(
      ClientContext context,
      String topic,
      int resetPartitionCount,
      boolean isReplayOrdered,
      SensorHistory history) {
    this.context = context;
    this.topic = topic;
    this.isReplayOrdered = isReplayOrdered;
    this.history = history;
    brokers = new Brokers(context, REQUEST_TIMEOUT);
    requests = new GroupRequests(context.name());
    isolation = Draws.drawElement(context.getRandom(), List.of(IsolationLevel.values()));
    fetchVersion = Draws.drawValue(context.getRandom(), 10, 12, 12);
    commitsPositions = context.getRandom().nextBoolean();
    brokers.scheduleRetry(() -> resetOffsets(new LinkedHashMap<>(), resetPartitionCount));
  }

  @Override
  public ClientContext getContext() {
    return context;
  }

  @Override
  public void generateLoad() {}

  @Override
  public void injectFault() {
    brokers.closeConnections();
  }

  @Override
  public @Nullable String findPendingWork(long sinceNanos) {
    return positions.isEmpty() ? "awaits its first offsets" : null;
  }

  /** Returns a description of an acknowledged sequence that is yet to be read, or null. */
  public @Nullable String findMissingSequence() {
    return history.listRequiredSequences().entrySet().stream()
        .filter(last -> sequencesByKey.getOrDefault(last.getKey(), 0) < last.getValue())
        .map(last -> context.name() + " at " + positions + " awaits " + last)
        .findFirst()
        .orElse(null);
  }

  public Map<String, Set<Integer>> getPartitionsByKey() {
    return partitionsByKey;
  }

  private void resetOffsets(Map<TopicPartition, Long> offsets, int partitionCount) {
    Runnable retry = () -> brokers.scheduleRetry(() -> resetOffsets(offsets, partitionCount));
    Runnable start =
        () -> {
          findAddedPartitions();
          commitPeriodically();
        };
    if (partitionCount == 0) {
      start.run();
    } else if (offsets.size() == partitionCount) {
      commitOffsets(offsets, start, retry);
    } else {
      listEarliestOffset(new TopicPartition(topic, offsets.size()), offsets, retry);
    }
  }

  private void listEarliestOffset(
      TopicPartition partition, Map<TopicPartition, Long> offsets, Runnable onEnded) {
    brokers.refreshMetadata();
    Brokers.Leader leader = brokers.findLeader(partition);
    if (leader == null) {
      onEnded.run();
      return;
    }
    brokers.sendRequest(
        leader.nodeId(),
        ScriptedKafkaClient.createOffsetQuery(partition, ListOffsetsRequest.EARLIEST_TIMESTAMP),
        7,
        ListOffsetsResponseData.class,
        response -> {
          var result = response.topics().getFirst().partitions().getFirst();
          if (result.errorCode() == Errors.NONE.code()) {
            offsets.put(partition, result.offset());
          }
          onEnded.run();
        },
        onEnded);
  }

  private void findAddedPartitions() {
    brokers.refreshMetadata();
    List<TopicPartition> added =
        IntStream.range(positions.size(), brokers.countPartitions(topic))
            .mapToObj(index -> new TopicPartition(topic, index))
            .toList();
    Runnable retry = () -> brokers.scheduleRetry(this::findAddedPartitions);
    if (added.isEmpty()) {
      retry.run();
      return;
    }
    brokers.sendRequest(
        brokers.drawBroker(),
        requests.createOffsetFetch(added),
        7,
        OffsetFetchResponseData.class,
        response -> {
          if (response.errorCode() == Errors.NONE.code()) {
            response.topics().getFirst().partitions().forEach(this::startPartition);
          }
          retry.run();
        },
        retry);
  }

  private void startPartition(OffsetFetchResponseData.OffsetFetchResponsePartition result) {
    TopicPartition partition = new TopicPartition(topic, result.partitionIndex());
    if (result.committedOffset() < 0) {
      context.reportInvalidResponse("the group has no offset in the added " + partition);
    }
    positions.put(partition, result.committedOffset());
    scheduleFetch(partition);
  }

  private void commitPeriodically() {
    Runnable repeat = () -> context.scheduleWithin(Duration.ofSeconds(1), this::commitPeriodically);
    Map<TopicPartition, Long> offsets = commitsPositions ? positions : consumedOffsets;
    if (offsets.isEmpty()) {
      repeat.run();
    } else {
      commitOffsets(offsets, repeat, repeat);
    }
  }

  private void commitOffsets(Map<TopicPartition, Long> offsets, Runnable onStored, Runnable retry) {
    brokers.sendRequest(
        brokers.drawBroker(),
        new FindCoordinatorRequestData().setKey(requests.groupId()),
        3,
        FindCoordinatorResponseData.class,
        coordinator -> {
          if (coordinator.errorCode() != Errors.NONE.code()) {
            retry.run();
            return;
          }
          brokers.sendRequest(
              coordinator.nodeId(),
              requests.createCommit("", -1, offsets),
              9,
              OffsetCommitResponseData.class,
              response -> {
                boolean isStored =
                    response.topics().getFirst().partitions().stream()
                        .allMatch(result -> result.errorCode() == Errors.NONE.code());
                (isStored ? onStored : retry).run();
              },
              retry);
        },
        retry);
  }

  private void scheduleFetch(TopicPartition partition) {
    if (Draws.drawChance(context.getRandom(), 5)) {
      context.scheduleWithin(MAX_STALL, () -> sendFetch(partition));
    } else {
      brokers.scheduleRetry(() -> sendFetch(partition));
    }
  }

  private void sendFetch(TopicPartition partition) {
    Brokers.Leader leader = brokers.findLeader(partition);
    if (leader == null) {
      scheduleFetch(partition);
      return;
    }
    var query =
        new FetchRequestData.FetchPartition()
            .setPartition(partition.partition())
            .setFetchOffset(requireNonNull(positions.get(partition)))
            .setPartitionMaxBytes(1 << 20);
    var request =
        new FetchRequestData()
            .setIsolationLevel(isolation.id())
            .setMaxWaitMs(20)
            .setMinBytes(1)
            .setTopics(
                List.of(
                    new FetchRequestData.FetchTopic()
                        .setTopic(topic)
                        .setPartitions(List.of(query))));
    brokers.sendRequest(
        leader.nodeId(),
        request,
        fetchVersion,
        FetchResponseData.class,
        response -> {
          consumeResult(partition, response.responses().getFirst().partitions().getFirst());
          scheduleFetch(partition);
        },
        () -> scheduleFetch(partition));
  }

  private void consumeResult(TopicPartition partition, FetchResponseData.PartitionData result) {
    if (result.errorCode() != Errors.NONE.code()) {
      brokers.requireRetriable(Errors.forCode(result.errorCode()), "a fetch of " + partition);
      brokers.refreshMetadata();
      return;
    }
    CommittedPage page =
        CommittedPage.filterRecords(result, requireNonNull(positions.get(partition)));
    page.valuesByOffset()
        .forEach(
            (offset, value) -> {
              if (Character.isDigit(value.charAt(0))) {
                String key = requireNonNull(page.keysByOffset().get(offset));
                consumeRecord(partition, offset, key, Integer.parseInt(value));
              }
              consumedOffsets.put(partition, offset + 1);
            });
    positions.put(partition, page.nextOffset());
  }

  private void consumeRecord(TopicPartition partition, long offset, String key, int sequence) {
    context.recordEvent(
        new SensorEvent.RecordRead(
            partition.partition(), offset, new SensorEvent.Reading(key, sequence)));
    int last = sequencesByKey.getOrDefault(key, 0);
    if (!history.mayFollow(key, last, sequence)
        && (isReplayOrdered || !history.isOptional(key, sequence))) {
      context.reportInvalidResponse(
          "sequence=%d of key=%s in %s follows %d".formatted(sequence, key, partition, last));
    }
    sequencesByKey.merge(key, sequence, Math::max);
    partitionsByKey.computeIfAbsent(key, _ -> new TreeSet<>()).add(partition.partition());
  }
}
