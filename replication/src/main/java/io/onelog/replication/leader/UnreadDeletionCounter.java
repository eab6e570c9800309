package io.onelog.replication.leader;

import io.onelog.core.ShardId;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.UnreadRecords;
import io.onelog.replication.RemovedRecords;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.context.ReplicationEvent;
import java.util.List;

/** Counts the records that a leader deletes before a known reader has read them. */
final class UnreadDeletionCounter {

  private final ReplicationContext context;
  private final ShardId shardId;

  /** The end of the last counted deletion, which a concurrent one may overlap. */
  private long countedEndOffset;

  UnreadDeletionCounter(ReplicationContext context, ShardId shardId) {
    this.context = context;
    this.shardId = shardId;
  }

  /** Counts a committed deletion for every group that reads the stream, released or not. */
  void countForGroups(long startOffset, long endOffset, RemovedRecords compacted) {
    long firstOffset = Math.max(startOffset, countedEndOffset);
    countedEndOffset = Math.max(countedEndOffset, endOffset);
    StreamInfo stream = context.getMetadata().getStream(shardId.streamId());
    long maxRecordCount = 0;
    List<GroupInfo> readers =
        stream == null ? List.of() : context.getMetadataClient().getGroups().listReaders(stream);
    for (GroupInfo group : readers) {
      long unreadOffset = group.getFirstUnreadOffset(shardId);
      long recordCount =
          endOffset - Math.max(firstOffset, unreadOffset) + compacted.countFrom(unreadOffset);
      countForHolder(UnreadRecords.formatGroupHolder(group.groupId()), recordCount);
      maxRecordCount = Math.max(maxRecordCount, recordCount);
    }
    context.countEvents(ReplicationEvent.UNREAD_RECORDS_DELETED, maxRecordCount);
  }

  void countForHolder(String holder, long recordCount) {
    if (recordCount > 0) {
      context
          .getUnreadDeletions()
          .addRecords(new UnreadRecords(holder, shardId.streamId(), recordCount));
    }
  }
}
