package io.onelog.mqtt;

import io.onelog.core.ShardId;
import io.onelog.stream.client.PublishClient;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * The connections that wait for buffer capacity, in arrival order per shard. The publish client
 * holds one callback per shard, so a long outage retains no closed connection.
 */
final class CapacityWaiters {
  private final PublishClient publishClient;

  /** A shard is present exactly while its callback is outstanding. */
  private final Map<ShardId, SequencedSet<PacketInput>> waitersByShard = new LinkedHashMap<>();

  /** Those with a large publish, which wait for the buffer that all shards share. */
  private final SequencedSet<PacketInput> sharedWaiters = new LinkedHashSet<>();

  private boolean isAwaitingSharedCapacity;

  CapacityWaiters(PublishClient publishClient) {
    this.publishClient = publishClient;
  }

  /** Returns whether {@code shard} has capacity. If not, {@code connection} is resumed later. */
  boolean checkOrAwaitCapacity(ShardId shard, PacketInput connection) {
    if (publishClient.hasCapacity(shard)) {
      return true;
    }
    waitersByShard.computeIfAbsent(shard, this::createWaiterQueue).add(connection);
    return false;
  }

  /** The same for all of {@code shards}. */
  boolean checkOrAwaitCapacity(List<ShardId> shards, PacketInput connection) {
    return shards.stream().allMatch(shard -> checkOrAwaitCapacity(shard, connection));
  }

  /** The same for a publish of {@code sizeBytes}. */
  boolean checkOrAwaitCapacity(ShardId shard, int sizeBytes, PacketInput connection) {
    if (publishClient.hasSharedCapacity(sizeBytes)) {
      return checkOrAwaitCapacity(shard, connection);
    }
    sharedWaiters.add(connection);
    requestSharedCapacity();
    return false;
  }

  void cancel(PacketInput connection) {
    sharedWaiters.remove(connection);
    waitersByShard.values().forEach(waiters -> waiters.remove(connection));
  }

  private SequencedSet<PacketInput> createWaiterQueue(ShardId shard) {
    SequencedSet<PacketInput> waiters = new LinkedHashSet<>();
    publishClient.awaitCapacity(shard, () -> resumeWaiters(shard, waiters));
    return waiters;
  }

  private void resumeWaiters(ShardId shard, SequencedSet<PacketInput> waiters) {
    while (!waiters.isEmpty() && publishClient.hasCapacity(shard)) {
      waiters.removeFirst().resume(WaitReason.BUFFER_CAPACITY);
    }
    if (waiters.isEmpty()) {
      waitersByShard.remove(shard);
    } else {
      publishClient.awaitCapacity(shard, () -> resumeWaiters(shard, waiters));
    }
  }

  private void requestSharedCapacity() {
    if (!isAwaitingSharedCapacity && !sharedWaiters.isEmpty()) {
      isAwaitingSharedCapacity = true;
      publishClient.awaitSharedCapacity(this::resumeSharedWaiters);
    }
  }

  private void resumeSharedWaiters() {
    while (!sharedWaiters.isEmpty() && publishClient.hasSharedCapacity(Integer.MAX_VALUE)) {
      sharedWaiters.removeFirst().resume(WaitReason.BUFFER_CAPACITY);
    }
    isAwaitingSharedCapacity = false;
    requestSharedCapacity();
  }
}
