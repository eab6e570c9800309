package io.onelog.stream.server.shard;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.ShardMap;
import io.onelog.core.codec.VersionGate;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.StreamKind;
import io.onelog.replication.Replica;
import io.onelog.replication.ReplicaManager;
import io.onelog.replication.ShardStateMachine;
import io.onelog.stream.mapping.TopicResolver;
import io.onelog.stream.protocol.EventBatch;
import io.onelog.stream.protocol.InheritanceRequest;
import io.onelog.stream.protocol.InheritanceResponse;
import io.onelog.stream.protocol.ShardBatch;
import io.onelog.stream.protocol.SupersessionQuery;
import io.onelog.stream.protocol.TransactionMarker;
import io.onelog.stream.protocol.WriteFrameBatcher;
import io.onelog.stream.protocol.WriteRequest;
import io.onelog.stream.protocol.WriteResponse;
import io.onelog.stream.record.BatchConverter;
import io.onelog.stream.record.BatchCost;
import io.onelog.stream.record.BatchWriter;
import io.onelog.stream.record.Compressor;
import io.onelog.stream.record.Decompressor;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.server.compaction.Compactor;
import io.onelog.stream.server.shard.ShardMetrics.ShardBatchRefusal;
import io.onelog.stream.server.shard.StreamShard.Leadership;
import io.onelog.stream.server.transaction.CoordinatorClient;
import io.onelog.stream.server.transaction.MarkerCache;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Routes writes to the stream shards that this node leads, and answers each peer with one frame per
 * batch of commits.
 */
public final class ShardServer {
  private static final int RESPONSE_FRAME_BYTES = 64 << 10;

  private final StreamShardContext context;
  private final MetadataView view;
  private final int nodeId;
  private final VersionGate versionGate;
  private final ReplicaManager replicas;
  private final HeldShardBatches heldShardBatches = new HeldShardBatches();
  private final ShardMap<ShardBatchHandler> handlersOfLedShards = new ShardMap<>();
  private final GrowthDriver growthDriver;
  private final ShardBatch requestCursor = new ShardBatch();

  public ShardServer(
      Environment environment,
      ShardConfig config,
      Messenger messenger,
      MetadataClient view,
      ReplicaManager replicas,
      Decompressor decompressor,
      Compressor compressor,
      Compactor compactor) {
    WriteFrameBatcher responses =
        new WriteFrameBatcher(messenger, WriteResponse::new, RESPONSE_FRAME_BYTES);
    TopicResolver resolver = new TopicResolver(view);
    this.context =
        new StreamShardContext(
            environment.loop(),
            environment.getVersionGate(),
            config,
            new ShardMetrics(environment),
            new EntryBufferPool(Math.max(1, messenger.getShardLoopCount())),
            view,
            new ProducedBatchValidator(
                config,
                environment.loop().getClock(),
                decompressor,
                compressor,
                config.maxDecompressedBytes()),
            new BatchConverter(decompressor, compressor),
            new RecordReader(decompressor),
            new BatchWriter(),
            resolver,
            new MisroutedPublishDetector(
                environment.loop(), environment.getVersionGate(), view, resolver),
            messenger,
            responses,
            compactor,
            new ShardBudgets(view, environment),
            new CoordinatorClient(environment.loop(), messenger, view),
            new MarkerCache(),
            this::appendValidated);
    this.view = view;
    this.versionGate = environment.getVersionGate();
    this.nodeId = messenger.getLocalEndpoint().nodeId();

    this.replicas = replicas;
    growthDriver =
        new GrowthDriver(
            environment,
            view,
            messenger,
            shard -> {
              releaseShardBatches(shard);
              responses.sendAll();
            });
    view.addListener(_ -> releaseObsoleteShardBatches());
    view.addListener(_ -> updateRetainedTransfers());
    messenger.register(WriteRequest.class, this::onRequest);
    messenger.register(EventBatch.class, this::onEventBatch);
    messenger.register(TransactionMarker.class, this::onMarker);
    messenger.register(InheritanceRequest.class, this::onInheritanceRequest);
    messenger.register(InheritanceResponse.class, (_, response) -> onInheritanceResponse(response));
    messenger.register(SupersessionQuery.class, this::onSupersessionQuery);
    messenger.register(SupersessionQuery.Reply.class, (_, reply) -> onSupersessionReply(reply));
    replicas.addCommitListener(_ -> responses.sendAll());
  }

  public ShardStateMachine createStateMachine(Replica replica, StreamInfo stream) {
    return new StreamShard(
        context,
        replica,
        stream,
        leadership -> onLeadershipChanged(replica.getShardId(), leadership));
  }

  private void onLeadershipChanged(ShardId shard, @Nullable Leadership leadership) {
    if (leadership == null) {
      handlersOfLedShards.remove(shard);
      growthDriver.removeShard(shard);
    } else {
      handlersOfLedShards.put(shard, leadership.shardBatches());
      growthDriver.addShard(shard, leadership.growth());
      releaseShardBatches(shard);
    }
  }

  /** Appends one batch from a Kafka producer. {@code batch} is borrowed. */
  public void produce(
      ShardId shard,
      ByteBuffer batch,
      UnaryOperator<ProducedBatch> markBatch,
      ProduceCallback callback) {
    if (view.getMetadata().getShard(shard) == null
        || view.getMetadata().isStreamDeleted(shard.streamId())) {
      refuseAsNotLeader(shard, callback);
    } else {
      appendValidated(markBatch.apply(validateBatch(shard, batch)), callback);
    }
  }

  /** Appends one batch from a Kafka producer. Its bytes are borrowed. */
  public void appendValidated(ProducedBatch batch, ProduceCallback callback) {
    Leadership leadership = findLeadership(batch.shardId());
    if (leadership == null || view.getMetadata().isStreamDeleted(batch.shardId().streamId())) {
      refuseAsNotLeader(batch.shardId(), callback);
      return;
    }
    if (StreamKind.fromStreamId(batch.shardId().streamId()).holdsEvents()) {
      context.refuseBatch(
          callback,
          ProduceError.INVALID_TOPIC_EXCEPTION,
          "only the broker writes to an event stream");
      return;
    }
    if (batch.transaction() != null && !versionGate.isActive(V3)) {
      context.refuseBatch(
          callback, ProduceError.NOT_ENOUGH_REPLICAS, "transactions need cluster version 3");
      return;
    }
    if (!leadership.growth().admitBatch(batch)) {
      context.refuseBatch(
          callback,
          ProduceError.NOT_ENOUGH_REPLICAS,
          "the keys of shard " + batch.shardId() + " are moving to added shards");
      return;
    }
    leadership.retainedTransfers().logStreamChanges(view.getMetadata());
    if (batch.isValidatedFor(view.getMetadata())) {
      // The shard decodes a batch again only to reserve memory for its retained records.
      context
          .loop()
          .getWorkBudget()
          .charge(
              batch.hasRetainedRecord()
                  ? batch.workUnits()
                  : BatchCost.computeCopyUnits(batch.sent().remaining()));
      leadership.batches().produce(batch, callback);
    } else {
      leadership
          .batches()
          .produce(
              validateBatch(batch.shardId(), batch.sent())
                  .withTransaction(batch.transaction())
                  .withResent(batch.isResent()),
              callback);
    }
  }

  public ProducedBatchValidator createValidator(
      Decompressor decompressor, Compressor compressor, int maxDecompressedBytes) {
    return new ProducedBatchValidator(
        context.config(),
        context.loop().getClock(),
        decompressor,
        compressor,
        maxDecompressedBytes);
  }

  private ProducedBatch validateBatch(ShardId shard, ByteBuffer sent) {
    ProducedBatch batch = context.validator().validateBatch(view.getMetadata(), shard, sent);
    context.loop().getWorkBudget().charge(batch.workUnits());
    return batch;
  }

  private void refuseAsNotLeader(ShardId shard, ProduceCallback callback) {
    context.refuseBatch(
        callback, ProduceError.NOT_LEADER_OR_FOLLOWER, "this node does not lead shard " + shard);
  }

  private void onRequest(Endpoint sender, WriteRequest request) {
    context.metrics().receivedFrames.increment();
    handleShardBatches(sender, requestCursor.wrap(request.shardBatches()), request.maxDelayNanos());
    requestCursor.releaseInput();
    context.responses().sendAll();
  }

  private void handleShardBatches(Endpoint sender, ShardBatch cursor, long maxDelayNanos) {
    WriteFrameBatcher.Frame response = context.responses().getFrame(sender);
    while (cursor.readNext()) {
      ShardBatchHandler handler =
          handlersOfLedShards.get(cursor.getStreamId(), cursor.getShardIndex());
      if (handler != null && !handler.isPaused()) {
        handler.handleShardBatch(response, cursor, maxDelayNanos);
        continue;
      }
      ShardId shard = new ShardId(cursor.getStreamId(), cursor.getShardIndex());
      growthDriver.recordDelayedWrite(shard);
      if (!mayBecomeLeader(shard) || !heldShardBatches.tryHoldShardBatch(shard, sender, cursor)) {
        context.refuseShardBatch(response, cursor, ShardBatchRefusal.NOT_LEADER);
      }
    }
  }

  private void onEventBatch(Endpoint sender, EventBatch batch) {
    if (!versionGate.isActive(V3)) {
      // A node with an empty disk has yet to learn the version. The sender repeats the batch.
      return;
    }
    ShardId shard = batch.shard();
    int sessionShardIndex = batch.sessionShardIndex();
    boolean isLookupQueue = batch.isLookupQueue();
    LongConsumer replySender =
        endSequence ->
            context
                .messenger()
                .send(
                    sender,
                    new EventBatch.Reply(
                        shard.streamId(), sessionShardIndex, endSequence, isLookupQueue));
    Leadership leadership = findLeadership(shard);
    if (leadership == null) {
      replySender.accept(EventBatch.Reply.REFUSED);
    } else {
      leadership.eventBatches().handleBatch(batch, replySender);
    }
  }

  private void onMarker(Endpoint sender, TransactionMarker marker) {
    if (!versionGate.isActive(V3)) {
      return;
    }
    Consumer<Boolean> replySender =
        isCommitted ->
            context
                .messenger()
                .send(
                    sender,
                    new TransactionMarker.Reply(
                        marker.shard(),
                        marker.producerId(),
                        marker.transactionNumber(),
                        isCommitted));
    Leadership leadership = findLeadership(marker.shard());
    boolean isDeleted = view.getMetadata().isStreamDeleted(marker.shard().streamId());
    if (leadership == null || isDeleted) {
      replySender.accept(isDeleted);
    } else {
      leadership.markers().handleMarker(marker, replySender);
    }
  }

  private void releaseShardBatches(ShardId shard) {
    heldShardBatches.releaseShardBatches(
        shard, (sender, bytes) -> handleShardBatches(sender, new ShardBatch().wrap(bytes), 0));
  }

  /** A deposed leader may lack a message, so it does not answer, and the sender retries. */
  private void onInheritanceRequest(Endpoint sender, InheritanceRequest request) {
    Replica replica = replicas.getReplica(request.catchAllShard());
    if (replica == null
        || !(replica.getStateMachine() instanceof StreamShard shard)
        || shard.getLeadership() == null) {
      return;
    }
    replica.confirmLeadership(
        isConfirmed -> {
          if (isConfirmed) {
            List<String> inheritedTopics =
                request.topics().stream().filter(shard.getRetainedTable()::hasMessage).toList();
            context.messenger().send(sender, new InheritanceResponse(request, inheritedTopics));
          }
        });
  }

  private void onInheritanceResponse(InheritanceResponse response) {
    Leadership leadership = findLeadership(response.request().shard());
    if (leadership != null) {
      leadership.tombstoneCollector().onResponse(response);
    }
  }

  /** The table holds only committed changes, so even a deposed leader's answer is true. */
  private void onSupersessionQuery(Endpoint sender, SupersessionQuery query) {
    Replica replica = replicas.getReplica(query.shard());
    if (replica != null
        && replica.isLeader()
        && replica.getStateMachine() instanceof StreamShard shard) {
      List<String> topics =
          query.topics().stream().filter(shard.getRetainedTable()::hasChangedTopic).toList();
      // A subscription that started before a change holds the log start at or below it.
      // Inherited changes lie below a child's base, where its log starts whatever is held.
      long startOffset =
          replica.getLogStartOffset() > view.getMetadata().getBaseOffset(query.shard())
              ? replica.getLogStartOffset()
              : 0;
      List<String> obsoleteTopics =
          topics.stream()
              .filter(topic -> shard.getRetainedTable().hasChangedTopicBelow(topic, startOffset))
              .toList();
      if (!topics.isEmpty()) {
        context
            .messenger()
            .send(
                sender,
                new SupersessionQuery.Reply(
                    query.catchAllShard(), query.commitOffset(), topics, obsoleteTopics));
      }
    }
  }

  private void onSupersessionReply(SupersessionQuery.Reply reply) {
    Leadership leadership = findLeadership(reply.catchAllShard());
    if (leadership != null) {
      leadership.supersededMessages().onReply(reply);
    }
  }

  /** A writer may learn the outcome of an election before its winner does. */
  private boolean mayBecomeLeader(ShardId shard) {
    ShardInfo info = view.getMetadata().getShard(shard);
    return info != null && (info.leaderId() == nodeId || !info.hasLeader());
  }

  private void updateRetainedTransfers() {
    for (Replica replica : replicas.getReplicas()) {
      if (replica.isLeader() && replica.getStateMachine() instanceof StreamShard streamShard) {
        streamShard.updateRetainedTransfers();
      }
    }
  }

  private void releaseObsoleteShardBatches() {
    for (ShardId shard : heldShardBatches.copyShardIds()) {
      if (!mayBecomeLeader(shard)) {
        releaseShardBatches(shard);
      }
    }
    context.responses().sendAll();
  }

  private @Nullable Leadership findLeadership(ShardId shard) {
    Replica replica = replicas.getReplica(shard);
    return replica != null && replica.getStateMachine() instanceof StreamShard streamShard
        ? streamShard.getLeadership()
        : null;
  }
}
