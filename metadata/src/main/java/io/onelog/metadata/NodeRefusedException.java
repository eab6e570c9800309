package io.onelog.metadata;

/** This process may not be part of the cluster. It escapes to the event loop and stops the node. */
public final class NodeRefusedException extends RuntimeException {
  public NodeRefusedException(String message) {
    super(message);
  }
}
