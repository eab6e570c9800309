package io.onelog.simulation;

import static java.util.Objects.requireNonNull;

import io.onelog.metadata.Command;
import io.onelog.metadata.EventSetting;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.TopicTemplate;
import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.mqtt.SensorClients;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.fault.Fault;
import io.onelog.simulation.history.SensorEvent;
import io.onelog.simulation.history.SensorHistory;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** A scenario that moves the keys of {@link SensorClients} to other shards while they publish. */
abstract class SensorScenario extends FocusedScenario {
  static final String STREAM_NAME = SensorEvent.TOPIC;
  static final Duration BURST_INTERVAL = Duration.ofMillis(3);
  static final Duration BACKGROUND_INTERVAL = Duration.ofMillis(60);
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

  final SensorClients clients;
  Duration loadInterval = BACKGROUND_INTERVAL;
  private boolean isLoadRunning = true;

  SensorScenario(String name, Simulation simulation) {
    super(name, simulation);
    clients = new SensorClients(simulation.getWorkload(), new SensorHistory());
  }

  static Command createStreamCommand(int shardCount) {
    return createStreamCommand(shardCount, EventSetting.DEFAULT);
  }

  static Command createStreamCommand(int shardCount, EventSetting events) {
    StreamConfig config =
        StreamConfig.createDefault(STREAM_NAME)
            .withTemplate(TopicTemplate.parse(SensorClients.TEMPLATE))
            .withEvents(events);
    return new Command.CreateStream(STREAM_NAME, shardCount, config, false);
  }

  /** Requires that no device loses its connection. */
  final void changeWithoutFaults(Runnable startChange, BooleanSupplier isComplete) {
    simulation.recover();
    simulation.waitForPendingEffects();
    int lostConnectionCount = clients.getLostConnectionCount();
    loadInterval = BURST_INTERVAL;
    simulator.runFor(drawDelay(Duration.ofMillis(50)));
    startChange.run();
    simulator.tryRunUntil(isComplete, Duration.ofSeconds(1));
    simulator.runFor(Duration.ofMillis(50));
    loadInterval = BACKGROUND_INTERVAL;
    waitUntil(isComplete, () -> "the change is incomplete");
    simulator.runFor(Duration.ofSeconds(1));
    require(
        clients.getLostConnectionCount() == lostConnectionCount,
        "the change has disconnected a device");
  }

  /** The change may be lost, or still be running afterwards. */
  final void changeDuringFaults(Runnable startChange) {
    clients.listReceivers().stream()
        .filter(_ -> random.nextBoolean())
        .forEach(this::injectClientFault);
    simulator.runFor(drawDelay(Duration.ofMillis(500)));
    loadInterval = BURST_INTERVAL;
    if (Draws.drawChance(random, 30)) {
      injectNodeFault();
    }
    startChange.run();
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
  }

  /** Makes each receiver reconnect once more, and waits until it has all that it is owed. */
  final void finishLoad() {
    simulation.recover();
    clients.listReceivers().forEach(this::injectClientFault);
    simulator.runFor(Duration.ofSeconds(1));
    isLoadRunning = false;
    simulation.waitWhileProgressing("sensors", clients::findObligation);
  }

  /** Submits {@code command} on a random running node, and ignores the result. */
  final void submitCommand(Command command) {
    List<SimulatedNode> nodes =
        cluster.getNodes().stream().filter(SimulatedNode::isRunning).toList();
    if (!nodes.isEmpty()) {
      Draws.drawElement(random, nodes).submitCommand(command, _ -> {});
    }
  }

  final StreamInfo getStream() {
    return requireNonNull(cluster.getMetadata().getStreamByName(STREAM_NAME));
  }

  final Duration drawDelay(Duration maxDelay) {
    return Duration.ofNanos(random.nextLong(maxDelay.toNanos()));
  }

  final void generateLoad() {
    if (isLoadRunning) {
      Client client = Draws.drawElement(random, clients.getPublishers());
      client.getContext().process().execute(client::generateLoad);
      simulator.schedule(drawDelay(loadInterval), this::generateLoad);
    }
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
}
