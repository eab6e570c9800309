package io.onelog.metadata.controller;

import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.protocol.Heartbeat;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/**
 * Judges nodes by their heartbeats and by refused connections. Every voter runs one, so a new
 * leader does not start the timeout over.
 */
final class FailureDetector {
  private final EventLoop loop;
  private final long timeoutNanos;
  private final long heartbeatIntervalNanos;
  private final long startNanos;
  private final SortedMap<Integer, Contact> contacts = new TreeMap<>();
  private final Set<Integer> refusingNodeIds = new TreeSet<>();
  private long lastTickNanos;
  private long lastResumeNanos;
  private long graceEndNanos;

  private record Contact(Heartbeat heartbeat, long receivedNanos) {}

  FailureDetector(EventLoop loop, MetadataConfig config) {
    this.loop = loop;
    this.timeoutNanos = config.failureTimeout().toNanos();
    this.heartbeatIntervalNanos = config.heartbeatInterval().toNanos();
    this.startNanos = loop.getMonotonicNanos();
    this.lastTickNanos = startNanos;
    this.lastResumeNanos = startNanos;
    this.graceEndNanos = startNanos;
  }

  void onHeartbeat(int nodeId, Heartbeat heartbeat) {
    detectOwnPause();
    long nowNanos = loop.getMonotonicNanos();
    Contact previous = contacts.put(nodeId, new Contact(heartbeat, nowNanos));
    if (previous == null || nowNanos - previous.receivedNanos() > 2 * heartbeatIntervalNanos) {
      lastResumeNanos = nowNanos;
    }
    refusingNodeIds.remove(nodeId);
  }

  void onConnectionRefused(int nodeId) {
    refusingNodeIds.add(nodeId);
  }

  /**
   * Must be called before judging. Every heartbeat calls it too, this node's own included, so a
   * long gap means that this process was paused, and heartbeats may be waiting unread.
   */
  void detectOwnPause() {
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos - lastTickNanos > 2 * heartbeatIntervalNanos) {
      startGracePeriod(nowNanos);
    }
    lastTickNanos = nowNanos;
  }

  /** A new leader that has just begun to hear some node may have been cut off from others too. */
  void onLeadershipAcquired() {
    startGracePeriod(lastResumeNanos);
  }

  /** Stops treating silence as failure until every running node has had time to be heard. */
  private void startGracePeriod(long fromNanos) {
    graceEndNanos = Math.max(graceEndNanos, fromNanos + 2 * heartbeatIntervalNanos);
  }

  /**
   * Returns whether the process {@code bootId} of {@code node} is alive. Without evidence either
   * way, the recorded opinion stands.
   */
  boolean isAlive(NodeInfo node, long bootId) {
    Contact contact = contacts.get(node.id());
    if (refusingNodeIds.contains(node.id())
        || (contact != null && contact.heartbeat().bootId() != bootId)) {
      return false;
    }
    if (isResponsive(node.id())) {
      return true;
    }
    long nowNanos = loop.getMonotonicNanos();
    return node.alive() && (nowNanos < graceEndNanos || nowNanos - startNanos < timeoutNanos);
  }

  /** Returns whether some process of {@code nodeId} has sent a heartbeat within the timeout. */
  boolean isResponsive(int nodeId) {
    Contact contact = contacts.get(nodeId);
    return contact != null
        && !refusingNodeIds.contains(nodeId)
        && loop.getMonotonicNanos() - contact.receivedNanos() < timeoutNanos;
  }

  /** Returns when {@code nodeId} stops being responsive, unless it sends another heartbeat. */
  long getDeadlineNanos(int nodeId) {
    Contact contact = contacts.get(nodeId);
    return contact == null ? Long.MIN_VALUE : contact.receivedNanos() + timeoutNanos;
  }

  /** Visits the last heartbeat of each responsive node. */
  void forEachResponsiveNode(BiConsumer<Integer, Heartbeat> visitor) {
    contacts.forEach(
        (nodeId, contact) -> {
          if (isResponsive(nodeId)) {
            visitor.accept(nodeId, contact.heartbeat());
          }
        });
  }
}
