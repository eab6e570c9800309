package io.onelog.mqtt;

import java.util.Comparator;
import java.util.List;

/**
 * Bounds the unsent bytes of all connections together. A write only adds to an upper bound. When
 * that passes the limit the queues are measured, and the longest are closed until a quarter of the
 * limit is free, so that measuring stays rare and a client that reads is not affected.
 */
final class OutputBudget {
  private final ConnectionTable connections;
  private final long maxBytes;
  private long upperBoundBytes;

  OutputBudget(ConnectionTable connections, long maxBytes) {
    this.connections = connections;
    this.maxBytes = maxBytes;
  }

  void addBytes(int writtenBytes) {
    upperBoundBytes += writtenBytes;
  }

  /** May close any connection, the caller's included. */
  void enforceLimit() {
    if (upperBoundBytes <= maxBytes) {
      return;
    }
    List<ClientConnection> backlogged = connections.getConnections();
    backlogged.removeIf(connection -> connection.getQueuedBytes() == 0);
    backlogged.sort(Comparator.comparingLong(ClientConnection::getQueuedBytes));
    long queuedBytes = backlogged.stream().mapToLong(ClientConnection::getQueuedBytes).sum();
    while (queuedBytes > maxBytes - maxBytes / 4) {
      ClientConnection longest = backlogged.removeLast();
      queuedBytes -= longest.getQueuedBytes();
      longest.close(CloseCause.OUTPUT_OVERLOAD);
    }
    upperBoundBytes = queuedBytes;
  }
}
