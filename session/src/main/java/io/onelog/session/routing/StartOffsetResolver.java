package io.onelog.session.routing;

import io.onelog.core.ShardId;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.session.SessionConfig;
import io.onelog.session.protocol.ClockReading;
import io.onelog.session.protocol.CommitHistoryQuery;
import io.onelog.session.protocol.Poll;
import io.onelog.session.state.StartTime;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the commit offset that a stream shard had at a {@link StartTime}, from the histories of its
 * replicas. One query serves all subscriptions of the node. Every delay lowers the result, so no
 * record that was committed after that time is below it.
 */
public final class StartOffsetResolver {
  /** The records below {@code offset} were committed by {@code localNanos} on this node's clock. */
  private record Sample(long offset, long localNanos, long clusterMillis) {}

  private record Query(long id, long sentNanos, Map<Endpoint, List<Sample>> samplesBySender) {}

  private final EventLoop loop;
  private final SessionConfig.Timeouts timeouts;
  private final Messenger messenger;
  private final MetadataView metadataView;
  private final StartTimeClock clock;
  private final Map<ShardId, Query> queries = new HashMap<>();

  /** Creates the resolver and registers it with {@code messenger}. */
  public StartOffsetResolver(
      EventLoop loop,
      SessionConfig.Timeouts timeouts,
      Messenger messenger,
      MetadataView metadataView,
      StartTimeClock clock) {
    this.loop = loop;
    this.timeouts = timeouts;
    this.messenger = messenger;
    this.metadataView = metadataView;
    this.clock = clock;
    messenger.register(CommitHistoryQuery.Reply.class, this::handleReply);
  }

  /**
   * Returns the greatest offset of {@code source} that is known to have been committed at {@code
   * time}, which may be 0, or {@link Poll#NO_OFFSET} while a query {@link #isQueryPending is
   * pending}.
   */
  public long resolveOffset(ShardId source, StartTime time) {
    Long startNanos = clock.findLocalNanos(time);
    ShardInfo shard = findShard(source);
    if (startNanos == null || shard == null) {
      return 0;
    }
    Query query = queries.get(source);
    if (query == null || query.sentNanos() < startNanos) {
      sendQuery(source, shard);
      return Poll.NO_OFFSET;
    }
    if (isQueryPending(source)) {
      return Poll.NO_OFFSET;
    }
    loop.getWorkBudget().charge(query.samplesBySender().size());
    // Both clocks must agree, so that neither a step of cluster time nor a wrong rate decides.
    return query.samplesBySender().values().stream()
        .flatMap(List::stream)
        .filter(
            sample ->
                sample.localNanos() <= startNanos && sample.clusterMillis() <= time.clusterMillis())
        .mapToLong(Sample::offset)
        .max()
        .orElse(0);
  }

  /** Returns whether a query awaits the leader of {@code source} or, briefly, its followers. */
  public boolean isQueryPending(ShardId source) {
    Query query = queries.get(source);
    ShardInfo shard = findShard(source);
    if (query == null || shard == null) {
      return false;
    }
    List<Sample> leaderSamples = findLeaderSamples(source, query);
    return leaderSamples == null
        || leaderSamples.isEmpty()
        || (query.samplesBySender().size() < shard.replicas().size()
            && !isOlderThan(query, timeouts.heartbeatInterval()));
  }

  /**
   * Discards old queries, so that one is repeated if the leader did not answer or was not ready.
   */
  public void onTick() {
    queries
        .entrySet()
        .removeIf(
            entry -> {
              List<Sample> leaderSamples = findLeaderSamples(entry.getKey(), entry.getValue());
              return isOlderThan(
                  entry.getValue(),
                  leaderSamples != null && leaderSamples.isEmpty()
                      ? timeouts.retryDelay()
                      : timeouts.requestTimeout());
            });
  }

  private boolean isOlderThan(Query query, Duration age) {
    return loop.getMonotonicNanos() - query.sentNanos() > age.toNanos();
  }

  private @Nullable List<Sample> findLeaderSamples(ShardId source, Query query) {
    ShardInfo shard = findShard(source);
    return shard == null || !shard.hasLeader()
        ? null
        : query.samplesBySender().get(Endpoint.ofNode(shard.leaderId()));
  }

  private void sendQuery(ShardId source, ShardInfo shard) {
    long queryId = loop.getRandom().nextLong();
    queries.put(source, new Query(queryId, loop.getMonotonicNanos(), new HashMap<>()));
    for (int nodeId : shard.replicas()) {
      messenger.send(Endpoint.ofNode(nodeId), new CommitHistoryQuery(queryId, source));
    }
  }

  private void handleReply(Endpoint sender, CommitHistoryQuery.Reply reply) {
    Query query = queries.get(reply.source());
    ShardInfo shard = findShard(reply.source());
    if (query == null || shard == null || query.id() != reply.queryId()) {
      return;
    }
    List<Sample> samples = new ArrayList<>();
    query.samplesBySender().put(sender, samples);
    // A replica in an older epoch may have offsets that an accepted loss has discarded.
    if (reply.leaderEpoch() >= shard.leaderEpoch()) {
      long nowNanos = loop.getMonotonicNanos();
      for (CommitHistoryQuery.Sample sample : reply.samples()) {
        long localNanos = nowNanos - ClockReading.subtractDrift(sample.ageNanos());
        samples.add(new Sample(sample.offset(), localNanos, sample.clusterMillis()));
      }
    }
  }

  private @Nullable ShardInfo findShard(ShardId source) {
    StreamInfo stream = metadataView.getMetadata().getStream(source.streamId());
    return stream == null ? null : stream.shards().get(source.index());
  }
}
