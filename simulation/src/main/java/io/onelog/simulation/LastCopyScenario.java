package io.onelog.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.onelog.core.ShardId;
import io.onelog.metadata.Command;
import io.onelog.metadata.NodeRole;
import io.onelog.replication.Replica;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.testkit.SimulatedDisk;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;

/** A last copy without its snapshots and its last pass's result keeps every compacted record. */
final class LastCopyScenario extends FocusedScenario {
  private static final int KEY_COUNT = 30;

  LastCopyScenario(Simulation simulation) {
    super("last-copy", simulation);
  }

  @Override
  void runSteps() {
    TopicPartition partition = createStream("table");
    ShardId shardId = cluster.getShardId(partition);
    Map<String, String> lastValues = new TreeMap<>();
    for (int remaining = random.nextInt(100, 300); remaining > 0; remaining--) {
      // Keys with high numbers are rare, so their last records are compacted.
      String key = "k" + random.nextInt(1 + random.nextInt(KEY_COUNT));
      String value = createValue();
      kafka.appendRecord(partition, kafka.createRecord(key, value));
      lastValues.put(key, value);
    }
    kafka.changeSetting(partition.topic(), "cleanup.policy", "compact");
    forceCheckpoint("first-filler");
    Replica leader = waitForWritableLeader(shardId);
    waitUntil(() -> leader.getLogStartOffset() > 0, () -> "no pass has completed");
    forceCheckpoint("second-filler");
    String passResult = readLastState(leader);

    List<SimulatedNode> lostNodes = new ArrayList<>(cluster.getNodes(NodeRole.STORAGE));
    stopNodes(lostNodes);
    SimulatedNode survivor = lostNodes.remove(random.nextInt(lostNodes.size()));
    lostNodes.forEach(node -> node.getHost().getDisk().erase());
    damageSegment(survivor, shardId, passResult);
    SimulatedDisk disk = survivor.getHost().getDisk();
    disk.listFiles().stream()
        .filter(path -> path.matches(".*/" + shardId + "-.*snapshot"))
        .forEach(path -> disk.flipBit(path, 0));
    faults.repairAllFaults();
    simulator.runFor(SETTLE_DURATION.multipliedBy(2));

    List<Integer> lostIds = lostNodes.stream().map(SimulatedNode::getId).toList();
    executeCommand(new Command.AcceptLastCopyDamage(lostIds));
    executeCommand(new Command.AcceptDataLoss(lostIds));
    simulation.recover();
    Collection<String> values =
        kafka.readValues(partition, kafka.readStartOffset(partition.topic())).values();
    lastValues.values().removeAll(values);
    require(lastValues.isEmpty(), "the last records of " + lastValues.keySet() + " are lost");
  }

  /** Returns the last state that exceeds an offset. Without producer ids, it is a pass's result. */
  private String readLastState(Replica leader) {
    List<String> states = new ArrayList<>();
    for (long index = leader.getLastIndex();
        states.isEmpty() || states.getLast().length() <= Long.BYTES;
        index--) {
      require(index > 0, "the log has no result of a pass");
      states.clear();
      leader.readState(
          index, state -> states.add(state == null ? "" : ISO_8859_1.decode(state).toString()));
      simulator.runUntil(() -> !states.isEmpty(), SETTLE_DURATION);
    }
    return states.getLast();
  }
}
