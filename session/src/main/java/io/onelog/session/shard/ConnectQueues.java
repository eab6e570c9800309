package io.onelog.session.shard;

import io.onelog.session.protocol.ClientKeys;
import io.onelog.session.protocol.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The unanswered CONNECTs of each client id whose senders do not wait for CONNACK. They get the
 * session in arrival order, because one that is overtaken may have to be refused, with its
 * publishes. Gateways repeat these requests, so only their arrival times are kept. Order does not
 * depend on these queues, which are not replicated. See journal/45-overlapping-connects.md.
 */
final class ConnectQueues {
  /** Below the time for which a gateway repeats the blocked request of a closed client. */
  private static final long SILENCE_TIMEOUT_NANOS = Duration.ofMillis(750).toNanos();

  private static final int MAX_QUEUE_COUNT = 1024;

  /** A gateway thread normally sends one CONNECT of a client id at a time. */
  private static final int MAX_QUEUE_LENGTH = 32;

  private record Entry(long gatewayId, long connectionId, long arrivalNanos, long expiryNanos) {
    boolean isFor(GatewayChannel channel, long otherConnectionId) {
      return gatewayId == channel.getGatewayId() && connectionId == otherConnectionId;
    }
  }

  /** By client key, in the order of the latest request. */
  private final SequencedMap<Long, List<Entry>> queues = new LinkedHashMap<>();

  /** Adds or renews the entry of {@code request}, and returns whether another one precedes it. */
  boolean enqueueRequest(
      GatewayChannel channel, Request.Connect request, long arrivalNanos, long nowNanos) {
    long clientKey = ClientKeys.computeClientKey(request.options().clientId());
    long earliestOtherNanos = Long.MAX_VALUE;
    List<Entry> queue = new ArrayList<>(1);
    for (Entry entry : queues.getOrDefault(clientKey, List.of())) {
      if (!entry.isFor(channel, request.connectionId()) && entry.expiryNanos() > nowNanos) {
        earliestOtherNanos = Math.min(earliestOtherNanos, entry.arrivalNanos());
        queue.add(entry);
      }
    }
    if (queue.size() < MAX_QUEUE_LENGTH) {
      long expiryNanos = nowNanos + SILENCE_TIMEOUT_NANOS;
      queue.add(
          new Entry(channel.getGatewayId(), request.connectionId(), arrivalNanos, expiryNanos));
    }
    queues.putLast(clientKey, queue);
    if (queues.size() > MAX_QUEUE_COUNT) {
      queues.pollFirstEntry();
    }
    return earliestOtherNanos < arrivalNanos;
  }

  void removeRequest(GatewayChannel channel, long connectionId, String clientId) {
    if (!queues.isEmpty()) {
      queues.computeIfPresent(
          ClientKeys.computeClientKey(clientId),
          (_, queue) -> {
            queue.removeIf(entry -> entry.isFor(channel, connectionId));
            return queue.isEmpty() ? null : queue;
          });
    }
  }
}
