package io.onelog.core.net;

/**
 * Who a verified certificate says that the peer is. The {@code kind} keeps the name spaces apart,
 * so a device whose client id is {@code admin} or {@code 1} is neither that user nor that node.
 *
 * @param name a client id, a user name, or a node id in decimal
 * @param notBeforeMillis the start of the certificate's validity, in milliseconds since the epoch
 */
public record PeerIdentity(Kind kind, String name, long notBeforeMillis) {
  /** What a certificate was issued for. */
  public enum Kind {
    DEVICE,
    USER,
    NODE,
    /** A node that may have only the gateway role. */
    GATEWAY;

    /** Returns whether the cluster port accepts this kind, whose name is a node id. */
    public boolean isNode() {
      return this == NODE || this == GATEWAY;
    }
  }

  public boolean isNode(int nodeId) {
    return kind.isNode() && name.equals(Integer.toString(nodeId));
  }
}
