package io.onelog.server.api;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.server.api.Health.Problem;
import io.onelog.server.api.Health.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The health findings about builds and cluster versions. */
final class UpgradeFindings {
  private UpgradeFindings() {}

  /** Names each node whose handshakes are refused. */
  static List<Problem> listProblems(ClusterSnapshot snapshot) {
    Status severity = snapshot.isControllerReachable() ? Status.DEGRADED : Status.UNAVAILABLE;
    Map<Integer, Problem> problems = new TreeMap<>();
    snapshot
        .getReports()
        .forEach(
            (reporterId, report) ->
                report
                    .incompatibleNodes()
                    .forEach(
                        (nodeId, reason) -> {
                          String message =
                              reporterId.equals(nodeId)
                                  ? "no voter accepts node %d: %s".formatted(nodeId, reason)
                                  : "node %d cannot work with node %d: %s"
                                      .formatted(reporterId, nodeId, reason);
                          problems.putIfAbsent(
                              nodeId, new Problem(severity, "node_incompatible", message));
                        }));
    return List.copyOf(problems.values());
  }

  /** Reports an upgrade that has begun and is not finalized. */
  static List<Problem> listWarnings(ClusterMetadata metadata) {
    UpgradeStatus status = UpgradeStatus.of(metadata);
    Map<String, List<Integer>> nodeIdsByBuild = new TreeMap<>();
    status.nodes().stream()
        .filter(UpgradeStatus.NodeVersion::alive)
        .forEach(
            node ->
                nodeIdsByBuild
                    .computeIfAbsent(node.build(), _ -> new ArrayList<>())
                    .add(node.id()));
    List<Problem> warnings = new ArrayList<>();
    if (nodeIdsByBuild.size() > 1) {
      List<String> builds =
          nodeIdsByBuild.entrySet().stream()
              .map(entry -> entry.getKey() + " on nodes " + entry.getValue())
              .toList();
      Health.addProblem(
          warnings, Status.HEALTHY, "builds_differ", "nodes run different builds", builds);
    } else if (status.availableVersion() > status.activeVersion()) {
      warnings.add(
          new Problem(
              Status.HEALTHY,
              "upgrade_pending",
              "the cluster is at version %d, and its build supports version %d; see `onelog upgrade status`"
                  .formatted(status.activeVersion(), status.availableVersion())));
    }
    return warnings;
  }
}
