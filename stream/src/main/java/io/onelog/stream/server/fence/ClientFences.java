package io.onelog.stream.server.fence;

import io.onelog.core.codec.DecodeException;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.stream.protocol.ConnectionEpochs;
import io.onelog.stream.server.state.ChangeDispatcher;
import io.onelog.stream.server.state.LongRowTable;
import io.onelog.stream.server.state.SnapshotEncoder;
import io.onelog.stream.server.state.StateChanges;
import io.onelog.stream.server.state.StatePart;
import java.util.Arrays;

/**
 * The replicated state that keeps each client id's connections in order within one shard.
 *
 * <p>A <em>fence</em> is the lowest connection epoch of a client id that may still publish. Fences
 * are kept in two generations. {@link #collectGeneration} replaces the older one by a
 * <em>floor</em> per session shard: a publish is accepted only if its connection is known to have
 * owned its session at that epoch, which holds for no connection that a collected fence excluded.
 * Collection is therefore safe at any time.
 *
 * <pre>
 * 16 FENCES_COLLECTED  0
 * 17 CLIENT_FENCE      floorEpoch, minEpoch, int64 clientKey, int64 keySuffix
 * </pre>
 */
public final class ClientFences implements StatePart {
  private static final byte FENCES_COLLECTED = 16;
  public static final byte CLIENT_FENCE = 17;

  public enum Verdict {
    ACCEPT,
    /** The publish is its connection's first, and no floor excludes the earlier connections. */
    ACCEPT_AND_RAISE_FENCE,
    /** A newer connection of the client id has published. */
    SUPERSEDED,
    /** The connection's will has been published, or its ownership epoch is below the floor. */
    OWNERSHIP_EXPIRED
  }

  /** The heap cost of a fence. */
  public static final int FENCE_BYTES = 48;

  private static final int FLOOR = 0;

  // The floor that replaces the fences of a generation, or 0 if it has none.
  private static final int OLDER_FLOOR = 1;
  private static final int NEWER_FLOOR = 2;

  private final LongRowTable floorsBySessionShard = new LongRowTable(3);
  private FenceGeneration older = new FenceGeneration();
  private FenceGeneration newer = new FenceGeneration();
  private final ChangeDispatcher changes;

  public ClientFences(ChangeDispatcher changes) {
    this.changes = changes;
  }

  public Verdict checkPublish(
      long clientKey, long keySuffix, long connectionEpoch, long ownershipEpoch) {
    int row = floorsBySessionShard.findRow(ConnectionEpochs.getSessionShardIndex(connectionEpoch));
    if (row == LongRowTable.NO_ROW) {
      return Verdict.ACCEPT_AND_RAISE_FENCE;
    }
    long floorEpoch = floorsBySessionShard.getValue(row, FLOOR);
    long minEpoch =
        Math.max(older.getMinEpoch(clientKey, keySuffix), newer.getMinEpoch(clientKey, keySuffix));
    if (minEpoch > ConnectionEpochs.getExcludingFence(connectionEpoch)) {
      return Verdict.SUPERSEDED;
    }
    if (minEpoch > connectionEpoch || ownershipEpoch < floorEpoch) {
      return Verdict.OWNERSHIP_EXPIRED;
    }
    return connectionEpoch > Math.max(minEpoch, floorEpoch)
        ? Verdict.ACCEPT_AND_RAISE_FENCE
        : Verdict.ACCEPT;
  }

  /**
   * Excludes the connections of {@code clientKey} below {@code minEpoch}. Once the fence is
   * collected, the floor of their session shard is at least {@code floorEpoch}.
   */
  public void raiseFence(
      long clientKey, long keySuffix, long minEpoch, long floorEpoch, WireWriter log) {
    changes.logAndApply(
        writeClientFence(clientKey, keySuffix, minEpoch, floorEpoch, changes.clearScratch()), log);
  }

  public void collectGeneration(WireWriter log) {
    changes.logAndApply(changes.startChange(FENCES_COLLECTED, 0), log);
  }

  @Override
  public byte[] listChangeTypes() {
    return new byte[] {FENCES_COLLECTED, CLIENT_FENCE};
  }

  @Override
  public boolean applyChange(byte type, long id, WireReader input) {
    switch (type) {
      case FENCES_COLLECTED -> applyCollection();
      case CLIENT_FENCE ->
          applyFence(id, input.readUnsignedVarint(), input.readLong(), input.readLong());
      default -> throw StateChanges.createUnknownTypeError(type);
    }
    return true;
  }

  @Override
  public long getSizeBytes() {
    return (long) getFenceCount() * FENCE_BYTES;
  }

  private void applyFence(long floorEpoch, long minEpoch, long clientKey, long keySuffix) {
    if (floorEpoch <= 0) {
      throw new DecodeException("floorEpoch=" + floorEpoch + " is not positive");
    }
    raiseFloor(
        floorsBySessionShard.addRow(ConnectionEpochs.getSessionShardIndex(floorEpoch)),
        NEWER_FLOOR,
        floorEpoch);
    newer.raiseFence(clientKey, keySuffix, minEpoch);
  }

  private void applyCollection() {
    for (long sessionShardIndex : floorsBySessionShard.copyKeys()) {
      int row = floorsBySessionShard.findRow(sessionShardIndex);
      raiseFloor(row, FLOOR, floorsBySessionShard.getValue(row, OLDER_FLOOR));
      floorsBySessionShard.setValue(
          row, OLDER_FLOOR, floorsBySessionShard.getValue(row, NEWER_FLOOR));
      floorsBySessionShard.setValue(row, NEWER_FLOOR, 0);
    }
    older = newer;
    newer = new FenceGeneration();
  }

  public int getNewerFenceCount() {
    return newer.getFenceCount();
  }

  public int getFenceCount() {
    return older.getFenceCount() + newer.getFenceCount();
  }

  /** A floor appears as a fence that is empty. */
  @Override
  public void addToSnapshot(SnapshotEncoder snapshot, WireWriter log) {
    long[] sessionShardIndexes = floorsBySessionShard.copyKeys();
    if (sessionShardIndexes.length == 0) {
      return;
    }
    Arrays.sort(sessionShardIndexes);
    addFloors(snapshot, sessionShardIndexes, FLOOR, log);
    snapshot.addItem(() -> StateChanges.startChange(FENCES_COLLECTED, 0, log));
    older.addToSnapshot(snapshot, addFloors(snapshot, sessionShardIndexes, OLDER_FLOOR, log), log);
    snapshot.addItem(() -> StateChanges.startChange(FENCES_COLLECTED, 0, log));
    newer.addToSnapshot(snapshot, addFloors(snapshot, sessionShardIndexes, NEWER_FLOOR, log), log);
  }

  /** Adds changes that refuse all that these fences do, and leave only floors. */
  public void addFloorsToSnapshot(SnapshotEncoder snapshot, WireWriter log) {
    long[] sessionShardIndexes = floorsBySessionShard.copyKeys();
    Arrays.sort(sessionShardIndexes);
    for (int column : new int[] {FLOOR, OLDER_FLOOR, NEWER_FLOOR}) {
      addFloors(snapshot, sessionShardIndexes, column, log);
    }
    snapshot.addItem(() -> StateChanges.startChange(FENCES_COLLECTED, 0, log));
    snapshot.addItem(() -> StateChanges.startChange(FENCES_COLLECTED, 0, log));
  }

  /** Collects both generations in this replica only, which then refuses no less than the others. */
  public void replaceByFloors() {
    applyCollection();
    applyCollection();
  }

  private void raiseFloor(int row, int column, long epoch) {
    floorsBySessionShard.setValue(
        row, column, Math.max(floorsBySessionShard.getValue(row, column), epoch));
  }

  /** Adds the floors of {@code column}, and returns the greatest. */
  private long addFloors(
      SnapshotEncoder snapshot, long[] sessionShardIndexes, int column, WireWriter log) {
    long maxFloorEpoch = 0;
    for (long index : sessionShardIndexes) {
      long floorEpoch = floorsBySessionShard.getValue(floorsBySessionShard.findRow(index), column);
      if (floorEpoch > 0) {
        snapshot.addItem(
            () ->
                writeClientFence(
                    0, FenceGeneration.ANY_SUFFIX, FenceGeneration.NO_FENCE, floorEpoch, log));
        maxFloorEpoch = Math.max(maxFloorEpoch, floorEpoch);
      }
    }
    return maxFloorEpoch;
  }

  static WireWriter writeClientFence(
      long clientKey, long keySuffix, long minEpoch, long floorEpoch, WireWriter log) {
    return StateChanges.startChange(CLIENT_FENCE, floorEpoch, log)
        .writeUnsignedVarint(minEpoch)
        .writeLong(clientKey)
        .writeLong(keySuffix);
  }
}
