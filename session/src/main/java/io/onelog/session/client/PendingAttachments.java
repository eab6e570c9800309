package io.onelog.session.client;

import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The idle connections of one channel that a new leader has yet to be told of. Each is attached
 * when either side needs it. The rest follow in steps, after the failover's urgent work and within
 * one heartbeat interval.
 */
final class PendingAttachments {
  private static final int STEPS_PER_HEARTBEAT = 20;
  private static final int SKIPPED_STEP_COUNT = 5;
  private static final int STEP_COUNT = 12;

  private final EventLoop loop;
  private final Duration stepInterval;
  private final Runnable onComplete;
  private final Long2ObjectHashMap<SessionConnection> connections = new Long2ObjectHashMap<>();
  private final Queue<SessionConnection> order = new ArrayDeque<>();
  private @Nullable Cancellable timer;

  PendingAttachments(EventLoop loop, Duration heartbeatInterval, Runnable onComplete) {
    this.loop = loop;
    this.stepInterval = heartbeatInterval.dividedBy(STEPS_PER_HEARTBEAT);
    this.onComplete = onComplete;
  }

  boolean isComplete() {
    return timer == null;
  }

  void addConnection(SessionConnection connection) {
    connections.put(connection.getConnectionId(), connection);
    order.add(connection);
    if (timer == null) {
      timer =
          loop.schedule(stepInterval.multipliedBy(SKIPPED_STEP_COUNT), () -> runStep(STEP_COUNT));
    }
  }

  /** Attaches the connection now, if it is pending. */
  void attachConnection(long connectionId) {
    SessionConnection connection = timer == null ? null : connections.remove(connectionId);
    if (connection != null) {
      connection.replayPosition();
    }
  }

  void clear() {
    if (timer != null) {
      timer.cancel();
      timer = null;
      connections.clear();
      connections.compact();
      order.clear();
    }
  }

  private void runStep(int remainingStepCount) {
    for (int count = Math.ceilDiv(order.size(), remainingStepCount); count > 0; count--) {
      attachConnection(order.remove().getConnectionId());
    }
    if (order.isEmpty()) {
      clear();
      onComplete.run();
    } else {
      timer = loop.schedule(stepInterval, () -> runStep(remainingStepCount - 1));
    }
  }
}
