package io.onelog.server.admin;

import io.onelog.replication.RetentionHold;
import io.onelog.replication.UnreadRecords;
import java.util.List;

/**
 * The readers that are behind in the shards that one node leads.
 *
 * @param idleGroups the lag of established groups that hold a stream and make no progress in it
 * @param deletions what has recently been deleted unread
 * @param removedGroups the lag of groups that have recently expired or been deleted
 * @param writtenBytesPerSecond the recent growth of all the node's replicas, without deletions
 * @param minFreeBytes the free space below which the node refuses writes
 */
public record RetentionReport(
    List<RetentionHold> holds,
    List<UnreadRecords> idleGroups,
    List<UnreadRecords> deletions,
    List<UnreadRecords> removedGroups,
    long writtenBytesPerSecond,
    long minFreeBytes) {
  /** The report of a node without the storage role. */
  public static final RetentionReport EMPTY =
      new RetentionReport(List.of(), List.of(), List.of(), List.of(), 0, 0);
}
