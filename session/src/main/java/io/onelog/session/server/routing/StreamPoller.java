package io.onelog.session.server.routing;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.onelog.core.ShardId;
import io.onelog.core.loop.BudgetedJob;
import io.onelog.core.loop.CoalescingTimer;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.session.SessionConfig;
import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.Poll;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;

/**
 * Follows one stream for all session shards that this shard loop leads, with one poll per shard
 * loop that leads shards of it. Streams have separate polls, so a backlog in one delays no other.
 *
 * <p>A poll starts at the lowest position of any writable target, so it is also the way in which a
 * new leader, or one that could not write for a while, catches up.
 */
final class StreamPoller {
  /** What all pollers of a shard loop share. */
  record Context(
      EventLoop loop,
      SessionConfig.Timeouts timeouts,
      SessionConfig.Routing routing,
      Messenger messenger,
      StreamInterests interests,
      Map<Integer, RouteTarget> targets,
      AnnouncedOffsets announcedOffsets,
      MeterRegistry metrics,
      Counter sentPolls,
      MessagePageRouter pageRouter) {}

  private final Context context;
  private final int streamId;
  private final BarrierQueue barriers;
  private final CoalescingTimer pollTimer;
  private final BudgetedJob routingJob;
  private final Map<Endpoint, PolledSource> sources = new TreeMap<>();

  /** The shards that had retained messages at their last barrier, or were routed one since. */
  private final BitSet retainedShards = new BitSet();

  private StreamInfo stream;

  private boolean retryScheduled;
  private long nextProbeNanos;

  StreamPoller(Context context, StreamInfo stream) {
    this.context = context;
    this.stream = stream;
    this.streamId = stream.id();
    barriers =
        new BarrierQueue(
            context.timeouts().requestTimeout().dividedBy(context.timeouts().tickInterval()) / 2,
            this::skipUnavailableShard);
    routingJob = new BudgetedJob(context.loop(), this::routeNextReply);
    pollTimer =
        new CoalescingTimer(context.loop(), context.timeouts().batchInterval(), this::sendPolls);
    updateLeaders(stream);
  }

  /** See {@link Router#requestBarrier}. */
  void requestBarrier(Consumer<long[]> callback) {
    barriers.addRequest(callback);
    pollTimer.request();
  }

  boolean mayHaveRetained(int shardIndex) {
    return retainedShards.get(shardIndex) || isUnavailable(shardIndex);
  }

  boolean isUnavailable(int shardIndex) {
    return barriers.isUnavailable(shardIndex);
  }

  /** Replaces the outstanding polls. Their replies are ignored from now on. */
  void restartPolls() {
    sources.values().forEach(PolledSource::cancelPoll);
    pollTimer.request();
  }

  void updateLeaders(StreamInfo updated) {
    stream = updated;
    barriers.setShardCount(updated.getRouting().getSettledShardCount());
    updateSources();
  }

  /**
   * Returns the greatest offset up to which a polled replica can serve the unavailable {@code
   * shard}.
   */
  long findReadableOffset(ShardId shard) {
    return streamSourceEndpoints(shard.index())
        .mapToLong(
            endpoint ->
                context
                    .announcedOffsets()
                    .getReadableOffset(endpoint, shard, context.loop().getMonotonicNanos()))
        .max()
        .orElse(Poll.NO_OFFSET);
  }

  /** Must precede {@link #close}. See {@link PolledSource#findCompletePoll}. */
  List<PollProgress> listCompletePolls() {
    return sources.values().stream()
        .map(PolledSource::findCompletePoll)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Stops polling a stream that was deleted. */
  void close() {
    sources.clear();
    barriers.completeAllRequests();
  }

  void onDisconnected(Endpoint peer) {
    PolledSource source = sources.get(peer);
    if (source != null) {
      retryLater(source);
    }
  }

  void onTick() {
    long nowNanos = context.loop().getMonotonicNanos();
    for (PolledSource source : sources.values()) {
      if (source.hasTimedOut(nowNanos)) {
        retryLater(source);
      }
    }
    if (barriers.countTick()) {
      updateSources();
      completeBarriers();
    }
    if (nowNanos >= nextProbeNanos && barriers.listUnavailableShards().length > 0) {
      nextProbeNanos = nowNanos + context.timeouts().heartbeatInterval().toNanos();
      requestBarrier(_ -> {});
    }
  }

  void handleReply(Endpoint sender, Poll.Reply reply) {
    PolledSource source = sources.get(sender);
    Poll poll = source == null ? null : source.findOpenPoll(reply);
    if (source == null || poll == null) {
      return;
    }
    StreamInterest interest = context.interests().findInterest(streamId);
    if (interest != null
        && (interest.getMatcher().isOutdatedBy(reply)
            || reply.grownShardCount() > stream.getShardCount())) {
      retryLater(source);
      return;
    }
    trackRetainedShards(poll, reply);
    source.addReply(reply);
    if (source.hasUnroutedPages()) {
      routingJob.scheduleSteps();
    }
    if (reply.kind() == Poll.ReplyKind.MESSAGES && !source.isIdle()) {
      return;
    }
    boolean hasShardReturned = false;
    for (int slot = 0; slot < reply.barrierOffsets().length; slot++) {
      long offset = reply.barrierOffsets()[slot];
      hasShardReturned |= offset != Poll.NO_OFFSET && isUnavailable(poll.shardIndexes()[slot]);
      barriers.setOffset(poll.shardIndexes()[slot], offset);
    }
    if (hasShardReturned) {
      updateSources();
    }
    if (needsBarrier(source) && reply.pages().isEmpty()) {
      // The node is not ready to lead one of its shards.
      retryLater(source);
    } else if (source.isIdle()) {
      pollTimer.request();
    }
    completeBarriers();
  }

  private void updateSources() {
    Map<Endpoint, IntArrayList> current = new TreeMap<>();
    IntStream.range(0, stream.getRouting().getSettledShardCount())
        .forEach(
            index ->
                streamSourceEndpoints(index)
                    .forEach(
                        endpoint ->
                            current
                                .computeIfAbsent(endpoint, _ -> new IntArrayList())
                                .addInt(index)));
    sources.forEach(
        (endpoint, source) -> {
          if (!current.containsKey(endpoint)) {
            source.cancelPoll();
          }
        });
    sources.keySet().retainAll(current.keySet());
    current.forEach(
        (endpoint, indexes) -> {
          if (sources
              .computeIfAbsent(endpoint, _ -> new PolledSource(context, streamId, endpoint))
              .setShardIndexes(indexes.toIntArray())) {
            pollTimer.request();
          }
        });
  }

  /**
   * Followers keep the position in an unavailable shard current, since subscriptions start there.
   */
  private Stream<Endpoint> streamSourceEndpoints(int shardIndex) {
    ShardInfo shard = stream.shards().get(shardIndex);
    return Stream.concat(
            shard.hasLeader() ? Stream.of(shard.leaderId()) : Stream.empty(),
            isUnavailable(shardIndex) ? shard.isr().stream() : Stream.empty())
        .distinct()
        .map(
            nodeId ->
                context.messenger().getShardEndpoint(nodeId, new ShardId(streamId, shardIndex)));
  }

  /** Returns the offset that a barrier uses in place of a confirmed one. */
  private long skipUnavailableShard(int shardIndex) {
    context
        .metrics()
        .counter(
            "onelog.session.barriers.incomplete",
            "stream",
            stream.name(),
            "shard",
            Integer.toString(shardIndex))
        .increment();
    return context.announcedOffsets().getLatestOffset(new ShardId(streamId, shardIndex));
  }

  /** Takes a random source, so that one with a long backlog does not starve the others. */
  private boolean routeNextReply() {
    List<PolledSource> pending =
        sources.values().stream().filter(PolledSource::hasUnroutedPages).toList();
    if (pending.isEmpty()) {
      return false;
    }
    PolledSource source = pending.get(context.loop().getRandom().nextInt(pending.size()));
    source.routePages();
    if (source.isIdle()) {
      pollTimer.request();
    }
    completeBarriers();
    return true;
  }

  private void completeBarriers() {
    barriers.completeBatchIfReady();
    if (barriers.isBatchDue()) {
      pollTimer.request();
    }
    context.targets().values().forEach(target -> target.onPositionsAdvanced(streamId));
  }

  private void trackRetainedShards(Poll poll, Poll.Reply reply) {
    poll.excludedTopics().forEach(excluded -> retainedShards.set(excluded.shardIndex()));
    for (int slot = 0; slot < reply.barrierOffsets().length; slot++) {
      if (reply.barrierOffsets()[slot] != Poll.NO_OFFSET) {
        retainedShards.set(
            poll.shardIndexes()[slot], Arrays.binarySearch(reply.retainedSlots(), slot) >= 0);
      }
    }
    for (MessagePage page : reply.pages()) {
      for (SourceMessage message : page.messages()) {
        if (message.message().retain()) {
          retainedShards.set(page.shardIndex());
        }
      }
    }
  }

  private void retryLater(PolledSource source) {
    source.cancelPoll();
    if (!retryScheduled) {
      retryScheduled = true;
      context
          .loop()
          .schedule(
              context.timeouts().retryDelay(),
              () -> {
                retryScheduled = false;
                pollTimer.request();
              });
    }
  }

  private void sendPolls() {
    StreamInterest interest = context.interests().findInterest(streamId);
    if (interest == null) {
      return;
    }
    // A barrier replaces the outstanding polls, whose filter may lack the keys that it is for.
    boolean barrierStarted = barriers.startBatch();
    Int2ObjectHashMap<PollProgress.Receiver> receivers = collectReceivers();
    boolean eager =
        context.targets().values().stream()
            .anyMatch(target -> target.isWaitingForPositions(streamId));
    for (PolledSource source : sources.values()) {
      if (barrierStarted || source.isIdle()) {
        boolean isBarrier = barrierStarted || needsBarrier(source);
        source.sendPoll(
            interest,
            receivers,
            isBarrier ? new Poll.Barrier(barriers.listUnavailableShards()) : null,
            eager);
      }
    }
    if (barrierStarted) {
      completeBarriers();
    }
  }

  private boolean needsBarrier(PolledSource source) {
    for (int shardIndex : source.getShardIndexes()) {
      if (barriers.needsOffset(shardIndex)) {
        return true;
      }
    }
    return false;
  }

  private Int2ObjectHashMap<PollProgress.Receiver> collectReceivers() {
    Int2ObjectHashMap<PollProgress.Receiver> receivers = new Int2ObjectHashMap<>();
    context
        .targets()
        .forEach(
            (shardIndex, target) -> {
              long[] positions = target.getPositions(streamId);
              if (positions != null && target.isWritable()) {
                receivers.put(shardIndex.intValue(), new PollProgress.Receiver(target, positions));
              }
            });
    return receivers;
  }
}
