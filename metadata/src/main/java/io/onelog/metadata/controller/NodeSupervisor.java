package io.onelog.metadata.controller;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMembership;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.load.LoadModel;
import io.onelog.metadata.load.SlowNodeDetector;
import io.onelog.metadata.placement.DiskBudget;
import io.onelog.metadata.placement.MovePlanner;
import io.onelog.metadata.placement.RepairPlanner;
import io.onelog.metadata.placement.VoterReplacer;
import io.onelog.metadata.protocol.LatencyReport;
import io.onelog.metadata.protocol.LoadReport;
import io.onelog.metadata.state.ControllerRecord;
import io.onelog.metadata.state.ControllerStateMachine;
import io.onelog.transport.Messenger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Turns the nodes' reports and absences into demotions, repairs and moves. It runs on every voter,
 * so a new leader restarts no timer; only the leader proposes what it returns.
 */
final class NodeSupervisor {
  private record Death(long incarnation, long observedNanos) {}

  private final EventLoop loop;
  private final MetadataConfig config;
  private final ControllerStateMachine stateMachine;
  private final SlowNodeDetector slowNodeDetector;
  private final LoadModel loadModel;
  private final Map<Integer, Death> deaths = new HashMap<>();

  /** The last image for which no move was needed. */
  private long settledVersion;

  /** The reports on which that result depended, or -1 if it depended on none. */
  private long settledReportCount = -1;

  NodeSupervisor(
      EventLoop loop, MetadataConfig config, ControllerStateMachine stateMachine, int localNodeId) {
    this.loop = loop;
    this.config = config;
    this.stateMachine = stateMachine;
    this.slowNodeDetector = new SlowNodeDetector(loop, config.slowNodes(), localNodeId);
    this.loadModel = new LoadModel(loop, config.placement());
  }

  /** {@code proposer} gets each decision other than those of {@link #planMoves}. */
  void start(Messenger messenger, Consumer<ControllerRecord> proposer) {
    messenger.register(
        LatencyReport.class,
        (sender, report) -> slowNodeDetector.onReport(sender.nodeId(), report));
    messenger.register(
        LoadReport.class,
        (sender, report) ->
            loadModel.onReport(stateMachine.getMetadata(), sender.nodeId(), report));
    loop.schedulePeriodic(
        slowNodeDetector.getCheckInterval(),
        () -> {
          ClusterMetadata metadata = stateMachine.getMetadata();
          if (receivesReports(metadata)) {
            slowNodeDetector.decideDemotions(metadata).forEach(proposer);
            findOverdueNodes(metadata).forEach(proposer);
            loadModel.closeIntervalIfDue(metadata).ifPresent(proposer);
          }
        });
  }

  /** Equal inputs give equal plans, so a plan that is still in flight is only repeated. */
  List<ControllerRecord> planMoves() {
    ClusterMetadata metadata = stateMachine.getMetadata();
    if (metadata.getVersion() == settledVersion
        && (settledReportCount < 0 || settledReportCount == loadModel.getReportCount())) {
      return List.of();
    }
    List<ControllerRecord> records = new ArrayList<>();
    DiskBudget diskBudget = DiskBudget.createUnlimited(metadata);
    if (receivesReports(metadata)) {
      diskBudget = DiskBudget.fromReports(metadata, loadModel.getReports());
      records.addAll(RepairPlanner.planRepairs(metadata, config.maxMovesPerNode(), diskBudget));
    }
    if (records.isEmpty()) {
      records.addAll(MovePlanner.planMoves(metadata, config.maxMovesPerNode(), diskBudget));
    }
    VoterReplacer.planStep(metadata).ifPresent(records::add);
    if (records.isEmpty()) {
      boolean dependsOnReports =
          diskBudget.hasRefused()
              || !metadata.getMembership().replacements().isEmpty()
              || !metadata.getActiveNodes(NodeRole.STORAGE).stream().allMatch(NodeInfo::alive);
      settledVersion = metadata.getVersion();
      settledReportCount = dependsOnReports ? loadModel.getReportCount() : -1;
    }
    return records;
  }

  /**
   * The delay counts from when this voter first saw the node dead. After a restart of all voters it
   * starts again, which gives the other nodes of a common outage their full time.
   */
  private List<ControllerRecord> findOverdueNodes(ClusterMetadata metadata) {
    long nowNanos = loop.getMonotonicNanos();
    deaths
        .entrySet()
        .removeIf(
            entry ->
                metadata.isAlive(entry.getKey())
                    || metadata.getIncarnation(entry.getKey()) != entry.getValue().incarnation());
    ClusterMembership membership = metadata.getMembership();
    List<ControllerRecord> records = new ArrayList<>();
    for (NodeInfo node : metadata.getNodes()) {
      if (!node.alive()
          && (node.hasRole(NodeRole.STORAGE) || membership.voters().contains(node.id()))) {
        Death death =
            deaths.computeIfAbsent(node.id(), _ -> new Death(node.incarnation(), nowNanos));
        if (nowNanos - death.observedNanos() >= config.placement().repairDelay().toNanos()
            && !membership.isReplacing(node.id())) {
          records.add(new ControllerRecord.StartReplacement(node.id(), node.incarnation(), true));
        }
      }
    }
    return records;
  }

  private static boolean receivesReports(ClusterMetadata metadata) {
    return metadata.getMembership().upgrade().activeVersion() >= ClusterVersion.V3.getNumber();
  }
}
