package io.onelog.session;

/** Receives the events of one connection. A callback may call the connection's handle. */
public interface SessionListener {
  /** The connection owns the session, durably: send CONNACK. Precedes every delivery. */
  void onConnected(SessionInfo session);

  /** Send a PUBLISH. The device's Receive Maximum has been applied. */
  void onDeliver(Delivery delivery);

  /** Send a PUBREL. */
  void onRelease(int packetId);

  /** The connection has lost, or was refused, the session: close it. No other event follows. */
  void onClosed(CloseReason reason);
}
