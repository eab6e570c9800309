package io.onelog.session.server.protocol;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks a shard loop for the next records of its shards of one stream. It replaces the sender's
 * previous poll for that stream. A poll that has reached the commit offsets is <em>live</em>: each
 * commit of a record with one of its keys causes another reply, without another request.
 *
 * @param replacedPollId a live poll whose keys covered the same subscriptions, or 0. The records
 *     that it has passed over are not scanned again.
 * @param shardIndexes in ascending order
 * @param offsets the first offset to read in each of {@code shardIndexes}, or {@link #NO_OFFSET}
 * @param excludedTopics topics that are omitted although their keys are registered
 * @param barrier if not null, the source confirms each shard's commit offset, and then ends the
 *     poll without waiting
 * @param eager whether to end the poll as soon as any offset advances
 * @param progressDelayNanos the time until a live poll first reports the offsets of all shards
 */
@TypeId(410)
public record Poll(
    long pollId,
    long replacedPollId,
    int streamId,
    int[] shardIndexes,
    long[] offsets,
    KeyRegistration keys,
    List<ExcludedTopic> excludedTopics,
    @Nullable Barrier barrier,
    boolean eager,
    long progressDelayNanos)
    implements Message {
  /** Marks a shard that is not to be read, or whose commit offset could not be confirmed. */
  public static final long NO_OFFSET = -1;

  /**
   * The part of a poll on which subscriptions wait.
   *
   * @param unavailableShardIndexes in ascending order, the stream shards whose last confirmation
   *     failed. Another attempt would delay the reply, so it is made only if the shard can commit.
   */
  public record Barrier(int[] unavailableShardIndexes) {}

  /** A topic in one stream shard, and the hash of its key. */
  public record ExcludedTopic(int shardIndex, int keyHash, String topic) {}

  /** What a {@link Reply} covers, and whether the poll continues. */
  public enum ReplyKind {
    /** It has pages only for the shards with messages, and the poll continues. */
    MESSAGES,
    /** It has a page for each shard that has advanced, and the poll continues. */
    PROGRESS,
    /** It has a page for each shard that has advanced, and ends the poll. */
    FINAL
  }

  /**
   * An answer to a poll. A shard's page starts where its previous one ended.
   *
   * @param hasFilter false if the node lacks the poll's filter and therefore did nothing
   * @param barrierOffsets for a barrier, an offset per shard of the poll that is above every record
   *     acknowledged before the poll was sent; otherwise empty
   * @param retainedSlots the indexes in {@code barrierOffsets} of the shards that have retained
   *     messages
   * @param deletedBuiltInStreamCount from the source's metadata. A receiver that knows of fewer has
   *     not registered the keys that those streams left to the catch-all stream.
   * @param grownShardCount from the source's metadata, or 0 if the stream has never grown. A
   *     receiver that knows of fewer shards must not pass a hand-off.
   */
  @TypeId(411)
  public record Reply(
      long pollId,
      int streamId,
      ReplyKind kind,
      boolean hasFilter,
      long[] barrierOffsets,
      int[] retainedSlots,
      int deletedBuiltInStreamCount,
      List<MessagePage> pages,
      @Since(ClusterVersion.V3) int grownShardCount)
      implements Message {}
}
