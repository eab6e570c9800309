package io.onelog.session.server.routing;

import io.onelog.session.server.protocol.KeyRegistration;
import io.onelog.session.server.protocol.Poll;
import io.onelog.transport.Endpoint;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The polls of one stream to one shard loop, which leads shards of the stream or has an in-sync
 * replica of unavailable ones.
 */
final class PolledSource {
  /** A source rounds a progress report up to its next tick, and it must precede the checkpoints. */
  private static final int PROGRESS_LEAD_TICK_COUNT = 2;

  private final StreamPoller.Context context;
  private final Endpoint endpoint;
  private final TopicExclusions exclusions;
  private int[] shardIndexes = {};

  /** Null if there is nothing to ask for, or during a retry. */
  private @Nullable PollProgress progress;

  /** Whether the final reply has arrived. The next poll waits until it is routed. */
  private boolean hasEnded;

  /** Whether routing has yet to finish a reply that covers all shards. */
  private boolean advancesAllTargets;

  private long deadlineNanos;
  private KeyRegistration.@Nullable FilterVersion sentFilterVersion;

  PolledSource(StreamPoller.Context context, int streamId, Endpoint endpoint) {
    this.context = context;
    this.endpoint = endpoint;
    exclusions = new TopicExclusions(context, streamId);
  }

  /** Returns the polled shards in ascending order. */
  int[] getShardIndexes() {
    return shardIndexes;
  }

  /** Replaces the polled shards. If they differ, it cancels the poll and returns true. */
  boolean setShardIndexes(int[] updated) {
    if (Arrays.equals(shardIndexes, updated)) {
      return false;
    }
    cancelPoll();
    shardIndexes = updated;
    return true;
  }

  boolean isIdle() {
    return progress == null;
  }

  boolean hasTimedOut(long nowNanos) {
    return progress != null && !hasEnded && nowNanos >= deadlineNanos;
  }

  boolean hasUnroutedPages() {
    return progress != null && !progress.getUnroutedPages().isEmpty();
  }

  /** Returns the poll that {@code reply} answers, unless that has ended or was canceled. */
  @Nullable Poll findOpenPoll(Poll.Reply reply) {
    return progress != null && !hasEnded && progress.getPoll().pollId() == reply.pollId()
        ? progress.getPoll()
        : null;
  }

  /** Ignores the rest of the current poll's replies, and returns its id, or 0 if there is none. */
  long cancelPoll() {
    PollProgress canceled = progress;
    progress = null;
    if (canceled == null) {
      return 0;
    }
    if (!exclusions.excludesNeededTopic(canceled.getPoll())) {
      canceled.advancePositions();
    }
    return canceled.getPoll().pollId();
  }

  /** Returns the current poll, unless it omits records of its keys. */
  @Nullable PollProgress findCompletePoll() {
    return progress != null && progress.getPoll().excludedTopics().isEmpty() ? progress : null;
  }

  /** Polls from the lowest positions of {@code receivers}, unless there is nothing to ask for. */
  void sendPoll(
      StreamInterest interest,
      Int2ObjectHashMap<PollProgress.Receiver> receivers,
      Poll.@Nullable Barrier barrier,
      boolean eager) {
    long replacedPollId = cancelPoll();
    if (barrier == null && receivers.isEmpty()) {
      return;
    }
    long nowNanos = context.loop().getMonotonicNanos();
    Poll poll =
        new Poll(
            context.loop().getRandom().nextLong(),
            replacedPollId,
            interest.getStreamId(),
            shardIndexes,
            findLowestPositions(receivers),
            interest.createRegistration(context.targets().keySet(), sentFilterVersion),
            exclusions.listTopics(),
            barrier,
            eager,
            computeProgressDelay(nowNanos));
    progress = new PollProgress(poll, receivers, context.targets());
    hasEnded = false;
    sentFilterVersion = poll.keys().filterVersion();
    deadlineNanos = nowNanos + context.timeouts().requestTimeout().toNanos();
    context.sentPolls().increment();
    context.messenger().send(endpoint, poll);
  }

  /** Takes a {@code reply} to the open poll, and starts routing it. */
  void addReply(Poll.Reply reply) {
    Objects.requireNonNull(progress).getUnroutedPages().addAll(reply.pages());
    if (reply.kind() != Poll.ReplyKind.MESSAGES) {
      advancesAllTargets = true;
      deadlineNanos =
          context.loop().getMonotonicNanos() + context.timeouts().requestTimeout().toNanos();
    }
    if (reply.kind() == Poll.ReplyKind.FINAL) {
      hasEnded = true;
      reply.pages().forEach(exclusions::samplePage);
    }
    if (!reply.hasFilter()) {
      sentFilterVersion = null;
    }
    routePages();
  }

  /** Routes as much of the replies as the work budget allows. */
  void routePages() {
    PollProgress current = Objects.requireNonNull(progress);
    if (exclusions.excludesNeededTopic(current.getPoll())
        || !context.pageRouter().routePages(current)
        || current.hasRecoveredTarget()
        || (hasEnded && !hasUnroutedPages())) {
      cancelPoll();
    } else if (advancesAllTargets) {
      current.advancePositions();
    }
    advancesAllTargets &= hasUnroutedPages();
  }

  /** Returns {@link Poll#NO_OFFSET} for every shard if there is no receiver. */
  private long[] findLowestPositions(Int2ObjectHashMap<PollProgress.Receiver> receivers) {
    long[] lowest = new long[shardIndexes.length];
    Arrays.fill(lowest, receivers.isEmpty() ? Poll.NO_OFFSET : Long.MAX_VALUE);
    for (PollProgress.Receiver receiver : receivers.values()) {
      Arrays.setAll(
          lowest, slot -> Math.min(lowest[slot], receiver.positions()[shardIndexes[slot]]));
    }
    return lowest;
  }

  /** All polls of a node get their progress at one time, so those replies share frames. */
  private long computeProgressDelay(long nowNanos) {
    long intervalNanos = Math.max(1, context.routing().maxPollWait().toNanos());
    long leadNanos = PROGRESS_LEAD_TICK_COUNT * context.timeouts().tickInterval().toNanos();
    return intervalNanos - Math.floorMod(nowNanos + leadNanos, intervalNanos);
  }
}
