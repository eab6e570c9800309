package io.onelog.server.admin;

import io.onelog.core.loop.LoopCalls;
import io.onelog.replication.Replica;
import io.onelog.stream.server.retained.RetainedRemover;
import java.util.function.Consumer;

/** Serves a {@link Query.RemoveRetained} in all of its shards at once. */
final class RetainedRemoval {
  private static final QueryResult COMPLETED = new QueryResult.Completed();

  private RetainedRemoval() {}

  static void removeMessages(
      StorageAccess storage, Query.RemoveRetained query, Consumer<QueryResult> callback) {
    LoopCalls.<Query.RetainedTarget, QueryResult>collectResults(
        storage.mainLoop(),
        query.targets(),
        target -> storage.getOwner(target.shardId()).loop(),
        (target, onResult) ->
            removeFromShard(
                storage.getOwner(target.shardId()), query.clientKey(), target, onResult),
        results ->
            callback.accept(
                results.stream()
                    .filter(result -> !result.equals(COMPLETED))
                    .findFirst()
                    .orElse(COMPLETED)));
  }

  private static void removeFromShard(
      ShardLoopAccess owner,
      long clientKey,
      Query.RetainedTarget target,
      Consumer<QueryResult> callback) {
    Consumer<Boolean> onDone =
        isCommitted ->
            callback.accept(
                isCommitted
                    ? COMPLETED
                    : new QueryResult.Unavailable(
                        "shard " + target.shardId() + " accepts no writes"));
    Replica leader = owner.findLeader(target.shardId());
    if (leader != null && leader.getStateMachine() instanceof RetainedRemover remover) {
      remover.removeRetainedMessages(clientKey, target.keyTopic(), onDone);
    } else {
      onDone.accept(false);
    }
  }
}
