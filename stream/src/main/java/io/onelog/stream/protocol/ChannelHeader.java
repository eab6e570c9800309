package io.onelog.stream.protocol;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.transport.Endpoint;

/**
 * A reusable view of the start of a shard batch or of its result. It names a channel: the sequence
 * of operations, numbered from 0, that one epoch of a writer sends to one shard.
 *
 * <pre>
 * unsigned varints: streamId, shardIndex, writerId, writerEpoch
 * </pre>
 */
public abstract sealed class ChannelHeader permits ShardBatch, ShardBatchResult {
  private int streamId;
  private int shardIndex;
  private long writerId;
  private long writerEpoch;

  public static long getEndpointWriterId(Endpoint endpoint) {
    return ((long) endpoint.nodeId() << Short.SIZE | (endpoint.instance() & 0xFFFF)) << 1;
  }

  public static long getSessionShardWriterId(int sessionShardIndex) {
    return (long) sessionShardIndex << 1 | 1;
  }

  /** Returns the id under which a shard keeps the sequence of a session shard's events. */
  @Since(V3)
  public static long getEventWriterId(int sessionShardIndex) {
    return 1L << Integer.SIZE | getSessionShardWriterId(sessionShardIndex);
  }

  /** As {@link #getEventWriterId}, for an {@link EventBatch#isLookupQueue}. */
  @Since(ClusterVersion.V6)
  public static long getLookupEventWriterId(int sessionShardIndex) {
    return 2L << Integer.SIZE | getSessionShardWriterId(sessionShardIndex);
  }

  public static WireWriter writeChannel(
      WireWriter output, int streamId, int shardIndex, long writerId, long writerEpoch) {
    return output
        .writeUnsignedVarint(streamId)
        .writeUnsignedVarint(shardIndex)
        .writeUnsignedVarint(writerId)
        .writeUnsignedVarint(writerEpoch);
  }

  final WireWriter copyChannel(WireWriter output) {
    return writeChannel(output, streamId, shardIndex, writerId, writerEpoch);
  }

  final void readChannel(WireReader input) {
    streamId = (int) input.readUnsignedVarint();
    shardIndex = (int) input.readUnsignedVarint();
    writerId = input.readUnsignedVarint();
    writerEpoch = input.readUnsignedVarint();
  }

  public final int getStreamId() {
    return streamId;
  }

  public final int getShardIndex() {
    return shardIndex;
  }

  /** Returns an even id for the publishes of an endpoint, and an odd one for a session shard. */
  public final long getWriterId() {
    return writerId;
  }

  /** Returns the node of a writer that is no session shard. */
  public final int getWriterNodeId() {
    return (int) (writerId >>> (Short.SIZE + 1));
  }

  final boolean isFromEndpointOf(int nodeId) {
    return !isFromSessionShard() && writerId >>> (Short.SIZE + 1) == nodeId;
  }

  /** Returns the node's incarnation at boot, or the session shard's leader epoch. */
  public final long getWriterEpoch() {
    return writerEpoch;
  }

  /** Returns whether the writer is a session shard, whose only publishes are wills. */
  public final boolean isFromSessionShard() {
    return isSessionShardWriter(writerId);
  }

  public static boolean isSessionShardWriter(long writerId) {
    return (writerId & 1) == 1;
  }
}
