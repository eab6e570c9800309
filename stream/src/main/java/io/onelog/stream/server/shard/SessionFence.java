package io.onelog.stream.server.shard;

import java.util.Arrays;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * One session's connection epoch and held QoS 2 packet ids in one shard. A device with one publish
 * in flight, the usual case, needs no set.
 */
final class SessionFence {
  private static final int NO_PACKET_ID = 0;

  private static final int SET_BYTES = 56;

  /** An empty set up to this capacity may be kept for the next publishes. */
  private static final int MAX_IDLE_CAPACITY = 32;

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

  /** Returns whether holding {@code packetId} takes no further memory. */
  boolean hasSlotFor(int packetId) {
    return inlinePacketId == NO_PACKET_ID || isPacketIdHeld(packetId);
  }

  /** Returns the heap cost of the held ids beyond the first. */
  int getPacketIdBytes() {
    return otherPacketIds == null || otherPacketIds.isEmpty()
        ? 0
        : SET_BYTES + otherPacketIds.capacity() * Integer.BYTES;
  }

  /** Frees an empty set, unless it is small and {@code keepsSmallSet}. */
  void trimPacketIds(boolean keepsSmallSet) {
    if (otherPacketIds != null
        && otherPacketIds.isEmpty()
        && !(keepsSmallSet && otherPacketIds.capacity() <= MAX_IDLE_CAPACITY)) {
      otherPacketIds = null;
    }
  }

  SessionFence createCopy() {
    SessionFence copy = new SessionFence();
    copy.connectionEpoch = connectionEpoch;
    Arrays.stream(getSortedPacketIds()).forEach(copy::holdPacketId);
    return copy;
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
