package io.onelog.kafka.fetch;

import io.onelog.core.ShardId;
import io.onelog.replication.Replica;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The fetches that found no records, indexed by shard so that a commit visits only its own. */
final class FetchWaiters {
  /** Equal for one shard, so that repeated fetches add one listener to a load. */
  private record ShardWaker(FetchWaiters waiters, ShardId shardId) implements Runnable {
    @Override
    public void run() {
      List.copyOf(waiters.fetchesByShard.getOrDefault(shardId, Set.of())).forEach(LoopFetch::wake);
    }
  }

  private final Set<LoopFetch> fetches = new LinkedHashSet<>();
  private final Map<ShardId, Set<LoopFetch>> fetchesByShard = new HashMap<>();

  void addFetch(LoopFetch fetch) {
    if (fetches.add(fetch)) {
      for (ShardId shardId : fetch.getShardIds()) {
        fetchesByShard.computeIfAbsent(shardId, _ -> new LinkedHashSet<>()).add(fetch);
      }
    }
  }

  void removeFetch(LoopFetch fetch) {
    if (fetches.remove(fetch)) {
      for (ShardId shardId : fetch.getShardIds()) {
        fetchesByShard.computeIfPresent(
            shardId, (_, waiting) -> waiting.remove(fetch) && waiting.isEmpty() ? null : waiting);
      }
    }
  }

  /** Wakes each fetch of {@code replicas} once, however many of its shards have advanced. */
  void wakeCommitted(List<Replica> replicas) {
    if (fetches.isEmpty()) {
      return;
    }
    Set<LoopFetch> woken = new LinkedHashSet<>();
    for (Replica replica : replicas) {
      Set<LoopFetch> waiting = fetchesByShard.get(replica.getShardId());
      if (waiting != null) {
        woken.addAll(waiting);
      }
    }
    woken.forEach(LoopFetch::wake);
  }

  /** Returns a task that wakes the fetches of {@code shardId}. */
  Runnable createWaker(ShardId shardId) {
    return new ShardWaker(this, shardId);
  }

  void wakeAll() {
    List.copyOf(fetches).forEach(LoopFetch::wake);
  }
}
