package io.onelog.metadata.protocol;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.metadata.ShardLoad;
import io.onelog.transport.Message;
import java.util.Map;

/**
 * A storage node's disk and replicas. It goes to every voter.
 *
 * @param usedBytes of the whole file system
 * @param diskBytes {@code usedBytes} and the space that is available to the node
 * @param replicas those that are not empty
 * @param isDiskFull whether the node refuses records for lack of disk space
 */
@Since(ClusterVersion.V3)
@TypeId(1552)
public record LoadReport(
    long usedBytes,
    long diskBytes,
    Map<ShardId, ShardLoad> replicas,
    @Since(ClusterVersion.V6) boolean isDiskFull)
    implements Message {
  /** Creates the report of a disk that is not full. */
  public LoadReport(long usedBytes, long diskBytes, Map<ShardId, ShardLoad> replicas) {
    this(usedBytes, diskBytes, replicas, false);
  }

  public ShardLoad getLoad(ShardId shardId) {
    return replicas.getOrDefault(shardId, ShardLoad.ZERO);
  }
}
