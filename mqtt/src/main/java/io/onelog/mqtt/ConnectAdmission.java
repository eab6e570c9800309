package io.onelog.mqtt;

import io.onelog.core.loop.EventLoop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the CONNECT packets that wait for a session shard, so that a reconnect storm queues in the
 * gateway and not in front of connected devices. A client that closes its socket while it is queued
 * costs the cluster nothing.
 */
final class ConnectAdmission {
  private final EventLoop loop;
  private final MqttConfig.Capacity capacity;
  private final PauseDetector pauseDetector;
  private final SequencedSet<ClientConnection> queue = new LinkedHashSet<>();
  private int admittedCount;
  private boolean isAdmissionScheduled;

  ConnectAdmission(EventLoop loop, MqttConfig.Capacity capacity, PauseDetector pauseDetector) {
    this.loop = loop;
    this.capacity = capacity;
    this.pauseDetector = pauseDetector;
  }

  /**
   * Calls {@link ClientConnection#onAdmitted} now or later, in arrival order.
   *
   * @return false if the queue is full
   */
  boolean enqueue(ClientConnection connection) {
    if (queue.isEmpty() && hasFreeSlot()) {
      admit(connection);
      return true;
    }
    return queue.size() < capacity.maxQueuedConnects() && queue.add(connection);
  }

  /** Removes a connection that has not been admitted. */
  void cancel(ClientConnection connection) {
    queue.remove(connection);
  }

  /**
   * Frees the slot of an admitted connection. The next one is admitted after the current I/O cycle,
   * so that closing many connections at once admits none of them.
   */
  void releaseSlot() {
    admittedCount--;
    if (!queue.isEmpty() && !isAdmissionScheduled) {
      isAdmissionScheduled = true;
      loop.execute(this::admitQueued);
    }
  }

  private boolean hasFreeSlot() {
    return admittedCount < capacity.maxConcurrentConnects();
  }

  private void admitQueued() {
    isAdmissionScheduled = false;
    pauseDetector.check();
    while (hasFreeSlot() && !queue.isEmpty()) {
      admit(queue.removeFirst());
    }
  }

  private void admit(ClientConnection connection) {
    admittedCount++;
    connection.onAdmitted();
  }
}
