package io.onelog.transport;

/** Limits the messages of nodes that a certificate has identified. Confined to the main loop. */
public interface PeerAuthorizer {
  /** Runs once per frame. A gateway's certificate lowers FULL to GATEWAY. */
  PeerPrivilege getPrivilege(int nodeId);

  /** Reports that the main loop has dropped a message of {@code nodeId}. */
  void onMessageRefused(int nodeId, PeerPrivilege privilege);
}
