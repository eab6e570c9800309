package io.onelog.session.server.shard.delivery;

import io.onelog.core.loop.BudgetedJob;
import io.onelog.core.loop.EventLoop;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import java.util.Collections;
import java.util.Iterator;
import java.util.function.IntPredicate;

/** Removes the sessions' own cursors in streams that the shard no longer reads, in slices. */
final class BacklogRemover {
  private final EventLoop loop;
  private final SessionShardState state;
  private final OperationLog log;
  private final IntPredicate isStreamUnused;
  private final BudgetedJob job;
  private Iterator<Session> remainingSessions = Collections.emptyIterator();

  BacklogRemover(
      EventLoop loop, SessionShardState state, OperationLog log, IntPredicate isStreamUnused) {
    this.loop = loop;
    this.state = state;
    this.log = log;
    this.isStreamUnused = isStreamUnused;
    job = new BudgetedJob(loop, this::visitNextSession);
  }

  /** Starts a pass over the sessions, unless one is running. */
  void startPass() {
    if (!remainingSessions.hasNext()) {
      remainingSessions = state.listSessionsWithUnreadMessages().iterator();
      job.scheduleSteps();
    }
  }

  void close() {
    remainingSessions = Collections.emptyIterator();
  }

  private boolean visitNextSession() {
    if (!remainingSessions.hasNext()) {
      close();
      return false;
    }
    Session session = state.findSession(remainingSessions.next().getSessionId());
    if (session != null) {
      loop.getWorkBudget().charge(session.getBacklog().size());
      int[] streamIds =
          session.getBacklog().stream()
              .mapToInt(cursor -> cursor.source().streamId())
              .distinct()
              .filter(isStreamUnused)
              .toArray();
      for (int streamId : streamIds) {
        log.appendOperation(new SessionOperation.DropBacklog(session.getSessionId(), streamId));
      }
    }
    return true;
  }
}
