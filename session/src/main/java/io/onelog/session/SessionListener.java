package io.onelog.session;

/** Receives the events of one connection. A callback may call the connection's handle. */
public interface SessionListener {
  /**
   * Precedes {@link #onConnected}. Returns true if it has refused the CONNECT after a gateway
   * pause.
   */
  boolean refuseIfPaused();

  /** The connection owns the session, durably: send CONNACK. Precedes every delivery. */
  void onConnected(SessionInfo session);

  /**
   * The CONNECT waits for an unavailable shard, and must not hold up other connects. Unlike the
   * other events, it may be repeated, and may come from inside {@link SessionClient#connect}.
   */
  default void onConnectBlocked() {}

  /** Send a PUBLISH. The device's Receive Maximum has been applied. */
  void onDeliver(Delivery delivery);

  /** Send a PUBREL. */
  void onRelease(int packetId);

  /** A newer CONNECT waits for {@link PendingWork#hasSessionPackets}. It may still be canceled. */
  void onTakeoverRequested();

  /** The connection has lost, or was refused, the session: close it. No delivery follows. */
  void onClosed(CloseReason reason);

  /**
   * {@link SessionHandle#arePublishesHeld} has become false, or {@link
   * SessionHandle#getDueWillTopics} has changed. It may follow the connection's end.
   */
  void onPublishesResumed();

  /** Returns the earliest monotonic time at which the CONNECT may have reached this host. */
  long getArrivalNanos();

  /**
   * Returns when the connection behind which this CONNECT was queued in the gateway was
   * established, or {@link #getArrivalNanos} if there was none.
   */
  long getTurnStartNanos();

  /** Checks the client's socket. It is called before each transmission of the CONNECT. */
  ClientState pollClientState();

  /**
   * Returns the pending work of the established connection. Unless that is empty, the listener
   * calls {@link SessionHandle#onProgress} once, after the next event that may change it.
   */
  PendingWork watchPendingWork();
}
