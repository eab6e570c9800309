package io.onelog.kafka.group;

import io.onelog.core.ShardId;
import io.onelog.core.codec.TypeId;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.cluster.ShardLoops;
import io.onelog.kafka.cluster.ShardResolver;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.ShardInfo;
import io.onelog.replication.Replica;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Message;
import io.onelog.transport.Messenger;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Lets a coordinator compare an offset with the end of a shard that any node may lead. */
public final class LogEndQueries {
  /** A member's heartbeats wait behind its commit, so this is short. */
  private static final Duration TIMEOUT = Duration.ofMillis(500);

  /** Where an offset lies relative to the commit offset of its shard. */
  public enum Outcome {
    UNKNOWN,
    WITHIN_LOG,
    BEYOND_END
  }

  /** Asks the leader of {@code shardId} to locate {@code offset}. */
  @TypeId(500)
  public record Query(long queryId, ShardId shardId, long offset) implements Message {}

  /** Answers a {@link Query}. */
  @TypeId(501)
  public record Response(long queryId, Outcome outcome) implements Message {}

  private record Call(Cancellable timer, Consumer<Outcome> callback) {}

  private final EventLoop loop;
  private final Messenger messenger;
  private final MetadataView view;
  private final ShardLoops<ShardResolver> shards;
  private final Map<Long, Call> calls = new HashMap<>();

  public LogEndQueries(
      EventLoop loop, Messenger messenger, MetadataView view, ShardLoops<ShardResolver> shards) {
    this.loop = loop;
    this.messenger = messenger;
    this.view = view;
    this.shards = shards;
    messenger.register(Query.class, this::handleQuery);
    messenger.register(
        Response.class, (_, response) -> completeCall(response.queryId(), response.outcome()));
  }

  /** Runs {@code callback} once, after the call. */
  void locateOffset(ShardId shardId, long offset, Consumer<Outcome> callback) {
    queryLocalReplica(
        shardId,
        offset,
        false,
        outcome -> {
          if (outcome == Outcome.WITHIN_LOG) {
            callback.accept(outcome);
          } else {
            queryLeader(shardId, offset, callback);
          }
        });
  }

  private void queryLeader(ShardId shardId, long offset, Consumer<Outcome> callback) {
    int leaderId = view.getMetadata().getLeaderId(shardId);
    if (leaderId == ShardInfo.NO_NODE) {
      callback.accept(Outcome.UNKNOWN);
    } else {
      long queryId = loop.getRandom().nextLong();
      Cancellable timer = loop.schedule(TIMEOUT, () -> completeCall(queryId, Outcome.UNKNOWN));
      calls.put(queryId, new Call(timer, callback));
      messenger.send(Endpoint.ofNode(leaderId), new Query(queryId, shardId, offset));
    }
  }

  private void handleQuery(Endpoint sender, Query query) {
    queryLocalReplica(
        query.shardId(),
        query.offset(),
        true,
        outcome -> messenger.send(sender, new Response(query.queryId(), outcome)));
  }

  private void queryLocalReplica(
      ShardId shardId, long offset, boolean confirmsLogEnd, Consumer<Outcome> callback) {
    int loopIndex = shards.getLoopIndex(shardId);
    Consumer<Outcome> responder = outcome -> loop.execute(() -> callback.accept(outcome));
    Runnable query =
        () -> {
          Replica replica = shards.getComponent(loopIndex).getReplicas().getReplica(shardId);
          if (replica != null && offset <= replica.getCommitOffset()) {
            responder.accept(Outcome.WITHIN_LOG);
          } else if (replica == null || !confirmsLogEnd) {
            responder.accept(Outcome.UNKNOWN);
          } else {
            // A deposed leader lacks the records of its successor.
            replica.confirmLeadership(
                isConfirmed ->
                    responder.accept(isConfirmed ? Outcome.BEYOND_END : Outcome.UNKNOWN));
          }
        };
    shards.getLoop(loopIndex).execute(query);
  }

  private void completeCall(long queryId, Outcome outcome) {
    Call call = calls.remove(queryId);
    if (call != null) {
      call.timer().cancel();
      call.callback().accept(outcome);
    }
  }
}
