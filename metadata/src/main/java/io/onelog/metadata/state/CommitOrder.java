package io.onelog.metadata.state;

import io.onelog.metadata.CommitOrigin;
import io.onelog.metadata.CommittedOffset;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a member's commit that TCP delivers after the member has abandoned the connection.
 *
 * <p>A client sends nothing before its ApiVersions is answered, so the abandoned connection was
 * accepted before the member committed through its successor. Hence a connection may not lower an
 * offset that another connection has written since then, in the same member epoch.
 */
final class CommitOrder {
  private CommitOrder() {}

  static boolean isLate(CommittedOffset requested, @Nullable CommittedOffset stored) {
    return stored != null
        && requested.offset() < stored.offset()
        && isSuperseded(requested.origin(), stored.origin());
  }

  /** Returns what to store for {@code requested} at the controller's {@code version}. */
  static CommittedOffset stampOffset(
      CommittedOffset requested, @Nullable CommittedOffset stored, long version) {
    CommitOrigin origin = requested.origin();
    if (origin == null) {
      return requested;
    }
    CommitOrigin previous =
        stored != null && stored.offset() == requested.offset() ? stored.origin() : null;
    // A repeated offset causes no delta, and does not make a superseded connection the writer.
    boolean keepsOrigin =
        previous != null
            && previous.memberEpoch() == origin.memberEpoch()
            && (previous.connectionId() == origin.connectionId() || isSuperseded(origin, previous));
    return requested.withOrigin(
        keepsOrigin
            ? previous
            : new CommitOrigin(origin.connectionId(), origin.memberEpoch(), version));
  }

  private static boolean isSuperseded(
      @Nullable CommitOrigin sender, @Nullable CommitOrigin writer) {
    return sender != null
        && writer != null
        && writer.connectionId() != sender.connectionId()
        && writer.memberEpoch() >= sender.memberEpoch()
        && writer.version() > sender.version();
  }
}
