package io.onelog.session.server.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks a node for the next records of its shards of one stream. It replaces the sender's previous
 * poll for that stream. The node holds it until a record passes the filter, or a timeout.
 *
 * @param offsets the first offset to read in each of {@code shardIndexes}, or {@link #NO_OFFSET}
 * @param filter null if the node has acknowledged {@code filterVersion}
 * @param barrier if not null, the node confirms each shard's commit offset, and then answers
 *     without waiting
 * @param eager whether to answer as soon as any offset advances
 */
@TypeId(410)
public record Poll(
    long pollId,
    int streamId,
    int[] shardIndexes,
    long[] offsets,
    long filterVersion,
    @Nullable KeyFilter filter,
    @Nullable Barrier barrier,
    boolean eager)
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

  /**
   * The answer to a poll.
   *
   * @param hasFilter false if the node lacks the poll's filter and therefore did nothing
   * @param barrierOffsets for a barrier, an offset per shard of the poll that is above every record
   *     acknowledged before the poll was sent; otherwise empty
   * @param retainedSlots the indexes in {@code barrierOffsets} of the shards that have retained
   *     messages
   */
  @TypeId(411)
  public record Reply(
      long pollId,
      int streamId,
      boolean hasFilter,
      long[] barrierOffsets,
      int[] retainedSlots,
      List<MessagePage> pages)
      implements Message {}
}
