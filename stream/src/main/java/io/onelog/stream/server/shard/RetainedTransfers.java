package io.onelog.stream.server.shard;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.StreamDeletion;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.StreamKind;
import io.onelog.metadata.TopicTemplate;
import io.onelog.replication.Replica;
import io.onelog.stream.server.retained.RetainedChange;
import io.onelog.stream.server.shard.EntryBufferPool.EntryBuffer;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Logs, on a leader of the catch-all stream, which streams have taken over topics with retained
 * messages. Those messages are removed when the stream is deleted, because it alone knew which of
 * them it had superseded. It also logs the offset at which the topics of a deleted built-in stream
 * begin.
 */
final class RetainedTransfers {
  private final Replica replica;
  private final boolean isCatchAll;
  private final StreamShardState state;
  private final EntryAppender appender;
  private final Set<Integer> streamIds;
  private int firstUncheckedStreamId;
  private int streamCount;

  RetainedTransfers(
      Replica replica, TopicTemplate template, StreamShardState state, EntryAppender appender) {
    this.replica = replica;
    this.isCatchAll = template.isCatchAll();
    this.state = state;
    this.appender = appender;
    streamIds = new TreeSet<>(state.getRetainedTable().listTransferStreamIds());
  }

  boolean isCatchAll() {
    return isCatchAll;
  }

  /** Logs the creations and deletions that are not logged yet. It must precede each append. */
  void logStreamChanges(ClusterMetadata metadata) {
    if (!isCatchAll
        || !replica.isWritable()
        || (metadata.getNextStreamId() == firstUncheckedStreamId
            && metadata.getStreams().size() == streamCount)) {
      return;
    }
    appender.flushRetainedRecords();
    streamCount = metadata.getStreams().size();
    for (int streamId : metadata.getDeletedBuiltInStreamIds()) {
      if (!state.getRetainedPart().getDeletionOffsets().containsKey(streamId)) {
        EntryBuffer entry = appender.getOpenEntry();
        state
            .getRetainedPart()
            .setDeletionOffset(streamId, entry.batches().getEndOffset(), entry.changes());
      }
    }
    for (int streamId : List.copyOf(streamIds)) {
      if (metadata.isStreamDeleted(streamId)) {
        streamIds.remove(streamId);
        appender.logRetainedChange(
            endOffset ->
                metadata.isStreamIdSkipped(streamId)
                    ? new RetainedChange.TransferCancellation(endOffset, streamId)
                    : new RetainedChange.TransferRemoval(endOffset, streamId));
      }
    }
    metadata.getRecentDeletions().forEach(this::logDeletionIfNew);
    for (StreamInfo stream : metadata.getStreams()) {
      TopicTemplate template = stream.config().template();
      if (StreamKind.isCreatedAfter(stream.id(), firstUncheckedStreamId - 1)
          && !stream.isInternal()
          && !template.isCatchAll()
          && state.getRetainedTable().hasTopicOf(template)
          && streamIds.add(stream.id())) {
        appender.logRetainedChange(
            endOffset -> new RetainedChange.Transfer(endOffset, stream.id(), template));
      }
    }
    firstUncheckedStreamId = metadata.getNextStreamId();
  }

  /** Covers a stream that was created and deleted while this shard could log nothing. */
  private void logDeletionIfNew(StreamDeletion deletion) {
    if (deletion.number() <= state.getRetainedPart().getDeletionNumber()) {
      return;
    }
    if (state.getRetainedTable().hasTopicOf(deletion.template())) {
      appender.logRetainedChange(
          endOffset ->
              new RetainedChange.Transfer(endOffset, deletion.streamId(), deletion.template()));
      appender.logRetainedChange(
          endOffset -> new RetainedChange.TransferRemoval(endOffset, deletion.streamId()));
    }
    state.getRetainedPart().setDeletionNumber(deletion.number(), appender.getOpenEntry().changes());
  }
}
