package io.onelog.stream.server.shard;

import io.onelog.core.codec.VersionGate;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataView;
import io.onelog.stream.mapping.TopicResolver;
import io.onelog.stream.protocol.ShardBatch;
import io.onelog.stream.protocol.ShardBatchResult;
import io.onelog.stream.protocol.WriteFrameBatcher;
import io.onelog.stream.record.BatchConverter;
import io.onelog.stream.record.BatchWriter;
import io.onelog.stream.record.InvalidBatchException;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.server.compaction.Compactor;
import io.onelog.stream.server.shard.ShardMetrics.ShardBatchRefusal;
import io.onelog.stream.server.transaction.CoordinatorClient;
import io.onelog.stream.server.transaction.MarkerCache;
import io.onelog.transport.Messenger;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** What all stream shards of a node share. */
record StreamShardContext(
    EventLoop loop,
    VersionGate versionGate,
    ShardConfig config,
    ShardMetrics metrics,
    EntryBufferPool bufferPool,
    MetadataView view,
    ProducedBatchValidator validator,
    BatchConverter converter,
    RecordReader recordReader,
    BatchWriter scratchBatch,
    TopicResolver resolver,
    MisroutedPublishDetector misroutedPublishes,
    Messenger messenger,
    WriteFrameBatcher responses,
    Compactor compactor,
    ShardBudgets budgets,
    CoordinatorClient coordinators,
    MarkerCache markerCache,
    BiConsumer<ProducedBatch, ProduceCallback> batchSubmitter) {

  void refuseShardBatch(
      WriteFrameBatcher.Frame response, ShardBatch shardBatch, ShardBatchRefusal reason) {
    metrics.countRefusal(reason);
    ShardBatchResult.writeRefusal(
        response.startItem(),
        shardBatch,
        reason == ShardBatchRefusal.SLOW_CLOCK ? loop.getClock().getEarliestElapsedMillis() : 0);
  }

  void refuseBatch(ProduceCallback callback, ProduceError error, @Nullable String message) {
    metrics.countRefusal(error);
    callback.onComplete(ProduceResult.createFailure(error, message));
  }

  void refuseBatch(ProduceCallback callback, InvalidBatchException cause) {
    metrics.countRefusal(cause.getError());
    callback.onComplete(
        ProduceResult.createFailure(cause.getError(), cause.getMessage(), cause.getRecordErrors()));
  }
}
