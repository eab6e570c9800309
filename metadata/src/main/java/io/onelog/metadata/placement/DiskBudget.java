package io.onelog.metadata.placement;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.protocol.LoadReport;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The bytes that each storage node may still be assigned before its disk is 90% full. */
public final class DiskBudget {
  private static final double MAX_USED_FRACTION = 0.9;

  private final ClusterMetadata metadata;
  private final @Nullable Map<Integer, LoadReport> reports;
  private final Map<Integer, Long> spareBytes = new HashMap<>();
  private boolean hasRefused;

  private DiskBudget(ClusterMetadata metadata, @Nullable Map<Integer, LoadReport> reports) {
    this.metadata = metadata;
    this.reports = reports;
  }

  /** Returns a budget that admits every copy, for a caller that has no measurements. */
  public static DiskBudget createUnlimited(ClusterMetadata metadata) {
    return new DiskBudget(metadata, null);
  }

  /**
   * A node is charged for what its report lacks of each assigned replica, so a copy counts once,
   * however far it is and however old the report.
   *
   * @param reports the latest, by node id
   */
  public static DiskBudget fromReports(ClusterMetadata metadata, Map<Integer, LoadReport> reports) {
    DiskBudget budget = new DiskBudget(metadata, reports);
    reports.forEach((nodeId, report) -> budget.spareBytes.put(nodeId, computeSpareBytes(report)));
    metadata.forEachShard(
        (shardId, shard) -> {
          long sizeBytes = budget.getSizeBytes(shardId);
          for (int nodeId : shard.getTargetReplicas()) {
            LoadReport report = reports.get(nodeId);
            if (report != null) {
              budget.chargeBytes(
                  nodeId, Math.max(0, sizeBytes - report.getLoad(shardId).sizeBytes()));
            }
          }
        });
    return budget;
  }

  /** Returns whether a later report could change the plan. */
  public boolean hasRefused() {
    return hasRefused;
  }

  /** Returns the size of the largest reported replica. */
  long getSizeBytes(ShardId shardId) {
    long sizeBytes = 0;
    for (int nodeId : getShard(shardId).replicas()) {
      LoadReport report = reports == null ? null : reports.get(nodeId);
      sizeBytes =
          report == null ? sizeBytes : Math.max(sizeBytes, report.getLoad(shardId).sizeBytes());
    }
    return sizeBytes;
  }

  /** A copy is refused until both its destination and the shard's leader have reported. */
  boolean admitsCopy(ShardId shardId, int nodeId) {
    boolean isAdmitted =
        reports == null
            || (reports.containsKey(getShard(shardId).leaderId())
                && spareBytes.getOrDefault(nodeId, -1L) >= getSizeBytes(shardId));
    hasRefused |= !isAdmitted;
    return isAdmitted;
  }

  void chargeCopy(ShardId shardId, int nodeId) {
    chargeBytes(nodeId, getSizeBytes(shardId));
  }

  /** Returns whether the disk of {@code nodeId} is already above the limit. */
  boolean isExceeded(int nodeId) {
    LoadReport report = reports == null ? null : reports.get(nodeId);
    return report != null && computeSpareBytes(report) < 0;
  }

  /** Returns whether {@code nodeId} has reported that it refuses records for lack of space. */
  boolean isFull(int nodeId) {
    LoadReport report = reports == null ? null : reports.get(nodeId);
    return report != null && report.isDiskFull();
  }

  private void chargeBytes(int nodeId, long bytes) {
    spareBytes.computeIfPresent(nodeId, (_, spare) -> spare - bytes);
  }

  private ShardInfo getShard(ShardId shardId) {
    return requireNonNull(metadata.getShard(shardId));
  }

  private static long computeSpareBytes(LoadReport report) {
    return report.isDiskFull()
        ? -1
        : (long) (report.diskBytes() * MAX_USED_FRACTION) - report.usedBytes();
  }
}
