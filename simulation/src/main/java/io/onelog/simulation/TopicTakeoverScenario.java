package io.onelog.simulation;

import io.onelog.metadata.Command;
import io.onelog.simulation.cluster.Draws;
import java.util.function.BooleanSupplier;

/** Creates a stream for topics on which devices are publishing to the catch-all stream. */
final class TopicTakeoverScenario extends SensorScenario {
  TopicTakeoverScenario(Simulation simulation) {
    super("topic-takeover", simulation);
  }

  @Override
  void runSteps() {
    clients.addPublishers(random.nextInt(2, 5), false);
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      clients.addSubscriber(Draws.drawChance(random, 75) ? "+" : "once0");
    }
    simulation.recover();
    generateLoad();
    clients.setPublishing(true);
    clients.addViewer("+");
    simulation.recover();
    Command creation = createStreamCommand(random.nextInt(1, 4));
    BooleanSupplier isCreated = () -> cluster.getMetadata().getStreamByName(STREAM_NAME) != null;
    if (random.nextBoolean()) {
      changeDuringFaults(() -> submitCommand(creation));
    }
    if (!isCreated.getAsBoolean()) {
      changeWithoutFaults(() -> submitCommand(creation), isCreated);
    }
    finishLoad();
  }
}
