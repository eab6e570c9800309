package io.onelog.session.client;

import io.onelog.session.protocol.PacketIds;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A connection's position in its session's inbox, and the step that each open exchange is at. */
final class InFlightDeliveries {
  /** What an exchange is waiting for. */
  enum Step {
    PUBACK,
    PUBREC,
    /** The session shard's commit of the PUBREC. */
    RELEASE,
    PUBCOMP
  }

  private long nextSequence;

  /** Null while no exchange is open, as on most connections. */
  private @Nullable Int2ObjectHashMap<Step> stepsByPacketId;

  /** Null until an entry is withheld. */
  private @Nullable NavigableSet<Long> withheldSequences;

  /** Returns the sequence after the last one that the connection was sent. */
  long getNextSequence() {
    return nextSequence;
  }

  boolean hasOpenExchange() {
    return stepsByPacketId != null;
  }

  void advancePast(long sequence) {
    nextSequence = Math.max(nextSequence, sequence + 1);
    if (withheldSequences != null) {
      withheldSequences.remove(sequence);
    }
  }

  boolean isUnsent(long sequence) {
    return sequence >= nextSequence
        || (withheldSequences != null && withheldSequences.contains(sequence));
  }

  /** Also forgets the withheld entries below {@code headSequence}, which have been dropped. */
  void addWithheldEntry(long sequence, long headSequence) {
    if (withheldSequences == null) {
      withheldSequences = new TreeSet<>();
    }
    withheldSequences.headSet(headSequence).clear();
    withheldSequences.add(sequence);
  }

  long[] listWithheldSequences() {
    return withheldSequences == null
        ? new long[0]
        : withheldSequences.stream().mapToLong(Long::longValue).toArray();
  }

  /** Returns the sequence of the open exchange with {@code packetId}. */
  long getSequence(int packetId) {
    return PacketIds.toSequence(packetId, nextSequence);
  }

  @Nullable Step getStep(int packetId) {
    return stepsByPacketId == null ? null : stepsByPacketId.get(packetId);
  }

  void setStep(int packetId, Step step) {
    if (stepsByPacketId == null) {
      stepsByPacketId = new Int2ObjectHashMap<>();
    }
    stepsByPacketId.put(packetId, step);
  }

  void removeExchange(int packetId) {
    if (stepsByPacketId != null) {
      stepsByPacketId.remove(packetId);
      if (stepsByPacketId.isEmpty()) {
        stepsByPacketId = null;
      }
    }
  }

  /** Returns the sequences of the open exchanges in ascending order. */
  long[] listSequences() {
    if (stepsByPacketId == null) {
      return new long[0];
    }
    long[] sequences = new long[stepsByPacketId.size()];
    int count = 0;
    for (int packetId : stepsByPacketId.keySet()) {
      sequences[count++] = getSequence(packetId);
    }
    Arrays.sort(sequences);
    return sequences;
  }
}
