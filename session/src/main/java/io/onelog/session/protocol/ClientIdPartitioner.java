package io.onelog.session.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.core.ShardId;
import io.onelog.metadata.StreamInfo;
import io.onelog.stream.mapping.Partitioner;
import io.onelog.stream.record.Slice;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;

/** Assigns client ids to session shards. Changing the function would lose every stored session. */
public final class ClientIdPartitioner {
  private ClientIdPartitioner() {}

  /** Returns the endpoint of {@code nodeId} that owns the session shard {@code shardIndex}. */
  public static Endpoint getShardEndpoint(Messenger messenger, int nodeId, int shardIndex) {
    return messenger.getShardEndpoint(
        nodeId, new ShardId(StreamInfo.SESSION_STREAM_ID, shardIndex));
  }

  /** Returns the session shard of {@code clientId}. */
  public static int getShardIndex(String clientId, int shardCount) {
    return Partitioner.selectShard(new Slice().wrap(clientId.getBytes(UTF_8)), shardCount);
  }
}
