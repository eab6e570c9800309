package io.onelog.simulation;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.StreamInfo;
import io.onelog.session.protocol.ClientIdPartitioner;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;

/** A session's expiry interval starts at the commit of its disconnect, however slow that is. */
final class StalledDisconnectScenario extends FocusedScenario {
  private static final String CLIENT_ID = "stalled";
  private static final int EXPIRY_SECONDS = 2;

  StalledDisconnectScenario(Simulation simulation) {
    super("stalled-disconnect", simulation);
  }

  @Override
  void runSteps() {
    ScriptedDevice device = connectDevice();
    simulator.runFor(SETTLE_DURATION);
    StreamInfo sessions = requireNonNull(cluster.getMetadata().getSessionStream());
    ShardId shardId =
        new ShardId(
            sessions.id(), ClientIdPartitioner.getShardIndex(CLIENT_ID, sessions.getShardCount()));
    long lastIndex = waitForWritableLeader(shardId).getLastIndex();

    List<SimulatedNode> nodes = cluster.getNodes(NodeRole.STORAGE);
    Duration latency = Duration.ofMillis(random.nextInt(500, 2_500));
    nodes.forEach(node -> node.getHost().getDisk().setLatency(latency, latency));
    device.abort();
    simulator.tryRunUntil(
        () ->
            nodes.stream()
                .map(node -> node.getReplica(shardId))
                .anyMatch(replica -> replica != null && replica.getCommitIndex() > lastIndex),
        SETTLE_DURATION.multipliedBy(2));
    nodes.forEach(node -> node.getHost().getDisk().setLatency(Duration.ZERO, Duration.ofMillis(1)));
    simulator.runFor(Duration.ofMillis(random.nextInt(EXPIRY_SECONDS * 1000 - 200)));

    require(
        connectDevice().isSessionPresent(),
        "the session has ended within its interval after the commit, with latency=" + latency);
  }

  private ScriptedDevice connectDevice() {
    ScriptedDevice device = openDevice();
    device.setExpirySeconds(EXPIRY_SECONDS);
    int reasonCode = device.connect(CLIENT_ID, false, null);
    require(reasonCode == 0, "the CONNECT got reasonCode=" + reasonCode);
    return device;
  }
}
