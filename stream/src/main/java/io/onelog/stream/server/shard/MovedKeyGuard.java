package io.onelog.stream.server.shard;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataView;
import io.onelog.replication.Replica;
import io.onelog.stream.record.InvalidBatchException;
import io.onelog.stream.record.ProduceError;
import org.agrona.collections.LongHashSet;

/**
 * Keeps from subscribers the records that a Kafka producer with old metadata sends to the parent of
 * their key's shard, where they could follow newer ones. See
 * journal/2722-stale-producers-after-a-split.md.
 */
final class MovedKeyGuard {
  private static final int MAX_REMEMBERED_RECORD_COUNT = 4_096;

  private final MetadataView view;
  private final Replica replica;
  private final EntryAppender appender;

  /** The moved records whose producers have been told to refresh their metadata. */
  private final LongHashSet retriedRecordIds = new LongHashSet();

  /** This leader's metadata may lack the read intent of such a subscription. */
  private boolean hasStartedSubscription;

  /** No later entry has a moved record. */
  private long lastMovedIndex;

  MovedKeyGuard(MetadataView view, Replica replica, EntryAppender appender) {
    this.view = view;
    this.replica = replica;
    this.appender = appender;
  }

  /**
   * Throws {@link InvalidBatchException} if the new {@code batch} has a moved record that a
   * subscriber might get. A batch cannot change its partition, so only the first refusal is
   * retriable: it makes the producer choose the child for the records that follow.
   */
  void checkBatch(ProducedBatch batch) {
    if (batch.movedRecordId() == 0 || batch.isPublish() || !mayHaveSubscribers()) {
      return;
    }
    if (retriedRecordIds.size() >= MAX_REMEMBERED_RECORD_COUNT) {
      retriedRecordIds.clear();
    }
    boolean isRetriable =
        replica.getVersionGate().isActive(ClusterVersion.V4)
            && retriedRecordIds.add(batch.movedRecordId());
    throw new InvalidBatchException(
        isRetriable ? ProduceError.LEADER_NOT_AVAILABLE : ProduceError.INVALID_RECORD,
        "a split has moved a key out of partition %d, and MQTT subscribers need each key in order: send the record again, partitioned by murmur2 (librdkafka: partitioner=murmur2_random)"
            .formatted(batch.shardId().index()));
  }

  /** Must follow the append of {@code batch}. */
  void onBatchAppended(ProducedBatch batch) {
    if (batch.movedRecordId() != 0) {
      lastMovedIndex = appender.getLastAcceptedIndex();
    }
  }

  /** Runs {@code action} once no moved record can follow the commit offset. */
  void prepareSubscription(Runnable action) {
    hasStartedSubscription = true;
    if (lastMovedIndex <= replica.getCommitIndex()) {
      action.run();
    } else {
      appender.awaitCommit(
          new CallbackWaiter(
              isCommitted -> {
                if (isCommitted) {
                  action.run();
                }
              }));
    }
  }

  private boolean mayHaveSubscribers() {
    ClusterMetadata metadata = view.getMetadata();
    return hasStartedSubscription
        || metadata.getReaders().mayHaveSubscribers(replica.getShardId().streamId(), metadata);
  }
}
