package io.onelog.metadata;

/**
 * The outcome of a {@link Command}.
 *
 * @param value the number that the command's documentation names; otherwise 0
 * @param message the reason for a refusal, fit for a client; empty on success
 */
public record CommandResult(Status status, long value, String message) {

  public static final CommandResult OK = createSuccess(0);

  /** The kind of outcome. Every status but {@code OK} and {@code TIMEOUT} means not applied. */
  public enum Status {
    OK,
    /** The outcome is unknown, and the command may still be applied. */
    TIMEOUT,
    /** The client's queue is full, or the cluster waits for storage nodes. A retry may succeed. */
    OVERLOADED,
    /** A version, epoch, generation or incarnation in the command is stale. */
    CONFLICT,
    NOT_FOUND,
    ALREADY_EXISTS,
    INVALID_NAME,
    INVALID_SHARD_COUNT,
    /** A setting is out of range, or a template overlaps another or would change. */
    INVALID_CONFIG,
    NOT_ENOUGH_NODES,
    GROUP_NOT_EMPTY,
    /** The cluster holds the maximum number of shards or groups, or the command is too large. */
    LIMIT_EXCEEDED,

    /** The group may have had another coordinator since the offsets were submitted. */
    COORDINATOR_FENCED,
    /** The change could break a delivery guarantee. */
    UNSAFE,
    /** The replicas that the command prescribes for a new shard cannot be used. */
    INVALID_REPLICAS,
    /**
     * The commit would lower an offset that the member has since written through another
     * connection.
     */
    SUPERSEDED,
    /** The command needs a later cluster version. */
    VERSION_INACTIVE
  }

  public static CommandResult createSuccess(long value) {
    return new CommandResult(Status.OK, value, "");
  }

  public static CommandResult createFailure(Status status, String message) {
    return new CommandResult(status, 0, message);
  }

  public boolean isOk() {
    return status == Status.OK;
  }
}
