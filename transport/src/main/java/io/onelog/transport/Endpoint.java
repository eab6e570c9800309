package io.onelog.transport;

/**
 * Names a node's main loop ({@code instance} 0), one of its gateways (1 and up) or one of its shard
 * loops (-1 and down).
 */
public record Endpoint(int nodeId, int instance) implements Comparable<Endpoint> {
  static final int MAIN_INSTANCE = 0;

  /** Returns the main loop of {@code nodeId}. */
  public static Endpoint ofNode(int nodeId) {
    return new Endpoint(nodeId, MAIN_INSTANCE);
  }

  /** Returns the shard loop of {@code nodeId} with {@code loopIndex}, counted from 0. */
  public static Endpoint ofShardLoop(int nodeId, int loopIndex) {
    return new Endpoint(nodeId, -1 - loopIndex);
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
