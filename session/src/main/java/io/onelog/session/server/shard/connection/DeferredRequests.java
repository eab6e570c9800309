package io.onelog.session.server.shard.connection;

import io.onelog.session.protocol.MessageSizes;
import io.onelog.session.protocol.SessionEvent;
import io.onelog.session.protocol.SessionRequest;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * The connects and calls of one channel that wait while the shard is not writable, or its {@code
 * GrowthWindow} is full. Without them the log stops growing, which a handover or a full disk needs.
 * A connection has at most one. Only the gateway keeps a large one, because all gateways' buffers
 * together can exceed this heap.
 */
public final class DeferredRequests {
  private static final int MAX_KEPT_REQUEST_BYTES = 1024;

  /** The value is empty for a request that its gateway must repeat. */
  private final SequencedMap<Long, Optional<SessionRequest>> requestsByConnectionId =
      new LinkedHashMap<>();

  /** Returns whether {@code request} starts new work. The others only finish what has started. */
  public static boolean isDeferrable(SessionRequest request) {
    return request instanceof SessionRequest.Connect
        || request instanceof SessionRequest.Subscribe
        || request instanceof SessionRequest.Unsubscribe
        || request instanceof SessionRequest.UseShard;
  }

  /** A repeated large request does not queue again, where small ones could starve it. */
  public boolean hasPredecessor(SessionRequest request) {
    return !isEmpty() && isSmall(request);
  }

  public boolean isEmpty() {
    return requestsByConnectionId.isEmpty();
  }

  public void addRequest(SessionRequest request) {
    requestsByConnectionId.put(
        request.connectionId(), Optional.of(request).filter(DeferredRequests::isSmall));
  }

  public void removeRequest(long connectionId) {
    requestsByConnectionId.remove(connectionId);
  }

  /**
   * Passes the oldest request to {@code handler}, or asks the gateway of {@code channel} for it.
   */
  public void handleOldestRequest(GatewayChannel channel, Consumer<SessionRequest> handler) {
    Map.Entry<Long, Optional<SessionRequest>> oldest = requestsByConnectionId.pollFirstEntry();
    oldest
        .getValue()
        .ifPresentOrElse(
            handler, () -> channel.sendEvent(new SessionEvent.RepeatRequest(oldest.getKey())));
  }

  static boolean isSmall(SessionRequest request) {
    return MessageSizes.estimateBytes(request) <= MAX_KEPT_REQUEST_BYTES;
  }
}
