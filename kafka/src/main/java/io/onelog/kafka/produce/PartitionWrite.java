package io.onelog.kafka.produce;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.kafka.cluster.ShardAccess;
import io.onelog.kafka.cluster.ShardResolver;
import io.onelog.kafka.protocol.KafkaConnectionState;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.ShardInfo;
import io.onelog.security.Principal;
import io.onelog.stream.record.InvalidBatchException;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.record.RecordBatch;
import io.onelog.stream.server.shard.ProduceCallback;
import io.onelog.stream.server.shard.ProduceResult;
import io.onelog.stream.server.shard.ProducedBatch;
import java.nio.ByteBuffer;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.jspecify.annotations.Nullable;

/** One batch of a Produce request. Its shard loop sets the outcome, which the I/O loop reads. */
final class PartitionWrite {
  /** {@code leaderHint} is where the client should retry, if the shard loop knows that. */
  record Outcome(ProduceResult result, ShardAccess.@Nullable LeaderHint leaderHint) {}

  private final ShardId shardId;
  private final PartitionProduceResponse response;

  private volatile @Nullable ByteBuffer bytes;
  private volatile @Nullable Outcome outcome;

  /** Copies {@code borrowedBytes}. */
  PartitionWrite(ShardId shardId, ByteBuffer borrowedBytes, PartitionProduceResponse response) {
    this.shardId = shardId;
    this.response = response;
    this.bytes = ByteBuffer.allocate(borrowedBytes.remaining()).put(borrowedBytes).flip();
  }

  ShardId getShardId() {
    return shardId;
  }

  PartitionProduceResponse getResponse() {
    return response;
  }

  /** Returns null after {@link #releaseBytes}. */
  @Nullable ByteBuffer findBytes() {
    return bytes;
  }

  ByteBuffer getBytes() {
    return requireNonNull(bytes);
  }

  /** Keeps a request that waits for its commits from holding its batches. */
  void releaseBytes() {
    bytes = null;
  }

  @Nullable Outcome getOutcome() {
    return outcome;
  }

  /** Returns the header of the unvalidated batch, or null if it has none. */
  @Nullable RecordBatch findHeader() {
    try {
      return new RecordBatch().wrap(getBytes(), getBytes().position());
    } catch (InvalidBatchException _) { // The validation reports it.
      return null;
    }
  }

  /** Runs on the shard loop. */
  void appendBatch(
      ShardWriter writer,
      ProducedBatch batch,
      Principal principal,
      KafkaRequest request,
      boolean expectsResponse,
      Runnable onDone) {
    KafkaConnectionState client = request.getClientState();

    ProduceCallback callback =
        result -> {
          boolean isRedirected = result.error() == ProduceError.NOT_LEADER_OR_FOLLOWER;
          ShardAccess.LeaderHint leaderHint =
              isRedirected ? redirectClient(writer.dispatcher().getShards(), client) : null;
          outcome = new Outcome(result, leaderHint);
          onDone.run();
        };
    if (client.getSite() == null) {
      writer.dispatcher().dispatchBatch(batch, callback);
    } else {
      // A producer with acks=0 may close at once, and repeats nothing.
      boolean isDiscardable = expectsResponse || batch.transaction() != null;
      writer
          .forwarder()
          .forwardBatch(batch, principal, isDiscardable ? request::isClosed : null, callback);
    }
  }

  private ShardAccess.@Nullable LeaderHint redirectClient(
      ShardResolver shards, KafkaConnectionState client) {
    if (shards.getCluster().isIsolated()) {
      client.requestRedirect();
    }
    ShardInfo shard = shards.getCluster().getMetadata().getShard(shardId);
    return shard == null ? null : shards.findLeaderHint(shard);
  }
}
