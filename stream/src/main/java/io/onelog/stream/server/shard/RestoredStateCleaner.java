package io.onelog.stream.server.shard;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.RestorePoint;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.Replica;
import io.onelog.stream.protocol.RejectionList;
import io.onelog.stream.server.transaction.OpenTransaction;
import io.onelog.stream.server.writer.WriterTable;
import java.util.List;
import java.util.Map;

/** Discards the state of a backup that would misjudge a new write. */
final class RestoredStateCleaner {
  private RestoredStateCleaner() {}

  /**
   * Discards what would make a publish pass for a duplicate. That state protects only records, so
   * each leader repeats this, before its first append, until a record follows the {@link
   * OffsetGap}.
   */
  @Since(ClusterVersion.V3)
  static void discardStaleState(
      StreamShardContext context, Replica replica, StreamShardState state, EntryAppender appender) {
    StreamInfo stream = context.view().getMetadata().getStream(replica.getShardId().streamId());
    if (stream == null
        || stream.gaps().isEmpty()
        || replica.getEndOffset() != stream.getGapEndOffset()) {
      return;
    }
    replica.getVersionGate().requireActive(ClusterVersion.V3, "a restore");
    // The lost entries may have released these packet ids.
    for (Map.Entry<Long, int[]> session : state.getSessions().listHeldPacketIds().entrySet()) {
      for (int packetId : session.getValue()) {
        state.getSessions().releasePacketId(session.getKey(), packetId, openChanges(appender));
      }
    }
    if (stream.gaps().getLast().followsDeletion()) {
      // Writers keep their epochs, and number their operations on the new stream id from 0.
      WriterTable writers = state.getWriters();
      for (long writerId : writers.listWriterIds()) {
        writers.putWriter(
            writerId,
            writers.getEpoch(writers.findRow(writerId)),
            0,
            RejectionList.EMPTY,
            openChanges(appender));
        // It is above 0 only from cluster version 4 on, and would refuse every batch as overtaken.
        if (writers.getConfirmedSequence(writers.findRow(writerId)) != 0) {
          clearConfirmation(replica, state, writerId, appender);
        }
      }
    }
  }

  /**
   * Aborts the transactions that were open in a backup. Their markers are lost, unless the backup
   * is part of a cut, whose coordinators send them. It must follow {@link #discardStaleState}.
   */
  static void abortStaleTransactions(
      StreamShardContext context, Replica replica, StreamShardState state, MarkerAppender markers) {
    StreamInfo stream = context.view().getMetadata().getStream(replica.getShardId().streamId());
    RestorePoint point =
        context.view().getMetadata().findRestorePoint(replica.getShardId().streamId());
    if (point != null && point.isCut()) {
      return;
    }
    for (OpenTransaction open : List.copyOf(state.getTransactions().listOpenTransactions())) {
      if (stream != null && open.firstOffset() < stream.getGapEndOffset()) {
        markers.abortOrphan(open);
      }
    }
  }

  @Since(ClusterVersion.V4)
  private static void clearConfirmation(
      Replica replica, StreamShardState state, long writerId, EntryAppender appender) {
    replica.getVersionGate().requireActive(ClusterVersion.V4, "a writer's confirmation");
    state
        .getConfirmations()
        .confirmRejections(replica.getVersionGate(), writerId, 0, openChanges(appender));
  }

  private static WireWriter openChanges(EntryAppender appender) {
    if (appender.isFull()) {
      appender.flush();
    }
    return appender.getOpenEntry().changes();
  }
}
