package io.onelog.mqtt;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongArrayList;

/**
 * The open connections, each with the earliest time at which one of its timeouts can expire. The
 * times lie in one array, so a sweep reads 8 bytes per connection and touches only the connections
 * that are due. Traffic never updates the table: a due connection computes its next time.
 */
final class ConnectionTable {
  private final List<MqttConnection> connections = new ArrayList<>();
  private final LongArrayList checkTimesNanos = new LongArrayList();

  int getSize() {
    return connections.size();
  }

  /** Adds {@code connection}, which the next sweep checks. */
  void add(MqttConnection connection) {
    connection.setTableIndex(connections.size());
    connections.add(connection);
    checkTimesNanos.addLong(0);
  }

  /** Makes the next sweep check {@code connection}, because it has a new, shorter timeout. */
  void requestCheck(MqttConnection connection) {
    checkTimesNanos.setLong(connection.getTableIndex(), 0);
  }

  void remove(MqttConnection connection) {
    int index = connection.getTableIndex();
    MqttConnection last = connections.removeLast();
    checkTimesNanos.fastUnorderedRemove(index);
    if (index < connections.size()) {
      connections.set(index, last);
      last.setTableIndex(index);
    }
  }

  /** Returns a copy, so that the caller may close connections while it iterates. */
  List<MqttConnection> getConnections() {
    return new ArrayList<>(connections);
  }

  /** Closes the connections that have an expired timeout. */
  void sweep(long nowNanos) {
    // Descending, because a removal moves the last connection into the vacated index.
    for (int index = connections.size() - 1; index >= 0; index--) {
      if (checkTimesNanos.getLong(index) <= nowNanos) {
        MqttConnection connection = connections.get(index);
        long nextCheckNanos = connection.checkTimeouts(nowNanos);
        if (!connection.isClosed()) {
          checkTimesNanos.setLong(index, nextCheckNanos);
        }
      }
    }
  }
}
