package io.onelog.session.server.protocol;

import io.onelog.core.ShardId;
import io.onelog.core.codec.TypeId;
import io.onelog.metadata.StreamKind;
import io.onelog.replication.RetentionGuard;
import io.onelog.transport.Message;
import java.util.List;
import java.util.Map;

/**
 * Asks a node what session shards have yet to read, on behalf of retention.
 *
 * @param candidateOffsets by stream shard, the offset below which retention would delete
 * @param needsConfirmation whether only leaders answer; otherwise replicas in any role do
 */
@TypeId(414)
public record UnreadOffsetsQuery(
    long queryId,
    Map<ShardId, Long> candidateOffsets,
    List<Integer> sessionShardIndexes,
    boolean needsConfirmation)
    implements Message {
  /**
   * The answer of one session shard.
   *
   * @param isConfirmed whether it is committed state of a confirmed leader. Older state has lower
   *     offsets, but may lack a stream.
   * @param nextStreamId the answer says nothing about streams from this id on
   * @param pendingStreamIds the streams that the shard may be about to read
   * @param offsets the lowest unread offset of each stream shard that has a reader
   * @param endOffsets for each stream shard of the query, the greatest position that the shard has
   *     or may start at, or the offset after its last reference if that is greater
   * @param readers the slowest readers of the stream shards that have some below their candidate
   *     offsets
   */
  @TypeId(415)
  public record Reply(
      long queryId,
      int sessionShardIndex,
      boolean isConfirmed,
      int nextStreamId,
      List<Integer> pendingStreamIds,
      Map<ShardId, Long> offsets,
      Map<ShardId, Long> endOffsets,
      Map<ShardId, List<RetentionGuard.Reader>> readers)
      implements Message {
    /** The most readers that are named per stream shard. */
    public static final int MAX_READER_COUNT = 16;

    /** Returns false if the stream was created after the metadata of this answer. */
    public boolean coversStream(int streamId) {
      return !StreamKind.isCreatedAfter(streamId, nextStreamId - 1);
    }

    /**
     * Returns the first offset of {@code source} that the shard may need, or {@link
     * Long#MAX_VALUE}.
     */
    public long getUnreadOffset(ShardId source) {
      return !coversStream(source.streamId()) || pendingStreamIds.contains(source.streamId())
          ? 0
          : offsets.getOrDefault(source, Long.MAX_VALUE);
    }
  }
}
