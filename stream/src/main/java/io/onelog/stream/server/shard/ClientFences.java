package io.onelog.stream.server.shard;

import io.onelog.core.codec.WireWriter;
import io.onelog.stream.protocol.ConnectionEpochs;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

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
  private static final long NO_FENCE = 0;

  enum Verdict {
    ACCEPT,
    /** The publish is its connection's first, and no floor excludes the earlier connections. */
    ACCEPT_AND_RAISE_FENCE,
    /** A newer connection of the client id has published. */
    SUPERSEDED,
    /** The connection's will has been published, or its ownership epoch is below the floor. */
    OWNERSHIP_EXPIRED
  }

  private static final class Generation {
    final Long2LongHashMap minEpochsByClientKey = new Long2LongHashMap(NO_FENCE);

    /** The floor that replaces the fences of this generation. */
    long floorEpoch;
  }

  private static final class SessionShardFences {
    long floorEpoch;

    // Null while empty, so that a publish does not read them.
    @Nullable Generation older;
    @Nullable Generation newer;

    long getMinEpoch(long clientKey) {
      return Math.max(
          older == null ? NO_FENCE : older.minEpochsByClientKey.get(clientKey),
          newer == null ? NO_FENCE : newer.minEpochsByClientKey.get(clientKey));
    }
  }

  private final Int2ObjectHashMap<SessionShardFences> fencesBySessionShard =
      new Int2ObjectHashMap<>();
  private int olderFenceCount;
  private int newerFenceCount;

  /** Returns the fence that excludes {@code connectionEpoch} and no later connection. */
  static long getExcludingFence(long connectionEpoch) {
    return connectionEpoch + 1;
  }

  Verdict checkPublish(long clientKey, long connectionEpoch, long ownershipEpoch) {
    SessionShardFences fences =
        fencesBySessionShard.get(ConnectionEpochs.getSessionShardIndex(connectionEpoch));
    if (fences == null) {
      return Verdict.ACCEPT_AND_RAISE_FENCE;
    }
    long minEpoch = fences.getMinEpoch(clientKey);
    if (minEpoch > getExcludingFence(connectionEpoch)) {
      return Verdict.SUPERSEDED;
    }
    if (minEpoch > connectionEpoch || ownershipEpoch < fences.floorEpoch) {
      return Verdict.OWNERSHIP_EXPIRED;
    }
    return connectionEpoch > Math.max(minEpoch, fences.floorEpoch)
        ? Verdict.ACCEPT_AND_RAISE_FENCE
        : Verdict.ACCEPT;
  }

  /**
   * Excludes the connections of {@code clientKey} below {@code minEpoch}. Once the fence is
   * collected, the floor of their session shard is at least {@code floorEpoch}.
   */
  void raiseFence(long clientKey, long minEpoch, long floorEpoch) {
    SessionShardFences fences =
        fencesBySessionShard.computeIfAbsent(
            ConnectionEpochs.getSessionShardIndex(floorEpoch), (int _) -> new SessionShardFences());
    if (fences.newer == null) {
      fences.newer = new Generation();
    }
    Generation newer = fences.newer;
    newer.floorEpoch = Math.max(newer.floorEpoch, floorEpoch);
    if (minEpoch > newer.minEpochsByClientKey.get(clientKey)
        && newer.minEpochsByClientKey.put(clientKey, minEpoch) == NO_FENCE) {
      newerFenceCount++;
    }
  }

  void collectGeneration() {
    for (SessionShardFences fences : fencesBySessionShard.values()) {
      fences.floorEpoch =
          Math.max(fences.floorEpoch, fences.older == null ? 0 : fences.older.floorEpoch);
      fences.older = fences.newer;
      fences.newer = null;
    }
    olderFenceCount = newerFenceCount;
    newerFenceCount = 0;
  }

  int getNewerFenceCount() {
    return newerFenceCount;
  }

  int getFenceCount() {
    return olderFenceCount + newerFenceCount;
  }

  /**
   * Adds the changes that rebuild the present state to {@code snapshot}. A floor appears as a
   * collected fence that is empty.
   */
  void addToSnapshot(SnapshotEncoder snapshot, WireWriter log) {
    SessionShardFences[] sorted =
        fencesBySessionShard.keySet().stream()
            .sorted()
            .map(index -> Objects.requireNonNull(fencesBySessionShard.get(index)))
            .toArray(SessionShardFences[]::new);
    if (sorted.length == 0) {
      return;
    }
    for (SessionShardFences fences : sorted) {
      long floorEpoch = fences.floorEpoch;
      if (floorEpoch > 0) {
        snapshot.addItem(() -> StateChanges.writeClientFence(0, NO_FENCE, floorEpoch, log));
      }
    }
    snapshot.addItem(() -> StateChanges.startChange(StateChanges.FENCES_COLLECTED, 0, log));
    Arrays.stream(sorted).forEach(fences -> addGeneration(snapshot, fences.older, log));
    snapshot.addItem(() -> StateChanges.startChange(StateChanges.FENCES_COLLECTED, 0, log));
    Arrays.stream(sorted).forEach(fences -> addGeneration(snapshot, fences.newer, log));
  }

  private static void addGeneration(
      SnapshotEncoder snapshot, @Nullable Generation generation, WireWriter log) {
    if (generation == null) {
      return;
    }
    long floorEpoch = generation.floorEpoch;
    long[] clientKeys = new long[generation.minEpochsByClientKey.size()];
    long[] minEpochs = new long[clientKeys.length];
    Long2LongHashMap.EntryIterator entries = generation.minEpochsByClientKey.entrySet().iterator();
    for (int index = 0; index < clientKeys.length; index++) {
      entries.next();
      clientKeys[index] = entries.getLongKey();
      minEpochs[index] = entries.getLongValue();
    }
    snapshot.addTableEntries(
        clientKeys,
        index ->
            StateChanges.writeClientFence(clientKeys[index], minEpochs[index], floorEpoch, log));
  }
}
