package io.onelog.mqtt;

import java.util.Comparator;
import java.util.List;

/**
 * Bounds the buffers of all connections together: unsent output, incomplete packets and deferred
 * packets. Growth only adds to an upper bound. When that passes the limit the buffers are measured,
 * and the connections with the largest are closed until a quarter of the limit is free. So
 * measuring stays rare, and a client that keeps up is not affected.
 */
final class BufferBudget {
  private final ConnectionTable connections;
  private final long maxBytes;
  private long upperBoundBytes;

  BufferBudget(ConnectionTable connections, long maxBytes) {
    this.connections = connections;
    this.maxBytes = maxBytes;
  }

  void addBytes(int addedBytes) {
    upperBoundBytes += addedBytes;
  }

  /** May close any connection, the caller's included. */
  void enforceLimit() {
    if (upperBoundBytes <= maxBytes) {
      return;
    }
    List<ClientConnection> backlogged = connections.getConnections();
    backlogged.removeIf(connection -> connection.getBufferedBytes() == 0);
    backlogged.sort(Comparator.comparingLong(ClientConnection::getBufferedBytes));
    long bufferedBytes = backlogged.stream().mapToLong(ClientConnection::getBufferedBytes).sum();
    while (bufferedBytes > maxBytes - maxBytes / 4) {
      ClientConnection largest = backlogged.removeLast();
      bufferedBytes -= largest.getBufferedBytes();
      largest.close(CloseCause.BUFFER_OVERLOAD);
    }
    upperBoundBytes = bufferedBytes;
  }
}
