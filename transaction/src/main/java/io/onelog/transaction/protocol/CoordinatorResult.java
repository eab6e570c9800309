package io.onelog.transaction.protocol;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.codec.Since;
import java.util.List;

/**
 * The outcome of a {@link CoordinatorOperation}. It rests on committed state.
 *
 * @param producer the current incarnation, unless the operation has failed
 * @param ids the result of a query, or the id whose operation is {@link Status#UNCONFIRMED}
 */
@Since(V3)
public record CoordinatorResult(
    Status status, ProducerEpoch producer, long transactionNumber, List<TransactionalId> ids) {
  /** The kind of outcome. */
  public enum Status {
    OK,
    /** No coordinator has answered, or it cannot write. The outcome is unknown. */
    UNAVAILABLE,
    /** The previous transaction still awaits the confirmation of its markers. */
    COMPLETING,
    /** The request may be a late copy. An end succeeds if it names {@link #transactionNumber}. */
    UNCONFIRMED,
    FENCED,
    /** The transactional id is unknown, or has another producer id. */
    UNKNOWN_PRODUCER,
    /** The transaction's state contradicts the request. */
    INVALID_STATE,
    /** No ongoing transaction includes the shard or group. */
    NOT_INCLUDED,
    INVALID_TIMEOUT,
    /** The coordinator's share of the heap is full. */
    FULL,
    /** The group has a later generation, or has removed or changed the member. */
    STALE_GENERATION,
    /** Another connection has since sent greater offsets. */
    SUPERSEDED,
    /** The controller has no room for the offsets. */
    OFFSETS_TOO_LARGE
  }

  public static CoordinatorResult createFailure(Status status) {
    return new CoordinatorResult(status, ProducerEpoch.NONE, 0, List.of());
  }

  public static CoordinatorResult createForId(Status status, TransactionalId id) {
    return new CoordinatorResult(
        status,
        id.producer(),
        id.transaction().number(),
        status == Status.UNCONFIRMED ? List.of(id) : List.of());
  }

  public static CoordinatorResult createListing(List<TransactionalId> ids) {
    return new CoordinatorResult(Status.OK, ProducerEpoch.NONE, 0, ids);
  }

  public boolean isOk() {
    return status == Status.OK;
  }
}
