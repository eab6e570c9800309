package io.onelog.kafka.site;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.kafka.cluster.SiteView;
import io.onelog.kafka.cluster.TopicDirectory;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Demotion;
import io.onelog.metadata.FetchOffload;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.ShardInfo;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Decides which shards a node passes to its neighbors in the site, and when it takes them back. See
 * journal/3460-slow-nodes-offload-fetches.md.
 *
 * <p>A congested node first only announces that. A consumer that is far away or catching up
 * congests all nodes alike, and then none finds a target.
 */
final class OffloadPlanner {
  /** From this time per response on, the node gives shards away. */
  private static final Duration OFFLOAD_TRANSFER_TIME = Duration.ofMillis(150);

  /** From this time on it accepts none, so shards move only to a node that is twice as fast. */
  private static final Duration CONGESTED_TRANSFER_TIME = Duration.ofMillis(70);

  /** Below this time the congestion ends, and shards may return. */
  private static final Duration IDLE_TRANSFER_TIME = Duration.ofMillis(50);

  /** How long the transfer time must stay beyond a threshold. It covers two reports. */
  private static final Duration CONFIRMATION_TIME = Duration.ofMillis(1_500);

  /** The time in which the neighbors announce their congestion, and clients follow a move. */
  private static final Duration STEP_INTERVAL = Duration.ofSeconds(3);

  /** The time without congestion before shards return. It doubles if a return is undone. */
  static final Duration MIN_RETURN_DELAY = Duration.ofSeconds(30);

  private static final Duration MAX_RETURN_DELAY = Duration.ofMinutes(16);

  /** A step moves about this fraction of the sent bytes, or returns it of the offloaded shards. */
  private static final int STEP_DIVISOR = 4;

  private static final int MAX_SHARD_COUNT = 256;

  private final TopicDirectory directory;
  private final int nodeId;
  private boolean isCongested;

  /** The last time at which the transfer time agreed with {@link #isCongested}. */
  private long consistentNanos;

  /** The last time at which the transfer time was too long to take shards back. */
  private long busyNanos;

  /** The last time at which it was too short to give shards away. */
  private long belowOffloadNanos;

  private long stepNanos;
  private long returnDelayNanos = MIN_RETURN_DELAY.toNanos();
  private boolean wasLastStepReturn;

  OffloadPlanner(TopicDirectory directory, int nodeId, long nowNanos) {
    this.directory = directory;
    this.nodeId = nodeId;
    this.consistentNanos = nowNanos;
    this.busyNanos = nowNanos;
    this.belowOffloadNanos = nowNanos;
    this.stepNanos = nowNanos;
  }

  /**
   * Returns the offload that should replace the one in the metadata, which must have this node.
   *
   * @param transferNanos the typical time to send a response
   * @param bytesByShard the bytes that were sent lately
   */
  FetchOffload planOffload(long nowNanos, long transferNanos, Map<ShardId, Long> bytesByShard) {
    updateCongestion(nowNanos, transferNanos);
    NodeInfo node = requireNonNull(directory.getMetadata().getNode(nodeId));
    SiteView site = directory.getSiteView(node.descriptor().rack());
    Map<ShardId, Integer> targetIds = new TreeMap<>(node.getFetchOffload().targetIds());
    Demotion demotion = directory.getMetadata().getMembership().demotions().get(nodeId);
    if (demotion != null && !site.isServing(nodeId)) {
      // A saturated link delays the probes too, so the demotion can precede the first step.
      if (demotion.cause() == Demotion.Cause.ROUND_TRIP
          && transferNanos >= CONGESTED_TRANSFER_TIME.toNanos()) {
        assignStandIns(site, bytesByShard.keySet(), targetIds);
        recordOffloadStep(nowNanos);
      }
      assignStandIns(site, targetIds.keySet(), targetIds);
      // The idle time of a demoted node says nothing about its capacity.
      busyNanos = nowNanos;
      return new FetchOffload(isCongested, targetIds);
    }
    targetIds.keySet().removeIf(shardId -> !isMovable(site, shardId));
    replaceLostTargets(site, targetIds);
    if (!isCongested) {
      returnShards(nowNanos, targetIds);
    } else if (!node.getFetchOffload().isCongested()) {
      stepNanos = nowNanos - STEP_INTERVAL.minus(CONFIRMATION_TIME).toNanos();
    } else if (nowNanos - stepNanos >= STEP_INTERVAL.toNanos()
        && nowNanos - belowOffloadNanos >= CONFIRMATION_TIME.toNanos()
        && offloadShards(site, bytesByShard, targetIds)) {
      recordOffloadStep(nowNanos);
    }
    return new FetchOffload(isCongested, targetIds);
  }

  private void recordOffloadStep(long nowNanos) {
    if (wasLastStepReturn) {
      returnDelayNanos = Math.min(2 * returnDelayNanos, MAX_RETURN_DELAY.toNanos());
    }
    wasLastStepReturn = false;
    stepNanos = nowNanos;
  }

  /**
   * Offloads {@code shardIds} to the nodes that serve them during this node's demotion, so that
   * their consumers stay there when it ends.
   */
  private void assignStandIns(
      SiteView site, Set<ShardId> shardIds, Map<ShardId, Integer> targetIds) {
    for (ShardId shardId : new TreeSet<>(shardIds)) {
      ShardInfo shard = directory.getMetadata().getShard(shardId);
      if (shard != null && (targetIds.size() < MAX_SHARD_COUNT || targetIds.containsKey(shardId))) {
        int targetId =
            site.selectDefaultLeaderId(shardId, shard, directory.findLiveLeaderId(shard));
        if (targetId != ShardInfo.NO_NODE) {
          targetIds.put(shardId, targetId);
        }
      }
    }
  }

  private void updateCongestion(long nowNanos, long transferNanos) {
    boolean isBusy = transferNanos >= IDLE_TRANSFER_TIME.toNanos();
    if (transferNanos < OFFLOAD_TRANSFER_TIME.toNanos()) {
      belowOffloadNanos = nowNanos;
    }
    if (isBusy) {
      busyNanos = nowNanos;
    }
    boolean isSlow = isCongested ? isBusy : transferNanos >= CONGESTED_TRANSFER_TIME.toNanos();
    if (isSlow == isCongested || nowNanos - consistentNanos >= CONFIRMATION_TIME.toNanos()) {
      isCongested = isSlow;
      consistentNanos = nowNanos;
    }
  }

  private void returnShards(long nowNanos, Map<ShardId, Integer> targetIds) {
    long quietNanos = nowNanos - Math.max(busyNanos, stepNanos);
    // The node has coped with the previous return, so the next one needs no longer delay.
    long delayNanos = wasLastStepReturn ? MIN_RETURN_DELAY.toNanos() : returnDelayNanos;
    if (targetIds.isEmpty() && quietNanos >= MAX_RETURN_DELAY.toNanos()) {
      returnDelayNanos = MIN_RETURN_DELAY.toNanos();
      wasLastStepReturn = false;
    } else if (!targetIds.isEmpty() && quietNanos >= delayNanos) {
      // A shard without a local replica is forwarded by either node, so it returns last.
      targetIds.keySet().stream()
          .sorted(Comparator.comparing(shardId -> !hasLocalReplica(shardId)))
          .limit(Math.ceilDiv(targetIds.size(), STEP_DIVISOR))
          .toList()
          .forEach(targetIds::remove);
      wasLastStepReturn = true;
      stepNanos = nowNanos;
    }
  }

  /** Adds one step's shards to {@code targetIds}, and returns whether there were any. */
  private boolean offloadShards(
      SiteView site, Map<ShardId, Long> bytesByShard, Map<ShardId, Integer> targetIds) {
    List<Integer> neighborIds = listNeighborsWithCapacity(site);
    long totalBytes = bytesByShard.values().stream().mapToLong(Long::longValue).sum();
    // A shard with most of the bytes would only move the congestion.
    List<ShardId> candidates =
        bytesByShard.keySet().stream()
            .filter(shardId -> !targetIds.containsKey(shardId) && isMovable(site, shardId))
            .filter(shardId -> 3 * bytesByShard.getOrDefault(shardId, 0L) <= 2 * totalBytes)
            .sorted(
                Comparator.comparing(this::hasLocalReplica)
                    .thenComparing(bytesByShard::get, Comparator.reverseOrder())
                    .thenComparing(Comparator.naturalOrder()))
            .limit(neighborIds.isEmpty() ? 0 : Math.max(0, MAX_SHARD_COUNT - targetIds.size()))
            .toList();
    long movedBytes = 0;
    for (ShardId shardId : candidates) {
      if (movedBytes * STEP_DIVISOR >= totalBytes) {
        break;
      }
      assignTarget(shardId, neighborIds, targetIds);
      movedBytes += requireNonNull(bytesByShard.get(shardId));
    }
    return movedBytes > 0;
  }

  /** The shards of a target that no longer serves return only if no other neighbor takes them. */
  private void replaceLostTargets(SiteView site, Map<ShardId, Integer> targetIds) {
    List<ShardId> orphanIds =
        targetIds.entrySet().stream()
            .filter(entry -> !site.isServing(entry.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    for (ShardId shardId : orphanIds) {
      targetIds.remove(shardId);
      List<Integer> neighborIds = listNeighborsWithCapacity(site);
      if (site.isServing(nodeId) && !neighborIds.isEmpty()) {
        assignTarget(shardId, neighborIds, targetIds);
      }
    }
  }

  private static void assignTarget(
      ShardId shardId, List<Integer> neighborIds, Map<ShardId, Integer> targetIds) {
    targetIds.put(
        shardId,
        Collections.min(
            neighborIds,
            Comparator.comparingInt(id -> Collections.frequency(targetIds.values(), id))));
  }

  private List<Integer> listNeighborsWithCapacity(SiteView site) {
    return site.getServingIds().stream()
        .filter(id -> id != nodeId && getOffload(id).equals(FetchOffload.NONE))
        .toList();
  }

  private FetchOffload getOffload(int id) {
    return requireNonNull(directory.getMetadata().getNode(id)).getFetchOffload();
  }

  /** Returns whether this node stands in for another one that leads the shard, or will lead it. */
  private boolean isMovable(SiteView site, ShardId shardId) {
    ShardInfo shard = directory.getMetadata().getShard(shardId);
    if (shard == null) {
      return false;
    }
    int leaderId = directory.findLiveLeaderId(shard);
    return leaderId == ShardInfo.NO_NODE
        || (leaderId != nodeId && site.selectDefaultLeaderId(shardId, shard, leaderId) == nodeId);
  }

  private boolean hasLocalReplica(ShardId shardId) {
    ClusterMetadata metadata = directory.getMetadata();
    return requireNonNull(metadata.getShard(shardId)).isIntactIsrMember(nodeId);
  }
}
