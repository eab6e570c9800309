package io.onelog.session.source;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.RetentionGuard;
import io.onelog.session.SessionConfig;
import io.onelog.session.protocol.UnreadOffsetsQuery;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps retention behind the session shards. One query to all of them serves every request made
 * before it was sent; if any shard does not answer, nothing is deleted.
 */
public final class UnreadRecordGuard implements RetentionGuard {
  private record Candidate(long offset, LongConsumer callback) {}

  private record Round(
      long queryId,
      long deadlineNanos,
      BitSet unansweredShards,
      Map<ShardId, Candidate> candidates,
      Map<ShardId, Long> unreadOffsets) {}

  private final EventLoop loop;
  private final SessionConfig.Timeouts timeouts;
  private final Messenger messenger;
  private final MetadataView metadataView;
  private final Counter limitedDeletions;
  private final Counter queryTimeouts;
  private Map<ShardId, Candidate> waitingCandidates = new TreeMap<>();
  private @Nullable Round round;

  /** Creates the guard and registers it with {@code messenger}. */
  public UnreadRecordGuard(
      Environment environment,
      SessionConfig.Timeouts timeouts,
      Messenger messenger,
      MetadataView metadataView) {
    this.loop = environment.loop();
    this.timeouts = timeouts;
    this.messenger = messenger;
    this.metadataView = metadataView;
    limitedDeletions = environment.metrics().counter("onelog.session.retention.limited");
    queryTimeouts = environment.metrics().counter("onelog.session.retention.timeouts");
    messenger.register(UnreadOffsetsQuery.Reply.class, (_, reply) -> handleReply(reply));
  }

  @Override
  public void limitLogStart(ShardId shardId, long candidateOffset, LongConsumer callback) {
    waitingCandidates.put(shardId, new Candidate(candidateOffset, callback));
  }

  /** Starts a query if requests are waiting and none is running. */
  public void onTick() {
    long nowNanos = loop.getMonotonicNanos();
    if (round != null && nowNanos >= round.deadlineNanos()) {
      queryTimeouts.increment();
      round = null;
    }
    StreamInfo sessionStream = metadataView.getMetadata().getSessionStream();
    if (round != null || waitingCandidates.isEmpty() || sessionStream == null) {
      return;
    }
    BitSet unansweredShards = new BitSet();
    unansweredShards.set(0, sessionStream.getShardCount());
    long queryId = loop.getRandom().nextLong();
    long deadlineNanos = nowNanos + timeouts.requestTimeout().toNanos();
    round = new Round(queryId, deadlineNanos, unansweredShards, waitingCandidates, new TreeMap<>());
    waitingCandidates = new TreeMap<>();
    sessionStream.shards().stream()
        .filter(ShardInfo::hasLeader)
        .map(shard -> Endpoint.ofNode(shard.leaderId()))
        .distinct()
        .forEach(leader -> messenger.send(leader, new UnreadOffsetsQuery(queryId)));
  }

  private void handleReply(UnreadOffsetsQuery.Reply reply) {
    Round current = round;
    if (current == null || current.queryId() != reply.queryId()) {
      return;
    }
    current.candidates().keySet().removeIf(shard -> shard.streamId() >= reply.nextStreamId());
    reply
        .offsets()
        .forEach((shard, offset) -> current.unreadOffsets().merge(shard, offset, Math::min));
    current.unansweredShards().clear(reply.sessionShardIndex());
    if (!current.unansweredShards().isEmpty()) {
      return;
    }
    round = null;
    current
        .candidates()
        .forEach(
            (shard, candidate) -> {
              long unreadOffset = current.unreadOffsets().getOrDefault(shard, Long.MAX_VALUE);
              if (unreadOffset < candidate.offset()) {
                limitedDeletions.increment();
              }
              candidate.callback().accept(Math.min(unreadOffset, candidate.offset()));
            });
  }
}
