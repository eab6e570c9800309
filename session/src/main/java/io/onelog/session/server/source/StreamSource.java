package io.onelog.session.server.source;

import io.onelog.core.ShardId;
import io.onelog.core.StageSampler;
import io.onelog.core.loop.BudgetedJob;
import io.onelog.core.loop.CoalescingTimer;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataView;
import io.onelog.replication.ReplicaManager;
import io.onelog.session.SessionConfig;
import io.onelog.session.server.protocol.KeyFilter;
import io.onelog.session.server.protocol.KeyRegistration;
import io.onelog.session.server.protocol.Poll;
import io.onelog.transport.Endpoint;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The polls of one stream that a shard loop has received: the latest one of each peer. */
final class StreamSource {
  /** What all streams of a shard loop share. */
  record Context(
      EventLoop loop,
      SessionConfig.Routing config,
      MetadataView metadataView,
      ReplicaManager replicas,
      LogScanner scanner,
      PollWindow window,
      StageSampler pollStage,
      BiConsumer<Endpoint, Poll.Reply> replySender) {}

  private final int streamId;
  private final Context context;
  private final Map<Endpoint, PendingPoll> pollsByPeer = new TreeMap<>();

  /** The filter of each poll's {@link KeyRegistration}, even while the poll accepts all keys. */
  private final Map<Endpoint, KeyFilter> filtersByPeer = new HashMap<>();

  /** The open polls that are not live, and therefore scan for themselves. */
  private final Set<PendingPoll> scanningPolls = new LinkedHashSet<>();

  private final PollIndex livePolls = new PollIndex();
  private final Int2ObjectHashMap<ShardTail> tailsByShardIndex = new Int2ObjectHashMap<>();
  private final Queue<PendingPoll> pollsWithMessages = new ArrayDeque<>();
  private final CoalescingTimer replyTimer;
  private final Runnable resumeTask = this::resumeScans;

  StreamSource(int streamId, Context context) {
    this.streamId = streamId;
    this.context = context;
    BudgetedJob replyJob = new BudgetedJob(context.loop(), this::sendNextReply);
    replyTimer = new CoalescingTimer(context.loop(), Duration.ZERO, replyJob::runSteps);
  }

  void handlePoll(Endpoint peer, Poll poll) {
    PendingPoll previous = pollsByPeer.remove(peer);
    long[] positions = previous == null ? poll.offsets().clone() : previous.findResumeOffsets(poll);
    if (previous != null) {
      previous.cancel();
    }
    KeyFilter filter = updateFilter(peer, poll.keys(), previous);
    if (filter == null) {
      context
          .replySender()
          .accept(
              peer,
              new Poll.Reply(
                  poll.pollId(),
                  streamId,
                  Poll.ReplyKind.FINAL,
                  false,
                  new long[0],
                  new int[0],
                  0,
                  List.of(),
                  0));
      return;
    }
    PendingPoll pending =
        new PendingPoll(
            context,
            this,
            peer,
            poll,
            poll.keys().acceptsAllKeys() ? KeyFilter.ALL_KEYS : filter,
            positions);
    pollsByPeer.put(peer, pending);
    scanningPolls.add(pending);
    pending.start();
  }

  void scanTail(int shardIndex) {
    ShardTail tail = tailsByShardIndex.get(shardIndex);
    if (tail != null) {
      tail.scanNewRecords();
    }
  }

  PollIndex getLivePolls() {
    return livePolls;
  }

  ShardTail getTail(int shardIndex) {
    return tailsByShardIndex.computeIfAbsent(
        shardIndex,
        index ->
            new ShardTail(
                new ShardId(streamId, index),
                context,
                livePolls,
                () -> pollsByPeer.values().forEach(poll -> poll.endIfLive(index))));
  }

  /**
   * Lets the polls that are not live scan the records that were committed since their last scan.
   */
  void resumeScans() {
    if (!scanningPolls.isEmpty()) {
      List.copyOf(scanningPolls).forEach(PendingPoll::scanShards);
    }
  }

  /** Returns the one task that calls {@link #resumeScans}. */
  Runnable getResumeTask() {
    return resumeTask;
  }

  /** Has the tails of its shards serve {@code poll} from its {@code positions} on. */
  void addLivePoll(PendingPoll poll, long[] positions) {
    scanningPolls.remove(poll);
    livePolls.addPoll(poll);
    for (int slot = 0; slot < positions.length; slot++) {
      getTail(poll.getRequest().shardIndexes()[slot]).addPoll(positions[slot]);
    }
  }

  /** Is called once for each poll. */
  void onPollClosed(PendingPoll poll) {
    if (!scanningPolls.remove(poll)) {
      livePolls.removePoll(poll);
      for (int shardIndex : poll.getRequest().shardIndexes()) {
        getTail(shardIndex).removePoll();
      }
    }
  }

  /** Calls {@link PendingPoll#sendLiveMessages} at the end of this loop cycle. */
  void scheduleReply(PendingPoll poll) {
    pollsWithMessages.add(poll);
    replyTimer.request();
  }

  /** Runs the polls' timers, and returns whether any peer still reads the stream. */
  boolean checkDeadlines(long nowNanos) {
    pollsByPeer.values().forEach(poll -> poll.checkDeadline(nowNanos));
    if (pollsByPeer.values().removeIf(poll -> poll.isAbandoned(nowNanos))) {
      filtersByPeer.keySet().retainAll(pollsByPeer.keySet());
    }
    return !pollsByPeer.isEmpty();
  }

  void close() {
    pollsByPeer.values().forEach(PendingPoll::cancel);
  }

  /** Returns the filter that {@code keys} describe, or null if they extend an unknown one. */
  private @Nullable KeyFilter updateFilter(
      Endpoint peer, KeyRegistration keys, @Nullable PendingPoll previous) {
    KeyFilter filter = filtersByPeer.remove(peer);
    KeyFilter sentFilter = keys.filter();
    if (sentFilter != null) {
      filter = sentFilter.createCopy();
    } else if (filter == null
        || previous == null
        || !previous.getRequest().keys().filterVersion().equals(keys.getBaseVersion())) {
      return null;
    }
    Arrays.stream(keys.addedKeyHashes()).forEach(filter::addKey);
    filtersByPeer.put(peer, filter);
    return filter;
  }

  private boolean sendNextReply() {
    PendingPoll poll = pollsWithMessages.poll();
    if (poll != null) {
      poll.sendLiveMessages();
    }
    return poll != null;
  }
}
