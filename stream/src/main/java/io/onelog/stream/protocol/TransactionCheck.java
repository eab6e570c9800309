package io.onelog.stream.protocol;

import static io.onelog.core.codec.ClusterVersion.V3;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.core.ShardId;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.StreamKind;
import io.onelog.stream.mapping.Partitioner;
import io.onelog.stream.record.Slice;
import io.onelog.transport.Message;
import org.jspecify.annotations.Nullable;

/**
 * Asks a transaction's coordinator whether it will send a {@link TransactionMarker} to {@code
 * shard}. A stream shard's leader sends it before the first batch of each transaction, and again
 * while a transaction stays open. It repeats a check that gets no {@link Reply}.
 *
 * @param addsShard whether the coordinator adds the shard and starts the transaction if necessary,
 *     as KIP-890 specifies from Produce version 12 on
 */
@Since(V3)
@TypeId(1952)
public record TransactionCheck(
    long checkId,
    ShardId shard,
    String transactionalId,
    long producerId,
    int producerEpoch,
    boolean addsShard)
    implements Message {

  /** Returns the shard that coordinates {@code transactionalId}, or null if none exists yet. */
  public static @Nullable ShardId findCoordinatorShard(
      ClusterMetadata metadata, String transactionalId) {
    StreamInfo stream = metadata.getStream(StreamKind.TRANSACTIONS_ID);
    if (stream == null) {
      return null;
    }
    Slice key = new Slice().wrap(transactionalId.getBytes(UTF_8));
    return new ShardId(stream.id(), Partitioner.selectShard(key, stream.getShardCount()));
  }

  /**
   * The coordinator's answer, which rests on committed state. The last three make a producer fail
   * and make the shard abort an open transaction, so they also need a confirmed leadership.
   */
  public enum Status {
    /** The transaction is ongoing and includes the shard. */
    INCLUDED,
    /**
     * A transaction of the transactional id awaits the confirmation of its markers. This takes
     * precedence over the statuses below.
     */
    COMPLETING,
    /** The receiver does not lead the coordinator's shard, or cannot write at present. */
    UNAVAILABLE,
    /** No ongoing transaction includes the shard. */
    NOT_INCLUDED,
    /** The transactional id has another epoch. */
    FENCED,
    /** The transactional id is unknown, or has another producer id. */
    UNKNOWN_PRODUCER
  }

  /**
   * Goes to the check's sender.
   *
   * @param transactionNumber with {@link Status#INCLUDED}, that of the coming marker; otherwise 0
   */
  @Since(V3)
  @TypeId(1953)
  public record Reply(long checkId, ShardId shard, Status status, long transactionNumber)
      implements Message {}
}
