package io.onelog.session.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.stream.mapping.Partitioner;
import io.onelog.stream.record.Slice;

/** Assigns client ids to session shards. Changing the function would lose every stored session. */
public final class ClientIdPartitioner {
  private ClientIdPartitioner() {}

  /** Returns the session shard of {@code clientId}. */
  public static int getShardIndex(String clientId, int shardCount) {
    return Partitioner.selectShard(new Slice().wrap(clientId.getBytes(UTF_8)), shardCount);
  }
}
