package io.onelog.simulation.client.kafka;

import static java.util.Objects.requireNonNull;

import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.cluster.Draws;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Utils;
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
  private final Predicate<String> mayRepeat;
  private final Map<TopicPartition, Long> positions = new LinkedHashMap<>();
  private final Map<String, Integer> sequencesByKey = new TreeMap<>();
  private final Map<String, Set<Integer>> partitionsByKey = new TreeMap<>();
  private boolean hasCommitted;

  /** The topic has {@code partitionCount} partitions, and no record yet. */
  public KeyOrderConsumer(
      ClientContext context, String topic, int partitionCount, Predicate<String> mayRepeat) {
    this.context = context;
    this.topic = topic;
    this.mayRepeat = mayRepeat;
    brokers = new Brokers(context, REQUEST_TIMEOUT);
    requests = new GroupRequests(context.name());
    for (int index = 0; index < partitionCount; index++) {
      positions.put(new TopicPartition(topic, index), 0L);
    }
    List.copyOf(positions.keySet()).forEach(this::scheduleFetch);
    brokers.scheduleRetry(this::commitOffsets);
    brokers.scheduleRetry(this::findAddedPartitions);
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
    return hasCommitted ? null : "awaits its first commit";
  }

  /** Returns a description of an element of {@code sequences} that is yet to be read, or null. */
  public @Nullable String findMissingSequence(Map<String, Integer> sequences) {
    return sequences.entrySet().stream()
        .filter(last -> sequencesByKey.getOrDefault(last.getKey(), 0) < last.getValue())
        .map(last -> context.name() + " at " + positions + " awaits " + last)
        .findFirst()
        .orElse(null);
  }

  public Map<String, Set<Integer>> getPartitionsByKey() {
    return partitionsByKey;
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

  private void commitOffsets() {
    Runnable retry = () -> context.scheduleWithin(Duration.ofSeconds(1), this::commitOffsets);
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
              requests.createCommit("", -1, positions),
              9,
              OffsetCommitResponseData.class,
              response -> {
                hasCommitted |=
                    response.topics().getFirst().partitions().stream()
                        .allMatch(result -> result.errorCode() == Errors.NONE.code());
                retry.run();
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
        12,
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
      return;
    }
    for (var batch : FetchResponse.recordsOrFail(result).batches()) {
      for (var record : batch) {
        String value = Utils.utf8(record.value());
        if (record.offset() >= requireNonNull(positions.get(partition))
            && Character.isDigit(value.charAt(0))) {
          consumeRecord(partition, Utils.utf8(record.key()), Integer.parseInt(value));
        }
      }
      positions.merge(partition, batch.nextOffset(), Math::max);
    }
  }

  private void consumeRecord(TopicPartition partition, String key, int sequence) {
    int last = sequencesByKey.getOrDefault(key, 0);
    if (sequence != last + 1 && !(mayRepeat.test(key) && sequence <= last)) {
      context.reportInvalidResponse(
          "sequence=%d of key=%s in %s follows %d".formatted(sequence, key, partition, last));
    }
    sequencesByKey.merge(key, sequence, Math::max);
    partitionsByKey.computeIfAbsent(key, _ -> new TreeSet<>()).add(partition.partition());
  }
}
