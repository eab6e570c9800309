package io.onelog.mqtt;

import io.onelog.core.ShardId;
import io.onelog.stream.mapping.MessageFingerprint;
import java.util.Collections;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The shard and the message fingerprint of each QoS 2 packet id of a connection that awaits PUBREL.
 * A device with one publish in flight, the usual case, needs no map.
 */
sealed class HeldPacketIds permits InboundQos2 {
  /**
   * Stands for the shard of a resent PUBLISH. If a new stream has taken over the topic, the first
   * attempt holds the packet id in another shard, which would drop a later message with that id.
   */
  static final ShardId ANY_USED_SHARD = new ShardId(Integer.MAX_VALUE, Integer.MAX_VALUE);

  private static final int NO_PACKET_ID = 0;

  private int size;
  private int inlinePacketId = NO_PACKET_ID;
  private long inlineFingerprint;

  /** Stays set after its packet id is removed. */
  private @Nullable ShardId inlineShard;

  private @Nullable Int2ObjectHashMap<ShardId> otherShardsByPacketId;
  private @Nullable Long2LongHashMap otherFingerprintsByPacketId;

  int getSize() {
    return size;
  }

  /** Returns {@link MessageFingerprint#ABSENT} if {@code packetId} is not held. */
  long getFingerprint(int packetId) {
    if (packetId == inlinePacketId) {
      return inlineFingerprint;
    }
    return otherFingerprintsByPacketId == null
        ? MessageFingerprint.ABSENT
        : otherFingerprintsByPacketId.get(packetId);
  }

  /** Returns null if {@code packetId} is not held. */
  @Nullable ShardId findShard(int packetId) {
    if (packetId == inlinePacketId) {
      return inlineShard;
    }
    return otherShardsByPacketId == null ? null : otherShardsByPacketId.get(packetId);
  }

  int countPacketIds(ShardId shard) {
    int inlineCount = inlinePacketId != NO_PACKET_ID && shard.equals(inlineShard) ? 1 : 0;
    return inlineCount
        + (otherShardsByPacketId == null
            ? 0
            : Collections.frequency(otherShardsByPacketId.values(), shard));
  }

  /** Returns true for at most one of the shards that were passed to {@link #add}. */
  boolean wasRecentlyAdded(ShardId shard) {
    return shard.equals(inlineShard);
  }

  void putPacketId(int packetId, ShardId shard, long fingerprint) {
    // A replaced message may hold the packet id in another shard.
    boolean isReused = remove(packetId) != null;
    add(packetId, isReused ? ANY_USED_SHARD : shard, fingerprint);
  }

  /** Adds {@code packetId}, which must not be held. */
  private void add(int packetId, ShardId shard, long fingerprint) {
    size++;
    if (inlinePacketId == NO_PACKET_ID) {
      inlinePacketId = packetId;
      inlineFingerprint = fingerprint;
      // Storing a reference in an old object makes the collector scan the memory around it.
      if (!shard.equals(inlineShard)) {
        inlineShard = shard;
      }
      return;
    }
    if (otherShardsByPacketId == null || otherFingerprintsByPacketId == null) {
      otherFingerprintsByPacketId = new Long2LongHashMap(MessageFingerprint.ABSENT);
      otherShardsByPacketId = new Int2ObjectHashMap<>();
    }
    otherShardsByPacketId.put(packetId, shard);
    otherFingerprintsByPacketId.put(packetId, fingerprint);
  }

  /** Removes {@code packetId} and returns its shard, or null if it was not held. */
  @Nullable ShardId remove(int packetId) {
    ShardId shard = null;
    if (packetId == inlinePacketId) {
      inlinePacketId = NO_PACKET_ID;
      shard = inlineShard;
    } else if (otherShardsByPacketId != null && otherFingerprintsByPacketId != null) {
      otherFingerprintsByPacketId.remove(packetId);
      shard = otherShardsByPacketId.remove(packetId);
    }
    size -= shard == null ? 0 : 1;
    return shard;
  }
}
