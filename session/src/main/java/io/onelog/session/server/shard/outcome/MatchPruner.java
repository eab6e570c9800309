package io.onelog.session.server.shard.outcome;

import static java.util.Objects.requireNonNull;

import io.onelog.session.server.protocol.ResolvedOffsetsQuery;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.shard.outbox.Outbox;
import io.onelog.session.server.state.EventChange;
import io.onelog.session.server.state.ReportedStream;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.transport.Message;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Removes a shard's logged matches of foreign keys once no home shard can ask for them. */
final class MatchPruner {
  /** Fewer ranges are not worth a query to every shard. */
  private static final int MIN_RANGE_COUNT = 512;

  private static final int RANGE_BYTES = 2 * Long.BYTES;
  private static final int TICKS_PER_PASS = 10;

  /** The shards that have yet to answer, and the lowest offsets of the others. */
  private record Round(BitSet unansweredShards, long[] offsets) {}

  private final SessionShardContext context;
  private final SessionShardState state;
  private final Outbox outbox;
  private final BiConsumer<BitSet, Function<int[], Message>> sender;
  private final Map<Integer, Round> roundsByStreamId = new HashMap<>();
  private int tickCount;

  MatchPruner(
      SessionShardContext context,
      SessionShardState state,
      Outbox outbox,
      BiConsumer<BitSet, Function<int[], Message>> sender) {
    this.context = context;
    this.state = state;
    this.outbox = outbox;
    this.sender = sender;
  }

  /** An answer stays true, so it need not belong to the present round. */
  void handleReply(ResolvedOffsetsQuery.Reply reply) {
    Round round = roundsByStreamId.get(reply.streamId());
    if (round != null) {
      round.unansweredShards().clear(reply.shardIndex());
      long[] answered = Arrays.copyOf(reply.offsets(), round.offsets().length);
      Arrays.setAll(round.offsets(), index -> Math.min(round.offsets()[index], answered[index]));
    }
  }

  /** The shard must be writable. */
  void onTick() {
    if (++tickCount % TICKS_PER_PASS == 0) {
      List<Integer> streamIds = state.getEvents().listStreamIds();
      roundsByStreamId.keySet().retainAll(streamIds);
      streamIds.forEach(this::pruneStream);
    }
  }

  private void pruneStream(int streamId) {
    ReportedStream stream = requireNonNull(state.getEvents().findStream(streamId));
    Round round = roundsByStreamId.get(streamId);
    if (round != null && round.unansweredShards().isEmpty()) {
      outbox.bufferChange(new EventChange.ForgetMatches(streamId, round.offsets()));
      roundsByStreamId.remove(streamId);
    }
    if ((long) stream.getRangeCount() * RANGE_BYTES > outbox.getMatchLimitBytes()) {
      // A home shard that asks for these records counts them in a gap.
      outbox.bufferChange(new EventChange.ForgetMatches(streamId, stream.listMedianOffsets()));
    }
    if (stream.getRangeCount() >= MIN_RANGE_COUNT) {
      sender.accept(
          roundsByStreamId.computeIfAbsent(streamId, _ -> createRound(stream)).unansweredShards(),
          indexes -> new ResolvedOffsetsQuery(state.getShardIndex(), indexes, streamId));
    }
  }

  private Round createRound(ReportedStream stream) {
    BitSet shards = new BitSet();
    shards.set(0, context.router().getSessionShardCount());
    shards.clear(state.getShardIndex());
    long[] offsets = new long[stream.getShardCount()];
    Arrays.fill(offsets, Long.MAX_VALUE);
    return new Round(shards, offsets);
  }
}
