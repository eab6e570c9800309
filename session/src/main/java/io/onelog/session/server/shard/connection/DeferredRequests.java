package io.onelog.session.server.shard.connection;

import io.onelog.session.protocol.SessionRequest;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The connects and calls of one channel that wait while the shard is not writable. Without them the
 * log stops growing, which a handover or a full disk needs. A connection has at most one.
 */
public final class DeferredRequests {

  private final SequencedMap<Long, SessionRequest> requestsByConnectionId = new LinkedHashMap<>();

  /** Returns whether {@code request} starts new work. The others only finish what has started. */
  public static boolean isDeferrable(SessionRequest request) {
    return request instanceof SessionRequest.Connect
        || request instanceof SessionRequest.Subscribe
        || request instanceof SessionRequest.Unsubscribe
        || request instanceof SessionRequest.UseShard;
  }

  public boolean isEmpty() {
    return requestsByConnectionId.isEmpty();
  }

  public void addRequest(SessionRequest request) {
    requestsByConnectionId.put(request.connectionId(), request);
  }

  public void removeRequest(long connectionId) {
    requestsByConnectionId.remove(connectionId);
  }

  public SessionRequest removeOldestRequest() {
    return requestsByConnectionId.pollFirstEntry().getValue();
  }
}
