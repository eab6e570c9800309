package io.onelog.stream.server.shard;

import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.capacity.StateBudget;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.protocol.ConnectionEpochs;
import io.onelog.stream.protocol.WriteOperation;
import io.onelog.stream.server.fence.ClientFences;
import io.onelog.stream.server.fence.ClientFences.Verdict;
import java.time.Duration;
import java.util.function.LongToIntFunction;
import java.util.function.Supplier;

/**
 * A leader's use of {@link ClientFences}: it checks publishes, and decides when to collect. That
 * decision affects availability only. See journal/36-connection-order.md.
 */
final class ConnectionOrderGuard {
  /** Above the largest reconnect storm, even if all of its clients publish to one shard. */
  static final int MAX_GENERATION_FENCE_COUNT = 400_000;

  private static final int MIN_GENERATION_FENCE_COUNT = 256;
  private static final long NEWER_GENERATION_PERCENT = 50;

  /** Longer than a gateway holds a publish, and than a connection outlives a lost gateway. */
  private static final long GENERATION_NANOS = Duration.ofMinutes(1).toNanos();

  /**
   * Gateways renew ownership epochs every second, so collecting a younger generation may close
   * healthy connections. Fences may take twice their budget to avoid that.
   */
  private static final long MIN_GENERATION_NANOS = Duration.ofSeconds(3).toNanos();

  /** No younger generation is collected for the budget. New connections are refused instead. */
  private static final long OWNERSHIP_RENEWAL_NANOS = Duration.ofMillis(1500).toNanos();

  /** A longer interval without writes may be an outage, in which no ownership epoch advances. */
  private static final long MAX_COUNTED_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final StreamShardState state;
  private final LongToIntFunction maxCountByAgeNanos;
  private long lastShardBatchNanos;
  private long generationAgeNanos;
  private long lastCollectionNanos;

  ConnectionOrderGuard(StreamShardState state, LongToIntFunction maxCountByAgeNanos) {
    this.state = state;
    this.maxCountByAgeNanos = maxCountByAgeNanos;
  }

  /**
   * Limits a generation to half of the shard's part of the budget, once the node's newer
   * generations take {@link #NEWER_GENERATION_PERCENT} of it, as estimated from this shard's
   * proportions. Waiting for a full budget would need two collections in quick succession, because
   * the first frees nothing.
   */
  static int computeMaxGenerationCount(
      StateBudget.Account account, ClientFences fences, long generationAgeNanos) {
    long percent =
        NEWER_GENERATION_PERCENT
            * fences.getFenceCount()
            / Math.max(1, fences.getNewerFenceCount());
    int budgetFactor = generationAgeNanos < MIN_GENERATION_NANOS ? 2 : 1;
    return account.hasRoom(ClientFences.FENCE_BYTES, budgetFactor * (int) Math.min(percent, 100))
        ? MAX_GENERATION_FENCE_COUNT
        : computeEqualPartCount(account);
  }

  /** Returns the number of fences in half of a shard's equal part of the budget. */
  static int computeEqualPartCount(StateBudget.Account account) {
    return Math.clamp(
        account.getEqualPartBytes() / 2 / ClientFences.FENCE_BYTES,
        MIN_GENERATION_FENCE_COUNT,
        MAX_GENERATION_FENCE_COUNT);
  }

  /**
   * Logs a collection unless that might close healthy connections, and returns whether it did. The
   * age of the fences is taken from the clock, because the shard may get no writes.
   */
  boolean tryCollectGeneration(long nowNanos, Supplier<WireWriter> log) {
    ClientFences fences = state.getClientFences();
    if (fences.getFenceCount() > fences.getNewerFenceCount()
        && nowNanos - lastCollectionNanos < MIN_GENERATION_NANOS) {
      return false;
    }
    collectGeneration(log.get());
    lastCollectionNanos = nowNanos;
    return true;
  }

  /** Called once per shard batch. Logs a collection if the newer generation has reached its age. */
  void advanceTime(long nowNanos, WireWriter log) {
    if (state.getClientFences().getFenceCount() > 0) {
      generationAgeNanos += Math.min(nowNanos - lastShardBatchNanos, MAX_COUNTED_INTERVAL_NANOS);
    }
    lastShardBatchNanos = nowNanos;
    if (generationAgeNanos >= GENERATION_NANOS) {
      collectGeneration(log);
    }
  }

  /** Returns the verdict on a gateway's {@code publish}, and logs the fence that it implies. */
  Verdict admitPublish(WriteOperation publish, WireWriter log) {
    if (publish.getClientKey() == Publication.NO_CLIENT) {
      return Verdict.ACCEPT;
    }
    long epoch = publish.getConnectionEpoch();
    Verdict verdict = checkPublish(publish);
    if (verdict == Verdict.ACCEPT || verdict == Verdict.SUPERSEDED) {
      return verdict;
    }
    if (!tryMakeRoom(log)) {
      return Verdict.OWNERSHIP_EXPIRED;
    }
    long minEpoch =
        verdict == Verdict.OWNERSHIP_EXPIRED ? ConnectionEpochs.getExcludingFence(epoch) : epoch;
    raiseFence(publish, minEpoch, epoch, log);
    return verdict;
  }

  /** Makes {@code will} the last message of its connection. */
  void admitWill(WriteOperation will, WireWriter log) {
    excludeConnection(will, will.getOwnershipEpoch(), log);
  }

  /** A later connection can precede a {@code will} whose topic has moved to this shard. */
  boolean isSuperseded(WriteOperation will) {
    return checkPublish(will) == Verdict.SUPERSEDED;
  }

  private Verdict checkPublish(WriteOperation publish) {
    return state
        .getClientFences()
        .checkPublish(
            publish.getClientKey(),
            publish.getKeySuffix(),
            publish.getConnectionEpoch(),
            publish.getOwnershipEpoch());
  }

  /** Logs a fence that refuses the later publishes of the connection of {@code publish}. */
  void excludeConnection(WriteOperation publish, long floorEpoch, WireWriter log) {
    if (publish.getClientKey() != Publication.NO_CLIENT) {
      long minEpoch = ConnectionEpochs.getExcludingFence(publish.getConnectionEpoch());
      // A will cannot be refused, so its fence may exceed the budget until the next collection.
      tryMakeRoom(log);
      raiseFence(publish, minEpoch, floorEpoch, log);
    }
  }

  private void raiseFence(WriteOperation publish, long minEpoch, long floorEpoch, WireWriter log) {

    state
        .getClientFences()
        .raiseFence(publish.getClientKey(), publish.getKeySuffix(), minEpoch, floorEpoch, log);
  }

  /** Returns whether another fence fits the budget, after a collection if one is due. */
  private boolean tryMakeRoom(WireWriter log) {
    ClientFences fences = state.getClientFences();
    int newerCount = fences.getNewerFenceCount();
    if (newerCount < maxCountByAgeNanos.applyAsInt(generationAgeNanos)) {
      return true;
    }
    boolean raisesFloor = fences.getFenceCount() > newerCount;
    if (raisesFloor
        && generationAgeNanos < OWNERSHIP_RENEWAL_NANOS
        && newerCount < MAX_GENERATION_FENCE_COUNT) {
      return false;
    }
    collectGeneration(log);
    return true;
  }

  private void collectGeneration(WireWriter log) {
    generationAgeNanos = 0;
    lastCollectionNanos = lastShardBatchNanos;
    state.getClientFences().collectGeneration(log);
  }
}
