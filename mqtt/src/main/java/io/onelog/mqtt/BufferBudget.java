package io.onelog.mqtt;

import io.onelog.core.net.Connection;
import io.onelog.core.net.IncompleteFrame;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.ToLongFunction;

/**
 * Bounds the buffers of all connections together: unsent output, unanswered CONNECTs, and
 * incomplete and deferred packets. Growth only adds to an upper bound. When that passes the limit
 * the buffers are measured, and the connections with the largest are closed until a quarter of the
 * limit is free. So measuring stays rare. The direction that holds more gives way, so that clients
 * that do not read cannot displace a publisher in the middle of a large packet. The output of
 * closed connections is dropped first, and the oldest packets that are still arriving go after the
 * other large buffers.
 */
final class BufferBudget {
  private final ConnectionTable connections;
  private final SequencedSet<Connection> closingSockets = new LinkedHashSet<>();
  private final long maxBytes;
  private final long maxInputBytes;

  /** The growth in either direction that cannot pass a limit. */
  private long headroomBytes;

  BufferBudget(ConnectionTable connections, MqttConfig.Capacity capacity) {
    this.connections = connections;
    maxBytes = capacity.maxBufferedBytes();
    maxInputBytes = capacity.maxInputBytes();
    headroomBytes = Math.min(maxBytes, maxInputBytes);
  }

  void addBytes(int addedBytes) {
    headroomBytes -= addedBytes;
  }

  /** Closes {@code socket}, whose unsent output counts until {@link #removeClosedSocket}. */
  void closeSocket(Connection socket) {
    socket.close();
    closingSockets.add(socket);
  }

  void removeClosedSocket(Connection socket) {
    closingSockets.remove(socket);
  }

  /** May close any connection, the caller's included. */
  void enforceLimit() {
    if (headroomBytes >= 0) {
      return;
    }
    Backlog output = new Backlog(MqttConnection::getUnsentOutputBytes);
    Backlog input = new Backlog(MqttConnection::getUnhandledInputBytes);
    long targetBytes = maxBytes - maxBytes / 4;
    long targetInputBytes = maxInputBytes - maxInputBytes / 4;
    IncompleteFrame.prioritizeOldest(
        input.buffers,
        buffer -> buffer.connection().getPacketGrowingSinceNanos(),
        Backlog.Buffer::sizeBytes,
        Math.min(maxBytes, maxInputBytes),
        Math.min(targetBytes, targetInputBytes));
    long closingBytes = trimClosingSockets(targetBytes - output.totalBytes - input.totalBytes);
    while (output.totalBytes + input.totalBytes > targetBytes) {
      (output.totalBytes >= input.totalBytes ? output : input).closeLargest();
    }
    while (input.totalBytes > targetInputBytes) {
      input.closeLargest();
    }
    headroomBytes =
        Math.min(maxBytes - closingBytes - output.totalBytes, maxInputBytes) - input.totalBytes;
  }

  /** Aborts the oldest closing sockets above {@code allowedBytes}, and returns what remains. */
  private long trimClosingSockets(long allowedBytes) {
    long totalBytes = closingSockets.stream().mapToLong(Connection::getOutputMemoryBytes).sum();
    while (totalBytes > Math.max(0, allowedBytes)) {
      Connection socket = closingSockets.removeFirst();
      long sizeBytes = socket.getOutputMemoryBytes();
      if (sizeBytes > 0) {
        totalBytes -= sizeBytes;
        socket.abort();
      }
    }
    return totalBytes;
  }

  /** The buffers of one direction as they were when it was created, by ascending size. */
  private final class Backlog {
    private record Buffer(MqttConnection connection, long sizeBytes) {}

    private final List<Buffer> buffers = new ArrayList<>();
    private long totalBytes;

    Backlog(ToLongFunction<MqttConnection> getSizeBytes) {
      for (MqttConnection connection : connections.getConnections()) {
        long sizeBytes = getSizeBytes.applyAsLong(connection);
        if (sizeBytes > 0) {
          buffers.add(new Buffer(connection, sizeBytes));
          totalBytes += sizeBytes;
        }
      }
      buffers.sort(Comparator.comparingLong(Buffer::sizeBytes));
    }

    void closeLargest() {
      Buffer largest = buffers.removeLast();
      totalBytes -= largest.sizeBytes();
      largest.connection().close(CloseCause.BUFFER_OVERLOAD);
    }
  }
}
