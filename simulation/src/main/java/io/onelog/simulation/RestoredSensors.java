package io.onelog.simulation;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.StreamInfo;
import io.onelog.server.Node;
import io.onelog.simulation.client.Workload;
import io.onelog.simulation.client.mqtt.SensorClients;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.SensorHistory;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SensorClients} of a lost cluster return to the restored one with their sessions and
 * their group, and may see their stream split. Every new sequence must reach every reader.
 */
final class RestoredSensors {
  private static final Duration MAX_BURST_INTERVAL = Duration.ofMillis(100);

  /** Longer than a deletion that retention has decided takes in a healthy cluster. */
  private static final Duration DELETION_DELAY = Duration.ofSeconds(1);

  private final RestoredCluster restored;
  private final SensorClients original;
  private final SensorHistory history;
  private final RandomGenerator random;

  RestoredSensors(RestoredCluster restored, SensorClients original, RandomGenerator random) {
    this.restored = restored;
    this.original = original;
    this.history = original.getHistory().createSuccessor();
    this.random = random;
  }

  void requireRetained(Map<String, Integer> sequences) {
    sequences.forEach(history::requireRetained);
  }

  /** {@code heldPacketIds} are those of the subscribers when the cluster was lost. */
  void run(Map<String, Set<Integer>> heldPacketIds) {
    Workload workload = restored.createWorkload();
    SensorOperator operator =
        new SensorOperator(
            restored.cluster, new Coverage(), random, 1, SensorOperator.Outcomes.NEVER, false);
    waitWhileProgressing(operator::findPendingWork);
    StreamInfo stream = requireNonNull(operator.findStream());
    SensorClients clients = original.createSuccessor(workload, history, heldPacketIds);
    clients.addViewer("+");
    if (hasGroupOffsets(stream)) {
      // Without a cut, a child may have deleted records that the group has read since its backup.
      clients.addConsumer(
          stream.name(),
          0,
          !original.hasHadUnorderedReplay() && (restored.isCut() || operator.isReplayOrdered()));
    } else {
      waitWhileProgressing(operator::disableRetention);
      restored.simulator.runFor(DELETION_DELAY);
      clients.addConsumer(stream.name(), stream.getShardCount(), operator.isReplayOrdered());
    }
    waitWhileProgressing(() -> workload.findPendingWork(Long.MAX_VALUE));
    waitWhileProgressing(clients::findObligation);

    clients.setPublishing(true);
    int splitIndex = random.nextInt(12);
    for (int index = 0; index < 6; index++) {
      clients.startBurst(random);
      restored.simulator.runFor(
          Draws.drawDuration(random, Duration.ofMillis(1), MAX_BURST_INTERVAL));
      if (index == splitIndex && clients.hasAcknowledgment()) {
        operator.splitStream(requireNonNull(operator.findStream()));
      }
    }
    clients.setPublishing(false);
    waitWhileProgressing(clients::findObligation);
    waitWhileProgressing(operator::findPendingWork);
  }

  private boolean hasGroupOffsets(StreamInfo stream) {
    Node node = requireNonNull(restored.cluster.getNodes(NodeRole.STORAGE).getFirst().getNode());
    GroupInfo group =
        node.getMetadataService().getClient().getGroups().getGroup(SensorClients.GROUP_ID);
    return group != null && group.offsets().containsKey(new ShardId(stream.id(), 0));
  }

  private void waitWhileProgressing(Supplier<@Nullable String> problem) {
    Simulation.waitWhileProgressing(restored.simulator, "restore", problem);
  }
}
