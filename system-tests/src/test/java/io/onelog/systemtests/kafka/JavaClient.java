package io.onelog.systemtests.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** The Java client of {@link KafkaLibrariesIT}. It runs with kafka-clients 3 and 4 alike. */
public final class JavaClient {
  private JavaClient() {}

  public static void main(String[] arguments) throws Exception {
    if (arguments[0].equals("produce")) {
      produceLines(arguments[1], arguments[2]);
    } else {
      consumeLines(arguments[1], arguments[2]);
    }
  }

  private static void produceLines(String brokers, String topic) throws Exception {
    try (KafkaProducer<String, String> producer =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", brokers),
                new StringSerializer(),
                new StringSerializer());
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8))) {
      for (Future<RecordMetadata> result :
          input
              .lines()
              .map(line -> producer.send(new ProducerRecord<>(topic, line, line)))
              .toList()) {
        result.get();
      }
    }
  }

  private static void consumeLines(String brokers, String topic) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            brokers,
            "group.id",
            topic,
            "auto.offset.reset",
            "earliest",
            "group.protocol",
            System.getProperty("group.protocol", "classic"));
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.subscribe(List.of(topic));
      while (!System.out.checkError()) {
        consumer.poll(Duration.ofSeconds(1)).forEach(record -> System.out.println(record.value()));
      }
    }
  }
}
