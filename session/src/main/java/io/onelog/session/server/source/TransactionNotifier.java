package io.onelog.session.server.source;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.replication.Replica;
import io.onelog.replication.ReplicaManager;
import io.onelog.session.server.protocol.TransactionQuery;
import io.onelog.stream.server.shard.ShardTransactions;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** Holds each {@link TransactionQuery} until a commit answers it. */
final class TransactionNotifier {
  private final Messenger messenger;
  private final ReplicaManager replicas;
  private final Map<ShardId, Map<Endpoint, long[]>> queriesBySource = new HashMap<>();

  /** Creates the notifier and registers it with {@code messenger} and {@code replicas}. */
  TransactionNotifier(Messenger messenger, ReplicaManager replicas) {
    this.messenger = messenger;
    this.replicas = replicas;
    messenger.register(TransactionQuery.class, this::handleQuery);
    replicas.addCommitListener(
        committed -> {
          if (!queriesBySource.isEmpty()) {
            committed.forEach(this::answerQueries);
          }
        });
  }

  /** Drops the queries of replicas that have been removed. */
  void onTick() {
    queriesBySource.keySet().removeIf(source -> replicas.getReplica(source) == null);
  }

  private void handleQuery(Endpoint peer, TransactionQuery query) {
    Replica replica = replicas.getReplica(query.source());
    if (replica != null) {
      queriesBySource
          .computeIfAbsent(query.source(), _ -> new TreeMap<>())
          .put(peer, query.firstOffsets());
      answerQueries(replica);
    }
  }

  private void answerQueries(Replica replica) {
    ShardId source = replica.getShardId();
    Map<Endpoint, long[]> queries = queriesBySource.get(source);
    ShardTransactions transactions =
        queries == null ? null : ShardTransactions.fromReplica(replica);
    if (queries == null || transactions == null) {
      return;
    }
    for (Endpoint peer : List.copyOf(queries.keySet())) {
      long[] ended =
          LongStream.of(requireNonNull(queries.get(peer)))
              .filter(transactions::hasOutcome)
              .toArray();
      if (ended.length > 0) {
        queries.remove(peer);
        messenger.send(peer, new TransactionQuery.Reply(source, ended));
      }
    }
    if (queries.isEmpty()) {
      queriesBySource.remove(source);
    }
  }
}
