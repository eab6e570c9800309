package io.onelog.server.api;

import static java.util.Objects.requireNonNull;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeLink;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.placement.NodeSummary;
import io.onelog.metadata.state.StopCheck;
import io.onelog.server.admin.QueryResult.NodeReport;
import io.onelog.server.api.Health.Problem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The health warnings about cut links, slow nodes, repairs, and single failures that would stop
 * writes.
 */
final class RedundancyFindings {
  /** A node that has just started or failed lacks connections for less time. */
  private static final Duration MIN_CUT_DURATION = Duration.ofSeconds(3);

  private RedundancyFindings() {}

  static List<Problem> listWarnings(ClusterMetadata metadata, Map<Integer, NodeReport> reports) {
    List<NodeLink> cutLinks = CutLinks.listCutLinks(reports, MIN_CUT_DURATION);
    List<Problem> warnings = new ArrayList<>();
    addWarning(
        warnings,
        "links_cut",
        "cannot reach each other",
        cutLinks.stream()
            .map(link -> "nodes %d and %d".formatted(link.lowerId(), link.higherId()))
            .toList());
    addWarning(
        warnings,
        "nodes_critical",
        "writes would stop with the failure of any one of",
        listCriticalNodes(metadata, cutLinks));
    addWarning(
        warnings,
        "racks_critical",
        "writes would stop with the failure of any one of",
        listCriticalRacks(metadata, cutLinks));
    addWarning(
        warnings,
        "nodes_demoted",
        "too slow to lead",
        metadata.getMembership().demotions().entrySet().stream()
            .map(entry -> "node %d (%s)".formatted(entry.getKey(), entry.getValue().describe()))
            .toList());
    addWarning(
        warnings,
        "nodes_replacing",
        "being replaced",
        metadata.getMembership().replacements().keySet().stream()
            .filter(id -> !metadata.isAlive(id))
            .map(id -> "node %d (%s)".formatted(id, describeRepair(metadata, id)))
            .toList());
    return warnings;
  }

  private static List<String> listCriticalNodes(ClusterMetadata metadata, List<NodeLink> cutLinks) {
    return metadata.getNodes().stream()
        .filter(node -> node.hasRole(NodeRole.STORAGE) || node.hasRole(NodeRole.CONTROLLER))
        .filter(node -> stopsWrites(metadata, Set.of(node.id()), cutLinks))
        .map(node -> "node " + node.id())
        .toList();
  }

  /** A cluster in one rack is not meant to survive its loss. */
  private static List<String> listCriticalRacks(ClusterMetadata metadata, List<NodeLink> cutLinks) {
    Map<String, Set<Integer>> nodeIdsByRack = groupNodesByRack(metadata);
    return nodeIdsByRack.entrySet().stream()
        .filter(
            rack -> nodeIdsByRack.size() > 1 && stopsWrites(metadata, rack.getValue(), cutLinks))
        .map(rack -> "rack " + rack.getKey())
        .toList();
  }

  /** Omits the nodes without a rack. */
  static Map<String, Set<Integer>> groupNodesByRack(ClusterMetadata metadata) {
    Map<String, Set<Integer>> nodeIdsByRack = new TreeMap<>();
    for (NodeInfo node : metadata.getNodes()) {
      nodeIdsByRack.computeIfAbsent(node.descriptor().rack(), _ -> new HashSet<>()).add(node.id());
    }
    nodeIdsByRack.remove("");
    return nodeIdsByRack;
  }

  /** Without the controller, the failed nodes' shards would elect no leader. */
  private static boolean stopsWrites(
      ClusterMetadata metadata, Set<Integer> nodeIds, List<NodeLink> cutLinks) {
    return StopCheck.stopsController(metadata, nodeIds, cutLinks)
        || StopCheck.stopsShard(metadata, nodeIds, cutLinks);
  }

  private static String describeRepair(ClusterMetadata metadata, int nodeId) {
    if (!metadata.getMembership().isReplacing(nodeId)) {
      return "only in shards that cannot write, until cluster.repair_delay has passed";
    }
    NodeSummary node =
        NodeSummary.summarizeNode(metadata, requireNonNull(metadata.getNode(nodeId)));
    if (node.leavingCount() > 0) {
      return "%d replicas left".formatted(node.replicaCount());
    }
    if (node.replicaCount() > 0) {
      return "%d replicas wait for a leader, or for a node in a suitable rack that stays below 90%% of its disk"
          .formatted(node.replicaCount());
    }
    return metadata.getMembership().voters().contains(nodeId)
        ? "its vote waits for a node with the controller role in a suitable rack"
        : "complete; run `onelog node remove %d` if it will not return".formatted(nodeId);
  }

  private static void addWarning(
      List<Problem> warnings, String code, String subject, List<String> items) {
    Health.addProblem(warnings, Health.Status.HEALTHY, code, subject, items);
  }
}
