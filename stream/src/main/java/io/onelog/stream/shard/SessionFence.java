package io.onelog.stream.shard;

import java.util.Arrays;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * One session's connection epoch and held QoS 2 packet ids in one shard. A device with one publish
 * in flight, the usual case, needs no set.
 */
final class SessionFence {
  private static final int NO_PACKET_ID = 0;

  private long connectionEpoch;
  private int inlinePacketId = NO_PACKET_ID;
  private @Nullable IntHashSet otherPacketIds;

  long getConnectionEpoch() {
    return connectionEpoch;
  }

  void raiseEpoch(long epoch) {
    connectionEpoch = Math.max(connectionEpoch, epoch);
  }

  boolean isPacketIdHeld(int packetId) {
    return packetId != NO_PACKET_ID
        && (packetId == inlinePacketId
            || (otherPacketIds != null && otherPacketIds.contains(packetId)));
  }

  /** Holds {@code packetId} and returns whether it was free. */
  boolean holdPacketId(int packetId) {
    if (isPacketIdHeld(packetId)) {
      return false;
    }
    if (inlinePacketId == NO_PACKET_ID) {
      inlinePacketId = packetId;
      return true;
    }
    if (otherPacketIds == null) {
      otherPacketIds = new IntHashSet();
    }
    return otherPacketIds.add(packetId);
  }

  /** Releases {@code packetId} and returns whether it was held. */
  boolean releasePacketId(int packetId) {
    if (packetId == inlinePacketId) {
      inlinePacketId = NO_PACKET_ID;
      return true;
    }
    return otherPacketIds != null && otherPacketIds.remove(packetId);
  }

  int[] getSortedPacketIds() {
    int[] packetIds = new int[1 + (otherPacketIds == null ? 0 : otherPacketIds.size())];
    int count = 0;
    if (inlinePacketId != NO_PACKET_ID) {
      packetIds[count++] = inlinePacketId;
    }
    if (otherPacketIds != null) {
      for (int packetId : otherPacketIds) {
        packetIds[count++] = packetId;
      }
    }
    Arrays.sort(packetIds, 0, count);
    return count == packetIds.length ? packetIds : Arrays.copyOf(packetIds, count);
  }
}
