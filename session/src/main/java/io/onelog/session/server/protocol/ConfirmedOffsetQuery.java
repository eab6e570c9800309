package io.onelog.session.server.protocol;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Message;
import org.jspecify.annotations.Nullable;

/**
 * Asks a replica of {@code source} for a commit offset that its leader has confirmed. A follower
 * relays the query and the reply.
 *
 * @param origin the endpoint that asked the follower; null except between follower and leader
 */
@TypeId(440)
public record ConfirmedOffsetQuery(long queryId, ShardId source, @Nullable Endpoint origin)
    implements Message {
  /**
   * Every record that was acknowledged before {@code query} was sent is below {@code offset}.
   *
   * @param firstInheritingStreamId no stream with a lower id has inherited a retained message of
   *     the shard
   * @param handoff null before cluster version 3
   */
  @TypeId(441)
  public record Reply(
      ConfirmedOffsetQuery query,
      long offset,
      int firstInheritingStreamId,
      @Since(ClusterVersion.V3) @Nullable Handoff handoff)
      implements Message {}

  /**
   * From {@code endOffset} on, a catch-all shard has no record with a topic of a present stream
   * below {@code nextStreamId}. Its leader refuses those, and every later leader knows of them too.
   */
  @Since(ClusterVersion.V3)
  public record Handoff(int nextStreamId, long endOffset) {}

  public ConfirmedOffsetQuery withOrigin(@Nullable Endpoint newOrigin) {
    return new ConfirmedOffsetQuery(queryId, source, newOrigin);
  }
}
