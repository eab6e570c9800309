package io.onelog.stream.server.shard;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.time.ClusterClock;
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
 * them it had superseded. They are archived for its restore. It also logs the offset at which the
 * topics of a deleted built-in stream begin.
 */
final class RetainedTransfers {
  private final ClusterClock clock;
  private final Replica replica;
  private final boolean isCatchAll;
  private final StreamShardState state;
  private final EntryAppender appender;
  private final Set<Integer> streamIds;
  private int firstUncheckedStreamId;
  private int streamCount;

  RetainedTransfers(
      ClusterClock clock,
      Replica replica,
      TopicTemplate template,
      StreamShardState state,
      EntryAppender appender) {
    this.clock = clock;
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
        if (metadata.isStreamIdSkipped(streamId)) {
          appender.logRetainedChange(
              endOffset -> new RetainedChange.TransferCancellation(endOffset, streamId));
        } else {
          logRemoval(streamId);
        }
      }
    }
    metadata.getRecentDeletions().forEach(this::logDeletionIfNew);
    for (StreamInfo stream : metadata.getStreams()) {
      TopicTemplate template = stream.config().template();
      if (StreamKind.isCreatedAfter(stream.id(), firstUncheckedStreamId - 1)
          && !stream.isInternal()
          && !template.isCatchAll()
          && (state.getRetainedTable().hasTopicOf(template)
              || state.getRetainedTable().getArchive().hasArchive(stream.getOriginalId()))
          && streamIds.add(stream.id())) {
        if (stream.getOriginalId() != stream.id() && isArchiving()) {
          appender.logArchiveChange(
              endOffset ->
                  new RetainedChange.ArchiveRestoration(
                      endOffset, stream.id(), stream.getOriginalId()));
        }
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
      logRemoval(deletion.streamId());
    }
    state.getRetainedPart().setDeletionNumber(deletion.number(), appender.getOpenEntry().changes());
  }

  private void logRemoval(int streamId) {
    if (isArchiving()) {
      appender.logArchiveChange(
          endOffset ->
              new RetainedChange.TransferArchival(
                  endOffset, streamId, clock.getLatestElapsedMillis()));
    }
    appender.logRetainedChange(
        endOffset -> new RetainedChange.TransferRemoval(endOffset, streamId));
  }

  private boolean isArchiving() {
    return replica.getStreamRestorePeriod().isPositive()
        && replica.getVersionGate().isActive(ClusterVersion.V4);
  }
}
