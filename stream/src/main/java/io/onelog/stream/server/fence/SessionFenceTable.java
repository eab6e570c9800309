package io.onelog.stream.server.fence;

import static io.onelog.stream.server.state.LongRowTable.NO_ROW;

import io.onelog.core.codec.DecodeException;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.stream.mapping.MessageFingerprint;
import io.onelog.stream.server.state.ChangeDispatcher;
import io.onelog.stream.server.state.LongRowTable;
import io.onelog.stream.server.state.SnapshotEncoder;
import io.onelog.stream.server.state.StateChanges;
import io.onelog.stream.server.state.StatePart;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The sessions that are open in one shard, with their connection epochs and held QoS 2 packet ids.
 * Each packet id has the fingerprint of its message. A session's row holds one packet id, so a
 * device with one publish in flight needs no object. Any change opens its session, because an
 * accepted loss may have removed the entry that did.
 *
 * <pre>
 *  2 SESSION_EPOCH   sessionId, connectionEpoch
 *  3 SESSION_CLOSED  sessionId
 *  5 ID_RELEASED     sessionId, packetId
 * 13 MESSAGE_HELD    sessionId, packetId, int64 fingerprint
 * </pre>
 */
public final class SessionFenceTable implements StatePart {
  private static final byte SESSION_EPOCH = 2;
  private static final byte SESSION_CLOSED = 3;
  public static final byte ID_RELEASED = 5;
  public static final byte MESSAGE_HELD = 13;

  /** The connection epoch of a session that is not open. */
  public static final long NOT_OPEN = -1;

  private static final int NO_PACKET_ID = 0;
  private static final int SET_BYTES = 64;

  /** An empty set up to this capacity may be kept for the next publishes. */
  private static final int MAX_IDLE_CAPACITY = 32;

  /** Few sessions publish fast enough that a new set of packet ids for each burst would matter. */
  private static final int MAX_IDLE_SET_COUNT = 1024;

  private static final int EPOCH = 0;

  /** One packet id in the low 16 bits, then the size of the session's set. */
  private static final int PACKET_IDS = 1;

  /** The fingerprint that belongs to the packet id in the row. */
  private static final int FINGERPRINT = 2;

  private static final long ONE_IN_SET = 1L << Character.SIZE;

  private final LongRowTable rows = new LongRowTable(3);

  /** The packet ids that do not fit in the rows, with their fingerprints. */
  private final Long2ObjectHashMap<Long2LongHashMap> setsBySessionId = new Long2ObjectHashMap<>();

  /** The sets that a snapshot has yet to encode. They are copied before a change. */
  private @Nullable Long2ObjectHashMap<Long2LongHashMap> setsOfSnapshot;

  private final ChangeDispatcher changes;
  private long packetIdBytes;
  private long lastFoundHolderId = 1;

  public SessionFenceTable(ChangeDispatcher changes) {
    this.changes = changes;
  }

  /** Opens the session if necessary, and raises its fence to at least {@code connectionEpoch}. */
  public void raiseSessionEpoch(long sessionId, long connectionEpoch, WireWriter log) {
    changes.logAndApply(writeSessionEpoch(sessionId, connectionEpoch, changes.clearScratch()), log);
  }

  public void closeSession(long sessionId, WireWriter log) {
    if (getConnectionEpoch(sessionId) != NOT_OPEN) {
      changes.logAndApply(changes.startChange(SESSION_CLOSED, sessionId), log);
    }
  }

  /** Holds {@code packetId} of an open session for a new message, in place of any earlier one. */
  public void holdPacketId(long sessionId, int packetId, long fingerprint, WireWriter log) {
    changes.logAndApply(
        writeHeldPacketId(sessionId, packetId, fingerprint, changes.clearScratch()), log);
  }

  public void releasePacketId(long sessionId, int packetId, WireWriter log) {
    if (isPacketIdHeld(sessionId, packetId)) {
      changes.logAndApply(
          changes.startChange(ID_RELEASED, sessionId).writeUnsignedVarint(packetId), log);
    }
  }

  @Override
  public byte[] listChangeTypes() {
    return new byte[] {SESSION_EPOCH, SESSION_CLOSED, ID_RELEASED, MESSAGE_HELD};
  }

  @Override
  public boolean applyChange(byte type, long id, WireReader input) {
    long previousBytes = packetIdBytes;
    switch (type) {
      case SESSION_EPOCH -> raiseEpoch(id, input.readUnsignedVarint());
      case SESSION_CLOSED -> removeSession(id);
      case ID_RELEASED -> removePacketId(id, readPacketId(input));
      case MESSAGE_HELD -> addPacketId(id, readPacketId(input), input.readLong());
      default -> throw StateChanges.createUnknownTypeError(type);
    }
    return packetIdBytes != previousBytes;
  }

  /** Returns the fence of {@code sessionId}, or {@link #NOT_OPEN}. */
  public long getConnectionEpoch(long sessionId) {
    int row = rows.findRow(sessionId);
    return row == NO_ROW ? NOT_OPEN : rows.getValue(row, EPOCH);
  }

  /** Returns the heap cost of the sets that hold a packet id. */
  @Override
  public long getSizeBytes() {
    return packetIdBytes;
  }

  public boolean isPacketIdHeld(long sessionId, int packetId) {
    return getFingerprint(sessionId, packetId) != MessageFingerprint.ABSENT;
  }

  /**
   * Returns whether a publish repeats the message that holds its {@code packetId}. A client that
   * has lost its state reuses the id for a new message, and some clients resend without DUP. That
   * flag decides only for an id that an earlier release holds without a fingerprint.
   */
  public boolean isResend(
      long sessionId, int packetId, long fingerprint, boolean hasDuplicateFlag) {
    long heldFingerprint = getFingerprint(sessionId, packetId);
    return heldFingerprint == fingerprint
        || (hasDuplicateFlag && heldFingerprint == MessageFingerprint.UNKNOWN);
  }

  public int countHeldPacketIds(long sessionId) {
    long packetIds = getPacketIds(sessionId);
    return (int) (packetIds / ONE_IN_SET) + ((char) packetIds == NO_PACKET_ID ? 0 : 1);
  }

  /** Returns the ascending packet ids of each session that holds any. */
  public SortedMap<Long, int[]> listHeldPacketIds() {
    SortedMap<Long, int[]> packetIds = new TreeMap<>();
    for (long sessionId : rows.copyKeys()) {
      if (countHeldPacketIds(sessionId) > 0) {
        Long2LongHashMap set = setsBySessionId.get(sessionId);
        packetIds.put(
            sessionId,
            IntStream.concat(
                    IntStream.of((char) getPacketIds(sessionId)),
                    set == null
                        ? IntStream.empty()
                        : set.keySet().stream().mapToInt(Long::intValue))
                .filter(packetId -> packetId != NO_PACKET_ID)
                .sorted()
                .toArray());
      }
    }
    return packetIds;
  }

  /** Scans the sessions only if the one that the last scan found has released its packet ids. */
  public boolean holdsPacketIds() {
    if (countHeldPacketIds(lastFoundHolderId) == 0) {
      lastFoundHolderId =
          LongStream.of(rows.copyKeys())
              .filter(id -> countHeldPacketIds(id) > 0)
              .findAny()
              .orElse(lastFoundHolderId);
    }
    return countHeldPacketIds(lastFoundHolderId) > 0;
  }

  private long getFingerprint(long sessionId, int packetId) {
    long packetIds = getPacketIds(sessionId);
    if (packetId != NO_PACKET_ID && packetId == (char) packetIds) {
      return rows.getValue(rows.findRow(sessionId), FINGERPRINT);
    }
    Long2LongHashMap set = packetIds < ONE_IN_SET ? null : setsBySessionId.get(sessionId);
    return set == null ? MessageFingerprint.ABSENT : set.get(packetId);
  }

  /** Returns whether holding {@code packetId} takes no further memory. */
  public boolean hasSlotFor(long sessionId, int packetId) {
    return (char) getPacketIds(sessionId) == NO_PACKET_ID || isPacketIdHeld(sessionId, packetId);
  }

  /** Opens the session if necessary. */
  private void raiseEpoch(long sessionId, long connectionEpoch) {
    int row = rows.addRow(sessionId);
    if (connectionEpoch > rows.getValue(row, EPOCH)) {
      rows.setValue(row, EPOCH, connectionEpoch);
    }
  }

  private void removeSession(long sessionId) {
    int row = rows.findRow(sessionId);
    if (row != NO_ROW) {
      rows.removeRow(row);
      packetIdBytes -= getSizeBytes(setsBySessionId.remove(sessionId));
    }
  }

  /** Replaces the fingerprint if {@code packetId} is held. */
  private void addPacketId(long sessionId, int packetId, long fingerprint) {
    int row = rows.addRow(sessionId);
    long packetIds = rows.getValue(row, PACKET_IDS);
    if ((char) packetIds == packetId
        || ((char) packetIds == NO_PACKET_ID && !isPacketIdHeld(sessionId, packetId))) {
      rows.setValue(row, PACKET_IDS, packetIds | packetId);
      rows.setValue(row, FINGERPRINT, fingerprint);
    } else {
      Long2LongHashMap set = startSetChange(sessionId);
      set.put(packetId, fingerprint);
      finishSetChange(row, set);
    }
  }

  private void removePacketId(long sessionId, int packetId) {
    int row = rows.addRow(sessionId);
    long packetIds = rows.getValue(row, PACKET_IDS);
    if (packetId == (char) packetIds) {
      rows.setValue(row, PACKET_IDS, packetIds - packetId);
    } else if (packetIds >= ONE_IN_SET) {
      Long2LongHashMap set = startSetChange(sessionId);
      set.remove(packetId);
      finishSetChange(row, set);
    }
  }

  @Override
  public void addToSnapshot(SnapshotEncoder snapshot, WireWriter log) {
    long[] sessionIds = rows.copyKeys();
    long[] epochs = rows.copyColumn(EPOCH);
    long[] packetIds = rows.copyColumn(PACKET_IDS);
    long[] fingerprints = rows.copyColumn(FINGERPRINT);
    Long2ObjectHashMap<Long2LongHashMap> sets = new Long2ObjectHashMap<>(setsBySessionId);
    snapshot.addTableEntries(
        sessionIds,
        index -> {
          writeSessionEpoch(sessionIds[index], epochs[index], log);
          writePacketIds(sessionIds[index], packetIds[index], fingerprints[index], sets, log);
        });
    if (snapshot.isSliced()) {
      setsOfSnapshot = sets;
      snapshot.addItem(() -> setsOfSnapshot = null);
    }
  }

  /** Writes them in ascending order, so that equal states give equal bytes. */
  private static void writePacketIds(
      long sessionId,
      long packetIds,
      long rowFingerprint,
      Long2ObjectHashMap<Long2LongHashMap> sets,
      WireWriter log) {
    Long2LongHashMap set = packetIds < ONE_IN_SET ? null : sets.get(sessionId);
    if (set != null) {
      LongStream.concat(
              LongStream.of((char) packetIds), set.keySet().stream().mapToLong(Long::longValue))
          .filter(packetId -> packetId != NO_PACKET_ID)
          .sorted()
          .forEach(
              packetId ->
                  writeHeldPacketId(
                      sessionId, (int) packetId, set.getOrDefault(packetId, rowFingerprint), log));
    } else if ((char) packetIds != NO_PACKET_ID) {
      writeHeldPacketId(sessionId, (char) packetIds, rowFingerprint, log);
    }
  }

  /**
   * Returns a set that no snapshot shares, and stops charging it until {@link #finishSetChange}.
   */
  @SuppressWarnings("ReferenceEquality") // An equal copy is not shared.
  private Long2LongHashMap startSetChange(long sessionId) {
    Long2LongHashMap set =
        setsBySessionId.computeIfAbsent(
            sessionId, (long _) -> new Long2LongHashMap(MessageFingerprint.ABSENT));
    packetIdBytes -= getSizeBytes(set);
    if (setsOfSnapshot == null || setsOfSnapshot.get(sessionId) != set) {
      return set;
    }
    Long2LongHashMap copy = new Long2LongHashMap(set);
    setsBySessionId.put(sessionId, copy);
    return copy;
  }

  private void finishSetChange(int row, Long2LongHashMap set) {
    packetIdBytes += getSizeBytes(set);
    rows.setValue(
        row, PACKET_IDS, set.size() * ONE_IN_SET + rows.getValue(row, PACKET_IDS) % ONE_IN_SET);
    if (set.isEmpty()
        && (set.capacity() > MAX_IDLE_CAPACITY || setsBySessionId.size() > MAX_IDLE_SET_COUNT)) {
      setsBySessionId.remove(rows.getKey(row));
    }
  }

  private static int getSizeBytes(@Nullable Long2LongHashMap set) {
    return set == null || set.isEmpty() ? 0 : SET_BYTES + set.capacity() * 2 * Long.BYTES;
  }

  private long getPacketIds(long sessionId) {
    int row = rows.findRow(sessionId);
    return row == NO_ROW ? NO_PACKET_ID : rows.getValue(row, PACKET_IDS);
  }

  private static WireWriter writeSessionEpoch(
      long sessionId, long connectionEpoch, WireWriter log) {
    return StateChanges.startChange(SESSION_EPOCH, sessionId, log)
        .writeUnsignedVarint(connectionEpoch);
  }

  private static WireWriter writeHeldPacketId(
      long sessionId, int packetId, long fingerprint, WireWriter log) {
    return StateChanges.startChange(MESSAGE_HELD, sessionId, log)
        .writeUnsignedVarint(packetId)
        .writeLong(fingerprint);
  }

  private static int readPacketId(WireReader input) {
    long packetId = input.readUnsignedVarint();
    if (packetId < 1 || packetId > Character.MAX_VALUE) {
      throw new DecodeException("packetId=" + packetId + " is outside 1 to 65535");
    }
    return (int) packetId;
  }
}
