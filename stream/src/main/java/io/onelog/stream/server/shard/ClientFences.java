package io.onelog.stream.server.shard;

import io.onelog.core.codec.WireWriter;
import io.onelog.stream.protocol.ConnectionEpochs;
import java.util.Arrays;

/**
 * The replicated state that keeps each client id's connections in order within one shard.
 *
 * <p>A <em>fence</em> is the lowest connection epoch of a client id that may still publish. Fences
 * are kept in two generations. {@link #collectGeneration} replaces the older one by a
 * <em>floor</em> per session shard: a publish is accepted only if its connection is known to have
 * owned its session at that epoch, which holds for no connection that a collected fence excluded.
 * Collection is therefore safe at any time.
 */
final class ClientFences {

  enum Verdict {
    ACCEPT,
    /** The publish is its connection's first, and no floor excludes the earlier connections. */
    ACCEPT_AND_RAISE_FENCE,
    /** A newer connection of the client id has published. */
    SUPERSEDED,
    /** The connection's will has been published, or its ownership epoch is below the floor. */
    OWNERSHIP_EXPIRED
  }

  private static final int FLOOR = 0;

  // The floor that replaces the fences of a generation, or 0 if it has none.
  private static final int OLDER_FLOOR = 1;
  private static final int NEWER_FLOOR = 2;

  private final LongRowTable floorsBySessionShard = new LongRowTable(3);
  private FenceGeneration older = new FenceGeneration();
  private FenceGeneration newer = new FenceGeneration();

  Verdict checkPublish(long clientKey, long keySuffix, long connectionEpoch, long ownershipEpoch) {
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
  void raiseFence(long clientKey, long keySuffix, long minEpoch, long floorEpoch) {
    raiseFloor(
        floorsBySessionShard.addRow(ConnectionEpochs.getSessionShardIndex(floorEpoch)),
        NEWER_FLOOR,
        floorEpoch);
    newer.raiseFence(clientKey, keySuffix, minEpoch);
  }

  void collectGeneration() {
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

  int getNewerFenceCount() {
    return newer.getFenceCount();
  }

  int getFenceCount() {
    return older.getFenceCount() + newer.getFenceCount();
  }

  /**
   * Adds the changes that rebuild the present state to {@code snapshot}. A floor appears as a fence
   * that is empty.
   */
  void addToSnapshot(SnapshotEncoder snapshot, WireWriter log) {
    long[] sessionShardIndexes = floorsBySessionShard.copyKeys();
    if (sessionShardIndexes.length == 0) {
      return;
    }
    Arrays.sort(sessionShardIndexes);
    addFloors(snapshot, sessionShardIndexes, FLOOR, log);
    snapshot.addItem(() -> StateChanges.startChange(StateChanges.FENCES_COLLECTED, 0, log));
    older.addToSnapshot(snapshot, addFloors(snapshot, sessionShardIndexes, OLDER_FLOOR, log), log);
    snapshot.addItem(() -> StateChanges.startChange(StateChanges.FENCES_COLLECTED, 0, log));
    newer.addToSnapshot(snapshot, addFloors(snapshot, sessionShardIndexes, NEWER_FLOOR, log), log);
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
                StateChanges.writeClientFence(
                    0, FenceGeneration.ANY_SUFFIX, FenceGeneration.NO_FENCE, floorEpoch, log));
        maxFloorEpoch = Math.max(maxFloorEpoch, floorEpoch);
      }
    }
    return maxFloorEpoch;
  }
}
