package io.onelog.systemtests.fault.load;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Creates Kafka's Java clients with the given {@code timeouts}. A null {@code security} means
 * plaintext.
 */
record KafkaSettings(String bootstrapServers, ClusterSecurity security, ClientTimeouts timeouts) {
  static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);

  Admin createAdmin() {
    return Admin.create(createProperties("SCRAM-SHA-512", Map.of()));
  }

  /** Creates an idempotent producer that never gives up, so that each failure is a final error. */
  KafkaProducer<String, byte[]> createProducer() {
    return new KafkaProducer<>(
        createProperties(
            "PLAIN",
            Map.of("delivery.timeout.ms", Integer.MAX_VALUE, "max.block.ms", Long.MAX_VALUE)),
        new StringSerializer(),
        new ByteArraySerializer());
  }

  /**
   * Creates a producer whose every call ends within about {@code timeout}, like its transactions.
   */
  KafkaProducer<String, byte[]> createTransactionalProducer(
      String transactionalId, Duration timeout) {
    Map<String, Object> properties =
        createProperties(
            "PLAIN",
            Map.of("transactional.id", transactionalId, "max.block.ms", timeout.toMillis()));
    int timeoutMs = (int) timeout.toMillis();
    properties.put("transaction.timeout.ms", timeoutMs);
    properties.put("delivery.timeout.ms", timeoutMs);
    properties.put("request.timeout.ms", (int) REQUEST_TIMEOUT.toMillis());
    return new KafkaProducer<>(properties, new StringSerializer(), new ByteArraySerializer());
  }

  /** Creates a consumer that throws where another would reset its position. */
  KafkaConsumer<String, byte[]> createConsumer(Map<String, Object> overrides) {
    Map<String, Object> properties =
        createProperties(
            "SCRAM-SHA-256",
            Map.of(
                "auto.offset.reset",
                "none",
                "enable.auto.commit",
                false,
                "fetch.max.wait.ms",
                (int) POLL_TIMEOUT.toMillis()));
    properties.putAll(overrides);
    return new KafkaConsumer<>(properties, new StringDeserializer(), new ByteArrayDeserializer());
  }

  private Map<String, Object> createProperties(
      String saslMechanism, Map<String, Object> overrides) {
    Map<String, Object> properties = new HashMap<>(overrides);
    properties.put("bootstrap.servers", bootstrapServers);
    if (timeouts == ClientTimeouts.SHORT) {
      properties.put("request.timeout.ms", (int) REQUEST_TIMEOUT.toMillis());
      properties.put("socket.connection.setup.timeout.ms", REQUEST_TIMEOUT.toMillis());
      properties.put("socket.connection.setup.timeout.max.ms", REQUEST_TIMEOUT.toMillis());
    }
    if (security != null) {
      properties.putAll(security.getKafkaProperties(saslMechanism));
    }
    return properties;
  }
}
