package io.onelog.server.admin;

import io.onelog.metadata.UnreadRecords;
import io.onelog.replication.RetentionHold;
import java.util.List;

/**
 * The readers that are behind in the shards that one node leads.
 *
 * @param idleGroups the lag of established groups that hold a stream and make no progress in it
 * @param writtenBytesPerSecond the recent growth of all the node's replicas, without deletions
 * @param minFreeBytes the free space below which the node refuses writes
 */
public record RetentionReport(
    List<RetentionHold> holds,
    List<UnreadRecords> idleGroups,
    long writtenBytesPerSecond,
    long minFreeBytes) {
  /** The report of a node without the storage role. */
  public static final RetentionReport EMPTY = new RetentionReport(List.of(), List.of(), 0, 0);
}
