package io.onelog.systemtests.kafka;

import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.PortReservation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/** Three nodes of Apache Kafka, which {@code scripts/peer} builds and runs. */
final class KafkaPeer implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);

  private final PortReservation ports = PortReservation.acquire(3);
  private final Program program;

  KafkaPeer(Path root, Path directory) throws IOException {
    program =
        new Program(
            "%s kafka --data-dir %s --port-offset %d --set partitions=1 --set kafka-heap=384m --set broker.transaction.state.log.num.partitions=1 --set broker.log.cleaner.dedupe.buffer.size=4194304"
                .formatted(root.resolve("scripts/peer"), directory, ports.offset()));
    try {
      await()
          .atMost(START_TIMEOUT)
          .until(() -> program.readOutput().stream().anyMatch(line -> line.startsWith("Ready")));
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  String getBootstrapServers() {
    return "127.0.0.1:" + (9092 + ports.offset());
  }

  /** The script kills its nodes when it is terminated. */
  @Override
  public void close() throws IOException {
    try (ports;
        program) {
      program.terminate();
    }
  }
}
