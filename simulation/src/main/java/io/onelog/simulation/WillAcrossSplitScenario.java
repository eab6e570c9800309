package io.onelog.simulation;

import static java.util.Objects.requireNonNull;

import io.onelog.replication.Replica;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * A will is stored once, although its key moves between its publication and the repetition by its
 * session shard's next leader.
 */
final class WillAcrossSplitScenario extends SplitScenario {
  private static final String WILL_PAYLOAD = "offline";

  WillAcrossSplitScenario(Simulation simulation) {
    super("will-across-split", simulation);
  }

  @Override
  void runSteps() {
    List<Integer> sessionNodeIds = listSessionNodeIds();
    List<Integer> streamNodeIds = listOtherNodeIds(sessionNodeIds);
    createParent(streamNodeIds);
    ScriptedDevice device = openDevice();
    device.connect("valve", false, new ScriptedDevice.Will(MOVED_TOPIC, 0, WILL_PAYLOAD, false));
    Replica parent = waitForWritableLeader(cluster.getShardId(PARENT));
    long endOffset = parent.getEndOffset();

    device.abort();
    simulator.runUntil(() -> parent.getEndOffset() > endOffset, SETTLE_DURATION);
    simulator.runFor(Duration.ofNanos(random.nextLong(5_000_000)));
    stopNodes(sessionNodeIds.stream().map(id -> requireNonNull(cluster.findNode(id))).toList());
    requestSplit(List.of(streamNodeIds));
    waitForChild();
    waitForHandoff();
    simulator.runFor(SETTLE_DURATION);

    long childStartOffset = getStream().getBaseOffset(CHILD.partition()).offset();
    long willCount =
        Stream.of(kafka.readAllValues(PARENT, 0), kafka.readAllValues(CHILD, childStartOffset))
            .flatMap(values -> values.values().stream())
            .filter(WILL_PAYLOAD::equals)
            .count();
    require(willCount == 1, "the will is stored " + willCount + " times");
  }
}
