package io.onelog.replication.leader;

import static io.onelog.replication.round.DeadlineTimer.NEVER;

import io.onelog.core.codec.WireWriter;
import io.onelog.core.loop.EventLoop;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.context.ReplicationEvent;
import io.onelog.replication.round.DeadlineTimer;
import io.onelog.replication.round.RoundClock;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * The commit rounds of all shards that a loop leads. A request only records work and a deadline
 * from the {@link RoundClock}. {@link #runRound} does the work, at a cost that follows the number
 * of active shards.
 */
public final class GroupCommit {
  private final ReplicationContext context;
  private final EventLoop loop;
  private final RoundClock clock;
  private final DeadlineTimer timer;
  private final List<PeerChannel> channels = new ArrayList<>();
  private final WireWriter entryWriter = new WireWriter();
  private final WireWriter frameWriter = new WireWriter();
  private final FlushQueue promptFlushes;
  private final FlushQueue deferredFlushes;
  private final FlushQueue bulkFlushes;

  /** The leaders whose followers may not have been sent the commit index. */
  private final Queue<LeaderState> propagatingLeaders = new ArrayDeque<>();

  private long promptDeadlineNanos = NEVER;
  private long deferredDeadlineNanos = NEVER;
  private long bulkDeadlineNanos = NEVER;
  private long propagationDeadlineNanos = NEVER;

  /** The least number of rounds that any of the {@link #deferredFlushes} may wait. */
  private long deferredRoundCount = Long.MAX_VALUE;

  /** The same for the periodic flushes of an unpaced node, and the start of their round. */
  private long periodicRoundCount = Long.MAX_VALUE;

  private long periodicDeadlineNanos = NEVER;
  private boolean hasNewEntries;

  public GroupCommit(ReplicationContext context) {
    this.context = context;
    loop = context.getLoop();
    clock = context.getSharedState().getRoundClock();
    timer = new DeadlineTimer(loop, this::runRound);
    promptFlushes = new FlushQueue(loop, LeaderState::onFlushDue);
    deferredFlushes = new FlushQueue(loop, LeaderState::onDeferredFlushDue);
    bulkFlushes = new FlushQueue(loop, LeaderState::onBulkFlushDue);
  }

  /** Returns the channel to {@code nodeId}, which is created on first use. */
  public PeerChannel getChannel(int nodeId) {
    for (PeerChannel channel : channels) {
      if (channel.getNodeId() == nodeId) {
        return channel;
      }
    }
    PeerChannel channel = new PeerChannel(context, nodeId, frameWriter, this::requestRound);
    channels.add(channel);
    return channel;
  }

  /** Returns a shared, empty buffer with room for an entry of {@code length} bytes. */
  ByteBuffer reserveEntryBuffer(int length) {
    return entryWriter.clear().reserve(length);
  }

  void requestFlush(LeaderState leader, boolean isQueued) {
    promptFlushes.addRequest(leader, isQueued);
    requestRound();
  }

  /** All deferred flushes share one round, which is at most {@code roundCount} rounds away. */
  void requestDeferredFlush(
      LeaderState leader, boolean isQueued, long roundCount, boolean isPeriodic) {
    deferredFlushes.addRequest(leader, isQueued);
    if (isPeriodic && clock.recordPeriodicRequest(loop.getCycleNanos())) {
      if (roundCount < periodicRoundCount) {
        periodicRoundCount = roundCount;
        periodicDeadlineNanos =
            clock.findPacedRoundStart(deferredFlushes.getFirstRequestNanos(), roundCount);
        timer.scheduleBy(periodicDeadlineNanos);
      }
    } else if (roundCount < deferredRoundCount) {
      deferredRoundCount = roundCount;
      deferredDeadlineNanos =
          Math.max(
              clock.findRoundStart(deferredFlushes.getFirstRequestNanos(), roundCount),
              findNextRoundStart());
      timer.scheduleBy(deferredDeadlineNanos);
    }
  }

  void requestBulkFlush(LeaderState leader, boolean isQueued) {
    bulkFlushes.addRequest(leader, isQueued);
    if (bulkDeadlineNanos == NEVER) {
      bulkDeadlineNanos = clock.findBulkRoundStart(loop.getMonotonicNanos());
      timer.scheduleBy(bulkDeadlineNanos);
    }
  }

  boolean hasNewEntries() {
    return hasNewEntries;
  }

  void onEntryAppended() {
    if (!hasNewEntries) {
      hasNewEntries = true;
      requestRound();
    }
  }

  /** Calls {@link LeaderState#propagateCommit} periodically, until it returns true. */
  void requestCommitPropagation(LeaderState leader) {
    propagatingLeaders.add(leader);
    if (propagationDeadlineNanos == NEVER) {
      propagationDeadlineNanos =
          clock.findPeriodicRoundStart(
              loop.getMonotonicNanos(), context.getTimeouts().commitPropagationDelay());
      timer.scheduleBy(propagationDeadlineNanos);
    }
  }

  private void requestRound() {
    if (promptDeadlineNanos == NEVER) {
      promptDeadlineNanos = findNextRoundStart();
      timer.scheduleBy(promptDeadlineNanos);
    }
  }

  private long findNextRoundStart() {
    return clock.findRoundStart(loop.getMonotonicNanos(), 1);
  }

  private void runRound() {
    long nowNanos = loop.getMonotonicNanos();
    long roundTime = clock.getRoundTime(nowNanos);
    boolean isPaced = clock.isPaced(nowNanos) || periodicDeadlineNanos <= nowNanos;
    flushStateMachines(nowNanos);
    propagateCommits(nowNanos);
    scheduleSync(roundTime, isPaced);
    sendFrames(roundTime, isPaced);
    scheduleNextRound();
  }

  /** The round itself costs one token, since it may only confirm leaderships. */
  private void flushStateMachines(long nowNanos) {
    long tokenCount = 1 + promptFlushes.flushLeaders(nowNanos);
    if (Math.min(deferredDeadlineNanos, periodicDeadlineNanos) <= nowNanos) {
      periodicDeadlineNanos = NEVER;
      periodicRoundCount = Long.MAX_VALUE;
      deferredDeadlineNanos = NEVER;
      deferredRoundCount = Long.MAX_VALUE;
      tokenCount += deferredFlushes.flushLeaders(nowNanos);
    }
    if (bulkDeadlineNanos <= nowNanos) {
      bulkDeadlineNanos = NEVER;
      tokenCount += bulkFlushes.flushLeaders(nowNanos);
    }
    clock.takeTokens(nowNanos, tokenCount);
  }

  private void propagateCommits(long nowNanos) {
    if (propagationDeadlineNanos <= nowNanos) {
      propagationDeadlineNanos = NEVER;
      for (int remaining = propagatingLeaders.size(); remaining > 0; remaining--) {
        LeaderState leader = propagatingLeaders.remove();
        if (!leader.propagateCommit()) {
          requestCommitPropagation(leader);
        }
      }
    }
  }

  private void scheduleSync(long roundTime, boolean isPaced) {
    if (hasNewEntries) {
      hasNewEntries = false;
      context.countEvent(ReplicationEvent.GROUP_COMMITS);
      context.getSyncScheduler().onLocalEntries(roundTime, isPaced);
    }
  }

  /** Sends the pending appends without waiting for the next round, which still takes place. */
  void sendFramesNow() {
    long roundTime = clock.getRoundTime(loop.getMonotonicNanos());
    for (PeerChannel channel : channels) {
      channel.sendFrames(roundTime, false);
    }
  }

  /** A link that has more to send than this round takes requests the next one. */
  private void sendFrames(long roundTime, boolean isPaced) {
    promptDeadlineNanos = NEVER;
    for (PeerChannel channel : channels) {
      channel.sendFrames(roundTime, isPaced);
    }
  }

  private void scheduleNextRound() {
    if (!promptFlushes.isEmpty()) {
      requestRound();
    }
    timer.reset();
    timer.scheduleBy(bulkDeadlineNanos);
    timer.scheduleBy(
        Math.min(
            Math.min(promptDeadlineNanos, periodicDeadlineNanos),
            Math.min(deferredDeadlineNanos, propagationDeadlineNanos)));
  }
}
