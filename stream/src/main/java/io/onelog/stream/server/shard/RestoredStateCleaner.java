package io.onelog.stream.server.shard;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.Replica;
import io.onelog.stream.protocol.RejectionList;
import io.onelog.stream.server.writer.WriterTable;
import java.util.Map;

/**
 * Discards the state of a backup that would make a new publish pass for a duplicate. Both kinds
 * protect only records, so a leader may repeat this until the first record follows the {@link
 * OffsetGap}.
 */
final class RestoredStateCleaner {
  private RestoredStateCleaner() {}

  /** It must precede the first append of a leadership. */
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
      }
    }
  }

  private static WireWriter openChanges(EntryAppender appender) {
    if (appender.isFull()) {
      appender.flush();
    }
    return appender.getOpenEntry().changes();
  }
}
