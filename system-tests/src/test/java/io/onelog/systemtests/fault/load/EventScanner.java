package io.onelog.systemtests.fault.load;

import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.onelog.systemtests.cluster.LocalCluster;
import io.onelog.systemtests.fault.history.Event;
import io.onelog.systemtests.fault.history.History;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/** Reads the two event streams from their start, and records the events of the load's devices. */
record EventScanner(KafkaSettings settings, History history, Set<String> deviceIds) {
  private static final String DELIVERIES = "onelog.deliveries";
  private static final String PRESENCE = "onelog.presence";
  private static final ObjectMapper JSON = new ObjectMapper();

  /** Waits for as many outcomes as there are commands, and then reads both streams to their end. */
  void scanEvents() {
    history.record(new Event.EventScanStarted());
    try (KafkaConsumer<String, byte[]> consumer =
        settings.createConsumer(Map.of("max.poll.records", 100_000))) {
      List<TopicPartition> shards =
          Stream.of(DELIVERIES, PRESENCE)
              .flatMap(topic -> consumer.partitionsFor(topic).stream())
              .map(shard -> new TopicPartition(shard.topic(), shard.partition()))
              .toList();
      consumer.assign(shards);
      shards.forEach(shard -> consumer.seek(shard, 0));
      readUntil(consumer, "an outcome for each command", this::hasAllOutcomes);
      // The probes keep connecting, so the end of the presence stream moves.
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(shards);
      readUntil(
          consumer,
          "the end offsets " + endOffsets,
          () ->
              shards.stream().allMatch(shard -> consumer.position(shard) >= endOffsets.get(shard)));
    }
  }

  private void readUntil(
      KafkaConsumer<String, byte[]> consumer, String description, BooleanSupplier isComplete) {
    await(description)
        .atMost(LocalCluster.TIMEOUT)
        .pollInSameThread()
        .until(
            () -> {
              for (ConsumerRecord<String, byte[]> record :
                  consumer.poll(KafkaSettings.POLL_TIMEOUT)) {
                recordEvent(record);
              }
              return isComplete.getAsBoolean();
            });
  }

  private boolean hasAllOutcomes() {
    return history.getEntries().stream()
            .mapToInt(
                entry ->
                    switch (entry.event()) {
                      case Event.Produced produced
                          when produced.shard().topic().equals(Load.COMMANDS) ->
                          1;
                      case Event.OutcomeRead _ -> -1;
                      default -> 0;
                    })
            .sum()
        <= 0;
  }

  private void recordEvent(ConsumerRecord<String, byte[]> record) throws IOException {
    JsonNode event = JSON.readTree(record.value());
    if (record.key() == null) {
      history.record(new Event.Refused(record.topic(), false, event.toString()));
    } else if (record.topic().equals(DELIVERIES)) {
      history.record(
          new Event.OutcomeRead(
              record.key(),
              event.get("outcome").asText(),
              new TopicPartition(event.get("stream").asText(), event.get("shard").asInt()),
              event.get("offset").asLong()));
    } else if (deviceIds.contains(record.key())) {
      history.record(
          new Event.PresenceRead(
              record.key(),
              event.get("event").asText(),
              event.get("connection_id").asLong(),
              event.path("gateway").asInt()));
    }
  }
}
