package io.onelog.session.server.shard.connection;

import io.onelog.session.protocol.ClientKeys;
import io.onelog.session.protocol.SessionRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The unanswered CONNECTs of each client id whose senders do not wait for CONNACK. They get the
 * session in arrival order, because one that is overtaken may have to be refused, with its
 * publishes. Gateways repeat these requests, so only their arrival times are kept. Order does not
 * depend on these queues, which are not replicated. See journal/46-overlapping-connects.md.
 */
final class ConnectQueues {
  /** Below the time for which a gateway repeats the blocked request of a closed client. */
  private static final long SILENCE_TIMEOUT_NANOS = Duration.ofMillis(750).toNanos();

  private static final int MAX_QUEUE_COUNT = 1024;

  /** A gateway thread normally sends one CONNECT of a client id at a time. */
  private static final int MAX_QUEUE_LENGTH = 32;

  /** The connection id of an announcement, which the gateway's next request replaces. */
  private static final long ANNOUNCED = 0;

  private record Entry(long gatewayId, long connectionId, long arrivalNanos, long expiryNanos) {
    boolean isFor(long otherGatewayId, long otherConnectionId) {
      return gatewayId == otherGatewayId
          && (connectionId == otherConnectionId || connectionId == ANNOUNCED);
    }
  }

  /** By client key, in the order of the latest request. */
  private final SequencedMap<Long, List<Entry>> queues = new LinkedHashMap<>();

  /** Adds or renews the entry of {@code request}, and returns whether another one precedes it. */
  boolean enqueueRequest(
      GatewayChannel channel, SessionRequest.Connect request, long arrivalNanos, long nowNanos) {
    long clientKey = ClientKeys.computeClientKey(request.options().clientId());
    long expiryNanos = nowNanos + SILENCE_TIMEOUT_NANOS;
    Entry entry =
        new Entry(channel.getGatewayId(), request.connectionId(), arrivalNanos, expiryNanos);
    return putEntry(clientKey, entry, nowNanos).stream()
        .anyMatch(other -> other.arrivalNanos() < arrivalNanos);
  }

  /**
   * The sender is not authenticated, so the entry cannot be renewed, and precedes only CONNECTs
   * that come close to superseding it.
   */
  void handleAnnouncement(
      GatewayChannel channel, SessionRequest.AnnounceConnect request, long nowNanos) {
    if (request.isCanceled()) {
      removeEntry(request.clientKey(), channel.getGatewayId(), ANNOUNCED);
      return;
    }
    long arrivalNanos =
        channel.getClock().toLeaderNanos(request.turnStartNanos())
            + SessionRequest.Connect.UNORDERED_WINDOW_NANOS / 2;
    long expiryNanos = arrivalNanos + SILENCE_TIMEOUT_NANOS;
    Entry entry = new Entry(channel.getGatewayId(), ANNOUNCED, arrivalNanos, expiryNanos);
    putEntry(request.clientKey(), entry, nowNanos);
  }

  void removeRequest(GatewayChannel channel, long connectionId, String clientId) {
    if (!queues.isEmpty()) {
      removeEntry(ClientKeys.computeClientKey(clientId), channel.getGatewayId(), connectionId);
    }
  }

  private List<Entry> putEntry(long clientKey, Entry entry, long nowNanos) {
    List<Entry> queue = queues.computeIfAbsent(clientKey, _ -> new ArrayList<>(1));
    queue.removeIf(
        other ->
            other.isFor(entry.gatewayId(), entry.connectionId())
                || other.expiryNanos() <= nowNanos);
    if (queue.size() < MAX_QUEUE_LENGTH) {
      queue.add(entry);
    }
    queues.putLast(clientKey, queue);
    if (queues.size() > MAX_QUEUE_COUNT) {
      queues.pollFirstEntry();
    }
    return queue;
  }

  private void removeEntry(long clientKey, long gatewayId, long connectionId) {
    queues.computeIfPresent(
        clientKey,
        (_, queue) -> {
          queue.removeIf(entry -> entry.isFor(gatewayId, connectionId));
          return queue.isEmpty() ? null : queue;
        });
  }
}
