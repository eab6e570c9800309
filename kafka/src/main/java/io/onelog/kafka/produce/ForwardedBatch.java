package io.onelog.kafka.produce;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.security.Principal;
import io.onelog.stream.protocol.TransactionalWrite;
import io.onelog.stream.protocol.TransitTime;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.record.RecordError;
import io.onelog.stream.server.shard.ProduceResult;
import io.onelog.transport.Message;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A producer's batch on its way from the node that the producer is connected to, to the same shard
 * loop of the shard's leader.
 *
 * @param accessVersion the version of the users and rules that allowed {@code principal} to write
 * @param isResent whether the sender has sent these bytes before, and got no result
 * @param sendTimeMs see {@link TransitTime}; set only if no sequence or epoch fences a late copy
 */
@Since(ClusterVersion.V3)
@TypeId(1503)
record ForwardedBatch(
    long attemptId,
    ShardId shardId,
    Principal principal,
    long accessVersion,
    boolean isOnlyBatch,
    @Nullable TransactionalWrite transaction,
    ByteBuffer bytes,
    @Since(ClusterVersion.V4) boolean isResent,
    @Since(ClusterVersion.V6) long sendTimeMs)
    implements Message {
  /** Asks the sender of a late batch whether its client still awaits it. */
  @Since(ClusterVersion.V6)
  @TypeId(3100)
  record ClientQuery(long attemptId) implements Message {}

  /** The answer to {@link ClientQuery}, which is sent at {@code sendTimeMs}. */
  @Since(ClusterVersion.V6)
  @TypeId(3101)
  record ClientStatus(long attemptId, boolean isAbandoned, long sendTimeMs) implements Message {}

  /** The leader's {@link ProduceResult}, whose {@code error} is given by its Kafka code. */
  @Since(ClusterVersion.V3)
  @TypeId(1504)
  record Result(
      long attemptId,
      short errorCode,
      long baseOffset,
      long appendTimeMillis,
      @Nullable String errorMessage,
      List<RecordError> recordErrors)
      implements Message {
    static Result fromResult(long attemptId, ProduceResult result) {
      return new Result(
          attemptId,
          result.error().getCode(),
          result.baseOffset(),
          result.appendTimeMillis(),
          result.errorMessage(),
          result.recordErrors());
    }

    ProduceResult toResult() {
      ProduceError error =
          Arrays.stream(ProduceError.values())
              .filter(candidate -> candidate.getCode() == errorCode)
              .findFirst()
              .orElse(ProduceError.REQUEST_TIMED_OUT);
      return new ProduceResult(error, baseOffset, appendTimeMillis, errorMessage, recordErrors);
    }
  }
}
