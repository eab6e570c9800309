package io.onelog.simulation;

import io.onelog.metadata.Command;
import io.onelog.simulation.client.kafka.KeyOrderConsumer;
import io.onelog.simulation.client.mqtt.SensorClients;
import io.onelog.simulation.cluster.Draws;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.utils.Utils;

/**
 * Splits a stream under the load of {@link SensorClients} and a {@link KeyOrderConsumer}, with and
 * without faults. Before that, an increase that is no multiple races the stream's first publish.
 */
final class GrowthScenario extends SensorScenario {
  GrowthScenario(Simulation simulation) {
    super("growth", simulation);
  }

  @Override
  void runSteps() {
    int initialCount = random.nextInt(1, 3);
    executeCommand(createStreamCommand(initialCount));
    KeyOrderConsumer consumer = clients.addConsumer(STREAM_NAME, initialCount, true);
    boolean racesFirstPublish = initialCount > 1 && random.nextBoolean();
    clients.addPublishers(random.nextInt(2, 5), !racesFirstPublish);
    if (!racesFirstPublish) {
      for (int count = random.nextInt(4); count > 0; count--) {
        clients.addSubscriber(Draws.drawChance(random, 75) ? "+" : "once0");
      }
    }
    simulation.recover();
    generateLoad();
    if (racesFirstPublish) {
      raceFirstPublish(consumer);
    }
    clients.setPublishing(true);
    clients.addViewer("+");
    clients.addViewer("retaining" + random.nextInt(2));
    simulation.recover();
    for (int count = random.nextInt(1, 3); count > 0; count--) {
      if (Draws.drawChance(random, 25)) {
        splitWithoutFaults();
      } else {
        splitDuringFaults();
      }
    }
    finishLoad();
  }

  /** Either the request is refused, or every record is in the shard of the new count. */
  private void raceFirstPublish(KeyOrderConsumer consumer) {
    loadInterval = BURST_INTERVAL;
    simulator.schedule(drawDelay(Duration.ofMillis(30)), () -> clients.setPublishing(true));
    simulator.runFor(drawDelay(Duration.ofMillis(20)));
    requestShards(getStream().getShardCount() + 1);
    simulator.runFor(Duration.ofMillis(100));
    loadInterval = BACKGROUND_INTERVAL;
    waitUntil(() -> getStream().findOpenGrowthRequest() == null, () -> "the request is undecided");
    simulator.runFor(Duration.ofSeconds(1));
    clients.setPublishing(false);
    simulation.waitWhileProgressing("growth", clients::findObligation);
    int shardCount = getStream().getShardCount();
    simulation.getCoverage().increment("growth.race_ends_with_" + shardCount + "_shards");
    consumer
        .getPartitionsByKey()
        .forEach(
            (key, indexes) ->
                require(
                    indexes.equals(
                        Set.of(Utils.toPositive(Utils.murmur2(Utils.utf8(key))) % shardCount)),
                    "key=%s is in the shards %s of %d".formatted(key, indexes, shardCount)));
  }

  private void splitWithoutFaults() {
    int shardCount = drawShardCount();
    changeWithoutFaults(() -> requestShards(shardCount), () -> hasSettled(shardCount));
    simulation.getCoverage().increment("growth.splits_without_faults");
  }

  private void splitDuringFaults() {
    int shardCount = drawShardCount();
    changeDuringFaults(() -> requestShards(shardCount));
    if (getStream().getShardCount() < shardCount) {
      requestShards(shardCount);
    }
    waitForShards(shardCount);
    simulation.getCoverage().increment("growth.splits_during_faults");
  }

  private int drawShardCount() {
    return getStream().getShardCount()
        * (getStream().getShardCount() > 3 ? 2 : random.nextInt(2, 4));
  }

  private void requestShards(int shardCount) {
    submitCommand(new Command.AddShards(STREAM_NAME, shardCount, false, List.of()));
  }

  private boolean hasSettled(int shardCount) {
    return getStream().getRouting().getSettledShardCount() == shardCount;
  }

  private void waitForShards(int shardCount) {
    waitUntil(
        () -> hasSettled(shardCount),
        () -> getStream().growthRequest() + " has led to " + getStream().getRouting());
  }
}
