package io.onelog.server.api;

import io.onelog.core.ShardId;
import io.onelog.core.codec.RecordCodec;
import io.onelog.metadata.DiskStatus;
import io.onelog.metadata.clock.ClockReport;
import io.onelog.replication.RetentionHold;
import io.onelog.server.admin.LoadSample;
import io.onelog.server.admin.QueryResult;
import io.onelog.server.admin.RetentionReport;
import java.util.List;
import java.util.Map;

/** Creates the reports of nodes that reach the controller. */
final class NodeReports {
  private static final long MIN_FREE_BYTES = 500;

  private NodeReports() {}

  static QueryResult.NodeReport createReport(
      long voterVersion, List<RetentionHold> holds, long writableBytes) {
    return createReport(voterVersion, holds, writableBytes, false, false);
  }

  static QueryResult.NodeReport createReport(
      long voterVersion,
      List<RetentionHold> holds,
      long writableBytes,
      boolean hasStalledRead,
      boolean isReplaying) {
    return createReport(voterVersion, holds, writableBytes, hasStalledRead, isReplaying, List.of());
  }

  static QueryResult.NodeReport createReport(
      long voterVersion,
      List<RetentionHold> holds,
      long writableBytes,
      boolean hasStalledRead,
      boolean isReplaying,
      List<ShardId> incompleteShardIds) {
    return createReport(
        voterVersion,
        holds,
        writableBytes,
        hasStalledRead,
        isReplaying,
        incompleteShardIds,
        List.of(),
        Map.of());
  }

  private static QueryResult.NodeReport createReport(
      long voterVersion,
      List<RetentionHold> holds,
      long writableBytes,
      boolean hasStalledRead,
      boolean isReplaying,
      List<ShardId> incompleteShardIds,
      List<QueryResult.ReplicaReport> replicas,
      Map<Integer, Long> cutLinkDurationsMs) {
    LoadSample load =
        new LoadSample(
            "",
            0,
            0,
            0,
            MIN_FREE_BYTES + writableBytes,
            false,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            List.of(),
            List.of());
    return new QueryResult.NodeReport(
        true,
        false,
        hasStalledRead,
        isReplaying,
        voterVersion,
        DiskStatus.EMPTY,
        RecordCodec.of(ClockReport.class).decode(new byte[64]),
        replicas,
        incompleteShardIds,
        new RetentionReport(holds, List.of(), 1, MIN_FREE_BYTES, null),
        load,
        Map.of(),
        cutLinkDurationsMs);
  }

  static QueryResult.NodeReport createReportWithCutLinks(Map<Integer, Long> cutLinkDurationsMs) {
    return createReport(0, List.of(), 0, false, false, List.of(), List.of(), cutLinkDurationsMs);
  }

  static QueryResult.NodeReport createReportWithReplicas(List<QueryResult.ReplicaReport> replicas) {
    return createReport(0, List.of(), 0, false, false, List.of(), replicas, Map.of());
  }
}
