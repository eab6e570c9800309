package io.onelog.session.client;

import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import io.onelog.session.protocol.ConnectionDigest;
import io.onelog.session.protocol.SessionRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The idle connections of one channel that are not attached to a new leader. Each is attached when
 * either side needs it. After the failover's urgent work, one {@link SessionRequest.ContinueIdle}
 * stands for the rest. If the leader rejects it, they are attached in steps.
 */
final class PendingAttachments {
  private static final int STEPS_PER_HEARTBEAT = 20;
  private static final int SKIPPED_STEP_COUNT = 5;
  private static final int STEP_COUNT = 12;

  private final EventLoop loop;
  private final Duration stepInterval;
  private final Consumer<SessionRequest> requestSender;
  private final Runnable onComplete;
  private final Long2ObjectHashMap<SessionConnection> connections = new Long2ObjectHashMap<>();
  private long digest;
  private boolean isComplete = true;
  private @Nullable Cancellable timer;

  PendingAttachments(
      EventLoop loop,
      Duration heartbeatInterval,
      Consumer<SessionRequest> requestSender,
      Runnable onComplete) {
    this.loop = loop;
    this.stepInterval = heartbeatInterval.dividedBy(STEPS_PER_HEARTBEAT);
    this.requestSender = requestSender;
    this.onComplete = onComplete;
  }

  /** Returns whether every connection is attached, or covered by an accepted digest. */
  boolean isComplete() {
    return isComplete;
  }

  void addConnection(SessionConnection connection) {
    connections.put(connection.getConnectionId(), connection);
    digest += ConnectionDigest.hashConnectionId(connection.getConnectionId());
  }

  /**
   * Must follow the last {@link #addConnection} of a channel.
   *
   * @param mayHaveLostEntries whether the leader has to compare each position with its log
   */
  void scheduleCompletion(boolean mayHaveLostEntries) {
    if (!connections.isEmpty()) {
      isComplete = false;
      timer =
          loop.schedule(
              stepInterval.multipliedBy(SKIPPED_STEP_COUNT),
              mayHaveLostEntries
                  ? this::attachAllConnections
                  : () -> requestSender.accept(new SessionRequest.ContinueIdle(digest)));
    }
  }

  void handleAnswer(boolean isAccepted) {
    if (isAccepted) {
      complete();
    } else {
      attachAllConnections();
    }
  }

  /** Attaches the connection now, if it is pending. */
  void attachConnection(long connectionId) {
    SessionConnection connection = removeConnection(connectionId);
    if (connection != null) {
      connection.replayPosition();
    }
  }

  /** Returns the connection if it was pending. */
  @Nullable SessionConnection removeConnection(long connectionId) {
    SessionConnection connection = connections.isEmpty() ? null : connections.remove(connectionId);
    if (connection != null) {
      digest -= ConnectionDigest.hashConnectionId(connectionId);
    }
    return connection;
  }

  void clear() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    connections.clear();
    connections.compact();
    digest = 0;
    isComplete = true;
  }

  private void attachAllConnections() {
    runStep(new ArrayDeque<>(connections.values()), STEP_COUNT);
  }

  private void runStep(Queue<SessionConnection> remaining, int remainingStepCount) {
    for (int count = Math.ceilDiv(remaining.size(), remainingStepCount); count > 0; count--) {
      attachConnection(remaining.remove().getConnectionId());
    }
    if (remaining.isEmpty()) {
      clear();
      complete();
    } else {
      timer = loop.schedule(stepInterval, () -> runStep(remaining, remainingStepCount - 1));
    }
  }

  private void complete() {
    isComplete = true;
    onComplete.run();
  }
}
