package io.onelog.transport;

/**
 * A message that a peer with {@link PeerPrivilege#GATEWAY} may send. Every other type is dropped,
 * so a new type needs a node with a data directory until it implements this interface.
 */
public interface GatewayMessage extends Message {
  /** Returns whether the gateway {@code senderId} may send these contents. */
  default boolean isAllowedFromGateway(int senderId) {
    return true;
  }
}
