package io.onelog.metadata;

/**
 * A registered node.
 *
 * @param incarnation positive; increases at each boot and each {@link
 *     MetadataClient#renewIncarnation()}. A node that was declared dead without restarting becomes
 *     alive again in the same incarnation.
 * @param alive the controller's opinion; safety must not depend on it
 */
public record NodeInfo(NodeDescriptor descriptor, long incarnation, boolean alive) {

  /** Returns {@code descriptor().id()}. */
  public int id() {
    return descriptor.id();
  }

  public boolean hasRole(NodeRole role) {
    return descriptor.hasRole(role);
  }

  public NodeInfo withAlive(boolean isAlive) {
    return new NodeInfo(descriptor, incarnation, isAlive);
  }
}
