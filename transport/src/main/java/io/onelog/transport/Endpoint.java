package io.onelog.transport;

/**
 * Names a node's main loop ({@code instance} 0) or one of its gateways ({@code instance} 1 and up).
 */
public record Endpoint(int nodeId, int instance) implements Comparable<Endpoint> {
  /** Returns the main loop of {@code nodeId}. */
  public static Endpoint ofNode(int nodeId) {
    return new Endpoint(nodeId, 0);
  }

  public boolean isMain() {
    return instance == 0;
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
