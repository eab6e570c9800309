package io.onelog.metadata;

/** This process may not be part of the cluster. It escapes to the event loop and stops the node. */
public final class NodeRefusedException extends RuntimeException {
  /** Returns the start of the message with which a removed node stops. */
  public static String describeRemoval(int nodeId) {
    return "node " + nodeId + " has been removed from the cluster";
  }

  public NodeRefusedException(String message) {
    super(message);
  }
}
