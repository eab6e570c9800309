package io.onelog.stream.server.shard;

import static java.util.Objects.requireNonNull;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.GrowthRequest;
import io.onelog.metadata.GrowthStep;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.capacity.StateBudget;
import io.onelog.replication.Replica;
import io.onelog.stream.mapping.KeyRouter;
import io.onelog.stream.protocol.HandoffChunk;
import io.onelog.stream.protocol.ShardBatch;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.server.growth.GrowthPart;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One leader's part in the growth of its stream: which keys it has lost, whether its publishes must
 * wait, and what it inherits as a child.
 */
final class ShardGrowth {
  /** After this long without progress, publishes resume and the hand-off starts again. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(1);

  private final StreamShardContext context;
  private final Replica replica;
  private final StreamShardState state;
  private final EntryAppender appender;
  private final ConnectionOrderGuard orderGuard;
  private final StateBudget.Account fenceAccount;
  private final int shardIndex;
  private final MovedMessageRemover movedMessages;
  private final RecordEndReporter recordEnds;

  /** Null unless the stream has grown. */
  private @Nullable KeyRouter router;

  private @Nullable GrowthRequest openRequest;
  private @Nullable ParentHandoff handoff;
  private int attemptCount;
  private int fenceCollectionCount;
  private boolean hasDelayedWrite;

  /** Such a child ignores the hand-off, so it would never get a publish that its parent stores. */
  private boolean hasCompleteChild;

  private record ChunkWaiter(Runnable sendReply) implements CommitWaiter {
    @Override
    public void onCommitted() {
      sendReply.run();
    }

    @Override
    public void onAborted() {
      // The parent repeats the chunk to the next leader.
    }
  }

  ShardGrowth(
      StreamShardContext context,
      Replica replica,
      StreamShardState state,
      EntryAppender appender,
      ConnectionOrderGuard orderGuard,
      StateBudget.Account fenceAccount) {
    this.orderGuard = orderGuard;
    this.fenceAccount = fenceAccount;
    this.context = context;
    this.replica = replica;
    this.state = state;
    this.appender = appender;
    shardIndex = replica.getShardId().index();
    movedMessages = new MovedMessageRemover(context.loop(), replica, state, appender);
    recordEnds = new RecordEndReporter(context.loop(), replica);
  }

  void applyMetadata(ClusterMetadata metadata) {
    StreamInfo stream = metadata.getStream(replica.getShardId().streamId());
    openRequest = stream == null ? null : stream.findOpenGrowthRequest();
    hasDelayedWrite &= openRequest != null;
    if (stream == null || stream.growthSteps().isEmpty()) {
      router = null;
    } else if (router == null || !router.getRouting().equals(stream.getRouting())) {
      router = new KeyRouter(stream);
      movedMessages.setRouter(router);
    }
    hasCompleteChild = router != null && router.getRouting().hasCompleteChild(shardIndex);
    GrowthStep step = router == null ? null : router.getRouting().findNextHandoff(shardIndex);
    if (handoff != null && (step == null || step.shardCount() != handoff.getShardCount())) {
      handoff.logPause("has ended");
      handoff = null;
    }
  }

  void close() {
    movedMessages.close();
    recordEnds.close();
  }

  void reportRecordEndsIfDue(MetadataClient controller) {
    if (router != null) {
      recordEnds.reportIfDue(controller);
    }
  }

  void onEntriesLost() {
    recordEnds.onEntriesLost();
  }

  /** Returns whether {@link GrowthDriver} has work to do for this shard. */
  boolean isActive() {
    return openRequest != null
        || (router != null && router.getRouting().isPendingParent(shardIndex));
  }

  /** Returns whether the operations of gateways and session shards must wait. */
  boolean isPaused() {
    return isHandingOff()
        || hasCompleteChild
        || (openRequest != null && !openRequest.hasDeviceState() && !hasDeviceState());
  }

  boolean isHandingOff() {
    return handoff != null && handoff.isPaused();
  }

  /** Makes the next report say that the shard is in use, which ends the pause of a request. */
  void recordDelayedWrite() {
    hasDelayedWrite = openRequest != null;
  }

  /** Returns whether the current publish of {@code batch} belongs to another shard by now. */
  boolean hasLostKey(ShardBatch batch) {
    return router != null
        && router.getRouting().mayHaveLostKeys(shardIndex)
        && router.hasLostKey(shardIndex, router.hashKey(batch.readRecordKey()));
  }

  /** Returns whether the shard can take {@code batch} now. Only some depend on their shard. */
  boolean admitBatch(ProducedBatch batch) {
    if (router != null
        && router.getRouting().isHandoffPending(shardIndex)
        && !router.getRouting().isPendingParent(shardIndex)) {
      // The parent may not know of the split yet, and its records are read before this shard's.
      return false;
    }
    if (!batch.isPublish() && !batch.hasRetainedRecord()) {
      return true;
    }
    if (isPaused()
        || (router != null
            && router.getRouting().isHandoffPending(shardIndex)
            && batch.hasRetainedRecord())) {
      hasDelayedWrite |= openRequest != null && batch.hasRetainedRecord();
      return false;
    }
    if (router == null || !batch.isPublish()) {
      return true;
    }
    RecordReader record = context.recordReader().wrap(batch.sent());
    return !record.next() || !router.hasLostKey(shardIndex, router.hashKey(record.getKey()));
  }

  @Nullable GrowthRequest getOpenRequest() {
    return openRequest;
  }

  /** Returns what the open request still lacks from this shard, or null. */
  Command.@Nullable ShardUsage findUnreportedUsage() {
    if (openRequest == null
        || !(openRequest.unreportedIndexes().contains(shardIndex)
            || (hasDelayedWrite && !openRequest.hasDeviceState()))) {
      return null;
    }
    return new Command.ShardUsage(
        shardIndex,
        replica.getLeaderEpoch(),
        hasDelayedWrite || hasDeviceState(),
        state.getGrowth().hasProducerBatches() || state.getProducers().getSizeBytes() > 0);
  }

  /** Starts an attempt if none is running, or if that has stalled. */
  void startHandoffIfDue(MetadataClient controller) {
    if (router != null
        && router.getRouting().isPendingParent(shardIndex)
        && (handoff == null || handoff.isStalled(STALL_TIMEOUT))) {
      if (handoff != null) {
        handoff.logPause("has stalled, and starts again");
      }
      fenceCollectionCount = 0;
      handoff = new ParentHandoff(context, controller, replica, state, router, ++attemptCount);
    }
  }

  @Nullable ParentHandoff getHandoff() {
    return handoff;
  }

  /**
   * Returns whether the hand-off can pause publishes now. If the children cannot each hold all
   * fences, both generations are collected first, which leaves those of the last seconds.
   */
  boolean prepareHandoff() {
    if (handoff == null || !handoff.isReady()) {
      return false;
    }
    if (hasExcessFences()
        && orderGuard.tryCollectGeneration(
            context.loop().getMonotonicNanos(), () -> appender.getOpenEntry().changes())) {
      fenceCollectionCount++;
      appender.flush();
    }
    return !hasExcessFences();
  }

  private boolean hasExcessFences() {
    return fenceCollectionCount < 2
        && state.getClientFences().getFenceCount()
            > ConnectionOrderGuard.computeEqualPartCount(fenceAccount);
  }

  void pauseForHandoff() {
    appender.flush();
    requireNonNull(handoff)
        .pausePublishes(ConnectionOrderGuard.computeEqualPartCount(fenceAccount));
  }

  void onCommit() {
    if (handoff != null) {
      handoff.onCommit();
    }
  }

  /**
   * Stores {@code chunk} if it is the next one, and runs {@code sendReply} once it is committed.
   */
  void handleChunk(HandoffChunk chunk, Runnable sendReply) {
    GrowthPart part = state.getGrowth();
    if (router == null
        || !router.getRouting().isPendingChild(shardIndex)
        || !replica.isWritable()) {
      return;
    }
    if (router.getRouting().isCompleteChild(shardIndex)) {
      sendReply.run();
      return;
    }
    appender.flush();
    if (part.isNextChunk(chunk)) {
      ByteBuffer changes = GrowthPart.encodeChunk(replica.getVersionGate(), chunk);
      // A chunk that cannot be applied must stop only this leader, and not reach the other
      // replicas.
      state.apply(changes.duplicate());
      replica.appendState(changes);
      context.loop().getWorkBudget().chargeBytes(chunk.changes().length);
    } else if (!part.hasChunk(chunk)) {
      return;
    }
    if (replica.getCommitIndex() == replica.getLastIndex()) {
      sendReply.run();
    } else {
      appender.awaitCommit(new ChunkWaiter(sendReply));
    }
  }

  private boolean hasDeviceState() {
    return !state.getWriters().isEmpty()
        || state.getRetainedPart().hasRetainedRecords()
        || !state.getRetainedTable().isUnused()
        || !state.getRetainedTable().getTombstones().isEmpty();
  }
}
