package io.onelog.session.routing;

import io.onelog.core.loop.CoalescingTimer;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.session.SessionConfig;
import io.onelog.session.protocol.Chunk;
import io.onelog.session.protocol.Poll;
import io.onelog.session.protocol.SourceMessage;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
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
      Collection<RouteTarget> targets,
      ChunkRouter chunkRouter) {}

  /** A node that leads shards of the stream. */
  private static final class Source {
    final Endpoint endpoint;
    final int[] shardIndexes;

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
  private final Map<Endpoint, Source> sources = new TreeMap<>();

  /** The shards that had retained messages at their last barrier, or were routed one since. */
  private final BitSet retainedShards = new BitSet();

  private int[] leaderIds = {};
  private boolean retryScheduled;

  StreamPoller(Context context, StreamInfo stream) {
    this.context = context;
    this.streamId = stream.id();
    barriers = new BarrierQueue(stream.getShardCount());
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
    return retainedShards.get(shardIndex);
  }

  /** Replaces the outstanding polls. Their replies are ignored from now on. */
  void restartPolls() {
    sources.values().forEach(source -> source.poll = null);
    pollTimer.request();
  }

  void updateLeaders(StreamInfo stream) {
    int[] current = stream.shards().stream().mapToInt(ShardInfo::leaderId).toArray();
    if (Arrays.equals(current, leaderIds)) {
      return;
    }
    leaderIds = current;
    sources.clear();
    Arrays.stream(current)
        .filter(nodeId -> nodeId != ShardInfo.NO_NODE)
        .distinct()
        .forEach(
            nodeId -> {
              int[] shardIndexes =
                  IntStream.range(0, current.length).filter(i -> current[i] == nodeId).toArray();
              Endpoint endpoint = Endpoint.ofNode(nodeId);
              sources.put(endpoint, new Source(endpoint, shardIndexes));
            });
    pollTimer.request();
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
    context.chunkRouter().routeChunks(streamId, reply.chunks());
    for (int slot = 0; slot < reply.barrierOffsets().length; slot++) {
      barriers.setOffset(source.shardIndexes[slot], reply.barrierOffsets()[slot]);
    }
    if (needsBarrier(source) && reply.chunks().isEmpty()) {
      // The node is not ready to lead one of its shards.
      retryLater(source);
    } else {
      pollTimer.request();
    }
    barriers.completeBatchIfReady();
    context.targets().forEach(target -> target.onPositionsAdvanced(streamId));
  }

  private void trackRetainedShards(Source source, Poll.Reply reply) {
    for (int slot = 0; slot < reply.barrierOffsets().length; slot++) {
      if (reply.barrierOffsets()[slot] != Poll.NO_OFFSET) {
        retainedShards.set(
            source.shardIndexes[slot], Arrays.binarySearch(reply.retainedSlots(), slot) >= 0);
      }
    }
    for (Chunk chunk : reply.chunks()) {
      for (SourceMessage message : chunk.messages()) {
        if (message.message().retain()) {
          retainedShards.set(chunk.shardIndex());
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
        context.targets().stream().anyMatch(target -> target.isWaitingForPositions(streamId));
    for (Source source : sources.values()) {
      if (barrierStarted || source.poll == null) {
        sendPoll(source, interest, offsets, eager);
      }
    }
  }

  private void sendPoll(
      Source source, StreamInterest interest, long[] lowestPositions, boolean eager) {
    long[] offsets = new long[source.shardIndexes.length];
    Arrays.setAll(offsets, slot -> lowestPositions[source.shardIndexes[slot]]);
    boolean barrier = needsBarrier(source);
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
            barrier,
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
    long[] lowest = new long[leaderIds.length];
    Arrays.fill(lowest, Poll.NO_OFFSET);
    for (RouteTarget target : context.targets()) {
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
