package io.onelog.mqtt;

import io.onelog.core.ShardId;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The shard of each QoS 2 packet id of a connection that awaits PUBREL. A device with one publish
 * in flight, the usual case, needs no map.
 */
final class HeldPacketIds {
  private static final int NO_PACKET_ID = 0;

  private int size;
  private int inlinePacketId = NO_PACKET_ID;

  /** Stays set after its packet id is removed. */
  private @Nullable ShardId inlineShard;

  private @Nullable Int2ObjectHashMap<ShardId> otherShardsByPacketId;

  int getSize() {
    return size;
  }

  boolean contains(int packetId) {
    return size > 0
        && (packetId == inlinePacketId
            || (otherShardsByPacketId != null && otherShardsByPacketId.containsKey(packetId)));
  }

  /** Returns true for at most one of the shards that were passed to {@link #add}. */
  boolean wasRecentlyAdded(ShardId shard) {
    return shard.equals(inlineShard);
  }

  /** Adds {@code packetId}, which must not be held. */
  void add(int packetId, ShardId shard) {
    size++;
    if (inlinePacketId == NO_PACKET_ID) {
      inlinePacketId = packetId;
      // Storing a reference in an old object makes the collector scan the memory around it.
      if (!shard.equals(inlineShard)) {
        inlineShard = shard;
      }
      return;
    }
    if (otherShardsByPacketId == null) {
      otherShardsByPacketId = new Int2ObjectHashMap<>();
    }
    otherShardsByPacketId.put(packetId, shard);
  }

  /** Removes {@code packetId} and returns its shard, or null if it was not held. */
  @Nullable ShardId remove(int packetId) {
    ShardId shard = null;
    if (packetId == inlinePacketId) {
      inlinePacketId = NO_PACKET_ID;
      shard = inlineShard;
    } else if (otherShardsByPacketId != null) {
      shard = otherShardsByPacketId.remove(packetId);
    }
    size -= shard == null ? 0 : 1;
    return shard;
  }
}
