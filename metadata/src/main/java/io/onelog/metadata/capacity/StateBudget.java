package io.onelog.metadata.capacity;

import static io.onelog.core.Invariants.checkInvariant;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.loop.CoalescingTimer;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;

/**
 * Accounts for one kind of replicated state on a node, so that a leader admits only what every
 * replica has room for.
 *
 * <p>The shards that have the same replicas form a pool. Each node gives a pool the part of its
 * {@link HeapShare} that corresponds to the pool's shard count, and the smallest of those parts is
 * the pool's limit. A leader holds every shard of its pools, so it knows their use without a
 * message, and a failover changes neither limit nor use.
 *
 * <p>Each shard loop has an instance, and they share the count of each pool's bytes. Loops that
 * admit at the same moment may each exceed the limit by one request.
 */
public final class StateBudget {
  private static final Duration POOL_UPDATE_INTERVAL = Duration.ofMillis(100);

  private final HeapShare share;
  private final NodeUsage nodeUsage;
  private final Predicate<StreamInfo> streamFilter;
  private final MetadataView view;
  private final Counter refusals;
  private final Map<Integer, Set<Account>> accountsByStreamId = new HashMap<>();

  /** For the shards that the image does not list. It admits nothing. */
  private final Pool unlistedPool = new Pool(new PoolUsage());

  /** Has each order of a pool's replicas, so that finding a shard's pool builds no set. */
  private final Map<List<Integer>, Pool> poolsByReplicaList = new HashMap<>();

  private ClusterMetadata pooledImage = ClusterMetadata.EMPTY;
  private volatile Map<Set<Integer>, Pool> poolsByReplicas = Map.of();

  private static final class Pool {
    final AtomicLong usedBytes;
    final ConcurrentMap<String, Long> bytesByHolder;
    final AtomicLong currentBytes;
    final AtomicLong currentShardCount;
    int shardCount;
    long limitBytes;

    Pool(PoolUsage usage) {
      usedBytes = usage.usedBytes;
      bytesByHolder = usage.bytesByHolder;
      currentBytes = usage.currentBytes;
      currentShardCount = usage.currentShardCount;
    }
  }

  private static final class PoolUsage {
    final AtomicLong usedBytes = new AtomicLong();
    final ConcurrentMap<String, Long> bytesByHolder = new ConcurrentHashMap<>();

    // The replicas that have caught up with their leaders.
    final AtomicLong currentBytes = new AtomicLong();
    final AtomicLong currentShardCount = new AtomicLong();
  }

  /** The used bytes of each pool, summed over the node's loops. */
  private static final class NodeUsage {
    private record PoolId(HeapShare share, Set<Integer> nodeIds) {}

    private final Map<PoolId, PoolUsage> bytesByPool = new ConcurrentHashMap<>();

    Pool createPool(HeapShare share, Set<Integer> nodeIds) {
      return new Pool(
          bytesByPool.computeIfAbsent(new PoolId(share, nodeIds), _ -> new PoolUsage()));
    }
  }

  /** Creates the budget of the shards of the streams that pass {@code streamFilter}. */
  public StateBudget(
      HeapShare share,
      Predicate<StreamInfo> streamFilter,
      MetadataView view,
      Environment environment) {
    this.share = share;
    this.streamFilter = streamFilter;
    this.view = view;
    nodeUsage = environment.getShared(NodeUsage.class, NodeUsage::new);
    String[] tags = {"share", share.name().toLowerCase(Locale.ROOT)};
    refusals = environment.metrics().counter("onelog.budget.refusals", tags);
    environment.gauges().registerMax("onelog.budget.used.bytes", this::sumUsedBytes, tags);
    environment.gauges().registerMax("onelog.budget.used.ratio", this::findHighestRatio, tags);
    // The other loops must see a moved shard's bytes in its new pool, even if this loop is idle.
    CoalescingTimer updateTimer =
        new CoalescingTimer(environment.loop(), POOL_UPDATE_INTERVAL, this::updatePools);
    view.addListener(_ -> updateTimer.request());
  }

  /** Starts to account for the local replica of {@code shardId}, which is empty. */
  public Account openAccount(ShardId shardId) {
    updatePools();
    Account account = new Account(shardId);
    accountsByStreamId.computeIfAbsent(shardId.streamId(), _ -> new LinkedHashSet<>()).add(account);
    return account;
  }

  /** The use of one replica. */
  public final class Account implements AutoCloseable {
    private final ShardId shardId;
    private Pool pool;
    private long usedBytes;
    private HolderUsage holders = new HolderUsage();
    private boolean isClosed;
    private boolean isCurrent;

    private Account(ShardId shardId) {
      this.shardId = shardId;
      pool = findPool(shardId);
    }

    /** Records the replica's size, which may exceed the limit. Followers call it too. */
    public void setUsedBytes(long bytes) {
      checkInvariant(bytes >= 0, "usedBytes=%d is negative", bytes);
      if (!isClosed && bytes != usedBytes) {
        pool.usedBytes.addAndGet(bytes - usedBytes);
        if (isCurrent) {
          pool.currentBytes.addAndGet(bytes - usedBytes);
        }
        usedBytes = bytes;
      }
    }

    public boolean isCurrent() {
      return isCurrent;
    }

    /** Records whether the replica has caught up, for {@link #estimateMissingBytes}. */
    public void setCurrent(boolean isNowCurrent) {
      if (!isClosed && isNowCurrent != isCurrent) {
        isCurrent = isNowCurrent;
        countCurrentShard(pool, isCurrent ? 1 : -1);
      }
    }

    /**
     * Returns the bytes that the pool's other replicas lack, if each is to become as large as the
     * current ones are on average.
     */
    public long estimateMissingBytes() {
      updatePools();
      long currentCount = pool.currentShardCount.get();
      return currentCount == 0 || currentCount >= pool.shardCount
          ? 0
          : Math.max(
              0, pool.currentBytes.get() * pool.shardCount / currentCount - pool.usedBytes.get());
    }

    private void countCurrentShard(Pool target, int delta) {
      target.currentBytes.addAndGet(delta * usedBytes);
      target.currentShardCount.addAndGet(delta);
    }

    /** Replaces the replica's use by holder, whose later changes count too. */
    public void setHolderUsage(HolderUsage usage) {
      if (!isClosed && !usage.equals(holders)) {
        holders.moveToPool(null);
        usage.moveToPool(pool.bytesByHolder);
        holders = usage;
      }
    }

    /** Returns the bytes of {@code holder} in all shards of the pool. */
    public long getHolderBytes(String holder) {
      updatePools();
      return pool.bytesByHolder.getOrDefault(holder, 0L);
    }

    /** As {@link #hasRoom}, for a holder that has {@code ownBytes} after the growth. */
    public boolean hasRoomForHolder(
        long growthBytes, int percent, long ownBytes, HolderLimits limits) {
      updatePools();
      return pool.usedBytes.get() + growthBytes
          <= limits.computeLimit(pool.limitBytes, percent, ownBytes, pool.bytesByHolder.values());
    }

    /** Returns the bytes by which the shard may grow, which is negative above the limit. */
    public long getFreeBytes() {
      updatePools();
      return pool.limitBytes - pool.usedBytes.get();
    }

    /** Returns the shard's equal part of {@link #getFreeBytes}. */
    public long getEqualFreeBytes() {
      return getFreeBytes() / Math.max(1, pool.shardCount);
    }

    /** Returns whether the pool stays within {@code percent} of its limit after the growth. */
    public boolean hasRoom(long growthBytes, int percent) {
      updatePools();
      return pool.usedBytes.get() + growthBytes <= pool.limitBytes * percent / 100;
    }

    /**
     * Returns whether the shard may grow if half of the limit is shared, and the other half is
     * reserved for the shards in equal parts. No shard can then exhaust the room of another.
     */
    public boolean hasSharedOrReservedRoom(long growthBytes) {
      return hasRoom(growthBytes, 50) || usedBytes + growthBytes <= getEqualPartBytes() / 2;
    }

    /** Returns the used fraction of the room of {@link #hasSharedOrReservedRoom}. */
    public double getSharedOrReservedRatio() {
      double reservedRatio = 2.0 * usedBytes / Math.max(1, getEqualPartBytes());
      return Math.min(reservedRatio, 2.0 * pool.usedBytes.get() / Math.max(1, pool.limitBytes));
    }

    /** Returns the shard's part of the limit if all shards of its pool had the same size. */
    public long getEqualPartBytes() {
      updatePools();
      return pool.limitBytes / Math.max(1, pool.shardCount);
    }

    public void countRefusal() {
      refusals.increment();
    }

    private void moveToPool(Pool newPool) {
      if (!newPool.equals(pool)) {
        newPool.usedBytes.addAndGet(usedBytes);
        pool.usedBytes.addAndGet(-usedBytes);
        holders.moveToPool(newPool.bytesByHolder);
        countCurrentShard(newPool, isCurrent ? 1 : 0);
        countCurrentShard(pool, isCurrent ? -1 : 0);
        pool = newPool;
      }
    }

    @Override
    public void close() {
      setCurrent(false);
      setUsedBytes(0);
      holders.moveToPool(null);
      isClosed = true;
      accountsByStreamId.computeIfPresent(
          shardId.streamId(),
          (_, accounts) -> {
            accounts.remove(this);
            return accounts.isEmpty() ? null : accounts;
          });
    }
  }

  /** Does not run for every image, so that those of an election cost little. */
  private void updatePools() {
    ClusterMetadata image = view.getMetadata();
    if (image.equals(pooledImage)) {
      return;
    }
    ClusterMetadata previous = pooledImage;
    pooledImage = image;
    Map<Set<Integer>, Pool> pools = new HashMap<>(poolsByReplicas);
    for (int streamId : image.listChangedStreamIds(previous)) {
      countShards(pools, previous.getStream(streamId), -1);
      countShards(pools, image.getStream(streamId), 1);
      for (Account account : accountsByStreamId.getOrDefault(streamId, Set.of())) {
        account.moveToPool(findPool(account.shardId));
      }
    }
    pools.values().removeIf(pool -> pool.shardCount == 0);
    poolsByReplicaList.values().removeIf(pool -> pool.shardCount == 0);
    updateLimits(pools, image);
    poolsByReplicas = pools;
  }

  /** Adds {@code delta} to the shard count of a pool for each of its shards in {@code stream}. */
  private void countShards(Map<Set<Integer>, Pool> pools, @Nullable StreamInfo stream, int delta) {
    if (stream != null && streamFilter.test(stream)) {
      for (ShardInfo shard : stream.shards()) {
        Pool pool =
            poolsByReplicaList.computeIfAbsent(
                shard.getTargetReplicas(),
                nodeIds ->
                    pools.computeIfAbsent(
                        Set.copyOf(nodeIds), key -> nodeUsage.createPool(share, key)));
        pool.shardCount += delta;
      }
    }
  }

  private void updateLimits(Map<Set<Integer>, Pool> pools, ClusterMetadata image) {
    Int2IntCounterMap shardCountsByNode = new Int2IntCounterMap(0);
    pools.forEach(
        (nodeIds, pool) ->
            nodeIds.forEach(nodeId -> shardCountsByNode.addAndGet(nodeId, pool.shardCount)));
    pools.forEach(
        (nodeIds, pool) -> {
          pool.limitBytes = HeapShare.UNLIMITED_BYTES;
          for (int nodeId : nodeIds) {
            NodeInfo node = image.getNode(nodeId);
            if (node != null) {
              long shardBytes =
                  share.computeBytes(node.descriptor()) / shardCountsByNode.get(nodeId);
              pool.limitBytes = Math.min(pool.limitBytes, shardBytes * pool.shardCount);
            }
          }
        });
  }

  private Pool findPool(ShardId shardId) {
    ShardInfo shard = pooledImage.getShard(shardId);
    return shard == null
        ? unlistedPool
        : poolsByReplicaList.getOrDefault(shard.getTargetReplicas(), unlistedPool);
  }

  /** Other threads call it, and may get a stale value. */
  private long sumUsedBytes() {
    return poolsByReplicas.values().stream().mapToLong(pool -> pool.usedBytes.get()).sum();
  }

  /** Other threads call it, and may get a stale value. */
  private double findHighestRatio() {
    return poolsByReplicas.values().stream()
        .mapToDouble(pool -> (double) pool.usedBytes.get() / Math.max(1, pool.limitBytes))
        .max()
        .orElse(0);
  }
}
