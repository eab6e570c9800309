package io.onelog.kafka.produce;

import java.time.Duration;

/**
 * The limits of the write path.
 *
 * @param maxHoldTime how long a batch waits for an election or for its shard to accept writes
 * @param maxHeldBytes the size of all waiting batches on this node
 * @param holdRetryInterval how often waiting batches are tried again
 * @param producerIdBlockSize the number of producer ids reserved per request to the controller
 */
public record ProduceConfig(
    Duration maxHoldTime, int maxHeldBytes, Duration holdRetryInterval, int producerIdBlockSize) {
  public static final ProduceConfig DEFAULT =
      new ProduceConfig(Duration.ofSeconds(1), 64 << 20, Duration.ofMillis(2), 1_000);
}
