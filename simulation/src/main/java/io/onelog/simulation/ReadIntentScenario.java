package io.onelog.simulation;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.metadata.Command;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.StreamConfig;
import io.onelog.replication.Replica;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.TopicPartition;

/**
 * While a session shard is down, retention stops in exactly the streams that it reads, also after a
 * restart of every voter.
 */
final class ReadIntentScenario extends FocusedScenario {
  private static final List<Integer> SESSION_NODE_IDS = List.of(0, 1, 2);
  private static final List<Integer> STREAM_NODE_IDS = List.of(3, 4, 5);
  private static final String CLIENT_ID = "reader";

  ReadIntentScenario(Simulation simulation) {
    super("read-intents", simulation);
  }

  @Override
  void runSteps() {
    executeCommand(new Command.SetBalancing(false));
    int sessionStreamId = requireNonNull(cluster.getMetadata().getSessionStream()).id();
    executeCommand(new Command.MoveShard(new ShardId(sessionStreamId, 0), SESSION_NODE_IDS));
    UnaryOperator<StreamConfig> keepsNothing = config -> config.withRetentionBytes(1);
    TopicPartition read = createStream("read", keepsNothing, STREAM_NODE_IDS);
    TopicPartition unread = createStream("unread", keepsNothing, STREAM_NODE_IDS);
    simulator.runFor(SETTLE_DURATION.multipliedBy(3));

    ScriptedDevice device = connectDevice();
    require(device.subscribe("$streams/read/#") == 2, "the subscription is refused");
    device.abort();
    simulator.runFor(Draws.drawDuration(random, Duration.ofNanos(1_000), SETTLE_DURATION));
    stopNodes(SESSION_NODE_IDS.stream().map(cluster.getNodes()::get).toList());
    List<SimulatedNode> voters = cluster.getNodes(NodeRole.CONTROLLER);
    stopNodes(voters);
    voters.forEach(faults::runNode);
    simulator.runFor(SETTLE_DURATION);

    waitForWritableLeader(cluster.getShardId(read));
    List<String> values = List.copyOf(appendValues(read, 100).values());
    Replica unreadLeader = waitForWritableLeader(cluster.getShardId(unread));
    appendValues(unread, 100);
    waitUntil(
        () -> unreadLeader.getLogStartOffset() > 0, () -> "retention has stopped in " + unread);
    simulator.runFor(SETTLE_DURATION);
    long startOffset = kafka.readStartOffset(read.topic());
    require(startOffset == 0, "retention has deleted " + read + " up to offset=" + startOffset);

    simulation.recover();
    ScriptedDevice resumed = connectDevice();
    waitUntil(
        () -> resumed.getPayloads().equals(values),
        () ->
            "the subscriber got "
                + resumed.getPayloads().size()
                + " of "
                + values.size()
                + " messages");
  }

  private ScriptedDevice connectDevice() {
    ScriptedDevice device = openDevice();
    require(device.connect(CLIENT_ID, false, null) == 0, "the CONNECT is refused");
    return device;
  }
}
