package io.onelog.session.server.shard.listing;

import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import io.onelog.replication.Replica;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.state.SessionShardState;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers the listings of one session shard's leader. */
public final class SessionLister {
  /** The index is then dropped, so that new sessions no longer pay for its maintenance. */
  private static final Duration INDEX_IDLE_TIMEOUT = Duration.ofMinutes(10);

  private final EventLoop loop;
  private final ListingQueue queue;
  private final Replica replica;
  private final SessionShardState state;
  private final OperationLog log;
  private @Nullable Cancellable idleTimer;

  public SessionLister(
      EventLoop loop,
      ListingQueue queue,
      Replica replica,
      SessionShardState state,
      OperationLog log) {
    this.loop = loop;
    this.queue = queue;
    this.replica = replica;
    this.state = state;
    this.log = log;
  }

  /**
   * Lists up to {@code maxCount} sessions whose client ids exceed {@code after}. Each is in a
   * committed state that it had during this request. At most one callback runs; neither may if
   * leadership ends.
   *
   * @param onRefused runs if the shard may have a newer leader, or the loop has too many scans
   */
  public void listSessions(
      SessionFilter filter,
      String after,
      int maxCount,
      Consumer<SessionPage> onCommitted,
      Runnable onRefused) {
    SessionScan scan = new SessionScan(state, filter, after, maxCount);
    replica.confirmLeadership(
        isConfirmed -> {
          if (!isConfirmed || !queue.offerScan(() -> runStep(scan, onCommitted, onRefused))) {
            onRefused.run();
          }
        });
  }

  /** Ends the use of the index, at the end of leadership or after its idle timeout. */
  public void releaseIndex() {
    cancelIdleTimer();
    state.dropClientIdIndex();
  }

  private boolean runStep(SessionScan scan, Consumer<SessionPage> onCommitted, Runnable onRefused) {
    if (log.isClosed()) {
      onRefused.run();
      return false;
    }
    if (scan.continueScan(loop.getWorkBudget())) {
      return true;
    }
    cancelIdleTimer();
    idleTimer = loop.schedule(INDEX_IDLE_TIMEOUT, this::releaseIndex);
    log.runAfterCommit(() -> onCommitted.accept(scan.getPage()));
    return false;
  }

  private void cancelIdleTimer() {
    if (idleTimer != null) {
      idleTimer.cancel();
      idleTimer = null;
    }
  }
}
