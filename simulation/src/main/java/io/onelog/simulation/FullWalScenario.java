package io.onelog.simulation;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.Replica;
import io.onelog.session.server.shard.leader.SessionAdministration;
import io.onelog.session.server.shard.leader.SessionShard;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.TopicPartition;

/**
 * A session can be deleted although no disk and no write-ahead log has room. Its records are then
 * deleted, and it stays deleted through a restart.
 */
final class FullWalScenario extends FocusedScenario {
  private static final String CLIENT_ID = "reader";
  private static final int MAX_FILLER_ENTRY_COUNT = 2_000;

  FullWalScenario(Simulation simulation) {
    super("full-wal", simulation);
  }

  @Override
  void runSteps() {
    TopicPartition partition =
        createStream("held", config -> config.withRetentionBytes(1), List.of());
    ScriptedDevice device = connectDevice();
    require(device.subscribe("$streams/held/#") == 2, "the subscription is refused");
    device.abort();
    simulator.runFor(SETTLE_DURATION);
    appendValues(partition, 300);
    simulator.runFor(SETTLE_DURATION);
    List<SimulatedNode> storageNodes = cluster.getNodes(NodeRole.STORAGE);
    for (SimulatedNode node : storageNodes) {
      node.getHost().getDisk().setCapacityBytes(node.getHost().getDisk().getUsedBytes());
    }
    simulator.runFor(SETTLE_DURATION);
    Replica sessionLeader =
        requireNonNull(findLeader(new ShardId(StreamInfo.SESSION_STREAM_ID, 0)));
    for (int count = 0; sessionLeader.isAvailableForRemovals(); count++) {
      require(count < MAX_FILLER_ENTRY_COUNT, "the write-ahead logs do not fill up");
      // An entry that deletes nothing stands for the removal of another session.
      sessionLeader.advanceLogStart(0, _ -> {});
      simulator.runFor(Duration.ofMillis(300));
    }
    require(kafka.readStartOffset(partition.topic()) == 0, "the session holds nothing");

    List<SessionAdministration.Report> reports = new ArrayList<>();
    requireNonNull(((SessionShard) sessionLeader.getStateMachine()).getAdministration())
        .applyAction(
            CLIENT_ID,
            SessionAdministration.Action.DELETE,
            0,
            reports::add,
            () -> require(false, "the deletion is refused"));
    waitUntil(() -> !reports.isEmpty(), () -> "the deletion has no answer");
    if (random.nextBoolean()) {
      waitForWritableLeader(cluster.getShardId(partition));
      require(kafka.readStartOffset(partition.topic()) > 0, "the deleted session holds records");
    }
    stopNodes(storageNodes);
    storageNodes.forEach(node -> node.getHost().getDisk().setCapacityBytes(Long.MAX_VALUE));
    simulation.recover();

    require(!connectDevice().isSessionPresent(), "the deleted session is resumed");
    waitUntil(
        () -> cluster.getMetadata().getReaders().deletedSessionIds().isEmpty(),
        () -> "the controller keeps the deletion");
  }

  private ScriptedDevice connectDevice() {
    ScriptedDevice device = openDevice();
    require(device.connect(CLIENT_ID, false, null) == 0, "the CONNECT is refused");
    return device;
  }
}
