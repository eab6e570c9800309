package io.onelog.server.http;

import io.onelog.metadata.access.AccessOperation;
import io.onelog.metadata.access.NamePattern;
import io.onelog.metadata.access.Resource;
import io.onelog.security.Permissions;
import org.jspecify.annotations.Nullable;

/**
 * What a route requires of its {@link Caller}, in terms of the access rules. A permission on a
 * stream or a client is checked for one name, or for all of them if the name is empty.
 */
public enum Permission {
  /** No credentials are read: health checks and the console's static files. */
  NONE(null, null),
  /**
   * Any authenticated caller. The handler checks the rest with {@link ApiRequest#checkPermission}.
   */
  AUTHENTICATED(null, null),
  READ_METRICS(AccessOperation.READ, Resource.METRICS),
  /** The state of all nodes, streams and groups, without payloads. */
  DESCRIBE_CLUSTER(AccessOperation.DESCRIBE, Resource.CLUSTER),
  /** Changes to nodes and to the placement of shards; a stream's own MQTT template. */
  ALTER_CLUSTER(AccessOperation.MANAGE, Resource.CLUSTER),
  /** The lists of users and rules. */
  DESCRIBE_SECURITY(AccessOperation.DESCRIBE, Resource.ACCESS),
  /** Changes to users and rules. */
  MANAGE_SECURITY(AccessOperation.MANAGE, Resource.ACCESS),
  DESCRIBE_STREAM(AccessOperation.DESCRIBE, Resource.STREAM),
  DESCRIBE_GROUP(AccessOperation.DESCRIBE, Resource.GROUP),
  DESCRIBE_TRANSACTION(AccessOperation.DESCRIBE, Resource.TRANSACTION),
  READ_STREAM(AccessOperation.READ, Resource.STREAM),
  WRITE_STREAM(AccessOperation.WRITE, Resource.STREAM),
  /** Creating, changing and deleting a stream. */
  MANAGE_STREAM(AccessOperation.MANAGE, Resource.STREAM),
  /** Deleting a group, and changing its offsets. */
  MANAGE_GROUP(AccessOperation.MANAGE, Resource.GROUP),
  /** Aborting a transaction. */
  MANAGE_TRANSACTION(AccessOperation.MANAGE, Resource.TRANSACTION),
  /** A device's connection, session and credential, without payloads. */
  DESCRIBE_CLIENT(AccessOperation.DESCRIBE, Resource.CLIENT),
  /** Disconnecting a device, deleting its session, and changing its credential. */
  MANAGE_CLIENT(AccessOperation.MANAGE, Resource.CLIENT);

  private final @Nullable AccessOperation operation;
  private final @Nullable Resource resource;

  Permission(@Nullable AccessOperation operation, @Nullable Resource resource) {
    this.operation = operation;
    this.resource = resource;
  }

  boolean isGranted(Permissions permissions, String name) {
    return operation == null
        || resource == null
        || permissions.isAllowed(operation, resource, name);
  }

  /**
   * Returns the arguments of {@code onelog rule add} that grant this permission on {@code name}.
   */
  String formatRule(String name) {
    String pattern = name.isEmpty() ? NamePattern.ANY_TEXT : name;
    return operation
        + " "
        + resource
        + (resource != null && resource.isNamed() ? ":" + pattern : "");
  }
}
