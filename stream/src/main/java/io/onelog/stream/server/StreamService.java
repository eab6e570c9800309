package io.onelog.stream.server;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.Replica;
import io.onelog.replication.ReplicaManager;
import io.onelog.replication.ShardStateMachine;
import io.onelog.replication.ShardStateMachineFactory;
import io.onelog.stream.client.FenceClient;
import io.onelog.stream.client.WriteDispatcher;
import io.onelog.stream.record.Compressor;
import io.onelog.stream.record.Decompressor;
import io.onelog.stream.server.compaction.Compactor;
import io.onelog.stream.server.shard.ProduceCallback;
import io.onelog.stream.server.shard.ProducedBatch;
import io.onelog.stream.server.shard.ProducedBatchValidator;
import io.onelog.stream.server.shard.ShardServer;
import io.onelog.transport.Messenger;
import java.nio.ByteBuffer;
import java.util.function.UnaryOperator;

/**
 * The stream layer of a storage node's main loop: it serves the node's stream shards, and gives
 * other components on that loop clients for the shards of any node.
 */
public final class StreamService implements BatchProducer, ShardStateMachineFactory {
  private final ShardServer server;
  private final WriteDispatcher dispatcher;

  public StreamService(
      Environment environment,
      StreamServiceConfig config,
      Messenger messenger,
      MetadataClient view,
      ReplicaManager replicas,
      Decompressor decompressor,
      Compressor compressor) {
    server =
        new ShardServer(
            environment,
            config.shards(),
            messenger,
            view,
            replicas,
            decompressor,
            compressor,
            new Compactor(environment, config.compaction(), decompressor, compressor));
    dispatcher = new WriteDispatcher(environment, config.clients(), messenger, view);
  }

  /** Creates the state machine of a shard of any stream but the internal one. */
  @Override
  public ShardStateMachine createStateMachine(Replica replica, StreamInfo stream) {
    return server.createStateMachine(replica, stream);
  }

  @Override
  public void produce(ShardId shard, ByteBuffer batch, ProduceCallback callback) {
    server.produce(shard, batch, UnaryOperator.identity(), callback);
  }

  @Override
  public void appendPublish(ShardId shard, ByteBuffer batch, ProduceCallback callback) {
    server.produce(shard, batch, ProducedBatch::asPublish, callback);
  }

  @Override
  public void appendValidated(ProducedBatch batch, ProduceCallback callback) {
    server.appendValidated(batch, callback);
  }

  @Override
  public ProducedBatchValidator createValidator(
      Decompressor decompressor, Compressor compressor, int maxDecompressedBytes) {
    return server.createValidator(decompressor, compressor, maxDecompressedBytes);
  }

  /**
   * Creates the client of a session shard that this node has begun to lead. {@code leaderEpoch}
   * must exceed that of the shard's previous client, which is cancelled.
   */
  public FenceClient createFenceClient(int sessionShardIndex, int leaderEpoch) {
    return dispatcher.createFenceClient(sessionShardIndex, leaderEpoch);
  }
}
