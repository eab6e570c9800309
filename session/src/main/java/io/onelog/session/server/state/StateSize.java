package io.onelog.session.server.state;

import io.onelog.metadata.capacity.HolderUsage;
import io.onelog.session.SharedFilter;
import io.onelog.session.Will;
import io.onelog.session.protocol.MessageSizes;
import io.onelog.stream.mapping.MqttMessage;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;

/**
 * The estimated heap of a session shard's state, and the cost of each of its parts. The costs
 * include what only a leader holds, so that a failover needs no further memory. See
 * journal/39-memory-budget.md for the measurements.
 */
public final class StateSize {
  /** A session's QoS 2 fence in a stream shard, and its record of that shard. */
  public static final int USED_SHARD_BYTES = 80;

  /** A cursor that its {@link Backlog} cannot pack. */
  public static final int CURSOR_BYTES = 240;

  /** A start offset of a {@link BacklogCursor}. */
  public static final int CURSOR_ITEM_BYTES = 56;

  /** A {@link RetainedScan} with its table entry and its deferred start. */
  public static final int SCAN_BYTES = 136;

  private static final int REPLACED_OPTIONS_BYTES = 96;

  /** It includes a connection, and the first used shard. */
  private static final int SESSION_BYTES = 450;

  private static final int SUBSCRIPTION_BYTES = 176;

  /** By how much the charge of a session with one subscription exceeds its encoding. */
  private static final int UNENCODED_SESSION_BYTES = 550;

  /** A membership, and a group of its own. */
  private static final int SHARED_SUBSCRIPTION_BYTES = 1200;

  private static final int DRAIN_BYTES = 400;
  private static final int WILL_BYTES = 100;
  private static final int PRINCIPAL_BYTES = 160;

  /** A filter with more levels is charged for a {@link FilterShape} of its own. */
  private static final int MAX_COMMON_SHAPE_LEVELS = 10;

  private static final int FILTER_SHAPE_BYTES = 350;
  private static final char MAX_LATIN_1 = 0xFF;

  private final Int2IntCounterMap cursorCountsByStreamId = new Int2IntCounterMap(0);
  private final HolderUsage holderUsage = new HolderUsage();
  private long totalBytes;
  private int cursorCount;

  StateSize() {}

  public static HolderUsage getHolderUsage(SessionShardState state) {
    return state.size.holderUsage;
  }

  public static long estimateSessionBytes(String clientId) {
    return SESSION_BYTES + getTextBytes(clientId);
  }

  static long estimateDrainBytes(Drain drain) {
    return DRAIN_BYTES + getTextBytes(drain.clientId());
  }

  /**
   * Estimates the heap that a snapshot of {@code state} takes. Its credentials are copied twice.
   */
  public static long estimateSnapshotBytes(SessionShardState state) {
    return state.getSizeBytes()
        + state.getCredentials().getSizeBytes()
        - (long) UNENCODED_SESSION_BYTES * state.getSessions().size();
  }

  /** Estimates a subscription, which may be a shared one. */
  public static long estimateSubscriptionBytes(String filter) {
    int levelCount = 1;
    for (int index = filter.indexOf('/'); index >= 0; index = filter.indexOf('/', index + 1)) {
      levelCount++;
    }
    return (levelCount > MAX_COMMON_SHAPE_LEVELS ? FILTER_SHAPE_BYTES : 0)
        + (SharedFilter.isShared(filter)
            ? SHARED_SUBSCRIPTION_BYTES + 3 * getTextBytes(filter)
            : SUBSCRIPTION_BYTES + getTextBytes(filter));
  }

  public static int estimateWillBytes(@Nullable Will will) {
    return will == null ? 0 : estimateWillBytes(will.message());
  }

  /** Everything but the payload counts twice, because a character may take two bytes. */
  static int estimateWillBytes(MqttMessage message) {
    return WILL_BYTES + 2 * MessageSizes.estimateBytes(message) - message.payload().length;
  }

  static long estimateCursorBytes(@Nullable BacklogCursor cursor) {
    if (cursor == null) {
      return 0;
    }
    if (Backlog.isPackable(cursor)) {
      return Backlog.PACKED_CURSOR_BYTES;
    }
    // Only the first scan can have started.
    RetainedScan firstScan = cursor.findFirstScan();
    return CURSOR_BYTES
        + (long) CURSOR_ITEM_BYTES * cursor.startOffsets().size()
        + (long) SCAN_BYTES * cursor.retainedScans().size()
        + (firstScan == null ? 0 : 2L * firstScan.afterTopic().length());
  }

  /**
   * Estimates the {@link ReplacedOptions} of a session that is behind in {@code sourceCount}
   * shards.
   */
  public static long estimateReplacedOptionsBytes(long sourceCount) {
    return sourceCount == 0 ? 0 : REPLACED_OPTIONS_BYTES + 2 * Long.BYTES * sourceCount;
  }

  static long estimateActiveSubscriptionBytes(ActiveSubscription subscription) {
    ReplacedOptions replaced = subscription.replaced;
    return estimateSubscriptionBytes(subscription.getFilter())
        + estimateReplacedOptionsBytes(replaced == null ? 0 : replaced.endOffsets().length);
  }

  /** Estimates the parts of {@code session} that a connect or a newly used shard changes. */
  static long estimateConnectionBytes(Session session) {

    return session.getWillReserveBytes()
        + (session.hasPrincipalObject() ? PRINCIPAL_BYTES : 0)
        + (long) USED_SHARD_BYTES * Math.max(0, session.getUsedShardCount() - 1);
  }

  /** Estimates what is charged to the holder of {@code session}, who causes no backlog itself. */
  static long estimateHolderBytes(Session session) {
    long sizeBytes = estimateSessionBytes(session.getClientId()) + estimateConnectionBytes(session);
    for (ActiveSubscription subscription : session.getSubscriptions()) {
      sizeBytes += estimateActiveSubscriptionBytes(subscription);
    }
    return sizeBytes;
  }

  /** Estimates everything in {@code session} except its inbox. */
  private static long estimateTotalBytes(Session session) {
    long sizeBytes = estimateHolderBytes(session);
    for (BacklogCursor cursor : session.getBacklog()) {
      sizeBytes += estimateCursorBytes(cursor);
    }
    return sizeBytes + session.getBacklogOverheadBytes();
  }

  /** Adds {@code session} with a {@code sign} of 1, and removes it with -1. */
  void countSession(Session session, int sign) {
    addBytes(sign * estimateTotalBytes(session));
    addHolderBytes(session.findMemoryHolder(), sign * estimateHolderBytes(session));
    session.getBacklog().forEach(cursor -> addCursors(cursor.source().streamId(), sign));
  }

  void addHolderBytes(@Nullable String holder, long deltaBytes) {
    if (holder != null) {
      holderUsage.addBytes(holder, deltaBytes);
    }
  }

  void addBytes(long deltaBytes) {
    totalBytes += deltaBytes;
  }

  boolean hasCursors(int streamId) {
    return cursorCountsByStreamId.get(streamId) > 0;
  }

  void addCursors(int streamId, int deltaCount) {
    cursorCountsByStreamId.addAndGet(streamId, deltaCount);
    cursorCount += deltaCount;
  }

  int getCursorCount() {
    return cursorCount;
  }

  long getTotalBytes() {
    return totalBytes;
  }

  private static long getTextBytes(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) > MAX_LATIN_1) {
        return 2L * text.length();
      }
    }
    return text.length();
  }
}
