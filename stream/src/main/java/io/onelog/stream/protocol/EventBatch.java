package io.onelog.stream.protocol;

import static io.onelog.core.codec.ClusterVersion.V3;
import static io.onelog.core.codec.ClusterVersion.V4;
import static io.onelog.core.codec.ClusterVersion.V6;

import io.onelog.core.ShardId;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;
import java.util.List;

/**
 * Consecutive unconfirmed events of a session shard, for one shard of an event stream. They are
 * committed in the session shard, so all of its leaders send the same sequences, and the receiver
 * only has to skip those that it has appended. See journal/2340-event-streams.md.
 *
 * @param records by ascending sequence
 * @param requiredEndSequence the receiver refuses the batch unless it has appended the events below
 *     this sequence, which an earlier batch in flight carries; 0 for the oldest batch
 * @param isLookupQueue whether the events are from the session shard's second queue for that
 *     stream, whose sequences the receiver tracks separately
 */
@Since(V3)
@TypeId(1750)
public record EventBatch(
    ShardId shard,
    int sessionShardIndex,
    List<EventRecord> records,
    @Since(V4) long requiredEndSequence,
    @Since(V6) boolean isLookupQueue)
    implements Message {
  /** One event, whose {@code body} is the key, value and headers of a Kafka record. */
  public record EventRecord(long sequence, long timestampMs, byte[] body) {}

  /** The events below {@code endSequence} are committed. A refusal confirms none. */
  @Since(V3)
  @TypeId(1751)
  public record Reply(
      int streamId, int sessionShardIndex, long endSequence, @Since(V6) boolean isLookupQueue)
      implements Message {
    public static final long REFUSED = 0;
  }
}
