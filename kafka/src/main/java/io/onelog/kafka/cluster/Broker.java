package io.onelog.kafka.cluster;

import io.onelog.core.HostPort;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import org.jspecify.annotations.Nullable;

/** A storage node with its advertised Kafka address. */
public record Broker(int id, String host, int port, @Nullable String rack) {
  /** Returns null if {@code node} does not serve the Kafka protocol. */
  static @Nullable Broker fromNode(NodeInfo node) {
    HostPort address = node.descriptor().kafkaAddress();
    if (address == null || !node.hasRole(NodeRole.STORAGE)) {
      return null;
    }
    String rack = node.descriptor().rack();
    return new Broker(node.id(), address.host(), address.port(), rack.isEmpty() ? null : rack);
  }
}
