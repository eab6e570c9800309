package io.onelog.session.server.shard.connection;

import io.onelog.session.protocol.ClientKeys;
import io.onelog.session.protocol.SessionRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Predicate;

/**
 * The unanswered CONNECTs of each client id whose senders do not wait for CONNACK. They get the
 * session in arrival order, because one that is overtaken may have to be refused, with its
 * publishes. A request keeps its position while its gateway repeats it. Order does not depend on
 * these queues, which are not replicated. See journal/46-overlapping-connects.md.
 */
final class ConnectQueues {
  /** Below the time for which the blocked request of a closed client is held. */
  private static final long SILENCE_TIMEOUT_NANOS = Duration.ofMillis(750).toNanos();

  private static final int MAX_QUEUE_COUNT = 1024;

  /** A gateway thread normally sends one CONNECT of a client id at a time. */
  private static final int MAX_QUEUE_LENGTH = 32;

  /**
   * A queued CONNECT.
   *
   * @param id the connection id, or the gateway's {@code turnStartNanos} for an announcement
   */
  private record Entry(
      long gatewayId, boolean isAnnouncement, long id, long arrivalNanos, long expiryNanos) {
    /** A gateway's next request replaces its announcements. */
    boolean isForRequest(GatewayChannel channel, long connectionId) {
      return gatewayId == channel.getGatewayId() && (isAnnouncement || id == connectionId);
    }

    boolean isForAnnouncement(GatewayChannel channel, long turnStartNanos) {
      return gatewayId == channel.getGatewayId() && isAnnouncement && id == turnStartNanos;
    }
  }

  /** By client key, in the order of the latest request. */
  private final SequencedMap<Long, List<Entry>> queues = new LinkedHashMap<>();

  /** Adds or renews the entry of {@code request}, and returns whether another one precedes it. */
  boolean enqueueRequest(
      GatewayChannel channel, SessionRequest.Connect request, long arrivalNanos, long nowNanos) {
    long clientKey = ClientKeys.computeClientKey(request.options().clientId());
    long expiryNanos = nowNanos + SILENCE_TIMEOUT_NANOS;
    removeEntries(
        clientKey,
        entry ->
            entry.isForRequest(channel, request.connectionId()) || entry.expiryNanos() <= nowNanos);
    Entry entry =
        new Entry(channel.getGatewayId(), false, request.connectionId(), arrivalNanos, expiryNanos);
    return addEntry(clientKey, entry).stream()
        .anyMatch(other -> other.arrivalNanos() < arrivalNanos);
  }

  /**
   * The sender is not authenticated, so the entry cannot be renewed, displaces no other, and
   * precedes only CONNECTs that come close to superseding it.
   */
  void handleAnnouncement(
      GatewayChannel channel, SessionRequest.AnnounceConnect request, long nowNanos) {
    if (request.isCanceled()) {
      removeEntries(
          request.clientKey(), entry -> entry.isForAnnouncement(channel, request.turnStartNanos()));
      return;
    }
    Predicate<Entry> isExpired = entry -> entry.expiryNanos() <= nowNanos;
    removeEntries(request.clientKey(), isExpired);
    if (!queues.isEmpty()) {
      removeEntries(queues.firstEntry().getKey(), isExpired);
    }
    List<Entry> queue = queues.get(request.clientKey());
    if (queue == null
        ? queues.size() >= MAX_QUEUE_COUNT / 2
        : queue.size() >= MAX_QUEUE_LENGTH / 2) {
      return;
    }
    long arrivalNanos =
        channel.getClock().toLeaderNanos(request.turnStartNanos())
            + SessionRequest.Connect.UNORDERED_WINDOW_NANOS / 2;
    long expiryNanos = arrivalNanos + SILENCE_TIMEOUT_NANOS;
    addEntry(
        request.clientKey(),
        new Entry(
            channel.getGatewayId(), true, request.turnStartNanos(), arrivalNanos, expiryNanos));
  }

  void removeRequest(GatewayChannel channel, long connectionId, String clientId) {
    if (!queues.isEmpty()) {
      removeEntries(
          ClientKeys.computeClientKey(clientId),
          entry -> entry.isForRequest(channel, connectionId));
    }
  }

  private List<Entry> addEntry(long clientKey, Entry entry) {
    List<Entry> queue = queues.computeIfAbsent(clientKey, _ -> new ArrayList<>(1));
    if (queue.size() < MAX_QUEUE_LENGTH) {
      queue.add(entry);
    }
    queues.putLast(clientKey, queue);
    if (queues.size() > MAX_QUEUE_COUNT) {
      queues.pollFirstEntry();
    }
    return queue;
  }

  private void removeEntries(long clientKey, Predicate<Entry> condition) {
    queues.computeIfPresent(
        clientKey,
        (_, queue) -> {
          queue.removeIf(condition);
          return queue.isEmpty() ? null : queue;
        });
  }
}
