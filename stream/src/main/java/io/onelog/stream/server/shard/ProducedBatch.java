package io.onelog.stream.server.shard;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.ExpiryStart;
import io.onelog.metadata.StreamInfo;
import io.onelog.stream.protocol.TransactionalWrite;
import io.onelog.stream.record.InvalidBatchException;
import io.onelog.stream.server.producer.ProducerTable;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A Kafka producer's batch with the outcome of all checks that need no state of its shard.
 *
 * @param image the metadata by which the batch was validated
 * @param sent the bytes as the producer sent them
 * @param converted {@code sent} in the codec that the stream prescribes
 * @param expiredRecordCount the records whose message expiry had passed when they arrived
 * @param maxTimestamp the greatest record timestamp as sent
 * @param fingerprint as in {@link ProducerTable.Batch}
 * @param movedRecordId see {@link io.onelog.stream.mapping.ProducedRecordCheck#getMovedRecordId}
 * @param isOnlyBatch whether its request has no other batch
 * @param isPublish whether it comes from the HTTP API, which has chosen the shard by its key
 * @param isResent whether a forwarding node has sent this attempt of the producer before
 * @param error why the batch may not be appended
 * @param duplicateError why the batch is refused even as a duplicate, which is not judged by
 *     settings that may have changed since the original was accepted
 * @param workUnits the {@link io.onelog.stream.record.BatchCost} of the validation
 * @param transaction null unless its request names a transactional id. The shard may then hold the
 *     batch, whose bytes must not change before its outcome.
 * @param userName the user to whom a new producer is charged, or null for an anonymous client
 */
public record ProducedBatch(
    ShardId shardId,
    ClusterMetadata image,
    ByteBuffer sent,
    ByteBuffer converted,
    ExpiryStart expiryStart,
    int expiredRecordCount,
    long maxTimestamp,
    long fingerprint,
    boolean hasRetainedRecord,
    long movedRecordId,
    boolean isOnlyBatch,
    boolean isPublish,
    boolean isResent,
    @Nullable InvalidBatchException error,
    @Nullable InvalidBatchException duplicateError,
    long workUnits,
    @Nullable TransactionalWrite transaction,
    @Nullable String userName) {

  public int measureIdBytes() {
    return TransactionalWrite.measureIdBytes(transaction);
  }

  /** Returns this batch as the only one of its request. */
  public ProducedBatch asOnlyBatch() {
    return copyBatch(expiryStart, true, false, isResent, transaction, userName);
  }

  /** Returns this batch as a publish, whose timestamp shows when a node received it. */
  public ProducedBatch asPublish() {
    return copyBatch(ExpiryStart.TIMESTAMP, true, true, isResent, transaction, userName);
  }

  /** Returns this batch as part of a request that names {@code newTransaction}. */
  public ProducedBatch withTransaction(@Nullable TransactionalWrite newTransaction) {
    return newTransaction == null
        ? this
        : copyBatch(expiryStart, isOnlyBatch, isPublish, isResent, newTransaction, userName);
  }

  public ProducedBatch withResent(boolean newIsResent) {
    return newIsResent == isResent
        ? this
        : copyBatch(expiryStart, isOnlyBatch, isPublish, newIsResent, transaction, userName);
  }

  public ProducedBatch withUser(@Nullable String newUserName) {
    return newUserName == null
        ? this
        : copyBatch(expiryStart, isOnlyBatch, isPublish, isResent, transaction, newUserName);
  }

  private ProducedBatch copyBatch(
      ExpiryStart newExpiryStart,
      boolean newIsOnlyBatch,
      boolean newIsPublish,
      boolean newIsResent,
      @Nullable TransactionalWrite newTransaction,
      @Nullable String newUserName) {

    return new ProducedBatch(
        shardId,
        image,
        sent,
        converted,
        newExpiryStart,
        expiredRecordCount,
        maxTimestamp,
        fingerprint,
        hasRetainedRecord,
        movedRecordId,
        newIsOnlyBatch,
        newIsPublish,
        newIsResent,
        error,
        duplicateError,
        workUnits,
        newTransaction,
        newUserName);
  }

  /**
   * Returns whether the validation may be relied on under {@code current}. A retained record may
   * belong to another partition in any other image, and any record of the catch-all stream to a new
   * stream.
   */
  @SuppressWarnings("ReferenceEquality") // All loops of a node share each immutable image.
  boolean isValidatedFor(ClusterMetadata current) {
    if (image == current) {
      return true;
    }
    StreamInfo stream = current.getStream(shardId.streamId());
    StreamInfo validated = requireNonNull(image.getStream(shardId.streamId()));
    return stream == null
        || (!hasRetainedRecord
            && stream.getShardCount() == validated.getShardCount()
            && (!stream.config().template().isCatchAll()
                || image.getNextStreamId() == current.getNextStreamId())
            && stream.config().equals(validated.config()));
  }
}
