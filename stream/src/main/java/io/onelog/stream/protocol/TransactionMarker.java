package io.onelog.stream.protocol;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.ShardId;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;

/**
 * Ends a transaction on one stream shard. A coordinator sends it to the shard's leader once its
 * decision is committed, and repeats it until a {@link Reply} confirms it. The shard recognizes a
 * repeated or late marker by {@code transactionNumber}, so that never ends a later transaction.
 *
 * @param producerEpoch the shard refuses lower epochs afterwards
 * @param transactionNumber positive, and greater for each later transaction of {@code producerId},
 *     across all coordinator epochs
 * @param coordinatorEpoch stored in the control record, as in Kafka
 */
@Since(V3)
@TypeId(1950)
public record TransactionMarker(
    ShardId shard,
    long producerId,
    int producerEpoch,
    long transactionNumber,
    int coordinatorEpoch,
    boolean isCommit)
    implements Message {

  /**
   * Goes to the marker's sender.
   *
   * @param isCommitted true if the marker is on two disks or the stream is deleted; false if the
   *     receiver does not lead the shard or cannot write at present
   */
  @Since(V3)
  @TypeId(1951)
  public record Reply(ShardId shard, long producerId, long transactionNumber, boolean isCommitted)
      implements Message {}
}
