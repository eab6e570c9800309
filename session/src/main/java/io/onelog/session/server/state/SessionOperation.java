package io.onelog.session.server.state;

import static io.onelog.core.codec.ClusterVersion.V3;
import static io.onelog.core.codec.ClusterVersion.V4;
import static io.onelog.core.codec.ClusterVersion.V5;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.security.Principal;
import io.onelog.session.Subscription;
import io.onelog.session.Will;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One change to the state of a session shard, as stored in its log. An operation is atomic; a
 * failover may keep any prefix of the uncommitted operations. The type ids of {@code
 * RetiredOperation} must not be reused.
 */
public sealed interface SessionOperation {
  /** Connects a session that is disconnected, or creates it if {@code sessionId} is new. */
  @TypeId(1)
  record Connect(
      String clientId,
      long sessionId,
      long connectionEpoch,
      long gatewayId,
      long connectionId,
      long requestedAtMs,
      long expirySeconds,
      @Nullable Will will,
      Principal principal)
      implements SessionOperation {}

  /** Ends a connection that may have been sent the inbox entries below {@code startedSequence}. */
  @TypeId(1000)
  record EndConnection(long sessionId, ConnectionState.Ended next, long startedSequence)
      implements SessionOperation {}

  /**
   * Starts the will delay and the expiry interval of an ended connection, whose socket is closed.
   */
  @TypeId(1001)
  record StartTimers(long sessionId, ConnectionState.Offline next) implements SessionOperation {}

  /** Replaces the expiry interval of the latest {@link Connect}. */
  @TypeId(1002)
  record SetExpiry(long sessionId, long expirySeconds) implements SessionOperation {}

  /** Sets {@link EndedConnections#getClockMillis}. Each entry ends at the current value. */
  @TypeId(1003)
  record AdvanceClock(long clockMs) implements SessionOperation {}

  /**
   * Holds the will of a connection, and the publishes of later ones, until {@link CompleteDrain}.
   */
  @TypeId(1004)
  record StartDrain(Drain drain) implements SessionOperation {}

  /** Ends the drain of connection {@code connectionEpoch}. */
  @TypeId(1005)
  record CompleteDrain(long connectionEpoch) implements SessionOperation {}

  /**
   * Records a gateway's report that the latest connection got no entry from {@code endSequence} on.
   */
  @TypeId(216)
  record RecordFinalPosition(long sessionId, long endSequence) implements SessionOperation {}

  /** Records a gateway's report that it has written the QoS 2 entries at {@code sequences}. */
  @TypeId(1050)
  record MarkSent(long sessionId, long[] sequences) implements SessionOperation {}

  /**
   * Changes the {@link DefaultExpiries}. An increase adds a {@link FormerExpiry} to the inboxes.
   */
  @TypeId(1051)
  record SetDefaultExpiry(int streamId, long seconds) implements SessionOperation {}

  /** Precedes the drop of an expired inbox entry. */
  @TypeId(1052)
  record CountExpiredEntry(long sessionId) implements SessionOperation {}

  /** Removes a session. Its used shards stay on record until {@link CompleteClose}. */
  @TypeId(3)
  record EndSession(long sessionId) implements SessionOperation {}

  /** Makes a session's will due: from here on no reconnect cancels it. */
  @TypeId(4)
  record TriggerWill(long sessionId) implements SessionOperation {}

  /** Sets {@link DueWill#isUnconfirmed} for the due will of connection {@code connectionEpoch}. */
  @TypeId(69)
  record MarkWill(long connectionEpoch, boolean isUnconfirmed) implements SessionOperation {}

  /**
   * Records that the due will of connection {@code connectionEpoch} has been published. Its
   * deduplication state in {@code openedShards} stays on record until {@link CompleteClose}.
   */
  @TypeId(5)
  record CompleteWill(long connectionEpoch, List<ShardId> openedShards)
      implements SessionOperation {}

  /**
   * Adds a subscription that starts at the shard's cursors, or replaces its options, also for
   * pending records. Only earlier releases log it for a replacement.
   */
  @TypeId(6)
  record Subscribe(long sessionId, Subscription subscription) implements SessionOperation {}

  /** Removes a subscription. */
  @TypeId(7)
  record Unsubscribe(long sessionId, String filter) implements SessionOperation {}

  /**
   * Keeps the answer to an UNSUBSCRIBE for its replay. It precedes the removals.
   *
   * @param existedBits the words of a bit set, by index of the filter
   */
  @TypeId(210)
  record RecordUnsubscribe(long sessionId, long callNumber, long[] existedBits)
      implements SessionOperation {}

  /** Records that QoS 2 state may exist in {@code shard} or, if {@code open}, that it does. */
  @TypeId(8)
  record UseShard(long sessionId, ShardId shard, boolean open) implements SessionOperation {}

  /** Records that the QoS 2 state of an ended session is gone from all of its used shards. */
  @TypeId(9)
  record CompleteClose(long sessionId) implements SessionOperation {}

  /** Sets the next offset to route in each shard of a stream. */
  @TypeId(10)
  record SetCursors(int streamId, long[] offsets) implements SessionOperation {}

  /** Stops routing a stream. */
  @TypeId(11)
  record DropCursors(int streamId) implements SessionOperation {}

  /**
   * Routes one record and moves the cursor of {@code source} past it.
   *
   * @param recipients the sessions whose inboxes take a reference
   * @param overflowedSessionIds the sessions whose inboxes are full, which get a {@link
   *     BacklogCursor} at this record
   */
  @TypeId(12)
  record Route(
      ShardId source, long offset, List<Recipient> recipients, List<Long> overflowedSessionIds)
      implements SessionOperation {}

  /** A session that a {@link Route} adds a reference to. */
  record Recipient(long sessionId, DeliveryOptions options) {}

  /**
   * Adds {@code entries} from a session's backlog and moves its cursor to {@code nextOffset}. The
   * cursor is removed when that is the cursor of the session shard.
   */
  @TypeId(13)
  record Refill(long sessionId, ShardId source, List<InboxEntry> entries, long nextOffset)
      implements SessionOperation {}

  /** Records the PUBREC of a QoS 2 delivery. */
  @TypeId(14)
  record MarkReceived(long sessionId, long sequence) implements SessionOperation {}

  /** Removes an inbox entry that was acknowledged or dropped. */
  @TypeId(15)
  record CompleteDelivery(long sessionId, long sequence) implements SessionOperation {}

  /**
   * Queues the retained messages of a subscription, as of the shard's cursors in {@code sources}.
   *
   * @param callNumber identifies the SUBSCRIBE within its connection, so that a replay queues
   *     nothing
   * @param excludesMovedKeys whether each scan gets a {@link RetainedScan#shardCount}
   * @param shardCount that value for a scan that is restarted, or 0 for the present shard count
   */
  @TypeId(16)
  record StartRetainedScan(
      long sessionId,
      long callNumber,
      String filter,
      List<ShardId> sources,
      @Since(ClusterVersion.V3) boolean excludesMovedKeys,
      @Since(ClusterVersion.V6) int shardCount)
      implements SessionOperation {
    public StartRetainedScan(
        long sessionId, long callNumber, String filter, List<ShardId> sources) {
      this(sessionId, callNumber, filter, sources, false, 0);
    }

    /** Returns the {@link RetainedScan#shardCount} in a stream of {@code presentShardCount}. */
    int resolveShardCount(int presentShardCount) {
      return excludesMovedKeys && shardCount == 0 ? presentShardCount : shardCount;
    }
  }

  /**
   * Adds {@code entries} from the first retained scan in {@code source}. A null {@code afterTopic}
   * ends it.
   */
  @TypeId(17)
  record RefillRetained(
      long sessionId, ShardId source, List<InboxEntry> entries, @Nullable String afterTopic)
      implements SessionOperation {}

  /** A change to a shared subscription, on the side of its group or of a member. */
  @TypeId(18)
  record Share(ShareChange change) implements SessionOperation {}

  /** Stores or removes one {@link Credential}, whose bytes are {@code entry}. */
  @TypeId(19)
  record PutCredential(byte[] entry) implements SessionOperation {}

  /** Discards the will of a session. */
  @TypeId(20)
  record DiscardWill(long sessionId) implements SessionOperation {}

  /** Changes nothing. Its commit shows that its leader still led after the preceding reads. */
  @TypeId(21)
  record Barrier() implements SessionOperation {}

  /**
   * Routes one record to the queues of {@code filters}, and moves the cursor of {@code source} past
   * it.
   */
  @TypeId(22)
  record Enqueue(ShardId source, long offset, PublishOptions options, List<String> filters)
      implements SessionOperation {}

  /** Has a session take about {@code maxCount} records from the queues of its filters. */
  @TypeId(23)
  record Dequeue(long sessionId, int maxCount) implements SessionOperation {}

  /** Replaces older records in the queue of {@code filter} with ranges of the log. */
  @TypeId(24)
  record CompactQueue(String filter) implements SessionOperation {}

  /**
   * Drops the records of {@code source} below {@code nextOffset} from the queue of {@code filter}.
   */
  @TypeId(25)
  record ReleaseQueued(String filter, ShardId source, long nextOffset)
      implements SessionOperation {}

  /** Removes a session's own cursors in a stream, ahead of {@link DropCursors}. */
  @TypeId(27)
  record DropBacklog(long sessionId, int streamId) implements SessionOperation {}

  /** Consumes a connection epoch, which is later than every connection that has ended so far. */
  @TypeId(40)
  record SkipEpoch() implements SessionOperation {}

  /** Consumes every session id and connection epoch up to {@code lastId}. */
  @TypeId(120)
  record SkipIds(long lastId) implements SessionOperation {}

  /** The connections are those of a backup's cluster, and so are sent no further entry. */
  @Since(V4)
  @TypeId(2500)
  record LimitRestoredConnections() implements SessionOperation {}

  /** After a loss, a device may hold the packet id of any sequence that it has yet to be sent. */
  @Since(V5)
  @TypeId(2829)
  record InvalidatePacketIds() implements SessionOperation {}

  /** Raises {@link Session#getUnconfirmedSequence} to {@code endSequence}. */
  @Since(V5)
  @TypeId(2830)
  record ConfirmPacketIds(long sessionId, long endSequence) implements SessionOperation {}

  /** Replaces the options of a subscription for the records from the shard's cursors on. */
  @TypeId(41)
  record ReplaceSubscription(long sessionId, Subscription subscription)
      implements SessionOperation {}

  /**
   * Bounds what each catch-all shard has of the topics of the streams below {@code nextStreamId}.
   * The cursors have passed those records.
   *
   * @param endOffsets by shard index, the end of such records
   * @param firstInheritingStreamIds by shard index, the lowest id of a stream that may have
   *     inherited a retained message
   */
  @TypeId(63)
  record SetTakeoverBounds(int nextStreamId, long[] endOffsets, int[] firstInheritingStreamIds)
      implements SessionOperation {}

  /** Moves the end of an inbox past the sequences whose packet ids unfinished entries have. */
  @TypeId(60)
  record SkipUsedPacketIds(long sessionId) implements SessionOperation {}

  /**
   * A {@link Refill} for {@code filters} only, whose start offsets rise to {@code nextOffset}. The
   * cursor stays for the other subscriptions.
   */
  @TypeId(61)
  record RefillFilters(
      long sessionId,
      ShardId source,
      List<InboxEntry> entries,
      long nextOffset,
      List<String> filters)
      implements SessionOperation {}

  /** Has a session read its queued records of {@code source} through its own cursor instead. */
  @TypeId(62)
  record BypassQueues(long sessionId, ShardId source) implements SessionOperation {}

  /** Adds {@code reservation}, or replaces the one with its id. */
  @TypeId(1200)
  record PutWillReservation(WillReservation reservation) implements SessionOperation {}

  @TypeId(1201)
  record RemoveWillReservation(String clientId, long reservationId) implements SessionOperation {}

  /**
   * Adds an inbox entry with an {@link EntryReservation}. The cursor of {@code source} stays at or
   * below {@code offset}.
   */
  @Since(V5)
  @TypeId(2807)
  record ReserveEntry(ShardId source, long offset, int leaderEpoch, Recipient recipient)
      implements SessionOperation {}

  /** Sets the {@link EntryReservation#outcome} of a reservation. */
  @Since(V5)
  @TypeId(2808)
  record DeferOutcome(ShardId source, long offset, OutboxEvent outcome)
      implements SessionOperation {}

  /**
   * Removes an {@link EntryReservation}. The same log entry either routes its record or drops its
   * inbox entry.
   */
  @Since(V5)
  @TypeId(2809)
  record EndReservation(ShardId source, long offset) implements SessionOperation {}

  /** A change to the outbox, or to what the shard reports. */
  @Since(V3)
  @TypeId(1750)
  record ChangeEvents(EventChange change) implements SessionOperation {}
}
