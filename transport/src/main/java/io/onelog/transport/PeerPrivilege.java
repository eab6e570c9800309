package io.onelog.transport;

/** What the holder of a node's key may send. Without TLS there is no key, and it is FULL. */
public enum PeerPrivilege {
  FULL,
  /** Only a {@link GatewayMessage}. */
  GATEWAY,
  NONE
}
