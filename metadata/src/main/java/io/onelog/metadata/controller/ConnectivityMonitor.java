package io.onelog.metadata.controller;

import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.consensus.ConsensusLog;
import io.onelog.metadata.protocol.ContactQuery;
import io.onelog.metadata.state.ControllerStateMachine;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the controller's leadership to a voter that receives heartbeats from more nodes. Each
 * transfer raises that number, or keeps it and leaves a slow disk or a demoted node, so lasting
 * faults cause a bounded number of transfers.
 */
final class ConnectivityMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectivityMonitor.class);

  /** The consecutive reports in which a voter must be the better leader. */
  private static final int REQUIRED_REPORT_COUNT = 4;

  private final Messenger messenger;
  private final ControllerStateMachine stateMachine;
  private final FailureDetector detector;
  private final ConsensusLog log;
  private final int localNodeId;

  /** By voter: the consecutive such reports up to the previous query, and up to the last one. */
  private Map<Integer, Integer> previousReportCounts = Map.of();

  private Map<Integer, Integer> reportCounts = new HashMap<>();

  ConnectivityMonitor(
      Messenger messenger,
      ControllerStateMachine stateMachine,
      FailureDetector detector,
      ConsensusLog log) {
    this.messenger = messenger;
    this.stateMachine = stateMachine;
    this.detector = detector;
    this.log = log;
    this.localNodeId = messenger.getLocalEndpoint().nodeId();
  }

  void registerHandlers() {
    messenger.register(
        ContactQuery.class,
        (sender, _) -> messenger.send(sender, new ContactQuery.Report(listResponsiveNodeIds())));
    messenger.register(ContactQuery.Report.class, this::onReport);
  }

  /** On the leader, queries the other voters while a node is silent or this one is slow. */
  void onTick(boolean isLeader) {
    previousReportCounts = reportCounts;
    reportCounts = new HashMap<>();
    if (isLeader
        && (isSlow() || streamNodes().anyMatch(node -> !detector.isResponsive(node.id())))) {
      stateMachine.getVoters().getNodeIds().stream()
          .filter(nodeId -> nodeId != localNodeId && detector.isResponsive(nodeId))
          .forEach(nodeId -> messenger.send(Endpoint.ofNode(nodeId), new ContactQuery()));
    }
  }

  private void onReport(Endpoint sender, ContactQuery.Report report) {
    // A successor that reaches no quorum would fail in each election that a transfer starts.
    if (!stateMachine.getVoters().isQuorum(report.nodeIds()::contains)
        || !isBetterLeader(sender.nodeId(), report.nodeIds())) {
      return;
    }
    int reportCount = previousReportCounts.getOrDefault(sender.nodeId(), 0) + 1;
    if (reportCount < REQUIRED_REPORT_COUNT) {
      reportCounts.put(sender.nodeId(), reportCount);
      return;
    }
    LOG.warn(
        "Transferring the controller's leadership to nodeId={}, which reaches nodes {}; this node reaches {}, isSlow={}",
        sender.nodeId(),
        report.nodeIds(),
        listResponsiveNodeIds(),
        isSlow());
    previousReportCounts = Map.of();
    log.transferLeadership(sender.nodeId());
  }

  /**
   * Compares the counts of storage nodes, which shards need, then the counts of all nodes, and then
   * the speed.
   */
  private boolean isBetterLeader(int voterId, List<Integer> reportedIds) {
    List<Integer> ownIds = listResponsiveNodeIds();
    long storageGain = countStorageNodes(reportedIds) - countStorageNodes(ownIds);
    long gain = storageGain != 0 ? storageGain : reportedIds.size() - ownIds.size();
    return gain > 0 || (gain == 0 && isSlow() && !isDemoted(voterId));
  }

  private boolean isSlow() {
    return log.isDiskSlow() || isDemoted(localNodeId);
  }

  private boolean isDemoted(int nodeId) {
    return stateMachine.getMetadata().getMembership().isDemoted(nodeId);
  }

  private long countStorageNodes(List<Integer> nodeIds) {
    return streamNodes()
        .filter(node -> node.hasRole(NodeRole.STORAGE) && nodeIds.contains(node.id()))
        .count();
  }

  private List<Integer> listResponsiveNodeIds() {
    return streamNodes().map(NodeInfo::id).filter(detector::isResponsive).toList();
  }

  private Stream<NodeInfo> streamNodes() {
    return stateMachine.getMetadata().getNodes().stream();
  }
}
