package io.onelog.session.server.routing;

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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows one stream for all session shards that this node leads, with one outstanding poll per
 * node that leads shards of it. Streams have separate polls, so a backlog in one delays no other.
 *
 * <p>A poll starts at the lowest position of any writable target, so it is also the way in which a
 * new leader, or one that could not write for a while, catches up.
 */
final class StreamPoller {
  /** What all pollers of a node share. */
  record Context(
      EventLoop loop,
      SessionConfig.Timeouts timeouts,
      Messenger messenger,
      StreamInterests interests,
      Map<Integer, RouteTarget> targets,
      AnnouncedOffsets announcedOffsets,
      MeterRegistry metrics,
      MessagePageRouter pageRouter) {}

  /** A node that leads shards of the stream, or has an in-sync replica of unavailable ones. */
  private static final class Source {
    final Endpoint endpoint;
    final int[] shardIndexes;

    /** The rest of the latest reply. The next poll waits until it is routed. */
    final Deque<MessagePage> unroutedPages = new ArrayDeque<>();

    /** The poll whose reply is accepted; null if there is nothing to ask for, or during a retry. */
    @Nullable Poll poll;

    long deadlineNanos;
    @Nullable Long acknowledgedFilterVersion;

    Source(Endpoint endpoint, int[] shardIndexes) {
      this.endpoint = endpoint;
      this.shardIndexes = shardIndexes;
    }
  }

  private final Context context;
  private final int streamId;
  private final BarrierQueue barriers;
  private final CoalescingTimer pollTimer;
  private final BudgetedJob routingJob;
  private final Map<Endpoint, Source> sources = new TreeMap<>();

  /** The shards that had retained messages at their last barrier, or were routed one since. */
  private final BitSet retainedShards = new BitSet();

  private StreamInfo stream;
  private Map<Integer, List<Integer>> shardIndexesByNodeId = Map.of();
  private boolean retryScheduled;
  private long nextProbeNanos;

  StreamPoller(Context context, StreamInfo stream) {
    this.context = context;
    this.stream = stream;
    this.streamId = stream.id();
    barriers =
        new BarrierQueue(
            stream.getShardCount(),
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
    sources.values().forEach(source -> source.poll = null);
    pollTimer.request();
  }

  void updateLeaders(StreamInfo updated) {
    stream = updated;
    updateSources();
  }

  /**
   * Returns the greatest offset up to which a polled replica can serve the unavailable {@code
   * shard}.
   */
  long findReadableOffset(ShardId shard) {
    return streamSourceNodeIds(shard.index())
        .mapToLong(id -> context.announcedOffsets().getReadableOffset(Endpoint.ofNode(id), shard))
        .max()
        .orElse(Poll.NO_OFFSET);
  }

  /** Stops polling a stream that was deleted. */
  void close() {
    sources.clear();
    barriers.completeAllRequests();
  }

  void onDisconnected(Endpoint peer) {
    Source source = sources.get(peer);
    if (source != null) {
      retryLater(source);
    }
  }

  void onTick() {
    long nowNanos = context.loop().getMonotonicNanos();
    for (Source source : sources.values()) {
      if (source.poll != null && nowNanos >= source.deadlineNanos) {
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
    Source source = sources.get(sender);
    Poll poll = source == null ? null : source.poll;
    if (source == null || poll == null || poll.pollId() != reply.pollId()) {
      return;
    }
    source.poll = null;
    source.acknowledgedFilterVersion = reply.hasFilter() ? poll.filterVersion() : null;
    trackRetainedShards(source, reply);
    source.unroutedPages.addAll(reply.pages());
    context.pageRouter().routePages(streamId, source.unroutedPages);
    if (!source.unroutedPages.isEmpty()) {
      routingJob.scheduleSteps();
    }
    boolean hasShardReturned = false;
    for (int slot = 0; slot < reply.barrierOffsets().length; slot++) {
      long offset = reply.barrierOffsets()[slot];
      hasShardReturned |= offset != Poll.NO_OFFSET && isUnavailable(source.shardIndexes[slot]);
      barriers.setOffset(source.shardIndexes[slot], offset);
    }
    if (hasShardReturned) {
      updateSources();
    }
    if (needsBarrier(source) && reply.pages().isEmpty()) {
      // The node is not ready to lead one of its shards.
      retryLater(source);
    } else {
      pollTimer.request();
    }
    completeBarriers();
  }

  private void updateSources() {
    Map<Integer, List<Integer>> current = new TreeMap<>();
    IntStream.range(0, stream.getShardCount())
        .forEach(
            index ->
                streamSourceNodeIds(index)
                    .forEach(id -> current.computeIfAbsent(id, _ -> new ArrayList<>()).add(index)));
    if (current.equals(shardIndexesByNodeId)) {
      return;
    }
    shardIndexesByNodeId = current;
    sources.clear();
    current.forEach(
        (nodeId, indexes) -> {
          Endpoint endpoint = Endpoint.ofNode(nodeId);
          sources.put(
              endpoint,
              new Source(endpoint, indexes.stream().mapToInt(Integer::intValue).toArray()));
        });
    pollTimer.request();
  }

  /**
   * Followers keep the position in an unavailable shard current, since subscriptions start there.
   */
  private Stream<Integer> streamSourceNodeIds(int shardIndex) {
    ShardInfo shard = stream.shards().get(shardIndex);
    return Stream.concat(
            shard.hasLeader() ? Stream.of(shard.leaderId()) : Stream.empty(),
            isUnavailable(shardIndex) ? shard.isr().stream() : Stream.empty())
        .distinct();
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
    List<Source> pending =
        sources.values().stream().filter(source -> !source.unroutedPages.isEmpty()).toList();
    if (pending.isEmpty()) {
      return false;
    }
    Source source = pending.get(context.loop().getRandom().nextInt(pending.size()));
    context.pageRouter().routePages(streamId, source.unroutedPages);
    pollTimer.request();
    completeBarriers();
    return true;
  }

  private void completeBarriers() {
    barriers.completeBatchIfReady();
    context.targets().values().forEach(target -> target.onPositionsAdvanced(streamId));
  }

  private void trackRetainedShards(Source source, Poll.Reply reply) {
    for (int slot = 0; slot < reply.barrierOffsets().length; slot++) {
      if (reply.barrierOffsets()[slot] != Poll.NO_OFFSET) {
        retainedShards.set(
            source.shardIndexes[slot], Arrays.binarySearch(reply.retainedSlots(), slot) >= 0);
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

  private void retryLater(Source source) {
    source.poll = null;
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
    long[] offsets = findLowestPositions();
    boolean eager =
        context.targets().values().stream()
            .anyMatch(target -> target.isWaitingForPositions(streamId));
    for (Source source : sources.values()) {
      if (barrierStarted || (source.poll == null && source.unroutedPages.isEmpty())) {
        source.unroutedPages.clear();
        sendPoll(source, interest, offsets, barrierStarted || needsBarrier(source), eager);
      }
    }
    if (barrierStarted) {
      completeBarriers();
    }
  }

  private void sendPoll(
      Source source,
      StreamInterest interest,
      long[] lowestPositions,
      boolean barrier,
      boolean eager) {
    long[] offsets = new long[source.shardIndexes.length];
    Arrays.setAll(offsets, slot -> lowestPositions[source.shardIndexes[slot]]);

    if (!barrier && offsets[0] == Poll.NO_OFFSET) {
      return;
    }
    Long version = interest.getFilterVersion();
    source.poll =
        new Poll(
            context.loop().getRandom().nextLong(),
            streamId,
            source.shardIndexes,
            offsets,
            version,
            version.equals(source.acknowledgedFilterVersion) ? null : interest.getKeyFilter(),
            barrier ? new Poll.Barrier(barriers.listUnavailableShards()) : null,
            eager);
    source.deadlineNanos =
        context.loop().getMonotonicNanos() + context.timeouts().requestTimeout().toNanos();
    context.messenger().send(source.endpoint, source.poll);
  }

  private boolean needsBarrier(Source source) {
    for (int shardIndex : source.shardIndexes) {
      if (barriers.needsOffset(shardIndex)) {
        return true;
      }
    }
    return false;
  }

  /** Returns {@link Poll#NO_OFFSET} for every shard if no writable target reads the stream. */
  private long[] findLowestPositions() {
    long[] lowest = new long[stream.getShardCount()];
    Arrays.fill(lowest, Poll.NO_OFFSET);
    for (RouteTarget target : context.targets().values()) {
      long[] positions = target.getPositions(streamId);
      if (positions == null || !target.isWritable()) {
        continue;
      }
      for (int index = 0; index < lowest.length; index++) {
        if (lowest[index] == Poll.NO_OFFSET || positions[index] < lowest[index]) {
          lowest[index] = positions[index];
        }
      }
    }
    return lowest;
  }
}
