package io.onelog.session.source;

import io.onelog.core.ShardId;
import io.onelog.session.protocol.UnreadOffsetsQuery;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what a session shard that does not answer could need. Unread offsets only rise, so any
 * earlier state gives a bound for the streams that the shard read then. That it has begun to read
 * another stream is known from its barrier polls, which go to every leader in that stream.
 */
final class LastKnownOffsets {
  private UnreadOffsetsQuery.@Nullable Reply confirmedReply;

  /** By stream id, the number of the guard's round during which the latest barrier poll arrived. */
  private final Map<Integer, Long> barrierRoundNumbers = new HashMap<>();

  void recordBarrier(int streamId, long roundNumber) {
    barrierRoundNumbers.put(streamId, roundNumber);
  }

  void recordConfirmedReply(UnreadOffsetsQuery.Reply reply, long roundNumber) {
    confirmedReply = reply;
    barrierRoundNumbers.values().removeIf(number -> number < roundNumber);
  }

  /**
   * Returns whether the shard's leader has answered about every stream below {@code nextStreamId}.
   */
  boolean coversStreams(int nextStreamId) {
    return confirmedReply != null && confirmedReply.nextStreamId() >= nextStreamId;
  }

  /** Returns an offset of {@code source} below which the shard needs nothing. */
  long findLowerBound(ShardId source, List<UnreadOffsetsQuery.Reply> replicaReplies) {
    List<UnreadOffsetsQuery.Reply> replies =
        Stream.concat(Stream.ofNullable(confirmedReply), replicaReplies.stream())
            .filter(reply -> source.streamId() < reply.nextStreamId())
            .toList();
    boolean mayReadStream = replies.isEmpty() || barrierRoundNumbers.containsKey(source.streamId());
    return replies.stream()
        .mapToLong(reply -> reply.getUnreadOffset(source))
        .filter(offset -> offset != Long.MAX_VALUE)
        .max()
        .orElse(mayReadStream ? 0 : Long.MAX_VALUE);
  }
}
