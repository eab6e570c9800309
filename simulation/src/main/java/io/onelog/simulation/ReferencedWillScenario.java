package io.onelog.simulation;

import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.NodeRole;
import io.onelog.replication.Replica;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.Draws;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.server.retained.RetainedChange;
import io.onelog.stream.server.retained.RetainedMessage;
import io.onelog.stream.server.retained.RetainedPart;
import io.onelog.stream.server.retained.RetainedSource;
import io.onelog.stream.server.retained.RetainedTable;
import io.onelog.stream.server.retained.StoredMessageCodec;
import io.onelog.stream.server.state.StateChanges;
import java.time.Duration;
import java.util.List;

/** A retained will that a version before 0.2.0 has left in the log follows its key in a split. */
final class ReferencedWillScenario extends SplitScenario {
  /** See {@link RetainedPart}. */
  private static final byte RETAINED_CHANGE_TYPE = 75;

  ReferencedWillScenario(Simulation simulation) {
    super("referenced-will", simulation);
  }

  @Override
  void runSteps() {
    createParent();
    replaceMessageByReference();
    if (random.nextBoolean()) {
      forceCheckpoint("filler");
    }
    requireRetainedMessage("before");

    startSplit();
    if (random.nextBoolean()) {
      simulator.runFor(Duration.ofMillis(random.nextInt(100)));
      stopNodes(List.of(Draws.drawElement(random, cluster.getNodes(NodeRole.STORAGE))));
      simulation.recover();
    }
    waitForHandoff();
    requireRetainedMessage("after");
  }

  /** Logs what the migration of such a will leaves in the table. The restart applies it. */
  private void replaceMessageByReference() {
    MqttMessage empty = new MqttMessage(MOVED_TOPIC, 1, true, new byte[0], MessageProperties.NONE);
    RetainedTable.Stored reference =
        new RetainedTable.Stored(
            MOVED_TOPIC,
            0,
            Long.MAX_VALUE,
            StoredMessageCodec.measureTopic(MOVED_TOPIC),
            StoredMessageCodec.MESSAGE_CODEC.encode(new RetainedMessage(0, 0, empty)));
    simulator.runFor(SETTLE_DURATION);
    Replica leader = waitForWritableLeader(cluster.getShardId(PARENT));
    leader.appendState(
        StateChanges.writeRecord(
                RETAINED_CHANGE_TYPE,
                0,
                RetainedChange.CODEC,
                new RetainedChange.Update(
                    reference, RetainedTable.Policy.UNLIMITED, Publication.NO_CLIENT),
                new WireWriter().writeByte(StateChanges.FORMAT_VERSION))
            .getView());
    simulator.runUntil(() -> leader.getCommitIndex() == leader.getLastIndex(), SETTLE_DURATION);
    stopNodes(cluster.getNodes(NodeRole.STORAGE));
    simulation.recover();
    RetainedSource shard =
        (RetainedSource) waitForWritableLeader(cluster.getShardId(PARENT)).getStateMachine();
    require(shard.getRetainedTable().findMessage(0) == null, "the table still has the content");
  }

  private void requireRetainedMessage(String clientId) {
    ScriptedDevice viewer = connectDevice(clientId);
    viewer.subscribe(random.nextBoolean() ? MOVED_TOPIC : "$streams/" + STREAM_NAME + "/+");
    simulator.runFor(SETTLE_DURATION);
    require(
        viewer.getPayloads().equals(List.of("initial")),
        "a subscription " + clientId + " the split got " + viewer.getPayloads());
    viewer.disconnect(true);
  }
}
