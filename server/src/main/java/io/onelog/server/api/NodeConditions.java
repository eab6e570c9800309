package io.onelog.server.api;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeLink;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.state.StopCheck;
import io.onelog.server.admin.Query;
import io.onelog.server.admin.QueryResult;
import io.onelog.server.admin.QueryResult.NodeReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * What the live voters and storage nodes say of themselves. Their heartbeats continue although a
 * voter or a disk has stopped working, so the metadata alone does not show that.
 *
 * @param minVoterVersion a voter that has not applied this entry counts as lagging
 * @param unsyncedNodeIds the storage nodes that have failed {@link #probeLogs}
 */
record NodeConditions(
    ClusterMetadata metadata,
    List<Integer> nodeIds,
    Map<Integer, NodeReport> reports,
    long minVoterVersion,
    Set<Integer> unsyncedNodeIds) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Waits until every voter has applied what this node has received, or {@code timeout} ends. */
  static NodeConditions awaitVoters(ApiContext context, Duration timeout) {
    long version =
        context
            .mainLoop()
            .runTask(context.node().getMetadataService().getClient()::getReceivedVersion);
    long startNanos = System.nanoTime();
    NodeConditions conditions = fetchConditions(context, timeout, version);
    while (!conditions.listImpairedNodes().isEmpty()
        && System.nanoTime() - startNanos < timeout.toNanos()) {
      ClusterQueries.waitFor(POLL_INTERVAL);
      conditions = fetchConditions(context, timeout, version);
    }
    return conditions;
  }

  static NodeConditions fetchConditions(ApiContext context, Duration timeout) {
    return fetchConditions(context, timeout, 0);
  }

  private static NodeConditions fetchConditions(
      ApiContext context, Duration timeout, long minVoterVersion) {
    ClusterMetadata metadata = context.mainLoop().getMetadata();
    List<Integer> nodeIds =
        metadata.getNodes().stream()
            .filter(NodeInfo::alive)
            .filter(
                node ->
                    node.hasRole(NodeRole.STORAGE)
                        || metadata.getMembership().voters().contains(node.id()))
            .map(NodeInfo::id)
            .toList();
    return new NodeConditions(
        metadata,
        nodeIds,
        context.queries().fetchReports(nodeIds, timeout),
        minVoterVersion,
        Set.of());
  }

  /** Has each answering storage node sync its log, which an idle node otherwise never does. */
  NodeConditions probeLogs(ClusterQueries queries) {
    Map<Integer, Query> probes = new TreeMap<>();
    metadata.getNodes().stream()
        .filter(node -> node.hasRole(NodeRole.STORAGE) && reports.containsKey(node.id()))
        .forEach(node -> probes.put(node.id(), new Query.ProbeLog()));
    Map<Integer, QueryResult> failures = new TreeMap<>(queries.queryNodes(probes));
    failures.values().removeIf(QueryResult.Completed.class::isInstance);
    return new NodeConditions(metadata, nodeIds, reports, minVoterVersion, failures.keySet());
  }

  /** Returns the reasons not to stop {@code nodeId} now; none if it may stop. */
  List<String> findStopBlockers(int nodeId) {
    List<String> blockers =
        new ArrayList<>(
            StopCheck.findBlockers(
                metadata, nodeId, this::canVote, id -> canReplace(id, nodeId), listCutLinks()));
    if (!blockers.isEmpty()) {
      blockers.addAll(listImpairedNodes());
      nodeIds.stream()
          .filter(this::isDiskFull)
          .forEach(id -> blockers.add("node %d has a full disk".formatted(id)));
      nodeIds.stream()
          .filter(id -> unsyncedNodeIds.contains(id) || hasStalledRead(id))
          .forEach(id -> blockers.add("node %d has a stalled disk".formatted(id)));
      nodeIds.stream()
          .filter(this::isReplaying)
          .forEach(id -> blockers.add("node %d is replaying its logs".formatted(id)));
      blockers.addAll(listIncompleteNodes());
    }
    return blockers;
  }

  /** Returns the request with which the controller repeats {@link #findStopBlockers}. */
  Command.AcquireStopLease createLeaseRequest(int nodeId) {
    return new Command.AcquireStopLease(
        nodeId,
        false,
        nodeIds.stream().filter(this::canVote).toList(),
        nodeIds.stream().filter(id -> canReplace(id, nodeId)).toList(),
        listCutLinks());
  }

  private List<NodeLink> listCutLinks() {
    return CutLinks.listCutLinks(reports, Duration.ZERO);
  }

  /** Describes each node that does not answer, or whose voter lags. */
  List<String> listImpairedNodes() {
    return nodeIds.stream()
        .filter(id -> !canVote(id))
        .map(
            id ->
                "node "
                    + id
                    + (reports.containsKey(id) ? " has a voter that lags" : " does not answer"))
        .toList();
  }

  /** Describes each node that is still copying lost segment files. */
  List<String> listIncompleteNodes() {
    return nodeIds.stream()
        .filter(this::isIncomplete)
        .map("node %d is restoring missing segment files"::formatted)
        .toList();
  }

  private boolean isIncomplete(int nodeId) {
    NodeReport report = reports.get(nodeId);
    return report != null && !report.incompleteShardIds().isEmpty();
  }

  /** A node with a full or stalled disk must be able to stop for its repair beside another one. */
  private boolean canReplace(int nodeId, int stoppingNodeId) {
    boolean canLead = !hasStalledRead(nodeId) && !isReplaying(nodeId) && !isIncomplete(nodeId);
    return reports.containsKey(nodeId)
        && (canWrite(nodeId) || !canWrite(stoppingNodeId))
        && (canLead || hasStalledRead(stoppingNodeId) || !canWrite(stoppingNodeId));
  }

  private boolean canWrite(int nodeId) {
    return !isDiskFull(nodeId) && !unsyncedNodeIds.contains(nodeId);
  }

  private boolean hasStalledRead(int nodeId) {
    NodeReport report = reports.get(nodeId);
    return report != null && report.hasStalledRead();
  }

  private boolean isReplaying(int nodeId) {
    NodeReport report = reports.get(nodeId);
    return report != null && report.isReplaying();
  }

  private boolean canVote(int nodeId) {
    NodeReport report = reports.get(nodeId);
    return report != null
        && !report.isVoterLagging()
        && (report.voterVersion() >= minVoterVersion
            || !metadata.getMembership().voters().contains(nodeId));
  }

  private boolean isDiskFull(int nodeId) {
    NodeReport report = reports.get(nodeId);
    return report != null && report.load().isDiskFull();
  }
}
