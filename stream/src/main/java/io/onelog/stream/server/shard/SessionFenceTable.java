package io.onelog.stream.server.shard;

import static io.onelog.core.Invariants.checkInvariant;
import static io.onelog.stream.server.shard.LongRowTable.NO_ROW;

import io.onelog.core.codec.WireWriter;
import java.util.stream.IntStream;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The sessions that are open in one shard, with their connection epochs and held QoS 2 packet ids.
 * A session's row holds one packet id, so a device with one publish in flight needs no object.
 */
final class SessionFenceTable {
  /** The connection epoch of a session that is not open. */
  static final long NOT_OPEN = -1;

  private static final int NO_PACKET_ID = 0;
  private static final int SET_BYTES = 56;

  /** An empty set up to this capacity may be kept for the next publishes. */
  private static final int MAX_IDLE_CAPACITY = 32;

  /** Few sessions publish fast enough that a new set of packet ids for each burst would matter. */
  private static final int MAX_IDLE_SET_COUNT = 1024;

  private static final int EPOCH = 0;

  /** One packet id in the low 16 bits, and above them the size of the session's set. */
  private static final int PACKET_IDS = 1;

  private static final long ONE_IN_SET = 1L << Character.SIZE;

  private final LongRowTable rows = new LongRowTable(2);

  /** The packet ids that do not fit in the rows. */
  private final Long2ObjectHashMap<IntHashSet> setsBySessionId = new Long2ObjectHashMap<>();

  /** The sets that a snapshot has yet to encode. They are copied before a change. */
  private @Nullable Long2ObjectHashMap<IntHashSet> setsOfSnapshot;

  private long packetIdBytes;

  /** Returns the fence of {@code sessionId}, or {@link #NOT_OPEN}. */
  long getConnectionEpoch(long sessionId) {
    int row = rows.findRow(sessionId);
    return row == NO_ROW ? NOT_OPEN : rows.getValue(row, EPOCH);
  }

  /** Returns the heap cost of the sets that hold a packet id. */
  long getPacketIdBytes() {
    return packetIdBytes;
  }

  boolean isPacketIdHeld(long sessionId, int packetId) {
    long packetIds = getPacketIds(sessionId);
    IntHashSet set = packetIds < ONE_IN_SET ? null : setsBySessionId.get(sessionId);
    return packetId != NO_PACKET_ID
        && (packetId == (char) packetIds || (set != null && set.contains(packetId)));
  }

  /** Returns whether holding {@code packetId} takes no further memory. */
  boolean hasSlotFor(long sessionId, int packetId) {
    return (char) getPacketIds(sessionId) == NO_PACKET_ID || isPacketIdHeld(sessionId, packetId);
  }

  /** Opens the session if necessary. */
  void raiseEpoch(long sessionId, long connectionEpoch) {
    int row = rows.addRow(sessionId);
    rows.setValue(row, EPOCH, Math.max(rows.getValue(row, EPOCH), connectionEpoch));
  }

  void removeSession(long sessionId) {
    int row = rows.findRow(sessionId);
    if (row != NO_ROW) {
      rows.removeRow(row);
      packetIdBytes -= getSizeBytes(setsBySessionId.remove(sessionId));
    }
  }

  void addPacketId(long sessionId, int packetId) {
    int row = getRow(sessionId);
    long packetIds = rows.getValue(row, PACKET_IDS);
    if (packetIds != 0 && isPacketIdHeld(sessionId, packetId)) {
      return;
    }
    if ((char) packetIds == NO_PACKET_ID) {
      rows.setValue(row, PACKET_IDS, packetIds + packetId);
    } else {
      IntHashSet set = startSetChange(sessionId);
      set.add(packetId);
      finishSetChange(row, set);
    }
  }

  void removePacketId(long sessionId, int packetId) {
    int row = getRow(sessionId);
    long packetIds = rows.getValue(row, PACKET_IDS);
    if (packetId == (char) packetIds) {
      rows.setValue(row, PACKET_IDS, packetIds - packetId);
    } else if (packetIds >= ONE_IN_SET) {
      IntHashSet set = startSetChange(sessionId);
      set.remove(packetId);
      finishSetChange(row, set);
    }
  }

  /**
   * Adds the changes that rebuild the present sessions to {@code snapshot}.
   *
   * @param isSliced whether sessions may change before the snapshot ends; one such snapshot at a
   *     time
   */
  void addToSnapshot(SnapshotEncoder snapshot, boolean isSliced, WireWriter log) {
    long[] sessionIds = rows.copyKeys();
    long[] epochs = rows.copyColumn(EPOCH);
    long[] packetIds = rows.copyColumn(PACKET_IDS);
    Long2ObjectHashMap<IntHashSet> sets = new Long2ObjectHashMap<>(setsBySessionId);
    snapshot.addTableEntries(
        sessionIds,
        index -> {
          StateChanges.writeSessionEpoch(sessionIds[index], epochs[index], log);
          writePacketIds(sessionIds[index], packetIds[index], sets, log);
        });
    if (isSliced) {
      setsOfSnapshot = sets;
      snapshot.addItem(() -> setsOfSnapshot = null);
    }
  }

  /** Writes them in ascending order, so that equal states give equal bytes. */
  private static void writePacketIds(
      long sessionId, long packetIds, Long2ObjectHashMap<IntHashSet> sets, WireWriter log) {
    IntHashSet set = packetIds < ONE_IN_SET ? null : sets.get(sessionId);
    if (set != null) {
      IntStream.concat(IntStream.of((char) packetIds), set.stream().mapToInt(Integer::intValue))
          .filter(packetId -> packetId != NO_PACKET_ID)
          .sorted()
          .forEach(packetId -> StateChanges.writeHeldPacketId(sessionId, packetId, log));
    } else if (packetIds != NO_PACKET_ID) {
      StateChanges.writeHeldPacketId(sessionId, (char) packetIds, log);
    }
  }

  /**
   * Returns a set that no snapshot shares, and stops charging it until {@link #finishSetChange}.
   */
  @SuppressWarnings("ReferenceEquality") // An equal copy is not shared.
  private IntHashSet startSetChange(long sessionId) {
    IntHashSet set = setsBySessionId.computeIfAbsent(sessionId, (long _) -> new IntHashSet());
    packetIdBytes -= getSizeBytes(set);
    if (setsOfSnapshot == null || setsOfSnapshot.get(sessionId) != set) {
      return set;
    }
    IntHashSet copy = new IntHashSet(set.capacity());
    copy.addAll(set);
    setsBySessionId.put(sessionId, copy);
    return copy;
  }

  private void finishSetChange(int row, IntHashSet set) {
    packetIdBytes += getSizeBytes(set);
    rows.setValue(row, PACKET_IDS, set.size() * ONE_IN_SET + (char) rows.getValue(row, PACKET_IDS));
    if (set.isEmpty()
        && (set.capacity() > MAX_IDLE_CAPACITY || setsBySessionId.size() > MAX_IDLE_SET_COUNT)) {
      setsBySessionId.remove(rows.getKey(row));
    }
  }

  private static int getSizeBytes(@Nullable IntHashSet set) {
    return set == null || set.isEmpty() ? 0 : SET_BYTES + set.capacity() * Integer.BYTES;
  }

  private long getPacketIds(long sessionId) {
    int row = rows.findRow(sessionId);
    return row == NO_ROW ? NO_PACKET_ID : rows.getValue(row, PACKET_IDS);
  }

  private int getRow(long sessionId) {
    int row = rows.findRow(sessionId);
    checkInvariant(row != NO_ROW, "sessionId=%d is not open in the shard", sessionId);
    return row;
  }
}
