package io.onelog.server.api;

import io.onelog.server.admin.QueryResult;
import io.onelog.tiering.TieringReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The part of {@link Health} that concerns the object store. */
final class TieringHealth {
  /**
   * A store that keeps uploads waiting this long is too slow, also for the promise of a restore.
   */
  private static final Duration MAX_OVERDUE_TIME = Duration.ofMinutes(3);

  private TieringHealth() {}

  /** {@code forecast} states the time until a disk fills. */
  static List<Health.Problem> listProblems(ClusterSnapshot snapshot, String forecast) {
    Map<String, List<Integer>> nodeIdsByCause = new TreeMap<>();
    List<String> missingKeys = new ArrayList<>();
    new TreeMap<>(snapshot.getReports())
        .forEach(
            (nodeId, report) -> {
              String cause = findCause(report);
              if (cause != null) {
                nodeIdsByCause.computeIfAbsent(cause, _ -> new ArrayList<>()).add(nodeId);
              }
              TieringReport tiering = report.retention().tiering();
              missingKeys.addAll(tiering == null ? List.of() : tiering.missingKeys());
            });
    List<Health.Problem> problems = new ArrayList<>();
    Health.addProblem(
        problems,
        Health.Status.DEGRADED,
        "object_store_unusable",
        "records stay on the disks" + forecast,
        nodeIdsByCause.entrySet().stream()
            .map(cause -> "on nodes " + cause.getValue() + ", " + cause.getKey())
            .toList());
    Health.addProblem(
        problems,
        Health.Status.DEGRADED,
        "objects_missing",
        "the object store lacks records; restore these objects, or delete the records up to the first number of their names",
        missingKeys);
    return problems;
  }

  private static @Nullable String findCause(QueryResult.NodeReport report) {
    TieringReport tiering = report.retention().tiering();
    if (tiering == null) {
      return report.replicas().stream().anyMatch(replica -> replica.remoteOnlyCount() > 0)
          ? "object_store.url is not set, and some records are only in the store"
          : null;
    }
    return tiering.problem() == null && tiering.overdueMillis() > MAX_OVERDUE_TIME.toMillis()
        ? "uploads are more than " + MAX_OVERDUE_TIME.toMinutes() + " minutes behind"
        : tiering.problem();
  }
}
