package io.onelog.stream.protocol;

import io.onelog.core.ShardId;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.transport.Endpoint;

/**
 * Names the sequence of operations that one epoch of a writer sends to one shard. Its operations
 * are numbered from 0.
 *
 * <pre>
 * unsigned varints: streamId, shardIndex, writerId, writerEpoch
 * </pre>
 *
 * @param writerId even for the publishes of an endpoint, odd for the requests of a session shard
 * @param writerEpoch the node's incarnation at boot, or the session shard's leader epoch
 */
public record ChannelId(ShardId shard, long writerId, long writerEpoch) {
  public static long getEndpointWriterId(Endpoint endpoint) {
    return ((long) endpoint.nodeId() << Short.SIZE | (endpoint.instance() & 0xFFFF)) << 1;
  }

  public static long getSessionShardWriterId(int sessionShardIndex) {
    return (long) sessionShardIndex << 1 | 1;
  }

  /** Returns whether the writer is a session shard, whose only publishes are wills. */
  public boolean isFromSessionShard() {
    return (writerId & 1) == 1;
  }

  static ChannelId read(WireReader input) {
    ShardId shard = new ShardId((int) input.readUnsignedVarint(), (int) input.readUnsignedVarint());
    return new ChannelId(shard, input.readUnsignedVarint(), input.readUnsignedVarint());
  }

  WireWriter write(WireWriter output) {
    return output
        .writeUnsignedVarint(shard.streamId())
        .writeUnsignedVarint(shard.index())
        .writeUnsignedVarint(writerId)
        .writeUnsignedVarint(writerEpoch);
  }
}
