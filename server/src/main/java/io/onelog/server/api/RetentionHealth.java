package io.onelog.server.api;

import static java.util.Objects.requireNonNull;

import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.UnreadRecords;
import io.onelog.metadata.UnreadTotal.Cause;
import io.onelog.replication.RetentionHold;
import io.onelog.server.admin.QueryResult;
import io.onelog.server.admin.RetentionReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The part of {@link Health} that names the readers that are behind. */
final class RetentionHealth {
  /**
   * Holds endanger a disk once its free space is at most this multiple of their size. At a constant
   * rate, that leaves four times as long as they have lasted.
   */
  private static final int MIN_FREE_TO_HELD_RATIO = 4;

  /** Half of the default transaction timeout of Kafka's producers. */
  private static final Duration MAX_TRANSACTION_AGE = Duration.ofSeconds(30);

  private final ClusterSnapshot snapshot;

  /** The bytes that each storage node can take before it refuses writes. */
  private final Map<Integer, Long> writableBytesByNode = new HashMap<>();

  private long secondsUntilFull = Long.MAX_VALUE;

  RetentionHealth(ClusterSnapshot snapshot) {
    this.snapshot = snapshot;
    for (int nodeId : snapshot.listStorageNodesByPreference()) {
      QueryResult.NodeReport report = requireNonNull(snapshot.findReport(nodeId));
      RetentionReport retention = report.retention();
      long writableBytes =
          report.load().isDiskFull()
              ? 0
              : Math.max(0, report.load().diskFreeBytes() - retention.minFreeBytes());
      writableBytesByNode.put(nodeId, writableBytes);
      if (retention.writtenBytesPerSecond() > 0) {
        secondsUntilFull =
            Math.min(secondsUntilFull, writableBytes / retention.writtenBytesPerSecond());
      }
    }
  }

  @Nullable Long getSecondsUntilFull() {
    return secondsUntilFull == Long.MAX_VALUE ? null : secondsUntilFull;
  }

  /** Returns the findings. Those that endanger no disk have the severity {@code HEALTHY}. */
  List<Health.Problem> listFindings() {
    List<Health.Problem> findings = new ArrayList<>();
    List<RetentionHold> holds = snapshot.listRetentionHolds();
    Health.addProblem(
        findings,
        endangersDisk(holds) ? Health.Status.DEGRADED : Health.Status.HEALTHY,
        "retention_held",
        "readers holding back retention" + formatForecast(),
        formatReaders(
            holds.stream()
                .map(
                    hold ->
                        new UnreadRecords(
                            hold.holder(), hold.shardId().streamId(), hold.getHeldRecordCount()))
                .toList()));
    addWarning(
        findings,
        "group_idle",
        "idle groups with unread records" + formatForecast(),
        snapshot.listIdleGroups());
    addWarning(
        findings,
        "unread_deleted",
        "records deleted unread in the last day",
        snapshot.getMetadata().getReaders().listUnreadRecords(Cause.RECORDS_DELETED));
    addWarning(
        findings,
        "group_removed",
        "groups that expired or were deleted with unread records in the last day",
        snapshot.getMetadata().getReaders().listUnreadRecords(Cause.GROUP_REMOVED));
    Health.addProblem(
        findings,
        Health.Status.HEALTHY,
        "transaction_open",
        "open transactions holding back read_committed consumers",
        listOldTransactions());
    findings.addAll(TieringHealth.listProblems(snapshot, formatForecast()));
    return findings;
  }

  private void addWarning(
      List<Health.Problem> findings, String code, String subject, List<UnreadRecords> records) {
    Health.addProblem(findings, Health.Status.HEALTHY, code, subject, formatReaders(records));
  }

  private List<String> listOldTransactions() {
    List<String> items = new ArrayList<>();
    snapshot
        .getMetadata()
        .forEachShard(
            (shardId, _) -> {
              QueryResult.ReplicaReport leader = snapshot.findLeader(shardId);
              QueryResult.TransactionReport open =
                  leader == null ? null : leader.oldestTransaction();
              if (open != null && open.ageMs() >= MAX_TRANSACTION_AGE.toMillis()) {
                items.add(
                    "%s in %s-%d (from offset %d, for %d s)"
                        .formatted(
                            open.transactionalId(),
                            snapshot.getStreamName(shardId.streamId()),
                            shardId.index(),
                            open.firstOffset(),
                            open.ageMs() / 1000));
              }
            });
    return items;
  }

  private boolean endangersDisk(List<RetentionHold> holds) {
    Map<Integer, Long> heldBytesByNode = new HashMap<>();
    holds.stream()
        .collect(Collectors.toMap(RetentionHold::shardId, RetentionHold::heldBytes, Math::max))
        .forEach(
            (shardId, heldBytes) -> {
              ShardInfo shard = snapshot.getMetadata().getShard(shardId);
              if (shard != null) {
                shard
                    .replicas()
                    .forEach(nodeId -> heldBytesByNode.merge(nodeId, heldBytes, Long::sum));
              }
            });
    return writableBytesByNode.entrySet().stream()
        .anyMatch(
            node ->
                node.getValue()
                    < MIN_FREE_TO_HELD_RATIO * heldBytesByNode.getOrDefault(node.getKey(), 0L));
  }

  /** Returns one item per reader and stream, the largest first. */
  private List<String> formatReaders(List<UnreadRecords> records) {
    Map<String, Long> counts = new TreeMap<>();
    records.forEach(
        unread ->
            counts.merge(
                unread.holder() + " in " + snapshot.getStreamName(unread.streamId()),
                unread.recordCount(),
                Long::sum));
    return counts.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .map(entry -> entry.getKey() + " (" + entry.getValue() + " records)")
        .toList();
  }

  private String formatForecast() {
    if (secondsUntilFull == Long.MAX_VALUE) {
      return " (no disk is filling)";
    }
    Duration time = Duration.ofSeconds(secondsUntilFull);
    return " (a disk fills in "
        + time.toDays()
        + "d "
        + time.toHoursPart()
        + "h "
        + time.toMinutesPart()
        + "m if nothing is deleted)";
  }
}
