package io.onelog.simulation.client;

import io.onelog.simulation.cluster.ClusterShape;
import java.util.function.BooleanSupplier;

/**
 * How a Kafka client tells its site.
 *
 * @param rackIndex negative for a client that tells none
 * @param usesSitePort whether it connects to its site's port instead of setting {@code client.rack}
 */
public record KafkaLocation(int rackIndex, BooleanSupplier usesSitePort) {
  public static final KafkaLocation NONE = new KafkaLocation(-1, () -> false);

  public int getPort() {
    return usesSitePort.getAsBoolean()
        ? ClusterShape.getKafkaSitePort(rackIndex)
        : ClusterShape.KAFKA_PORT;
  }

  public String getClientRack() {
    return rackIndex < 0 || usesSitePort.getAsBoolean() ? "" : "rack" + rackIndex;
  }
}
