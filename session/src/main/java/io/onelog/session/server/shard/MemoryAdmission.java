package io.onelog.session.server.shard;

import io.onelog.core.ShardId;
import io.onelog.metadata.capacity.HolderLimits;
import io.onelog.metadata.capacity.StateBudget;
import io.onelog.session.ConnectOptions;
import io.onelog.session.SharedFilter;
import io.onelog.session.server.routing.CursorReserve;
import io.onelog.session.server.state.Backlog;
import io.onelog.session.server.state.FilterQueues;
import io.onelog.session.server.state.MemoryHolders;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.session.server.state.StateSize;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a session shard has the memory for a request. The thresholds are percentages of
 * the budget, and rise with a request's importance, so that a flood of new client ids leaves room
 * for the devices that already have a session. They also depend on the request's {@linkplain
 * MemoryHolders holder}, so that the largest one is refused first.
 */
public final class MemoryAdmission {
  private static final Logger LOGGER = LoggerFactory.getLogger(MemoryAdmission.class);

  private static final int NEW_SESSION_PERCENT = 90;

  /** For sessions that end with their connection, and for credentials. */
  private static final int PREFERRED_PERCENT = 95;

  private static final int EXISTING_SESSION_PERCENT = 100;

  /** For growth without which an existing session could not continue. */
  private static final int ESSENTIAL_PERCENT = 115;

  /** Small holders' new sessions fit up to 110%, which no large holder reaches. */
  private static final HolderLimits HOLDER_LIMITS =
      new HolderLimits(20, 105, 107, ESSENTIAL_PERCENT);

  /** For the cursors of filters with several subscribers, whose records can wait in a queue. */
  private static final int BROADCAST_CURSOR_PERCENT = 110;

  /**
   * Routing should not wait for memory, so the worst-case cursors of all distinct filters must fit
   * into this percentage, which is in addition to the others.
   */
  private static final int CURSOR_RESERVE_PERCENT = 55;

  /** The part of the reserve that is open to sessions with many subscriptions. */
  private static final int LOW_PRIORITY_CURSOR_RESERVE_PERCENT = 45;

  /** The allowance of {@link RangeAdmission}, which is in addition to the others. */
  private static final int RANGE_ALLOWANCE_PERCENT = 1;

  /** The allowance of due wills that no session covers, which is in addition to the others. */
  private static final int DUE_WILL_ALLOWANCE_PERCENT = 10;

  /** For large due wills beyond their allowance, so that they leave room for new sessions. */
  private static final int EXCESS_DUE_WILL_PERCENT = 80;

  /** Only cursors that exceed their reserve reach this. More of them would exhaust the heap. */
  private static final int ROUTING_PERCENT = ESSENTIAL_PERCENT + CURSOR_RESERVE_PERCENT;

  /** Lets a full shard commit essential growth in batches. */
  private static final int MIN_UNCOMMITTED_PERCENT = 2;

  /** For the searches of offline sessions' expired commands, and again for their results. */
  private static final int EXPIRY_ALLOWANCE_PERCENT = 5;

  private static final int MIN_OUTBOX_PERCENT = 5;
  private static final int MAX_OUTBOX_PERCENT = 40;
  private static final int MIN_PAUSING_CURSOR_COUNT = 4096;
  private static final int MIN_LIMITED_CURSOR_BYTES = 32 << 10;
  private static final int MAX_ORDINARY_SUBSCRIPTIONS = 4;

  /** The unassigned heap has room for the snapshots of this many equal shards, one at a time. */
  private static final int MIN_UNCHARGED_SHARD_COUNT = 5;

  private static final long MIN_UNCHARGED_SNAPSHOT_BYTES = 8 << 20;

  /** One copy may be written while another is sent to a follower. */
  private static final int SNAPSHOT_COPY_COUNT = 2;

  /** A snapshot is read into one array, which holds less than twice as much. */
  private static final long MAX_SNAPSHOT_BYTES = 1 << 30;

  private final SessionShardState state;
  private final StateBudget.Account account;
  private final SessionShardContext context;
  private final RangeAdmission ranges;
  private boolean isRoutingPaused;
  private long admittedBytes;

  public MemoryAdmission(
      SessionShardContext context, SessionShardState state, StateBudget.Account account) {
    this.context = context;
    this.state = state;
    this.account = account;
    ranges = new RangeAdmission(state);
  }

  /**
   * Charges {@code state} to {@code account}, and also its snapshot as far as that exceeds the
   * shard's equal part. See journal/106-one-shard-exhausts-heap.md. Due wills within their
   * allowance are not charged.
   */
  public static void updateAccount(
      SessionShardContext context, SessionShardState state, StateBudget.Account account) {
    long willBytes = getUnchargedWillBytes(state, account);
    long snapshotBytes = StateSize.estimateSnapshotBytes(state) - willBytes;
    long unchargedBytes = MIN_UNCHARGED_SNAPSHOT_BYTES;
    if (snapshotBytes > unchargedBytes) {
      int shardCount = Math.min(context.router().getSessionShardCount(), MIN_UNCHARGED_SHARD_COUNT);
      unchargedBytes =
          Math.max(
              unchargedBytes, account.getEqualPartBytes() * shardCount / MIN_UNCHARGED_SHARD_COUNT);
    }
    account.setHolderUsage(StateSize.getHolderUsage(state));
    account.setUsedBytes(
        state.getSizeBytes()
            - willBytes
            + SNAPSHOT_COPY_COUNT * Math.max(0, snapshotBytes - unchargedBytes));
  }

  private static long getUnchargedWillBytes(SessionShardState state, StateBudget.Account account) {
    long willBytes = state.getEndedConnections().getUnreservedWillBytes();
    return willBytes == 0 ? 0 : Math.min(willBytes, getWillAllowanceBytes(account));
  }

  /**
   * The allowance includes the wills' copies in snapshots that can be large enough to be charged.
   */
  private static long getWillAllowanceBytes(StateBudget.Account account) {
    long partBytes = account.getEqualPartBytes();
    int copyCount = partBytes > MIN_UNCHARGED_SNAPSHOT_BYTES ? 1 + SNAPSHOT_COPY_COUNT : 1;
    return partBytes * DUE_WILL_ALLOWANCE_PERCENT / 100 / copyCount;
  }

  /** An {@code existing} session is admitted unless its will has grown. */
  public boolean admitConnect(ConnectOptions options, @Nullable Session existing) {
    int willBytes = StateSize.estimateWillBytes(options.will());
    String holder = MemoryHolders.findHolder(options.login().principal(), willBytes);
    if (existing == null) {
      return admitGrowth(
          holder,
          StateSize.estimateSessionBytes(options.clientId()) + willBytes,
          options.expirySeconds() == 0 ? PREFERRED_PERCENT : NEW_SESSION_PERCENT);
    }
    return admitGrowth(
        holder,
        willBytes - existing.getWillReserveBytes(),
        willBytes <= MemoryHolders.MAX_SMALL_WILL_BYTES ? ESSENTIAL_PERCENT : NEW_SESSION_PERCENT);
  }

  /** {@code subscriptionCount} is that of the session after the growth. */
  public boolean admitSubscriptions(Session session, long growthBytes, int subscriptionCount) {
    return admitGrowth(
        session.findMemoryHolder(),
        growthBytes,
        subscriptionCount <= MAX_ORDINARY_SUBSCRIPTIONS
            ? EXISTING_SESSION_PERCENT
            : NEW_SESSION_PERCENT);
  }

  /** Decides on the retained scans of a subscription that the session already has. */
  public boolean admitRepeatedSubscription(Session session, long growthBytes) {
    return admitGrowth(session.findMemoryHolder(), growthBytes, ESSENTIAL_PERCENT);
  }

  public boolean admitUsedShard(Session session, ShardId shard) {
    return session.getUsedShardCount() == 0
        || session.getUsedShards().contains(shard)
        || admitGrowth(session.findMemoryHolder(), StateSize.USED_SHARD_BYTES, ESSENTIAL_PERCENT);
  }

  /** Decides on the first credential of a client id. */
  public boolean admitCredential(boolean isRevocation) {
    return admitGrowth(null, 1, isRevocation ? ESSENTIAL_PERCENT : PREFERRED_PERCENT);
  }

  /**
   * Returns the growth of the shard's cursor reserve by a new subscription to {@code filter}. The
   * reserve of a shared subscription belongs to its group's shard, which this one approximates.
   */
  public long estimateCursorReserveBytes(String filter) {
    String topicFilter =
        SharedFilter.isShared(filter) ? SharedFilter.getTopicFilter(filter) : filter;
    return context.subscriptionIndex().hasFilter(state.getShardIndex(), topicFilter)
        ? 0
        : CursorReserve.estimateBytes(topicFilter, context.router().getInterests().getInterests());
  }

  /** {@code subscriptionCount} is that of the session after the growth. */
  public boolean admitCursorReserve(long growthBytes, int subscriptionCount) {
    int percent =
        subscriptionCount <= MAX_ORDINARY_SUBSCRIPTIONS
            ? CURSOR_RESERVE_PERCENT
            : LOW_PRIORITY_CURSOR_RESERVE_PERCENT;
    if (context.subscriptionIndex().getCursorReserveBytes(state.getShardIndex()) + growthBytes
        > account.getEqualPartBytes() * percent / 100) {
      account.countRefusal();
      return false;
    }
    return true;
  }

  /**
   * Returns whether the subscribers of a common filter may each get their own cursors, which the
   * reserve does not cover. Stored state that exceeds the budget without its cursors is still
   * served.
   */
  public boolean hasRoomForBroadcastCursors() {
    long maxCursorBytes = (long) state.getBacklogCursorCount() * StateSize.CURSOR_BYTES;
    return maxCursorBytes <= state.getSizeBytes() / 3
        || maxCursorBytes <= Math.max(MIN_LIMITED_CURSOR_BYTES, account.getEqualPartBytes() / 2)
        || account.hasRoom(1, BROADCAST_CURSOR_PERCENT);
  }

  /** Decides on the cursors that {@code session} adds by taking its queued records. */
  public boolean admitQueuedRanges(Session session) {
    return hasRoomForBroadcastCursors()
        || !FilterQueues.needsNewCursor(session)
        || ranges.admitSession(
            session,
            Math.max(
                MIN_LIMITED_CURSOR_BYTES,
                account.getEqualPartBytes() * RANGE_ALLOWANCE_PERCENT / 100),
            context.loop().getMonotonicNanos());
  }

  /**
   * Returns whether the shard may route records, which can add cursors. They have no client to
   * refuse, so they wait in their streams until sessions resume or end. Stored state that exceeds
   * the budget without its cursors is still served.
   */
  public boolean admitRouting() {
    if (!isRoutingPaused && !hasRoomForRouting()) {
      isRoutingPaused = true;
      account.countRefusal();
      LOGGER.warn(
          "Session shard {} pauses routing, because cursorCount={} exceeds its memory budget: delete"
              + " offline sessions with a backlog, or raise -Xmx",
          state.getShardIndex(),
          state.getBacklogCursorCount());
    }
    return !isRoutingPaused;
  }

  /** Ends a pause of {@link #admitRouting} if there is memory, and returns whether it did. */
  public boolean tryResumeRouting() {
    if (!isRoutingPaused || !hasRoomForRouting()) {
      return false;
    }
    isRoutingPaused = false;
    return true;
  }

  /**
   * Returns the memory of the outbox. It is not charged, so that events never cause a refusal, and
   * it shrinks as the shard's sessions fill their part.
   */
  public long getOutboxLimitBytes() {
    long partBytes = Math.min(account.getEqualPartBytes(), MAX_SNAPSHOT_BYTES / 2);
    return Math.clamp(
        partBytes - state.getSizeBytes(),
        partBytes * MIN_OUTBOX_PERCENT / 100,
        partBytes * MAX_OUTBOX_PERCENT / 100);
  }

  /** Returns an allowance that is not charged. */
  public long getExpiryAllowanceBytes() {
    return account.getEqualPartBytes() * EXPIRY_ALLOWANCE_PERCENT / 100;
  }

  /** Frees the allowance of the sessions that have read their ranges. */
  public void releaseReadRanges() {
    ranges.removeFinishedSessions();
  }

  /** Returns whether a client may connect, and so add a will, while its earlier ones are due. */
  public boolean hasRoomForDueWills() {
    return account.hasRoom(1 + getUnchargedWillBytes(state, account), EXISTING_SESSION_PERCENT);
  }

  /**
   * Returns whether the will of {@code options} is too large to be held beside a due will of its
   * client id. A shard always holds one such pair.
   */
  public boolean exceedsDueWillAllowance(ConnectOptions options) {
    int willBytes = StateSize.estimateWillBytes(options.will());
    long dueBytes = state.getEndedConnections().getUnreservedWillBytes();
    return willBytes > MemoryHolders.MAX_SMALL_WILL_BYTES
        && dueBytes > 0
        && dueBytes + willBytes > getWillAllowanceBytes(account)
        && !account.hasRoom(willBytes, EXCESS_DUE_WILL_PERCENT);
  }

  /** Returns the sum of all growth that this leader has admitted. */
  long getAdmittedBytes() {
    return admittedBytes;
  }

  /** Returns the growth that fits even if every other shard of the pool grows as much unseen. */
  long getUncommittedLimitBytes() {
    return Math.max(
        account.getEqualFreeBytes(), account.getEqualPartBytes() * MIN_UNCOMMITTED_PERCENT / 100);
  }

  private boolean hasRoomForRouting() {
    long cursorCount = state.getBacklogCursorCount();
    return cursorCount < MIN_PAUSING_CURSOR_COUNT
        || cursorCount * (Backlog.PACKED_CURSOR_BYTES + Backlog.STREAM_BYTES)
            <= account.getEqualPartBytes() * CURSOR_RESERVE_PERCENT / 100
        || account.hasRoom(1, ROUTING_PERCENT);
  }

  private boolean admitGrowth(@Nullable String holder, long growthBytes, int percent) {
    updateAccount(context, state, account);
    if (growthBytes > 0
        && (!hasRoomForHolder(holder, growthBytes, percent)
            || StateSize.estimateSnapshotBytes(state) > MAX_SNAPSHOT_BYTES * percent / 100)) {
      account.countRefusal();
      return false;
    }
    admittedBytes += Math.max(0, growthBytes);
    return true;
  }

  private boolean hasRoomForHolder(@Nullable String holder, long growthBytes, int percent) {
    // Anonymous clients may end any session, so no lower limit would protect others from them.
    boolean hasLowerLimit = holder != null && !holder.equals(MemoryHolders.ANONYMOUS);
    // Client ids are hashed to shards, so those in which this node lags are about as large.
    long poolGrowthBytes =
        growthBytes + (percent == ESSENTIAL_PERCENT ? 0 : account.estimateMissingBytes());
    if (account.hasRoom(
        poolGrowthBytes,
        hasLowerLimit ? Math.min(percent, HOLDER_LIMITS.largestPercent()) : percent)) {
      return true;
    }
    long ownBytes = growthBytes + (holder == null ? 0 : account.getHolderBytes(holder));
    return account.hasRoomForHolder(poolGrowthBytes, percent, ownBytes, HOLDER_LIMITS);
  }
}
