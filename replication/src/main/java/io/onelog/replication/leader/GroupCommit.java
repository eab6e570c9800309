package io.onelog.replication.leader;

import io.onelog.core.codec.WireWriter;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.CoalescingTimer;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.context.ReplicationEvent;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The one commit cycle of all shards that a node leads. It flushes the state machines that asked
 * for it, sends one frame to each follower node and starts one local sync, so its cost follows the
 * number of active shards only.
 */
public final class GroupCommit {
  /** Deferral aims at one entry per node in this time, and so ends early if few shards are busy. */
  private static final long DEFERRAL_NANOS_PER_ENTRY = 400_000;

  private final ReplicationContext context;
  private final CoalescingTimer timer;
  private final List<PeerChannel> channels = new ArrayList<>();
  private final WireWriter entryWriter = new WireWriter();
  private final WireWriter frameWriter = new WireWriter();
  private List<LeaderState> flushQueue = new ArrayList<>();
  private List<LeaderState> spareFlushQueue = new ArrayList<>();
  private final List<LeaderState> deferredQueue = new ArrayList<>();
  private @Nullable Cancellable deferralTimer;
  private long deferralEndNanos;
  private boolean endingDeferral;
  private boolean flushing;
  private boolean syncRequired;
  private boolean propagationScheduled;

  public GroupCommit(ReplicationContext context) {
    this.context = context;
    this.timer =
        new CoalescingTimer(context.getLoop(), context.getGroupCommitInterval(), this::run);
  }

  /** Returns the channel to {@code nodeId}, which is created on first use. */
  public PeerChannel getChannel(int nodeId) {
    for (PeerChannel channel : channels) {
      if (channel.getNodeId() == nodeId) {
        return channel;
      }
    }
    PeerChannel channel = new PeerChannel(context, nodeId, frameWriter, this::requestRun);
    channels.add(channel);
    return channel;
  }

  /** Returns a shared, empty buffer with room for an entry of {@code length} bytes. */
  ByteBuffer reserveEntryBuffer(int length) {
    return entryWriter.clear().reserve(length);
  }

  void requestFlush(LeaderState leaderState) {
    flushQueue.add(leaderState);
    if (!endingDeferral) {
      timer.request();
    }
  }

  /** Returns whether a shard that was last flushed at {@code runNanos} counts as busy. */
  boolean isRecentRun(long runNanos) {
    return context.getLoop().getMonotonicNanos() - runNanos
        < context.getMaxFlushDeferral().toNanos();
  }

  void requestDeferredFlush(LeaderState leaderState) {
    deferredQueue.add(leaderState);
    if (deferralTimer == null) {
      long delayNanos = deferralEndNanos - context.getLoop().getMonotonicNanos();
      if (delayNanos > 0) {
        deferralTimer = context.getLoop().schedule(Duration.ofNanos(delayNanos), timer::request);
      } else {
        timer.request();
      }
    }
  }

  void requestSync() {
    syncRequired = true;
    requestRun();
  }

  /** Ensures a run soon, so that followers learn a commit index even if no entry follows. */
  void scheduleCommitPropagation() {
    if (!propagationScheduled) {
      propagationScheduled = true;
      context.getLoop().schedule(context.getTimeouts().commitPropagationDelay(), this::propagate);
    }
  }

  private void propagate() {
    propagationScheduled = false;
    if (channels.stream().anyMatch(PeerChannel::hasPendingLinks)) {
      timer.request();
    }
  }

  private void requestRun() {
    if (!flushing) {
      timer.request();
    }
  }

  /** A deferral that would end before the next possible run ends in this one. */
  private void endDeferralIfDue(long nowNanos) {
    if (deferredQueue.isEmpty()
        || nowNanos + context.getGroupCommitInterval().toNanos() < deferralEndNanos) {
      return;
    }
    if (deferralTimer != null) {
      deferralTimer.cancel();
      deferralTimer = null;
    }
    deferralEndNanos =
        nowNanos
            + Math.min(
                deferredQueue.size() * DEFERRAL_NANOS_PER_ENTRY,
                context.getMaxFlushDeferral().toNanos());
    endingDeferral = true;
    deferredQueue.forEach(LeaderState::onDeferralEnded);
    endingDeferral = false;
    deferredQueue.clear();
  }

  private void run() {
    long nowNanos = context.getLoop().getMonotonicNanos();
    endDeferralIfDue(nowNanos);
    List<LeaderState> leaderships = flushQueue;
    flushQueue = spareFlushQueue;
    spareFlushQueue = leaderships;
    flushing = true;
    leaderships.forEach(leaderState -> leaderState.onFlushDue(nowNanos));
    leaderships.clear();
    flushing = false;
    if (syncRequired) {
      syncRequired = false;
      context.countEvent(ReplicationEvent.GROUP_COMMITS);
      context.getStore().sync();
    }
    channels.forEach(PeerChannel::sendFrames);
  }
}
