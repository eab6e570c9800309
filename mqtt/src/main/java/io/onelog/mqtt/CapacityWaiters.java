package io.onelog.mqtt;

import io.onelog.core.ShardId;
import io.onelog.stream.client.PublishClient;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * The connections that wait for buffer capacity, in arrival order per shard. The publish client
 * holds one callback per shard, so a long outage retains no closed connection.
 */
final class CapacityWaiters {
  private final PublishClient publishClient;

  /** A shard is present exactly while its callback is outstanding. */
  private final Map<ShardId, SequencedSet<MqttConnection>> waitersByShard = new LinkedHashMap<>();

  CapacityWaiters(PublishClient publishClient) {
    this.publishClient = publishClient;
  }

  /** Returns whether {@code shard} has capacity. If not, {@code connection} is resumed later. */
  boolean checkOrAwaitCapacity(ShardId shard, MqttConnection connection) {
    if (publishClient.hasCapacity(shard)) {
      return true;
    }
    waitersByShard.computeIfAbsent(shard, this::createWaiterQueue).add(connection);
    return false;
  }

  void cancel(MqttConnection connection) {
    waitersByShard.values().forEach(waiters -> waiters.remove(connection));
  }

  private SequencedSet<MqttConnection> createWaiterQueue(ShardId shard) {
    SequencedSet<MqttConnection> waiters = new LinkedHashSet<>();
    publishClient.awaitCapacity(shard, () -> resumeWaiters(shard, waiters));
    return waiters;
  }

  private void resumeWaiters(ShardId shard, SequencedSet<MqttConnection> waiters) {
    while (!waiters.isEmpty() && publishClient.hasCapacity(shard)) {
      waiters.removeFirst().resume();
    }
    if (waiters.isEmpty()) {
      waitersByShard.remove(shard);
    } else {
      publishClient.awaitCapacity(shard, () -> resumeWaiters(shard, waiters));
    }
  }
}
