package io.onelog.replication.leader;

import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.ShardInfo;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.context.ReplicationEvent;
import io.onelog.replication.log.EpochHistories;
import io.onelog.replication.protocol.Ack;
import io.onelog.replication.protocol.Append;
import io.onelog.replication.protocol.RoleQuery;
import io.onelog.replication.protocol.SnapshotChunk.LogOrigin;
import io.onelog.storage.Entry;
import io.onelog.storage.ShardLog;
import io.onelog.storage.WriteCapacity;
import java.time.Duration;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * A leader's progress with one follower, and the choice of what to send it next.
 *
 * <p>Every doubt leads back to probing: a mismatch, a timeout, a broken connection or a restart.
 * Probing forgets the follower's progress and starts a new round, so that older answers are void.
 */
final class FollowerLink {
  private enum Mode {
    /** Looks for the last common entry, and sends no entries. */
    PROBING,
    /** Pushes entries from the tail cache at every group commit. */
    STREAMING,
    /** Sends a chunk or a snapshot on the bulk lane. */
    TRANSFERRING,
    CLOSED
  }

  private final ReplicationContext context;
  private final LeaderState leaderState;
  private final ShardLog log;
  private final PeerChannel channel;
  private final LagTracker lagTracker;
  private final SnapshotTail snapshotTail;
  private final Entry cachedEntry = new Entry();

  /** For each append in flight on the live lane: its last index, then its length. */
  private final LongArrayQueue inFlightAppends = new LongArrayQueue();

  private Mode mode = Mode.PROBING;
  private @Nullable BulkTransfer transfer;
  private boolean pending;
  private boolean responsive;
  private boolean probingSlowly;
  private boolean hasMismatched;
  private boolean isAwaitingSnapshot;
  private long incarnation;
  private long nextIndex;
  private long durableIndex;
  private long admissionIndex;
  private long minimumRound;
  private long sentRound;
  private long confirmedRound;

  /** The {@link PeerChannel#getRoleVersion} that came with the last acknowledgment. */
  private long roleVersion;

  private long sentCommitIndex;
  private long waitingSinceNanos;
  private long unresponsiveSinceNanos;

  /** The lag when the follower last streamed or received a part of a snapshot. */
  private long baselineLagEntries;

  /** The last time at which the lag did not exceed {@link #baselineLagEntries}. */
  private long withinBaselineAtNanos;

  FollowerLink(ReplicationContext context, LeaderState leaderState, PeerChannel channel) {
    this.context = context;
    this.leaderState = leaderState;
    this.log = leaderState.getLog().getStoredLog();
    this.channel = channel;
    this.lagTracker = new LagTracker(context);
    this.snapshotTail = new SnapshotTail(context, log);
    this.unresponsiveSinceNanos = context.getTickNanos();
    this.withinBaselineAtNanos = context.getTickNanos();
    this.incarnation = context.getMetadata().getIncarnation(channel.getNodeId());
  }

  int getNodeId() {
    return channel.getNodeId();
  }

  /** Returns the incarnation to which the progress belongs. */
  long getIncarnation() {
    return incarnation;
  }

  /** Returns the index up to which the follower has this leader's entries on its disk. */
  long getDurableIndex() {
    return durableIndex;
  }

  /** Returns the last round that the follower has answered in this epoch. */
  long getConfirmedRound() {
    return confirmedRound;
  }

  /**
   * Returns the first entry that the leader must not delete for this follower's sake. Outside the
   * ISR, a follower retains nothing once its lag keeps growing or the leader's disk is full. It
   * then continues from the snapshot, which skips only entries that are deleted or uploaded.
   */
  long getRetainedIndex() {
    boolean isFallingBehind =
        context.hasElapsed(withinBaselineAtNanos, context.getTimeouts().transferTimeout());
    boolean mayRetain =
        mode == Mode.STREAMING
            || leaderState.isIntactMember(this)
            || (!isFallingBehind && leaderState.hasDiskSpace());
    return mode != Mode.PROBING && mayRetain ? nextIndex : Long.MAX_VALUE;
  }

  boolean isResponsive() {
    return responsive;
  }

  /** Requires that the follower is not {@linkplain #isResponsive responsive}. */
  long getUnresponsiveSinceNanos() {
    return unresponsiveSinceNanos;
  }

  /** Returns whether the last thing that this leader has tried to send is its snapshot. */
  boolean isAwaitingSnapshot() {
    return isAwaitingSnapshot;
  }

  boolean isLagging() {
    return lagTracker.isLagging();
  }

  /** Returns whether the follower can be expected to make a new entry durable promptly. */
  boolean isInSync() {
    return isCaughtUp() && hasDiskSpace();
  }

  /** Returns whether the follower is at the log's end, even if its disk has no space for more. */
  boolean isCaughtUp() {
    return mode == Mode.STREAMING && !lagTracker.isLagging();
  }

  boolean isRetentionOnly() {
    return responsive && channel.getWriteCapacity() == WriteCapacity.RETENTION_ONLY;
  }

  boolean hasDiskSpace() {
    return channel.getWriteCapacity().admitsWrite(leaderState.mayUseReserve());
  }

  /**
   * Returns whether the follower has been caught up for {@code duration}. It then also holds the
   * epoch-start entry, and every entry whose commit may have counted on a disk that it has lost.
   */
  boolean hasTrackedFor(Duration duration) {
    return isCaughtUp() && durableIndex >= admissionIndex && lagTracker.hasTrackedFor(duration);
  }

  /**
   * Returns whether this node is sending chunks of any shard to the follower's node. They fill that
   * node's link and disk, so it would be a slow leader.
   */
  boolean isNodeCatchingUp() {
    return channel.getTransferSlots().isInUse();
  }

  long getWritableBytes() {
    return channel.getWritableBytes();
  }

  boolean declinesLeadership() {
    return channel.declinesLeadership();
  }

  int getDisconnectedNodeCount() {
    return channel.getDisconnectedNodeCount();
  }

  /** Forgets the progress and probes from the log's end at the next group commit. */
  void restartProbing() {
    beginProbing(log.getLastIndex());
    requestAppend();
  }

  /**
   * Sends the epoch-start entry to a live member without a probe, since its log usually ends where
   * the leader's does. It checks the append in any case, and a mismatch costs what the probe would.
   */
  void startEpoch() {
    long previousIndex = log.getLastIndex() - 1;
    if (previousIndex >= log.getFirstIndex()
        && leaderState.getEpoch() - log.getEpochAt(previousIndex) < ShardInfo.LOSS_EPOCH_STEP / 2
        && leaderState.isIntactMember(this)
        && context.getMetadata().isAlive(getNodeId())) {
      beginProbing(previousIndex);
      requestAppend();
      chooseLane();
    } else {
      restartProbing();
    }
  }

  /** Restarts probing if the follower's node has booted again. */
  void observeIncarnation(long currentIncarnation) {
    if (currentIncarnation > incarnation) {
      incarnation = currentIncarnation;
      restartProbing();
    }
  }

  void onConnected() {
    if (mode == Mode.PROBING) {
      probingSlowly = false;
      requestAppend();
    }
  }

  /** Leaves the next probe to the tick, so that a refused connection is not retried in a loop. */
  void onDisconnected() {
    if (responsive) {
      responsive = false;
      unresponsiveSinceNanos = context.getTickNanos();
    }
    if (mode != Mode.PROBING) {
      beginProbing(log.getLastIndex());
    }
  }

  void onBulkDisconnected() {
    if (mode == Mode.TRANSFERRING) {
      beginProbing(log.getLastIndex());
    }
  }

  /** Lets the next group commit carry this follower's news, if it is on the live lane. */
  void markPending() {
    if (mode == Mode.STREAMING) {
      enqueue();
    }
  }

  /** Like {@link #markPending}, but also requests that group commit and also covers a probe. */
  void requestAppend() {
    enqueue();
    channel.requestSend();
  }

  /** Asks the follower to confirm {@code round}. An idle one needs no append of its own. */
  void requestConfirmation(long round) {
    if (mode == Mode.STREAMING
        && !pending
        && roleVersion != 0
        && roleVersion == channel.getRoleVersion()) {
      sentRound = round;
      channel.queryRole(this, round);
    } else {
      requestAppend();
    }
  }

  /** {@code reply} answers a query that was sent after the start of {@code round}. */
  void onRoleReply(long round, RoleQuery.Reply reply) {
    if (mode != Mode.STREAMING || round <= confirmedRound) {
      return;
    }
    if (round >= minimumRound
        && reply.incarnation() == incarnation
        && reply.roleVersion() == roleVersion) {
      confirmedRound = round;
      if (durableIndex == nextIndex - 1) {
        waitingSinceNanos = context.getTickNanos();
      }
      leaderState.completeConfirmations();
    } else {
      sentRound = confirmedRound;
      requestAppend();
    }
  }

  void onAck(Ack ack, long senderIncarnation) {
    if (senderIncarnation != incarnation) {
      observeIncarnation(senderIncarnation);
      return;
    }
    if (ack.round() < minimumRound) {
      return;
    }
    responsive = true;
    probingSlowly = false;
    waitingSinceNanos = context.getTickNanos();
    confirmedRound = Math.max(confirmedRound, ack.round());
    roleVersion = channel.getRoleVersion();
    switch (ack.status()) {
      case MATCHED -> onMatched(ack.index(), ack.detail());
      case MISMATCHED -> onMismatched(ack.index(), (int) ack.detail());
      case SNAPSHOT_REQUIRED -> beginTransfer(true);
      case SNAPSHOT_CHUNK_RECEIVED -> {
        if (transfer != null) {
          resetLagBaseline();
          transfer.sendSnapshotChunk(ack.index());
        }
      }
    }
  }

  void onTick() {
    if (mode == Mode.STREAMING) {
      lagTracker.recordProgress(durableIndex, log.getLastIndex());
      resetLagBaseline();
    } else if (mode == Mode.TRANSFERRING && getLagEntries() <= baselineLagEntries) {
      withinBaselineAtNanos = context.getTickNanos();
    }
    if (!isAwaitingAck()) {
      waitingSinceNanos = context.getTickNanos();
    } else if (isAckOverdue()) {
      if (responsive) {
        context.countEvent(ReplicationEvent.FOLLOWER_TIMEOUTS);
      }
      onDisconnected();
      waitingSinceNanos = context.getTickNanos();
      probingSlowly = true;
      requestAppend();
    } else if (mode == Mode.PROBING && !probingSlowly) {
      requestAppend();
    }
  }

  /** Adds this follower's append to {@code frame}, if there is anything to tell it. */
  void writeAppend(WireWriter frame) {
    pending = false;
    if (mode == Mode.STREAMING && nextIndex <= log.getLastIndex()) {
      if (!maySendEntries()) {
        beginProbing(log.getLastIndex());
      } else if (!log.readCached(nextIndex, cachedEntry)) {
        beginTransfer(needsSnapshot());
      } else if (channel.checkWindow()) {
        writeEntries(frame);
      } else {
        enqueue();
      }
    }
    boolean hasNews = sentCommitIndex < log.getCommitIndex() || sentRound < leaderState.getRound();
    if (mode == Mode.PROBING || (mode == Mode.STREAMING && hasNews)) {
      Append.endAppend(frame, createHeader().beginAppend(frame));
    }
  }

  void close() {
    enterMode(Mode.CLOSED);
  }

  private void writeEntries(WireWriter frame) {
    int entriesPosition = createHeader().beginAppend(frame);
    int maxPosition = entriesPosition + context.getLimits().frameBytes();
    do {
      cachedEntry.copyTo(frame.reserve(cachedEntry.getLength()));
      nextIndex++;
    } while (frame.getSize() < maxPosition && log.readCached(nextIndex, cachedEntry));
    int length = Append.endAppend(frame, entriesPosition);
    inFlightAppends.addLong(nextIndex - 1);
    inFlightAppends.addLong(length);
    channel.acquireWindow(length);
    if (nextIndex <= log.getLastIndex()) {
      requestAppend();
    }
  }

  private Append createHeader() {
    sentRound = leaderState.getRound();
    sentCommitIndex = log.getCommitIndex();
    return new Append(
        log.getShardId(),
        leaderState.getEpoch(),
        sentRound,
        mode == Mode.PROBING,
        nextIndex - 1,
        log.getEpochAt(nextIndex - 1),
        sentCommitIndex,
        log.getCommitOffset(),
        leaderState.getLog().getLogStartOffset());
  }

  /**
   * If a new leader has the entry that the follower names in its first mismatch, the logs are equal
   * up to there, and a second probe would only delay the failover. The follower checks each append
   * in any case.
   */
  private void onMismatched(long followerIndex, int followerEpoch) {
    long possibleMatch = EpochHistories.findPossibleMatch(log, followerIndex, followerEpoch);
    beginProbing(possibleMatch);
    requestAppend();
    if (!hasMismatched
        && !leaderState.isReady()
        && leaderState.isIntactMember(this)
        && possibleMatch == followerIndex
        && log.getEpochAt(possibleMatch) == followerEpoch) {
      chooseLane();
    }
    hasMismatched = true;
  }

  private void onMatched(long matchedIndex, long followerDurableIndex) {
    durableIndex = followerDurableIndex;
    while (!inFlightAppends.isEmpty() && inFlightAppends.peekLong() <= durableIndex) {
      releaseAppend();
    }
    if (mode == Mode.STREAMING) {
      nextIndex = Math.max(nextIndex, matchedIndex + 1);
      lagTracker.recordProgress(durableIndex, log.getLastIndex());
    } else if (durableIndex == matchedIndex
        && (transfer == null || transfer.isCompletedBy(durableIndex))) {
      // Waiting for durability keeps the windows honest after a probe has released them.
      nextIndex = matchedIndex + 1;
      if (transfer != null && isAwaitingSnapshot) {
        resetLagBaseline();
        if (snapshotTail.containsEntry(nextIndex)) {
          // The transfer may have read a later snapshot.
          snapshotTail.begin(nextIndex);
        }
      }
      chooseLane();
    }
  }

  private long getLagEntries() {
    return log.getLastIndex() + 1 - nextIndex;
  }

  private void resetLagBaseline() {
    baselineLagEntries = getLagEntries();
    withinBaselineAtNanos = context.getTickNanos();
  }

  /**
   * A chunk that reached the log's end leaves only what arrived during its round trip. Another
   * chunk could not lower that lag, so the follower moves to the live lane however large it is.
   */
  private void chooseLane() {
    long lagEntries = getLagEntries();
    boolean isNearEnd =
        lagEntries <= context.getLimits().liveLagEntries()
            || leaderState.isIntactMember(this)
            || (transfer != null && transfer.hasReachedLogEnd());
    if (lagEntries > 0 && !maySendEntries()) {
      if (snapshotTail.tryBeginChunk(nextIndex, channel.getWriteCapacity())) {
        beginTransfer(false);
      } else if (canSnapshotFreeSpace()) {
        beginTransfer(true);
        snapshotTail.begin(nextIndex);
      } else if (mode != Mode.PROBING) {
        beginProbing(log.getLastIndex());
      }
    } else if (lagEntries == 0 || (isNearEnd && log.readCached(nextIndex, cachedEntry))) {
      enterMode(Mode.STREAMING);
      isAwaitingSnapshot = false;
      lagTracker.restartTracking();
      lagTracker.recordProgress(durableIndex, log.getLastIndex());
      requestAppend();
    } else {
      beginTransfer(needsSnapshot());
    }
  }

  /**
   * A follower with a full disk is only probed, which still tells it the log start. If commits
   * depend on it, the shard is not writable, and it gets the bounded tail so that a log-start entry
   * can commit and free space. The same holds for a move, whose end frees space.
   */
  private boolean maySendEntries() {
    return hasDiskSpace()
        || leaderState.isRequiredForCommit(this)
        || leaderState.isRequiredForMove(this)
        || isRequiredToFreeSpace();
  }

  /**
   * Returns whether this follower may catch up into its reserve and join the ISR, because the
   * leader's disk is full too and no member answers, so that nothing else can commit a deletion.
   */
  boolean isRequiredToFreeSpace() {
    return channel.getWriteCapacity() == WriteCapacity.RESERVE_ONLY
        && !leaderState.hasDiskSpace()
        && !leaderState.hasResponsiveMember();
  }

  /**
   * A follower that gets no entries never learns that its own are uploaded. The snapshot replaces
   * them, for one shard at a time, while its write-ahead log has room for the {@link SnapshotTail}.
   */
  private boolean canSnapshotFreeSpace() {
    return channel.getWriteCapacity() != WriteCapacity.RETENTION_ONLY
        && !isNodeCatchingUp()
        && !leaderState.isIntactMember(this)
        && leaderState.getLog().getRemoteTier().canSkipEntryWithShortTail(nextIndex);
  }

  private boolean needsSnapshot() {
    return nextIndex < log.getFirstIndex()
        || (!leaderState.isIntactMember(this)
            && leaderState.getLog().getRemoteTier().isFarBehindUploads(nextIndex));
  }

  private void beginTransfer(boolean isSnapshot) {
    enterMode(Mode.TRANSFERRING);
    isAwaitingSnapshot = isSnapshot;
    LogOrigin origin = isSnapshot ? leaderState.getLog().getRemoteTier().getSnapshotOrigin() : null;
    if (origin != null) {
      minimumRound = leaderState.beginRound();
      nextIndex = origin.firstIndex();
      durableIndex = 0;
    }
    transfer =
        new BulkTransfer(
            context,
            leaderState.getLog(),
            channel,
            createHeader(),
            origin,
            !maySendEntries(),
            this::onBulkDisconnected);
    transfer.start();
  }

  private void beginProbing(long probedIndex) {
    enterMode(Mode.PROBING);
    probingSlowly = false;
    nextIndex = probedIndex + 1;
    durableIndex = 0;
    admissionIndex = log.getLastIndex();
    minimumRound = leaderState.beginRound();
    waitingSinceNanos = context.getTickNanos();
  }

  private boolean isAwaitingAck() {
    return switch (mode) {
      case PROBING -> true;
      case STREAMING -> durableIndex < nextIndex - 1 || confirmedRound < sentRound;
      case TRANSFERRING -> transfer != null && transfer.isAwaitingAck();
      case CLOSED -> false;
    };
  }

  private boolean isAckOverdue() {
    return mode == Mode.TRANSFERRING
        ? context.hasElapsed(waitingSinceNanos, context.getTimeouts().transferTimeout())
        : context.isResponseOverdue(waitingSinceNanos);
  }

  private void enqueue() {
    if (!pending) {
      pending = true;
      channel.addPendingLink(this);
    }
  }

  private void releaseAppend() {
    inFlightAppends.pollLong();
    channel.releaseWindow(inFlightAppends.pollLong());
  }

  /** Also releases the window and the transfer slot of the previous mode. */
  private void enterMode(Mode newMode) {
    mode = newMode;
    context.advanceLinkStateVersion();
    while (!inFlightAppends.isEmpty()) {
      releaseAppend();
    }
    if (transfer != null) {
      transfer.end();
      transfer = null;
    }
  }
}
