package io.onelog.simulation;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.metadata.StreamInfo;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.ClusterShape;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Commands that wait for bulk flushes arrive once and in order, through the crash of their session
 * leader.
 */
final class BusyCommandScenario extends OutcomeScenario {
  private static final int DEVICE_COUNT = 60;
  private static final int ROUND_COUNT = 12;
  private static final Duration COMMAND_INTERVAL = Duration.ofMillis(2);

  BusyCommandScenario(Simulation simulation) {
    super("busy-commands", simulation);
  }

  /** Returns a cluster whose nodes are paced at a low load. */
  static ClusterShape createShape() {
    ClusterShape shape = ClusterShape.createFixedShape();
    shape.tuning().put("replication.round_token_interval", "100ms");
    shape.tuning().put("replication.max_flush_deferral", "10ms");
    return shape;
  }

  @Override
  void runSteps() {
    createCommandStream();
    List<ScriptedDevice> devices =
        IntStream.range(0, DEVICE_COUNT).mapToObj(index -> subscribeDevice("d" + index)).toList();
    ScriptedDevice publisher = connectDevice("dispatch");
    int commandCount = DEVICE_COUNT * ROUND_COUNT;
    int faultNumber = random.nextInt(commandCount / 2, commandCount);
    for (int number = 0; number < commandCount; number++) {
      publisher.publishWithoutWaiting(
          "tariffs/d" + number % DEVICE_COUNT, Integer.toString(number / DEVICE_COUNT));
      simulator.runFor(COMMAND_INTERVAL);
      if (number == faultNumber) {
        int leaderId =
            cluster.getMetadata().getLeaderId(new ShardId(StreamInfo.SESSION_STREAM_ID, 0));
        stopNodes(List.of(requireNonNull(cluster.findNode(leaderId))));
      }
    }
    simulation.recover();
    waitForOutcomes(commandCount);
    List<String> expected = IntStream.range(0, ROUND_COUNT).mapToObj(Integer::toString).toList();
    devices.forEach(
        device ->
            require(device.getPayloads().equals(expected), "a device got " + device.getPayloads()));
  }
}
