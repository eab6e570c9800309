package io.onelog.server.admin;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.metadata.UnreadRecords;
import io.onelog.replication.RetentionHold;
import io.onelog.tiering.TieringReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The readers that are behind in the shards that one node leads.
 *
 * @param idleGroups the lag of established groups that hold a stream and make no progress in it
 * @param writtenBytesPerSecond the recent growth of all the node's replicas, without deletions
 * @param minFreeBytes the free space below which the node refuses writes
 * @param tiering null if the node has no object store, or cannot use it yet
 */
public record RetentionReport(
    List<RetentionHold> holds,
    List<UnreadRecords> idleGroups,
    long writtenBytesPerSecond,
    long minFreeBytes,
    @Since(ClusterVersion.V3) @Nullable TieringReport tiering) {
  /** The report of a node without the storage role. */
  public static final RetentionReport EMPTY = new RetentionReport(List.of(), List.of(), 0, 0, null);
}
