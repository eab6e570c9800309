package io.onelog.simulation.check;

import io.onelog.core.ShardId;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.Replica;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.History;
import io.onelog.simulation.history.SimulatedMessage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * P1: an acknowledged message is synced on two disks, in two sites if its shard has three, and
 * stays in the log.
 */
final class DurabilityChecker extends Checker {
  private static final int SITE_COUNT = 3;

  private final Map<TopicPartition, Long> twoSiteNanos = new HashMap<>();
  private final Map<TopicPartition, Boolean> threeSiteStates = new HashMap<>();
  private final History history;
  private final SimulatedCluster cluster;
  private final Coverage coverage;

  /**
   * The offsets below which records are read by a group or uploaded, and may have left the disks.
   */
  private final Map<TopicPartition, Long> deletableOffsets = new HashMap<>();

  /** The end of each message's log when it was first sent. */
  private final Map<SimulatedMessage, Long> minOffsets = new HashMap<>();

  /**
   * When the disks were unmounted, or -1 while they are mounted. The acknowledgment of an earlier
   * message may still be in transit.
   */
  private long unmountNanos = -1;

  DurabilityChecker(History history, SimulatedCluster cluster, Coverage coverage) {
    super("P1");
    this.history = history;
    this.cluster = cluster;
    this.coverage = coverage;
    cluster.addCommitObserver(this::recordUpload);
  }

  /** An acknowledgment may arrive after its record has moved to the store. */
  private void recordUpload(SimulatedNode node, Replica replica) {
    StreamInfo stream = node.getMetadata().getStream(replica.getShardId().streamId());
    if (stream != null) {
      deletableOffsets.merge(
          new TopicPartition(stream.name(), replica.getShardId().index()),
          replica.getRemoteIndex().getEndOffset(),
          Math::max);
    }
  }

  @Override
  public void onEvent(Event event) {
    if (event instanceof Event.VolumesMissing) {
      unmountNanos = history.getNowNanos();
    } else if (event instanceof Event.FaultsRepaired) {
      unmountNanos = -1;
    } else if (event instanceof Event.CommitSent commit && cluster.getShape().hasRetention()) {
      commit
          .offsets()
          .forEach((partition, offset) -> deletableOffsets.merge(partition, offset, Math::max));
    } else if (event instanceof Event.Sent(SimulatedMessage message)) {
      minOffsets.putIfAbsent(message, history.getEndOffset(message.getOrigin().partition()));
    } else if (event instanceof Event.Acknowledged(SimulatedMessage message)) {
      observePlacement(message.getOrigin().partition());
      checkSyncedCopies(message);
    }
  }

  @Override
  public void checkHistory() {
    checkNoGatewayWasAhead();
    for (SimulatedMessage message : history.getMessages()) {
      require(
          !message.isAcknowledged() || !message.getOffsets().isEmpty(),
          "acknowledged ",
          message,
          " is not in the log");
    }
  }

  /** Searches what would survive a power loss for the payload. A damaged disk counts as a copy. */
  private void checkSyncedCopies(SimulatedMessage message) {
    if (message.getSentNanos() <= unmountNanos || mayHaveLeftDisks(message)) {
      coverage.increment("check.synced_copies_skipped");
      return;
    }
    List<Integer> holderIds = listHolderIds(message);
    coverage.increment("check.synced_copies");
    require(
        holderIds.size() >= ShardInfo.MIN_ISR_SIZE,
        "acknowledged ",
        message,
        " is synced only on nodes ",
        holderIds);
    if (isPlacedInThreeSites(message)) {
      coverage.increment("check.synced_sites");
      require(
          countSites(holderIds) > 1,
          "acknowledged ",
          message,
          " is synced in one site, on nodes ",
          holderIds);
    }
  }

  /** If its record has not been seen, that needs a deletable offset whose record is unknown. */
  private boolean mayHaveLeftDisks(SimulatedMessage message) {
    TopicPartition partition = message.getOrigin().partition();
    long deletableOffset = deletableOffsets.getOrDefault(partition, 0L);
    if (!message.getOffsets().isEmpty()) {
      return message.getOffsets().getFirst() < deletableOffset;
    }
    long minOffset = minOffsets.getOrDefault(message, 0L);
    return minOffset < deletableOffset
        && history.getLog(partition).subMap(minOffset, deletableOffset).size()
            < deletableOffset - minOffset;
  }

  /** Searches the shard's replicas first, and stops at two sites. */
  private List<Integer> listHolderIds(SimulatedMessage message) {
    byte[] marker = message.createMarker();
    StreamInfo stream =
        cluster.getMetadata().getStreamByName(message.getOrigin().partition().topic());
    List<SimulatedNode> nodes = new ArrayList<>(cluster.getNodes(NodeRole.STORAGE));
    if (stream != null) {
      ShardId shardId = new ShardId(stream.id(), message.getOrigin().partition().partition());
      nodes.sort(Comparator.comparing(node -> node.getReplica(shardId) == null));
    }
    List<Integer> holderIds = new ArrayList<>();
    for (SimulatedNode node : nodes) {
      if (node.getLastDataLossNanos() >= message.getSentNanos()
          || node.getHost().getDisk().containsSyncedBytes(marker)) {
        holderIds.add(node.getId());
      }
      if (holderIds.size() >= ShardInfo.MIN_ISR_SIZE
          && (countSites(holderIds) > 1 || !isPlacedInThreeSites(message))) {
        break;
      }
    }
    return holderIds;
  }

  private boolean isPlacedInThreeSites(SimulatedMessage message) {
    return message.getSentNanos() > twoSiteNanos.getOrDefault(message.getOrigin().partition(), -1L);
  }

  /**
   * Records when any node last saw a shard placed in fewer than three sites. While all nodes boot
   * and none knows the shard, the previous observation holds.
   */
  private void observePlacement(TopicPartition partition) {
    cluster.getNodes(NodeRole.STORAGE).stream()
        .map(node -> node.getMetadata().getStreamByName(partition.topic()))
        .flatMap(
            stream ->
                Stream.ofNullable(stream == null ? null : stream.getShard(partition.partition())))
        .map(this::isInThreeSites)
        .reduce(Boolean::logicalAnd)
        .ifPresent(isInThreeSites -> threeSiteStates.put(partition, isInThreeSites));
    if (!threeSiteStates.getOrDefault(partition, false)) {
      twoSiteNanos.put(partition, cluster.getSimulator().getNowNanos());
    }
  }

  private boolean isInThreeSites(ShardInfo shard) {
    return countSites(shard.move() == null ? shard.replicas() : shard.move().source()) >= SITE_COUNT
        && countSites(shard.getTargetReplicas()) > 1;
  }

  private long countSites(List<Integer> nodeIds) {
    return nodeIds.stream().map(cluster.getShape()::getSite).distinct().count();
  }

  /** No simulated operator accepts a loss, so every inbox entry that was sent stays committed. */
  private void checkNoGatewayWasAhead() {
    String name = "onelog.session.connections.rolled.back";
    long count = coverage.getCounts().getOrDefault(name, 0L);
    for (SimulatedNode node : cluster.getNodes()) {
      count += (long) node.getProcess().getEnvironment().metrics().counter(name).count();
    }
    require(
        count == 0,
        count,
        " connections were sent inbox entries that their session shard has lost");
  }
}
