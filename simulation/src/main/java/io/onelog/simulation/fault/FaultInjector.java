package io.onelog.simulation.fault;

import io.onelog.metadata.Command;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.Workload;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.LogContext;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.history.Coverage;
import io.onelog.testkit.SimulatedDisk;
import io.onelog.testkit.SimulatedHost;
import io.onelog.testkit.SimulatedLoop;
import io.onelog.testkit.SimulatedNetwork;
import io.onelog.testkit.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Injects and repairs faults. Each seed uses a random subset of the kinds, with random weights. */
public final class FaultInjector {
  private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);
  private static final String SCRATCH_STREAM = "scratch";
  private static final int MAX_SPARE_BYTES = 80 << 10;

  private final Simulator simulator;
  private final SimulatedCluster cluster;
  private final Workload workload;
  private final Coverage coverage;
  private final RandomGenerator random;
  private final DataLossFaults dataLoss;
  private final ClockFaults clocks;
  private final StoreFaults store;
  private final Operator operator;

  /** Each kind appears as often as its weight. */
  private final List<Fault> weightedFaults = new ArrayList<>();

  private final int reconnectPercent;
  private final Duration networkDelay;
  private final Duration diskLatency;
  private long maxSlowIoNanos;
  private long slowIoEndNanos;

  public FaultInjector(
      Simulator simulator, SimulatedCluster cluster, Workload workload, Coverage coverage) {
    this.simulator = simulator;
    this.cluster = cluster;
    this.workload = workload;
    this.coverage = coverage;
    this.random = simulator.getRandom().split();
    this.dataLoss = new DataLossFaults(random, cluster);
    this.clocks = new ClockFaults(random);
    this.store = new StoreFaults(random, cluster);
    this.operator = new Operator(simulator, cluster, coverage, this::startAddedNode);
    int enabledPercent = Draws.drawValue(random, 15, 30, 50, 100);
    for (Fault fault : Fault.values()) {
      coverage.add(getCoverageName(fault), 0);
      if (Draws.drawChance(random, enabledPercent)) {
        weightedFaults.addAll(Collections.nCopies(Draws.drawValue(random, 1, 1, 4), fault));
      }
    }
    weightedFaults.add(Fault.CRASH);
    reconnectPercent = Draws.drawValue(random, 5, 30, 100);
    networkDelay = Duration.ofMillis(Draws.drawValue(random, 1, 1, 5));
    diskLatency = Duration.ofMillis(Draws.drawValue(random, 1, 1, 8));
    simulator.getNetwork().setWindowBytes(Draws.drawValue(random, 4 << 10, 256 << 10));
  }

  public Operator getOperator() {
    return operator;
  }

  public StoreFaults getStoreFaults() {
    return store;
  }

  public void injectRandomFault() {
    if (Draws.drawChance(random, reconnectPercent)) {
      injectFault(Fault.CLIENT_RECONNECT, drawNode());
    }
    injectFault(Draws.drawElement(random, weightedFaults), drawNode());
  }

  /** Injects {@code fault}, at {@code node} if the fault is one whose target can be chosen. */
  public void injectFault(Fault fault, SimulatedNode node) {
    LogContext.setLabel(simulator.getNowNanos(), "faults");
    Object target = applyFault(fault, node);
    if (target != null) {
      LOG.info("Injected {} at {}", fault, target);
      coverage.increment(getCoverageName(fault));
    }
  }

  /** Repairs the network, or one node, or the clients. */
  public void repairRandomFault() {
    LogContext.setLabel(simulator.getNowNanos(), "faults");
    List<SimulatedNode> stopped =
        cluster.getNodes().stream()
            .filter(node -> !node.isRunning() && !node.isDestroyed())
            .toList();
    if (!stopped.isEmpty() && Draws.drawChance(random, 70)) {
      runNode(Draws.drawElement(random, stopped));
    } else {
      switch (random.nextInt(4)) {
        case 0 -> repairDisks();
        case 1 -> resumeClients();
        default -> repairNetwork();
      }
    }
  }

  public void repairAllFaults() {
    LogContext.setLabel(simulator.getNowNanos(), "faults");
    repairNetwork();
    repairDisks();
    resumeClients();
    cluster.getNodes().forEach(this::runNode);
  }

  /** Returns whether an operation that began on a slow disk may outlast its repair until now. */
  public boolean maySlowIoBeRunning() {
    return simulator.getNowNanos() < slowIoEndNanos;
  }

  /** Call it when the cluster has become healthy. */
  public void onHealthy() {
    dataLoss.copyDisk();
  }

  /** Call it when the cluster has stayed healthy for several disk generations since then. */
  public void onRecovered() {
    dataLoss.onRecovered();
  }

  /** Returns whether {@code node} may hold a flipped bit that it has not noticed. */
  public boolean hasLatentDamage(SimulatedNode node) {
    return dataLoss.hasLatentDamage(node);
  }

  /** Returns the one node that may lose synced data. The cluster must have recovered once. */
  public SimulatedNode getDataLossTarget() {
    return dataLoss.getTarget();
  }

  /** Starts or resumes {@code node}. */
  public void runNode(SimulatedNode node) {
    node.getProcess().getLoops().stream()
        .filter(SimulatedLoop::isStalled)
        .forEach(loop -> loop.setStalled(false));
    if (!node.getProcess().isAlive() && !node.isDestroyed()) {
      LOG.info("Starting {}", node);
      node.start();
    } else if (node.getProcess().isPaused()) {
      LOG.info("Resuming {}", node);
      node.getProcess().resume();
    }
  }

  /** Returns what was struck, or null if the fault is not possible now. */
  private @Nullable Object applyFault(Fault fault, SimulatedNode node) {
    SimulatedHost host = node.getHost();
    SimulatedDisk disk = host.getDisk();
    switch (fault) {
      case CRASH -> node.getProcess().crash();
      case QUICK_RESTART -> {
        node.getProcess().crash();
        node.start();
      }
      case GRACEFUL_STOP -> node.stopGracefully();
      case PAUSE -> node.getProcess().pause();
      case BRIEF_PAUSE -> {
        node.getProcess().pause();
        simulator.schedule(
            Draws.drawDuration(random, Duration.ofMillis(10), Duration.ofSeconds(1)),
            node.getProcess()::resume);
      }
      case LOOP_STALL -> {
        return stallLoop(node);
      }
      case POWER_LOSS -> host.losePower();
      case POWER_LOSS_DURING_WRITE -> disk.losePowerAfter(random.nextInt(40));
      case POWER_LOSS_EVERYWHERE -> cluster.getNodes().forEach(each -> each.getHost().losePower());
      case AVAILABILITY_SWAP -> swapAvailability();
      case STORAGE_PARTITION -> cutOffFromRole(host, NodeRole.STORAGE);
      case CONTROLLER_PARTITION -> cutOffFromRole(host, NodeRole.CONTROLLER);
      case SILENT_SITE -> {
        return silenceSite(node);
      }
      case NETWORK_DELAY ->
          simulator
              .getNetwork()
              .setDelay(
                  Duration.ofNanos(1), Duration.ofMillis(Draws.drawValue(random, 20, 200, 700)));
      case CONNECTION_RESET -> node.getProcess().resetConnections();
      case FULL_PARTITION, NODE_ISOLATION, PARTIAL_PARTITION, ONE_WAY_PARTITION -> {
        return blockLinks(fault, host.getName());
      }
      case SLOW_DISK -> {
        Duration latency = Duration.ofMillis(Draws.drawValue(random, 50, 300, 3_000));
        disk.setLatency(Duration.ZERO, latency);
        maxSlowIoNanos = Math.max(maxSlowIoNanos, latency.toNanos());
      }
      case SYNC_ERROR -> disk.failNextSync();
      case FULL_DISK ->
          disk.setCapacityBytes(
              disk.getUsedBytes() + (random.nextBoolean() ? 0 : random.nextInt(MAX_SPARE_BYTES)));
      case BIT_FLIP -> {
        return dataLoss.flipBits();
      }
      case MISDIRECTED_WRITE -> {
        return dataLoss.misdirectWrite();
      }
      case ERASED_DISK -> {
        return dataLoss.eraseDisk();
      }
      case OLDER_DISK -> {
        return dataLoss.restoreOlderDisk();
      }
      case STORE_OUTAGE, SLOW_STORE, STORE_ERRORS, TIERING_CHANGE -> {
        return store.applyFault(fault);
      }
      case CLOCK_JUMP -> {
        return clocks.changeClock(
            host, cluster.getNodes().stream().map(SimulatedNode::getHost).toList());
      }
      case STREAM_CHURN -> createOrDeleteStream(cluster.followRedirect(node));
      case NODE_ADDITION,
          NODE_DRAIN,
          NODE_RETIREMENT,
          NODE_DESTRUCTION,
          VOTER_CHANGE,
          REPLICA_MOVE,
          BALANCING_SWITCH -> {
        return changeMembership(fault, node);
      }
      case CLIENT_RECONNECT, CLIENT_STALL -> {
        return disturbClient(fault);
      }
    }
    return node;
  }

  private @Nullable Object changeMembership(Fault fault, SimulatedNode node) {
    switch (fault) {
      case NODE_ADDITION -> {
        return operator.addNode(
            random.nextBoolean() ? node.getRoles() : List.of(NodeRole.values()));
      }
      case NODE_RETIREMENT -> {
        return operator.retireNode(node);
      }
      case NODE_DESTRUCTION -> {
        return dataLoss.destroyNode(operator);
      }
      case NODE_DRAIN -> operator.switchDrain(node);
      case VOTER_CHANGE -> operator.changeVoter();
      case REPLICA_MOVE -> operator.moveReplicas();
      default -> operator.switchBalancing();
    }
    return node;
  }

  private SimulatedLoop stallLoop(SimulatedNode node) {
    SimulatedLoop loop = Draws.drawElement(random, node.getProcess().getLoops());
    loop.setStalled(true);
    simulator.schedule(
        Draws.drawDuration(random, Duration.ofMillis(10), Duration.ofSeconds(5)),
        () -> loop.setStalled(false));
    return loop;
  }

  private void startAddedNode(SimulatedNode node) {
    node.getHost().getDisk().setLatency(diskLatency.dividedBy(20), diskLatency);
    runNode(node);
  }

  /** Leaves the shards to the replicas that are most likely to lag. */
  private void swapAvailability() {
    for (SimulatedNode node : cluster.getNodes(NodeRole.STORAGE)) {
      if (!node.isRunning()) {
        runNode(node);
      } else if (Draws.drawChance(random, 67)) {
        injectFault(
            Draws.drawElement(random, List.of(Fault.CRASH, Fault.POWER_LOSS, Fault.PAUSE)), node);
      }
    }
    repairNetwork();
  }

  private void cutOffFromRole(SimulatedHost host, NodeRole role) {
    simulator
        .getNetwork()
        .partition(
            List.of(host.getName()),
            cluster.getNodes(role).stream().map(node -> node.getHost().getName()).toList());
  }

  private @Nullable String silenceSite(SimulatedNode siteMember) {
    ClusterShape shape = cluster.getShape();
    String site = shape.getSite(siteMember.getId());
    if (site.isEmpty()) {
      return null;
    }
    List<String> inside = new ArrayList<>();
    List<String> outside = new ArrayList<>(workload.getHostNames());
    for (SimulatedNode node : cluster.getNodes()) {
      (shape.getSite(node.getId()).equals(site) ? inside : outside).add(node.getHost().getName());
    }
    simulator.getNetwork().partition(inside, outside);
    return site;
  }

  private String blockLinks(Fault fault, String hostName) {
    List<String> others = new ArrayList<>();
    cluster.getNodes().forEach(node -> others.add(node.getHost().getName()));
    // Clients still reach an isolated node, which is when a deposed leader can mislead them.
    if (fault != Fault.NODE_ISOLATION) {
      others.addAll(workload.getHostNames());
    }
    others.remove(hostName);
    Collections.shuffle(others, random);
    List<String> side = new ArrayList<>(List.of(hostName));
    while (fault == Fault.FULL_PARTITION && others.size() > 1 && Draws.drawChance(random, 60)) {
      side.add(others.removeLast());
    }
    if (fault == Fault.PARTIAL_PARTITION || fault == Fault.ONE_WAY_PARTITION) {
      others.subList(random.nextInt(1, others.size()), others.size()).clear();
    }
    SimulatedNetwork network = simulator.getNetwork();
    if (fault != Fault.ONE_WAY_PARTITION) {
      network.partition(side, others);
      return side + " and " + others;
    }
    boolean isOutbound = random.nextBoolean();
    others.forEach(
        other -> network.blockLink(isOutbound ? hostName : other, isOutbound ? other : hostName));
    return isOutbound ? side + " to " + others : others + " to " + side;
  }

  /** Makes replicas of a stream that no client uses come and go. */
  private static void createOrDeleteStream(SimulatedNode node) {
    if (node.getMetadata().getSessionStream() != null) {
      StreamInfo stream = node.getMetadata().getStreamByName(SCRATCH_STREAM);
      Command command =
          stream == null
              ? new Command.CreateStream(
                  SCRATCH_STREAM, 2, StreamConfig.createDefault(SCRATCH_STREAM), false)
              : new Command.DeleteStream(stream.id());
      node.submitCommand(command, result -> LOG.info("{}: {}", command, result));
    }
  }

  private String disturbClient(Fault fault) {
    Client client = Draws.drawElement(random, workload.getClients());
    if (fault == Fault.CLIENT_STALL) {
      client.getContext().process().pause();
    } else {
      client.getContext().process().execute(client::injectFault);
    }
    return client.getContext().name();
  }

  /** Prefers the controller's leader and storage nodes. */
  private SimulatedNode drawNode() {
    SimulatedNode controller = cluster.findNode(cluster.getMetadata().getControllerId());
    if (controller != null && Draws.drawChance(random, 15)) {
      return controller;
    }
    return Draws.drawElement(
        random,
        Draws.drawChance(random, 40) ? cluster.getNodes(NodeRole.STORAGE) : cluster.getNodes());
  }

  private void repairNetwork() {
    LOG.info("Repairing the network");
    simulator.getNetwork().setDelay(networkDelay.dividedBy(20), networkDelay);
    simulator.getNetwork().heal();
    store.repairStore();
  }

  private void repairDisks() {
    slowIoEndNanos = Math.max(slowIoEndNanos, simulator.getNowNanos() + maxSlowIoNanos);
    maxSlowIoNanos = 0;
    LOG.info("Repairing the disks");
    for (SimulatedNode node : cluster.getNodes()) {
      SimulatedDisk disk = node.getHost().getDisk();
      disk.setLatency(diskLatency.dividedBy(20), diskLatency);
      disk.setCapacityBytes(Long.MAX_VALUE);
      disk.cancelFaults();
    }
  }

  private void resumeClients() {
    LOG.info("Resuming the clients");
    workload.getClients().forEach(client -> client.getContext().process().resume());
  }

  private static String getCoverageName(Fault fault) {
    return "fault." + fault.name().toLowerCase(Locale.ROOT);
  }
}
