package io.onelog.simulation;

import static java.util.Objects.requireNonNull;

import io.onelog.metadata.Command;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.TopicTemplate;
import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.kafka.KeyOrderConsumer;
import io.onelog.simulation.client.mqtt.SensorClients;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.fault.Fault;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.utils.Utils;

/**
 * Splits a stream under the load of {@link SensorClients} and a {@link KeyOrderConsumer}, with and
 * without faults. Before that, an increase that is no multiple races the stream's first publish.
 */
final class GrowthScenario extends FocusedScenario {
  private static final String STREAM_NAME = "sensors";
  private static final Duration BURST_INTERVAL = Duration.ofMillis(3);
  private static final Duration BACKGROUND_INTERVAL = Duration.ofMillis(60);
  private static final List<Fault> HANDOFF_FAULTS =
      List.of(
          Fault.CRASH,
          Fault.QUICK_RESTART,
          Fault.POWER_LOSS,
          Fault.PAUSE,
          Fault.BRIEF_PAUSE,
          Fault.LOOP_STALL,
          Fault.NODE_ISOLATION,
          Fault.CONTROLLER_PARTITION,
          Fault.STORAGE_PARTITION,
          Fault.CONNECTION_RESET);

  private final SensorClients clients;
  private Duration loadInterval = BACKGROUND_INTERVAL;
  private boolean isLoadRunning = true;

  GrowthScenario(Simulation simulation) {
    super("growth", simulation);
    clients = new SensorClients(simulation.getWorkload());
  }

  @Override
  void runSteps() {
    int initialCount = random.nextInt(1, 3);
    StreamConfig config =
        StreamConfig.createDefault(STREAM_NAME)
            .withTemplate(TopicTemplate.parse(SensorClients.TEMPLATE));
    executeCommand(new Command.CreateStream(STREAM_NAME, initialCount, config, false));
    KeyOrderConsumer consumer =
        simulation
            .getWorkload()
            .addClient(
                "key-order",
                context ->
                    new KeyOrderConsumer(
                        context, STREAM_NAME, initialCount, SensorClients::mayRepeat));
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
    simulation.recover();
    clients.listReceivers().forEach(this::injectClientFault);
    simulator.runFor(Duration.ofSeconds(1));
    isLoadRunning = false;
    waitForReaders(consumer);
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
    waitForReaders(consumer);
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
    simulation.recover();
    simulation.waitForPendingEffects();
    int lostConnectionCount = clients.getLostConnectionCount();
    int shardCount = drawShardCount();
    loadInterval = BURST_INTERVAL;
    requestShards(shardCount);
    simulator.tryRunUntil(() -> hasSettled(shardCount), Duration.ofSeconds(1));
    loadInterval = BACKGROUND_INTERVAL;
    waitForShards(shardCount);
    simulator.runFor(Duration.ofSeconds(1));
    simulation
        .getCoverage()
        .add("growth.lost_connections", clients.getLostConnectionCount() - lostConnectionCount);
    simulation.getCoverage().increment("growth.splits_without_faults");
  }

  private void splitDuringFaults() {
    int shardCount = drawShardCount();
    clients.listReceivers().stream()
        .filter(_ -> random.nextBoolean())
        .forEach(this::injectClientFault);
    simulator.runFor(drawDelay(Duration.ofMillis(500)));
    loadInterval = BURST_INTERVAL;
    if (Draws.drawChance(random, 30)) {
      injectNodeFault();
    }
    requestShards(shardCount);
    for (int count = random.nextInt(1, 8); count > 0; count--) {
      long version = cluster.getMetadata().getVersion();
      simulator.tryRunUntil(
          () -> cluster.getMetadata().getVersion() != version, Duration.ofMillis(200));
      simulator.runFor(drawDelay(Duration.ofMillis(10)));
      simulation.getWorkload().getClients().stream()
          .filter(_ -> Draws.drawChance(random, 15))
          .forEach(this::injectClientFault);
      if (Draws.drawChance(random, 25)) {
        injectNodeFault();
      }
    }
    loadInterval = BACKGROUND_INTERVAL;
    if (Draws.drawChance(random, 25)) {
      new RandomScenario(simulation).runOverlappingFaults();
    } else {
      simulator.runFor(drawDelay(SETTLE_DURATION));
    }
    simulation.recover();
    if (getStream().getShardCount() < shardCount) {
      requestShards(shardCount);
    }
    waitForShards(shardCount);
    simulation.getCoverage().increment("growth.splits_during_faults");
  }

  private void injectNodeFault() {
    SimulatedNode node = Draws.drawElement(random, cluster.getNodes());
    if (node.isRunning()) {
      faults.injectFault(Draws.drawElement(random, HANDOFF_FAULTS), node);
    }
  }

  private void injectClientFault(Client client) {
    client.getContext().process().execute(client::injectFault);
  }

  private int drawShardCount() {
    return getStream().getShardCount()
        * (getStream().getShardCount() > 3 ? 2 : random.nextInt(2, 4));
  }

  private void requestShards(int shardCount) {
    List<SimulatedNode> nodes =
        cluster.getNodes().stream().filter(SimulatedNode::isRunning).toList();
    if (!nodes.isEmpty()) {
      Draws.drawElement(random, nodes)
          .submitCommand(new Command.AddShards(STREAM_NAME, shardCount, false, List.of()), _ -> {});
    }
  }

  private boolean hasSettled(int shardCount) {
    return getStream().getRouting().getSettledShardCount() == shardCount;
  }

  private void waitForShards(int shardCount) {
    waitUntil(
        () -> hasSettled(shardCount),
        () -> getStream().growthRequest() + " has led to " + getStream().getRouting());
  }

  private void waitForReaders(KeyOrderConsumer consumer) {
    simulation.waitWhileProgressing("growth", clients::findObligation);
    simulation.waitWhileProgressing(
        "growth", () -> consumer.findMissingSequence(clients.getAcknowledgedSequences()));
  }

  private StreamInfo getStream() {
    return requireNonNull(cluster.getMetadata().getStreamByName(STREAM_NAME));
  }

  private Duration drawDelay(Duration maxDelay) {
    return Duration.ofNanos(random.nextLong(maxDelay.toNanos()));
  }

  private void generateLoad() {
    if (isLoadRunning) {
      Client client = Draws.drawElement(random, clients.getPublishers());
      client.getContext().process().execute(client::generateLoad);
      simulator.schedule(drawDelay(loadInterval), this::generateLoad);
    }
  }
}
