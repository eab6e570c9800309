package io.onelog.metadata;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import org.jspecify.annotations.Nullable;

/**
 * A registered node.
 *
 * @param incarnation positive; increases at each boot and each {@link
 *     MetadataClient#renewIncarnation()}. A node that was declared dead without restarting becomes
 *     alive again in the same incarnation.
 * @param alive the controller's opinion; safety must not depend on it
 * @param fetchOffload null until this incarnation submits {@link Command.SetFetchOffload}
 */
public record NodeInfo(
    NodeDescriptor descriptor,
    long incarnation,
    boolean alive,
    @Since(ClusterVersion.V5) @Nullable FetchOffload fetchOffload) {

  public NodeInfo(NodeDescriptor descriptor, long incarnation, boolean alive) {
    this(descriptor, incarnation, alive, null);
  }

  /** Returns {@code descriptor().id()}. */
  public int id() {
    return descriptor.id();
  }

  public boolean hasRole(NodeRole role) {
    return descriptor.hasRole(role);
  }

  public NodeInfo withAlive(boolean isAlive) {
    return new NodeInfo(descriptor, incarnation, isAlive, fetchOffload);
  }

  public FetchOffload getFetchOffload() {
    return fetchOffload == null ? FetchOffload.NONE : fetchOffload;
  }
}
