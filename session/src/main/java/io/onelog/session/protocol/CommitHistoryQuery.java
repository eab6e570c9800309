package io.onelog.session.protocol;

import io.onelog.core.ShardId;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;
import java.util.List;

/** Asks a node for the past commit offsets of its replica of {@code source}. */
@TypeId(441)
public record CommitHistoryQuery(long queryId, ShardId source) implements Message {
  /**
   * Every record below {@code offset} was committed {@code ageNanos} before the reply was sent,
   * when the sender's cluster time was {@code clusterMillis}.
   */
  public record Sample(long offset, long ageNanos, long clusterMillis) {}

  /** The answer, which has no {@code samples} unless the node has an intact in-sync replica. */
  @TypeId(442)
  public record Reply(long queryId, ShardId source, int leaderEpoch, List<Sample> samples)
      implements Message {}
}
