package io.onelog.transaction.protocol;

import static io.onelog.core.codec.ClusterVersion.V3;
import static io.onelog.core.codec.ClusterVersion.V4;
import static io.onelog.core.codec.ClusterVersion.V6;

import io.onelog.core.ShardId;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommittedOffset;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a coordinator can be asked to do. Each may be repeated if its outcome is unknown. */
public sealed interface CoordinatorOperation {
  String transactionalId();

  /**
   * Fences the earlier incarnations, and aborts their transaction.
   *
   * @param expected the sender's incarnation, or {@link ProducerEpoch#NONE} for a new producer
   * @param spareProducerId an unused id, for a new transactional id or exhausted epochs
   * @param userName the creator of a new transactional id, or null for an anonymous client
   */
  @Since(V3)
  @TypeId(1)
  record InitProducer(
      String transactionalId,
      ProducerEpoch expected,
      int timeoutMs,
      long spareProducerId,
      @Since(V6) @Nullable String userName)
      implements CoordinatorOperation {}

  /** Adds shards and groups to the transaction, which it starts if necessary. */
  @Since(V3)
  @TypeId(2)
  record AddParticipants(
      String transactionalId, ProducerEpoch producer, List<ShardId> shardIds, List<String> groupIds)
      implements CoordinatorOperation {}

  /**
   * Has the controller stage offsets.
   *
   * @param addsGroup whether this implies {@link AddParticipants}, as in KIP-890
   * @param generation as in {@link Command.StageOffsets}, like {@code member}
   * @param earliestSendMs an elapsed time that precedes the client's request, or 0 if the epoch
   *     identifies its transaction
   */
  @Since(V3)
  @TypeId(3)
  record StageOffsets(
      String transactionalId,
      ProducerEpoch producer,
      String groupId,
      boolean addsGroup,
      int generation,
      Map<ShardId, CommittedOffset> offsets,
      @Since(V4) Command.@Nullable MemberFence member,
      @Since(V4) long earliestSendMs)
      implements CoordinatorOperation {}

  /**
   * Decides the transaction.
   *
   * @param raisesEpoch whether the client follows KIP-890
   * @param spareProducerId an unused id if {@code raisesEpoch} and the epochs are exhausted
   * @param transactionNumber without {@code raisesEpoch}, the transaction that was ongoing before
   *     the client sent its request, or 0 if that is unknown
   */
  @Since(V3)
  @TypeId(4)
  record EndTransaction(
      String transactionalId,
      ProducerEpoch producer,
      boolean isCommit,
      boolean raisesEpoch,
      long spareProducerId,
      long transactionNumber)
      implements CoordinatorOperation {}

  /** Aborts the transaction {@code transactionNumber} for an operator, and fences its producer. */
  @Since(V3)
  @TypeId(5)
  record AbortTransaction(String transactionalId, long transactionNumber)
      implements CoordinatorOperation {}

  @Since(V3)
  @TypeId(6)
  record DescribeId(String transactionalId) implements CoordinatorOperation {}

  /** Returns a page of the shard's ids after {@code transactionalId}, which is empty at the end. */
  @Since(V3)
  @TypeId(7)
  record ListIds(String transactionalId) implements CoordinatorOperation {}
}
