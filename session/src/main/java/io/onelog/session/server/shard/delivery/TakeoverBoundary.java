package io.onelog.session.server.shard.delivery;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.ProtocolConstant;
import io.onelog.session.server.protocol.ConfirmedOffsetQuery;
import io.onelog.session.server.routing.StreamInterest;
import io.onelog.session.server.routing.StreamInterests;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import java.time.Duration;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds, after a stream's creation, where the records of its topics end in the catch-all stream.
 * The result is logged, so that a new leader needs no catch-all shard to serve that stream.
 */
final class TakeoverBoundary {
  /**
   * Before cluster version 3, a catch-all leader reports no hand-off, and accepts the publishes
   * that were in flight at a creation. They arrive within this time.
   */
  @ProtocolConstant private static final Duration IN_FLIGHT_TIME = Duration.ofSeconds(2);

  private final SessionShardContext context;
  private final StreamInterests interests;
  private final SessionShardState state;
  private final OperationLog log;
  private final StreamCursors cursors;

  /**
   * Routing has passed what the catch-all stream had when any stream with a lower id became known.
   */
  private int firstUnroutedStreamId;

  private boolean isBarrierPending;

  /** The next step towards new bounds, which each tick runs. */
  private Runnable nextStep = this::startSearchIfDue;

  TakeoverBoundary(
      SessionShardContext context,
      SessionShardState state,
      OperationLog log,
      StreamCursors cursors) {
    this.context = context;
    this.state = state;
    this.log = log;
    this.cursors = cursors;
    interests = context.router().getInterests();
  }

  /** Returns the logged bounds, if they cover {@code streamId}. */
  SessionOperation.@Nullable SetTakeoverBounds findBounds(int streamId) {
    SessionOperation.SetTakeoverBounds bounds = state.getTakeoverBounds();
    return bounds != null && streamId < bounds.nextStreamId() ? bounds : null;
  }

  /**
   * Returns whether routing has passed the records that precede the creation of {@code streamId}.
   */
  boolean hasRoutedOlderRecords(int streamId) {
    return streamId < firstUnroutedStreamId || findBounds(streamId) != null;
  }

  /**
   * Must be called before a subscription first makes the shard read the catch-all stream, and after
   * each creation.
   */
  void routeOlderRecords() {
    StreamInterest catchAll = interests.findCatchAll();
    int nextStreamId = interests.getNextStreamId();
    if (catchAll == null || isBarrierPending || hasRoutedOlderRecords(nextStreamId - 1)) {
      return;
    }
    int catchAllId = catchAll.getStreamId();
    if (!catchAll.hasSubscribers(state.getShardIndex()) || nextStreamId == catchAllId + 1) {
      firstUnroutedStreamId = nextStreamId;
    } else if (!reportsHandoffs() && cursors.getPositions(catchAllId) != null) {
      isBarrierPending = true;
      awaitRouting(
          catchAllId,
          () -> {
            isBarrierPending = false;
            firstUnroutedStreamId = nextStreamId;
          });
    }
  }

  void onTick() {
    routeOlderRecords();
    nextStep.run();
  }

  private void startSearchIfDue() {
    StreamInterest catchAll = interests.findCatchAll();
    int nextStreamId = interests.getNextStreamId();
    if (catchAll == null
        || nextStreamId == catchAll.getStreamId() + 1
        || findBounds(nextStreamId - 1) != null
        || cursors.getPositions(catchAll.getStreamId()) == null) {
      return;
    }
    nextStep = () -> {};
    Runnable startCollection =
        () -> {
          long minQueryId = context.offsetConfirmer().getNextQueryId();
          var replies = new ConfirmedOffsetQuery.Reply[catchAll.getShardCount()];
          nextStep = () -> collectBounds(catchAll.getStreamId(), nextStreamId, minQueryId, replies);
        };
    if (reportsHandoffs()) {
      startCollection.run();
      nextStep.run();
    } else {
      context.loop().schedule(IN_FLIGHT_TIME, startCollection);
    }
  }

  private boolean reportsHandoffs() {
    return context.versionGate().isActive(ClusterVersion.V3);
  }

  /**
   * Returns null if the leader that has sent {@code reply} still accepts topics of those streams.
   */
  private ConfirmedOffsetQuery.@Nullable Reply applyHandoff(
      ConfirmedOffsetQuery.@Nullable Reply reply, int nextStreamId) {
    if (reply == null || !reportsHandoffs()) {
      return reply;
    }
    ConfirmedOffsetQuery.Handoff handoff = reply.handoff();
    return handoff == null || handoff.nextStreamId() < nextStreamId
        ? null
        : new ConfirmedOffsetQuery.Reply(
            reply.query(), handoff.endOffset(), reply.firstInheritingStreamId(), handoff);
  }

  private void collectBounds(
      int catchAllId, int nextStreamId, long minQueryId, ConfirmedOffsetQuery.Reply[] replies) {
    long[] positions = cursors.getPositions(catchAllId);
    if (positions == null) {
      nextStep = this::startSearchIfDue;
      return;
    }
    boolean isComplete = true;
    boolean isRoutingBehind = false;
    for (int index = 0; index < replies.length; index++) {
      if (replies[index] == null || positions[index] < replies[index].offset()) {

        var reply =
            applyHandoff(
                context.offsetConfirmer().pollReply(new ShardId(catchAllId, index), minQueryId),
                nextStreamId);
        // A failover or an accepted loss can lower the offset.
        if (reply != null && (replies[index] == null || reply.offset() < replies[index].offset())) {
          replies[index] = reply;
        }
      }
      isComplete &= replies[index] != null && positions[index] >= replies[index].offset();
      isRoutingBehind |= replies[index] != null && positions[index] < replies[index].offset();
    }
    if (isRoutingBehind) {
      // Otherwise the positions pass records without a subscriber only once a second.
      context.router().requestBarrier(catchAllId, _ -> {});
    }
    if (isComplete) {
      cursors.checkpointStream(catchAllId);
      log.appendOperation(
          new SessionOperation.SetTakeoverBounds(
              nextStreamId,
              Arrays.stream(replies).mapToLong(ConfirmedOffsetQuery.Reply::offset).toArray(),
              Arrays.stream(replies)
                  .mapToInt(ConfirmedOffsetQuery.Reply::firstInheritingStreamId)
                  .toArray()));
      nextStep = this::startSearchIfDue;
    }
  }

  private void awaitRouting(int catchAllId, Runnable callback) {
    cursors.pinStream(catchAllId, 1);
    Runnable finish =
        () -> {
          cursors.pinStream(catchAllId, -1);
          callback.run();
        };
    cursors.awaitBarrier(
        catchAllId,
        skipped -> cursors.getSkippedSourceWaiter().awaitSources(skipped, () -> true, finish));
  }
}
