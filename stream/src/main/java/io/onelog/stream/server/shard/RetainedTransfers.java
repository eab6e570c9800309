package io.onelog.stream.server.shard;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.TopicTemplate;
import io.onelog.stream.server.retained.RetainedTable;
import io.onelog.stream.server.shard.EntryBufferPool.EntryBuffer;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongFunction;

/**
 * Logs, on a leader of the catch-all stream, which streams have taken over topics with retained
 * messages. Those messages are removed when the stream is deleted, because it alone knew which of
 * them it had superseded.
 */
final class RetainedTransfers {
  private final StreamShardState state;
  private final EntryAppender appender;
  private final Set<Integer> streamIds;
  private int firstUncheckedStreamId;
  private int streamCount;

  RetainedTransfers(StreamShardState state, EntryAppender appender) {
    this.state = state;
    this.appender = appender;
    streamIds = new TreeSet<>(state.getRetainedTable().listTransferStreamIds());
  }

  /** Logs the creations and deletions since the last call. The shard must be writable. */
  void logStreamChanges(ClusterMetadata metadata) {
    if (metadata.getNextStreamId() == firstUncheckedStreamId
        && metadata.getStreams().size() == streamCount) {
      return;
    }
    streamCount = metadata.getStreams().size();
    for (int streamId : List.copyOf(streamIds)) {
      if (metadata.isStreamDeleted(streamId)) {
        streamIds.remove(streamId);
        logChange(endOffset -> new RetainedTable.TransferRemoval(endOffset, streamId));
      }
    }
    for (StreamInfo stream : metadata.getStreams()) {
      TopicTemplate template = stream.config().template();
      if (stream.id() >= firstUncheckedStreamId
          && !stream.isInternal()
          && !template.isCatchAll()
          && state.getRetainedTable().hasTopicOf(template)
          && streamIds.add(stream.id())) {
        logChange(endOffset -> new RetainedTable.Transfer(endOffset, stream.id(), template));
      }
    }
    firstUncheckedStreamId = metadata.getNextStreamId();
  }

  private void logChange(LongFunction<RetainedTable.Change> createChange) {
    EntryBuffer entry = appender.getOpenEntry();
    state
        .getMutator()
        .changeRetainedTransfer(
            createChange.apply(entry.batches().getEndOffset()), entry.changes());
  }
}
