package io.onelog.kafka.fetch;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.cluster.ShardAccess;
import io.onelog.kafka.cluster.ShardResolver;
import io.onelog.metadata.ShardInfo;
import io.onelog.replication.Replica;
import io.onelog.replication.VisibleRecords;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Message;
import io.onelog.transport.Messenger;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lets the followers of one shard loop ask their leaders for the range of readable offsets. */
final class LeaderQueries {
  /** Asks the leader in {@code leaderEpoch} for a {@link LogRangeReport}. */
  @Since(ClusterVersion.V3)
  @TypeId(1501)
  record LogRangeQuery(long queryId, ShardId shardId, int leaderEpoch) implements Message {}

  /** {@code range} is null unless a quorum has confirmed the leadership since the query arrived. */
  @Since(ClusterVersion.V3)
  @TypeId(1502)
  record LogRangeReport(long queryId, @Nullable LogRange range) implements Message {}

  /**
   * The committed offsets that are neither deleted nor being deleted.
   *
   * @param deletedEndOffset the end of the deletions that are final. One in progress may be
   *     refused.
   */
  @Since(ClusterVersion.V3)
  record LogRange(
      long startOffset,
      long stableOffset,
      long endOffset,
      @Since(ClusterVersion.V4) long deletedEndOffset) {
    static final LogRange EMPTY = new LogRange(0, 0, 0, 0);

    /** Returns whether a consumer may fetch from {@code offset}, which includes the end. */
    boolean contains(long offset) {
      return offset >= startOffset && offset <= endOffset;
    }
  }

  private record Query(
      ShardId shardId, int leaderEpoch, Cancellable timer, Consumer<@Nullable LogRange> callback) {}

  /** A silent leader delays a consumer's other partitions by this much, once. */
  private static final Duration QUERY_TIMEOUT = Duration.ofMillis(500);

  private final EventLoop loop;
  private final ShardResolver shards;
  private final ClusterView cluster;
  private final Map<Long, Query> queriesById = new LinkedHashMap<>();
  private long nextQueryId;

  LeaderQueries(ShardResolver shards) {
    this.loop = shards.getEnvironment().loop();
    this.shards = shards;
    this.cluster = shards.getCluster();
    cluster.registerRequestHandler(LogRangeQuery.class, this::answerQuery);
    cluster
        .getMessenger()
        .register(
            LogRangeReport.class, (_, report) -> completeQuery(report.queryId(), report.range()));
    cluster.getClient().addListener(_ -> failOutdatedQueries());
  }

  /** {@code callback} gets null without a confirmation, possibly during this call. */
  void queryLogRange(ShardId shardId, Consumer<@Nullable LogRange> callback) {
    ShardInfo shard = cluster.getMetadata().getShard(shardId);
    if (shard == null || !shard.hasLeader() || !cluster.ensureConnected(shard.leaderId())) {
      callback.accept(null);
      return;
    }
    if (nextQueryId == 0) {
      // A report for an earlier process of this node must match no query.
      nextQueryId = loop.getRandom().nextLong();
    }
    long queryId = nextQueryId++;
    Cancellable timer = loop.schedule(QUERY_TIMEOUT, () -> completeQuery(queryId, null));
    queriesById.put(queryId, new Query(shardId, shard.leaderEpoch(), timer, callback));
    Messenger messenger = cluster.getMessenger();
    messenger.send(
        messenger.getShardEndpoint(shard.leaderId(), shardId),
        new LogRangeQuery(queryId, shardId, shard.leaderEpoch()));
  }

  private void completeQuery(long queryId, @Nullable LogRange range) {
    Query query = queriesById.remove(queryId);
    if (query != null) {
      query.timer().cancel();
      query.callback().accept(range);
    }
  }

  private void failOutdatedQueries() {
    new LinkedHashMap<>(queriesById)
        .forEach(
            (queryId, query) -> {
              ShardInfo shard = cluster.getMetadata().getShard(query.shardId());
              if (shard == null || shard.leaderEpoch() != query.leaderEpoch()) {
                completeQuery(queryId, null);
              }
            });
  }

  private void answerQuery(Endpoint follower, LogRangeQuery query) {
    Consumer<Boolean> reporter =
        isConfirmed -> {
          ShardAccess.Granted leader = isConfirmed ? findLeader(query) : null;
          cluster
              .getMessenger()
              .send(
                  follower,
                  new LogRangeReport(
                      query.queryId(),
                      leader == null
                          ? null
                          : describeRange(
                              leader,
                              shards
                                  .getEnvironment()
                                  .getVersionGate()
                                  .isActive(ClusterVersion.V4))));
        };
    ShardAccess.Granted leader = findLeader(query);
    if (leader == null) {
      reporter.accept(false);
    } else {
      leader.replica().confirmLeadership(reporter::accept);
    }
  }

  private ShardAccess.@Nullable Granted findLeader(LogRangeQuery query) {
    return shards.resolveShard(query.shardId(), query.leaderEpoch())
                instanceof ShardAccess.Granted granted
            && !granted.isFallbackLeader()
        ? granted
        : null;
  }

  static LogRange describeRange(ShardAccess.Granted leader, boolean reportsDeletions) {
    VisibleRecords records = leader.getRecords();
    return new LogRange(
        Math.max(records.getStartOffset(), leader.replica().getPendingLogStartOffset()),
        VisibleRecords.ofCommitted(leader.replica()).getEndOffset(),
        records.getEndOffset(),
        reportsDeletions ? records.getStartOffset() : 0);
  }

  /**
   * Returns the offsets that a Fetch from {@code replica} reports. Those of a follower's {@code
   * leaderRange} may be ahead.
   */
  static LogRange describeReplica(
      Replica replica, VisibleRecords records, @Nullable LogRange leaderRange) {
    LogRange leader = leaderRange == null ? LogRange.EMPTY : leaderRange;
    // A follower that is replaying does not know its open transactions.
    long stableOffset =
        leaderRange == null || replica.isStateCurrent()
            ? VisibleRecords.ofCommitted(replica).getEndOffset()
            : 0;
    return new LogRange(
        records.getStartOffset(),
        Math.max(stableOffset, leader.stableOffset()),
        Math.max(replica.getCommitOffset(), leader.endOffset()),
        0);
  }
}
