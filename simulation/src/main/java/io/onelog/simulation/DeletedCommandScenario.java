package io.onelog.simulation;

import io.onelog.metadata.NodeRole;
import io.onelog.session.SessionConfig;
import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.fault.Fault;
import org.apache.kafka.common.TopicPartition;

/** Each command that retention or compaction removes from a backlog has exactly one outcome. */
final class DeletedCommandScenario extends OutcomeScenario {
  private static final String CLIENT_ID = "charger";

  DeletedCommandScenario(Simulation simulation) {
    super("deleted-commands", simulation);
  }

  @Override
  void runSteps() {
    TopicPartition partition = createCommandStream();
    subscribeDevice(CLIENT_ID).disconnect(false);

    int inboxCapacity = SessionConfig.Limits.DEFAULT.inboxCapacity();
    int commandCount = inboxCapacity + random.nextInt(300, 400);
    ScriptedDevice publisher = connectDevice("dispatch");
    for (int index = 0; index < commandCount; index++) {
      require(publisher.publish("tariffs/" + CLIENT_ID, "command", false) == 0, "a publish failed");
    }
    simulator.runFor(SETTLE_DURATION);
    if (random.nextBoolean()) {
      kafka.deleteRecords(partition.topic(), random.nextInt(inboxCapacity + 1, commandCount));
    } else {
      kafka.changeSetting(partition.topic(), "cleanup.policy", "compact");
      kafka.changeSetting(partition.topic(), "max.compaction.lag.ms", "1000");
      waitUntil(
          () ->
              kafka.readValues(partition, kafka.readStartOffset(partition.topic())).size()
                  < commandCount - inboxCapacity,
          () -> "no pass has completed");
    }
    simulator.runFor(
        Draws.drawDuration(random, SETTLE_DURATION.dividedBy(10), SETTLE_DURATION.multipliedBy(2)));
    faults.injectFault(Fault.CRASH, Draws.drawElement(random, cluster.getNodes(NodeRole.STORAGE)));
    simulator.runFor(SETTLE_DURATION);
    simulation.recover();
    connectDevice(CLIENT_ID);
    waitForOutcomes(commandCount);
  }
}
