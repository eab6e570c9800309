package io.onelog.session.server.shard.connection;

import io.onelog.session.ClientState;
import io.onelog.session.protocol.SessionRequest;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * An upper bound on the latest <em>order time</em> of each client id. A connection supersedes only
 * the CONNECTs that arrived before its order time. See journal/43-delayed-closed-connect.md.
 */
final class ConnectTimes {
  private static final int MAX_ENTRY_COUNT = 1024;

  /** By hash code of the client id, in the order of recording. */
  private final SequencedMap<Integer, Long> orderTimes = new LinkedHashMap<>();

  /** The bound for evicted entries, and for the connections of earlier leaders. */
  private long floorNanos;

  ConnectTimes(long nowNanos) {
    floorNanos = nowNanos;
  }

  void recordConnect(SessionRequest.Connect request, long arrivalNanos, long nowNanos) {
    long orderNanos =
        request.clientState() == ClientState.WAITING
            ? nowNanos
            : arrivalNanos - SessionRequest.Connect.UNORDERED_WINDOW_NANOS;
    String clientId = request.options().clientId();
    orderTimes.putLast(clientId.hashCode(), Math.max(orderNanos, getOrderNanos(clientId)));
    if (orderTimes.size() > MAX_ENTRY_COUNT) {
      floorNanos = Math.max(floorNanos, orderTimes.pollFirstEntry().getValue());
    }
  }

  long getOrderNanos(String clientId) {
    return orderTimes.getOrDefault(clientId.hashCode(), floorNanos);
  }
}
