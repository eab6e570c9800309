package io.onelog.session.server.state;

import io.onelog.core.ShardId;
import io.onelog.security.Principal;
import io.onelog.session.Subscription;
import io.onelog.session.Will;
import io.onelog.transport.Endpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A copy of one session for an operator. It holds no payload.
 *
 * @param gateway null if the session is disconnected, or its gateway has lost contact
 * @param connectedAtMs when the latest connection began
 * @param disconnectedAtMs when it ended; meaningless while {@code isConnected}
 * @param pendingCount the unfinished inbox entries, of which {@code pending} lists one page
 * @param expiredCount the entries that have been dropped from the inbox as expired
 * @param backlog by stream shard, the first record that has yet to enter the inbox, from the log or
 *     from the queue of a filter
 */
public record SessionDescription(
    boolean isConnected,
    Principal principal,
    @Nullable Endpoint gateway,
    long connectedAtMs,
    long disconnectedAtMs,
    long expirySeconds,
    @Nullable String willTopic,
    List<Subscription> subscriptions,
    int pendingCount,
    List<PendingDelivery> pending,
    int expiredCount,
    Map<ShardId, Long> backlog) {
  public static final int MAX_LISTED_DELIVERIES = 20;

  /** How far a delivery has come. */
  public enum DeliveryState {
    QUEUED,
    /** It may have reached the device, which has not acknowledged it. */
    SENT,
    /** Only PUBREL and PUBCOMP remain: PUBREC has arrived, or the entry was dropped in doubt. */
    RECEIVED,
    /** It will not be sent, and is dropped at the next connection or retention check. */
    EXPIRED
  }

  /** An unfinished inbox entry. */
  public record PendingDelivery(ShardId source, long offset, int qos, DeliveryState state) {}

  /**
   * Describes {@code session}.
   *
   * @param sequences the inbox entries to describe, in ascending order
   * @param isSent whether its current connection was sent the entry with a sequence
   * @param pendingStartIndex the number of oldest entries that are not listed
   * @param expiredSequences the entries that can no longer be sent
   */
  public static SessionDescription describeSession(
      Session session,
      @Nullable Endpoint gateway,
      long[] sequences,
      LongPredicate isSent,
      int pendingStartIndex,
      Set<Long> expiredSequences) {
    Inbox inbox = session.getInbox();
    List<PendingDelivery> pending = new ArrayList<>();
    int pendingCount = 0;
    for (long sequence : sequences) {
      InboxEntry entry = inbox.getEntry(sequence);
      if (entry != null
          && pendingCount++ >= pendingStartIndex
          && pending.size() < MAX_LISTED_DELIVERIES) {
        pending.add(
            new PendingDelivery(
                entry.source(),
                entry.offset(),
                entry.options().qos(),
                entry.received()
                    ? DeliveryState.RECEIVED
                    : getUnreceivedState(session, sequence, isSent, expiredSequences)));
      }
    }
    Map<ShardId, Long> backlog = new TreeMap<>();
    session.getBacklog().forEach(cursor -> backlog.put(cursor.source(), cursor.offset()));
    FilterQueues.forEachQueuedOffset(
        session, (source, offset) -> backlog.merge(source, offset, Math::min));
    Will will = session.getWill();
    return new SessionDescription(
        session.isConnected(),
        session.getPrincipal(),
        gateway,
        session.getRequestedAtMs(),
        session.getConnectionState() instanceof ConnectionState.Ended ended ? ended.endedAtMs() : 0,
        session.getExpirySeconds(),
        will == null ? null : will.message().topic(),
        session.getSubscriptions().stream().map(ActiveSubscription::getOptions).toList(),
        pendingCount,
        pending,
        inbox.getExpiredCount(),
        backlog);
  }

  private static DeliveryState getUnreceivedState(
      Session session, long sequence, LongPredicate isSent, Set<Long> expiredSequences) {
    if (isSent.test(sequence)) {
      return DeliveryState.SENT;
    }
    if (expiredSequences.contains(sequence)) {
      return DeliveryState.EXPIRED;
    }
    return sequence < session.getStartedSequence() ? DeliveryState.SENT : DeliveryState.QUEUED;
  }
}
