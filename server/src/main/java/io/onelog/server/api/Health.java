package io.onelog.server.api;

import static java.util.Objects.requireNonNullElse;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.ReplicationFactor;
import io.onelog.metadata.clock.ClockState;
import io.onelog.server.admin.QueryResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /v1/health}.
 *
 * @param status the worst severity of {@code problems}
 * @param answeredBy the id of the node whose view this is
 * @param warnings findings that need attention but do not lower the status
 * @param secondsUntilDiskFull at the recent write rate, if nothing is deleted; null without writes
 */
public record Health(
    Status status,
    String clusterId,
    int answeredBy,
    List<Problem> problems,
    List<Problem> warnings,
    @Nullable Long secondsUntilDiskFull,
    int clusterVersion,
    List<UpgradeStatus.NodeVersion> builds) {
  private static final int MAX_NAMED_ITEMS = 5;

  public Health {
    // The response of release 0.1.0 has no warnings.
    warnings = requireNonNullElse(warnings, List.of());
  }

  /** In ascending order of severity. */
  public enum Status {
    HEALTHY,
    /** Clients are served, but a further fault may stop that, or an operator is needed. */
    DEGRADED,
    /** Some writes or reads are refused. */
    UNAVAILABLE
  }

  /** One reason for the status. Scripts should match {@code code}, not {@code message}. */
  public record Problem(Status severity, String code, String message) {}

  static Health evaluateSnapshot(ClusterSnapshot snapshot) {
    List<Problem> problems = new ArrayList<>();
    if (!snapshot.isControllerReachable()) {
      problems.add(
          new Problem(
              Status.UNAVAILABLE,
              "controller_unreachable",
              "node %d cannot reach the controller, so its view may be stale"
                  .formatted(snapshot.getLocalNodeId())));
    } else if (snapshot.getMetadata().getSessionStream() == null) {
      problems.add(
          new Problem(
              Status.UNAVAILABLE, "not_formed", "the cluster waits for its initial storage nodes"));
    }
    problems.addAll(UpgradeFindings.listProblems(snapshot));
    problems.addAll(DiskProblems.listProblems(snapshot));
    problems.addAll(UnreadableEntries.fromSnapshot(snapshot).listProblems());
    checkShards(snapshot, problems);
    checkNodes(snapshot, problems);
    checkClocks(snapshot, problems);
    RetentionHealth retention = new RetentionHealth(snapshot);
    List<Problem> warnings = new ArrayList<>();
    for (Problem finding : retention.listFindings()) {
      (finding.severity() == Status.HEALTHY ? warnings : problems).add(finding);
    }
    warnings.addAll(RedundancyFindings.listWarnings(snapshot.getMetadata(), snapshot.getReports()));
    checkVoterRacks(snapshot.getMetadata(), warnings);
    checkReplicaCount(snapshot.getMetadata(), warnings);
    warnings.addAll(UpgradeFindings.listWarnings(snapshot.getMetadata()));
    UpgradeStatus upgrade = UpgradeStatus.of(snapshot.getMetadata());
    problems.sort(Comparator.comparing(Problem::severity).reversed());
    return new Health(
        problems.isEmpty() ? Status.HEALTHY : problems.getFirst().severity(),
        snapshot.getMetadata().getClusterId(),
        snapshot.getLocalNodeId(),
        problems,
        warnings,
        retention.getSecondsUntilFull(),
        upgrade.activeVersion(),
        upgrade.nodes());
  }

  private static void checkShards(ClusterSnapshot snapshot, List<Problem> problems) {
    Map<ShardView.State, List<String>> names = new EnumMap<>(ShardView.State.class);
    snapshot
        .getMetadata()
        .forEachShard(
            (shardId, shard) ->
                names
                    .computeIfAbsent(
                        snapshot.isInHandover(shardId, shard)
                            ? ShardView.State.OK
                            : ShardView.computeState(snapshot, shardId, shard),
                        _ -> new ArrayList<>())
                    .add(snapshot.getStreamName(shardId.streamId()) + "/" + shardId.index()));
    addProblem(
        problems,
        Status.UNAVAILABLE,
        "shards_leaderless",
        "shards without a working leader",
        names.getOrDefault(ShardView.State.LEADERLESS, List.of()));
    addProblem(
        problems,
        Status.UNAVAILABLE,
        "shards_unwritable",
        "shards refusing writes",
        names.getOrDefault(ShardView.State.UNWRITABLE, List.of()));
    addProblem(
        problems,
        Status.DEGRADED,
        "shards_under_replicated",
        "shards with a replica out of sync",
        names.getOrDefault(ShardView.State.UNDER_REPLICATED, List.of()));
  }

  private static void checkNodes(ClusterSnapshot snapshot, List<Problem> problems) {
    ClusterMetadata metadata = snapshot.getMetadata();
    boolean hasDeadReplicas =
        metadata.getNodes().stream()
            .anyMatch(node -> !node.alive() && metadata.countReplicasOn(node.id()) > 0);
    addProblem(
        problems,
        Status.DEGRADED,
        "nodes_dead",
        hasDeadReplicas
            ? "a node has cluster.repair_delay to return before it is replaced; declared dead"
            : "declared dead",
        selectNodes(snapshot, NodeView.State.DEAD));
    addProblem(
        problems,
        Status.DEGRADED,
        "nodes_unreachable",
        "not answering",
        selectNodes(snapshot, NodeView.State.UNREACHABLE));
    addProblem(
        problems,
        Status.DEGRADED,
        "disks_full",
        "disk full",
        selectReports(snapshot, report -> report.load().isDiskFull()));
    addProblem(
        problems,
        Status.DEGRADED,
        "disks_stalled",
        "a disk read hangs",
        selectReports(snapshot, QueryResult.NodeReport::hasStalledRead));
    addProblem(
        problems,
        Status.DEGRADED,
        "voters_lagging",
        "controller voter lagging",
        selectReports(snapshot, QueryResult.NodeReport::isVoterLagging));
    if (snapshot.isControllerReachable()) {
      addProblem(
          problems,
          Status.DEGRADED,
          "nodes_without_controller",
          "cannot reach the controller",
          selectReports(snapshot, report -> !report.isControllerReachable()));
    }
  }

  /** Finds each rack without which the voters have no majority, unless it is the only rack. */
  private static void checkVoterRacks(ClusterMetadata metadata, List<Problem> warnings) {
    Map<String, Set<Integer>> nodeIdsByRack = RedundancyFindings.groupNodesByRack(metadata);
    if (nodeIdsByRack.size() > 1) {
      nodeIdsByRack
          .values()
          .removeIf(ids -> metadata.getMembership().voters().isQuorum(id -> !ids.contains(id)));
      addProblem(
          warnings,
          Status.HEALTHY,
          "voters_share_rack",
          "the controller would lose its majority with rack",
          List.copyOf(nodeIdsByRack.keySet()));
    }
  }

  private static void checkReplicaCount(ClusterMetadata metadata, List<Problem> warnings) {
    int replicaCount = ReplicationFactor.computeReplicaCount(metadata);
    int targetCount = metadata.getMembership().replicationFactor().target();
    if (replicaCount < targetCount) {
      warnings.add(
          new Problem(
              Status.HEALTHY,
              "too_few_storage_nodes",
              "each shard has %d of %d replicas until a storage node is added"
                  .formatted(replicaCount, targetCount)));
    }
  }

  private static void checkClocks(ClusterSnapshot snapshot, List<Problem> problems) {
    List<String> skews = new ArrayList<>();
    for (NodeInfo node : snapshot.getMetadata().getNodes()) {
      QueryResult.NodeReport report = snapshot.findReport(node.id());
      if (report != null && report.clock().isSkewed()) {
        long skewSeconds = Math.round(report.clock().skewMillis() / 1000.0);
        skews.add("node %d (%+d s)".formatted(node.id(), skewSeconds));
      }
    }
    addProblem(problems, Status.DEGRADED, "clock_skew", "clock differs from cluster time", skews);
    addProblem(
        problems,
        Status.DEGRADED,
        "clock_disagreement",
        "retention may be paused, because no majority of clocks agrees, on",
        selectReports(snapshot, report -> report.clock().state() != ClockState.AGREED));
    addProblem(
        problems,
        Status.UNAVAILABLE,
        "clock_ambiguous",
        "writes wait until the clocks are corrected or another voter starts, on",
        selectReports(snapshot, report -> report.clock().isAmbiguous()));
  }

  private static List<String> selectNodes(ClusterSnapshot snapshot, NodeView.State state) {
    return snapshot.getMetadata().getNodes().stream()
        .filter(node -> NodeView.computeState(snapshot, node) == state)
        .map(node -> "node " + node.id())
        .toList();
  }

  private static List<String> selectReports(
      ClusterSnapshot snapshot, Predicate<QueryResult.NodeReport> condition) {
    return snapshot.getMetadata().getNodes().stream()
        .map(NodeInfo::id)
        .filter(id -> Optional.ofNullable(snapshot.findReport(id)).filter(condition).isPresent())
        .map(id -> "node " + id)
        .toList();
  }

  static void addProblem(
      List<Problem> problems, Status severity, String code, String subject, List<String> items) {
    if (!items.isEmpty()) {
      String named = items.stream().limit(MAX_NAMED_ITEMS).collect(Collectors.joining(", "));

      int otherCount = items.size() - MAX_NAMED_ITEMS;
      problems.add(
          new Problem(
              severity,
              code,
              subject + ": " + named + (otherCount > 0 ? " and " + otherCount + " more" : "")));
    }
  }
}
