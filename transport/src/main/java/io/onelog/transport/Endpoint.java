package io.onelog.transport;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.ProtocolConstant;
import io.onelog.core.codec.Since;

/**
 * Names a node's main loop ({@code instance} 0), one of its gateways (1 and up) or one of its shard
 * loops (-1 and down), or its relay.
 */
public record Endpoint(int nodeId, int instance) implements Comparable<Endpoint> {
  static final int MAIN_INSTANCE = 0;

  @Since(ClusterVersion.V4)
  @ProtocolConstant
  static final int RELAY_INSTANCE = Short.MAX_VALUE;

  /** Returns the main loop of {@code nodeId}. */
  public static Endpoint ofNode(int nodeId) {
    return new Endpoint(nodeId, MAIN_INSTANCE);
  }

  /** Returns the shard loop of {@code nodeId} with {@code loopIndex}, counted from 0. */
  public static Endpoint ofShardLoop(int nodeId, int loopIndex) {
    return new Endpoint(nodeId, -1 - loopIndex);
  }

  /** Returns the endpoint of a storage node that forwards gateways' writes. */
  public static Endpoint ofRelay(int nodeId) {
    return new Endpoint(nodeId, RELAY_INSTANCE);
  }

  public boolean isRelay() {
    return instance == RELAY_INSTANCE;
  }

  public boolean isMain() {
    return instance == MAIN_INSTANCE;
  }

  @Override
  public int compareTo(Endpoint other) {
    return nodeId != other.nodeId
        ? Integer.compare(nodeId, other.nodeId)
        : Integer.compare(instance, other.instance);
  }

  @Override
  public String toString() {
    return nodeId + "/" + instance;
  }
}
