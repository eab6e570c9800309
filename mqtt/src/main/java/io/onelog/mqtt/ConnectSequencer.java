package io.onelog.mqtt;

import io.onelog.core.loop.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/**
 * Starts one client id's connects one at a time, in arrival order. A client that publishes and
 * closes without waiting for CONNACK can have many of them here, and authentication on other
 * threads would reorder them.
 */
final class ConnectSequencer {
  private final EventLoop loop;

  /** The first connection of each queue has been started. */
  private final Map<String, Queue<ConnectAttempt>> queuesByClientId = new HashMap<>();

  ConnectSequencer(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Calls {@link ConnectAttempt#requestAdmission} in its turn, but never before the rest of the
   * current socket read is handled, which may hold the client's close.
   */
  void addAttempt(String clientId, ConnectAttempt attempt) {
    Queue<ConnectAttempt> queue =
        queuesByClientId.computeIfAbsent(clientId, _ -> new ArrayDeque<>(1));
    queue.add(attempt);
    if (queue.size() == 1) {
      loop.execute(attempt::requestAdmission);
    }
  }

  /** Removes {@code attempt}, whose connection has just been established or closed. */
  void removeAttempt(String clientId, ConnectAttempt attempt, boolean isEstablished) {
    Queue<ConnectAttempt> queue = queuesByClientId.get(clientId);
    if (queue == null) {
      return;
    }
    boolean wasStarted = attempt.equals(queue.peek());
    queue.remove(attempt);
    if (wasStarted && isEstablished && !queue.isEmpty()) {
      // The next one follows every connection that this one follows.
      queue.element().setTurnStartNanos(loop.getMonotonicNanos());
      loop.execute(queue.element()::requestAdmission);
    } else if (wasStarted) {
      // Connects without a valid credential must not hold up a client id one after another.
      queuesByClientId.remove(clientId);
      queue.forEach(next -> loop.execute(next::requestAdmission));
    }
  }
}
