package io.onelog.simulation.check;

import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.History;
import io.onelog.simulation.history.SimulatedMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/** P1: an acknowledged message is synced on two disks, and stays in the log. */
final class DurabilityChecker extends Checker {
  /** Searching the disks is slow, so it is done for one message in this many. */
  private static final int SAMPLE_INTERVAL = 16;

  private final History history;
  private final SimulatedCluster cluster;
  private final Coverage coverage;

  /** The offsets below which a group has read, so that retention may have deleted the records. */
  private final Map<TopicPartition, Long> deletableOffsets = new HashMap<>();

  DurabilityChecker(History history, SimulatedCluster cluster, Coverage coverage) {
    super("P1");
    this.history = history;
    this.cluster = cluster;
    this.coverage = coverage;
  }

  @Override
  public void onEvent(Event event) {
    if (event instanceof Event.CommitSent commit && cluster.getShape().hasRetention()) {
      commit
          .offsets()
          .forEach((partition, offset) -> deletableOffsets.merge(partition, offset, Math::max));
    } else if (event instanceof Event.Acknowledged(SimulatedMessage message)
        && message.getId() % SAMPLE_INTERVAL == 0) {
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
    long deletableOffset = deletableOffsets.getOrDefault(message.getOrigin().partition(), 0L);
    if (deletableOffset > 0
        && (message.getOffsets().isEmpty() || message.getOffsets().getFirst() < deletableOffset)) {
      return;
    }
    byte[] marker = message.createMarker();
    List<Integer> holderIds =
        cluster.getNodes(NodeRole.STORAGE).stream()
            .filter(
                node ->
                    node.getLastDataLossNanos() >= message.getSentNanos()
                        || node.getHost().getDisk().containsSyncedBytes(marker))
            .limit(ShardInfo.MIN_ISR_SIZE)
            .map(SimulatedNode::getId)
            .toList();
    coverage.increment("check.synced_copies");
    require(
        holderIds.size() == ShardInfo.MIN_ISR_SIZE,
        "acknowledged ",
        message,
        " is synced only on nodes ",
        holderIds);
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
