package io.onelog.server.admin;

import io.onelog.kafka.protocol.CompletionCounter;
import io.onelog.replication.Replica;
import io.onelog.stream.server.retained.RetainedRemover;
import java.util.function.Consumer;

/** Serves one {@link Query.RemoveRetained} in all of its shards at once. */
final class RetainedRemoval {
  private QueryResult answer = new QueryResult.Completed();

  void start(StorageAccess storage, Query.RemoveRetained query, Consumer<QueryResult> callback) {
    CompletionCounter completion = new CompletionCounter(() -> callback.accept(answer));
    for (Query.RetainedTarget target : query.targets()) {
      completion.startOperation();
      Consumer<Boolean> onDone =
          isCommitted -> {
            if (!isCommitted) {
              answer =
                  new QueryResult.Unavailable("shard " + target.shardId() + " accepts no writes");
            }
            completion.completeOperation();
          };
      Replica leader = storage.findLeader(target.shardId());
      if (leader != null && leader.getStateMachine() instanceof RetainedRemover remover) {
        remover.removeRetainedMessages(query.clientKey(), target.keyTopic(), onDone);
      } else {
        onDone.accept(false);
      }
    }
    completion.seal();
  }
}
