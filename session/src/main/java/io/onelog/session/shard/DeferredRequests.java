package io.onelog.session.shard;

import io.onelog.session.protocol.Request;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The connects and calls of one channel that wait while the shard is not writable. Without them the
 * log stops growing, which a handover or a full disk needs. A connection has at most one.
 */
final class DeferredRequests {

  private final SequencedMap<Long, Request> requestsByConnectionId = new LinkedHashMap<>();

  /** Returns whether {@code request} starts new work. The others only finish what has started. */
  static boolean isDeferrable(Request request) {
    return request instanceof Request.Connect
        || request instanceof Request.Subscribe
        || request instanceof Request.Unsubscribe
        || request instanceof Request.UseShard;
  }

  boolean isEmpty() {
    return requestsByConnectionId.isEmpty();
  }

  void addRequest(Request request) {
    requestsByConnectionId.put(request.connectionId(), request);
  }

  void removeRequest(long connectionId) {
    requestsByConnectionId.remove(connectionId);
  }

  Request removeOldestRequest() {
    return requestsByConnectionId.pollFirstEntry().getValue();
  }
}
