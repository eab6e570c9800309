package io.onelog.peers;

import com.hivemq.extension.sdk.api.packets.general.Qos;
import com.hivemq.extension.sdk.api.services.Services;
import com.hivemq.extension.sdk.api.services.builder.Builders;
import com.hivemq.extension.sdk.api.services.publish.PublishService;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * Publishes commands from Kafka to the devices of this process. The Community Edition has no
 * clustering, so every process reads all commands and skips those of the other processes' devices.
 */
final class CommandForwarder {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  private final Set<String> deviceIds = ConcurrentHashMap.newKeySet();
  private final Consumer<String, ByteBuffer> consumer;

  CommandForwarder(String bootstrapServers) {
    consumer =
        new KafkaConsumer<>(
            Map.of(
                ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG,
                bootstrapServers,
                ConsumerConfig.AUTO_OFFSET_RESET_CONFIG,
                "earliest"),
            new StringDeserializer(),
            new ByteBufferDeserializer());
  }

  /** May be called on any thread. */
  void addDevice(String deviceId) {
    deviceIds.add(deviceId);
  }

  void assignPartitions() {
    List<TopicPartition> partitions =
        consumer.partitionsFor(TopicSetup.COMMANDS_TOPIC).stream()
            .map(partition -> new TopicPartition(partition.topic(), partition.partition()))
            .toList();
    if (partitions.isEmpty()) {
      throw new IllegalStateException("topic '" + TopicSetup.COMMANDS_TOPIC + "' does not exist");
    }
    consumer.assign(partitions);
  }

  /** Runs until the process ends. A subscription lowers the QoS of its commands to its own. */
  @SuppressWarnings("FutureReturnValueIgnored") // The benchmark's audit detects a lost command.
  void forwardCommands() {
    PublishService publishService = Services.publishService();
    while (true) {
      for (ConsumerRecord<String, ByteBuffer> command : consumer.poll(POLL_TIMEOUT)) {
        if (deviceIds.contains(command.key())) {
          publishService.publish(
              Builders.publish()
                  .topic("devices/" + command.key() + "/commands")
                  .qos(Qos.EXACTLY_ONCE)
                  .payload(command.value())
                  .build());
        }
      }
    }
  }
}
