package io.onelog.stream.server.shard;

import static io.onelog.core.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.metadata.Command;
import io.onelog.metadata.GrowthStep;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.ShardInfo;
import io.onelog.replication.Replica;
import io.onelog.stream.mapping.KeyRouter;
import io.onelog.stream.protocol.HandoffChunk;
import io.onelog.stream.server.growth.HandoffEncoder;
import io.onelog.stream.server.growth.ReferencedWills;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt of a parent's leader to hand keys to its children. It pauses publishes, copies their
 * state, and asks the controller to move the keys. The controller accepts that only in this leader
 * epoch, so a later leader either knows of the move or starts again.
 */
final class ParentHandoff {
  private static final Logger LOGGER = LoggerFactory.getLogger(ParentHandoff.class);

  /** Divided among the children, so that a round stays within the queues of the transport. */
  private static final int ROUND_BYTES = 1 << 20;

  private static final int MIN_CHUNK_BYTES = 4 << 10;

  private enum Phase {
    /** An empty chunk finds whether every child can commit. Publishes continue. */
    PROBING,
    READY,
    /** Publishes are paused from here on. */
    DRAINING,
    COPYING,
    /** The keys may move at any time, so the attempt can no longer be abandoned. */
    COMPLETING
  }

  private final StreamShardContext context;
  private final MetadataClient controller;
  private final Replica replica;
  private final StreamShardState state;
  private final KeyRouter router;
  private final long attempt;
  private final int shardCount;
  private final List<Integer> childIndexes;
  private final ReferencedWills wills;
  private final Map<Integer, byte[]> unconfirmedChunks = new TreeMap<>();
  private Phase phase = Phase.PROBING;
  private @Nullable HandoffEncoder encoder;
  private int chunkIndex;
  private int maxFenceCount;
  private long endOffset;
  private long lastEntryIndex;
  private long pauseStartNanos;
  private long progressNanos;
  private boolean isSubmitting;

  ParentHandoff(
      StreamShardContext context,
      MetadataClient controller,
      Replica replica,
      StreamShardState state,
      KeyRouter router,
      int attemptNumber) {
    this.context = context;
    this.controller = controller;
    this.replica = replica;
    this.state = state;
    this.router = router;
    attempt = (long) replica.getLeaderEpoch() << Integer.SIZE | attemptNumber;
    int parentIndex = replica.getShardId().index();
    GrowthStep step = requireNonNull(router.getRouting().findNextHandoff(parentIndex));
    shardCount = step.shardCount();
    int stride = step.previousCount();
    childIndexes =
        IntStream.iterate(
                parentIndex + stride, index -> index < shardCount, index -> index + stride)
            .boxed()
            .toList();
    childIndexes.forEach(index -> unconfirmedChunks.put(index, new byte[0]));
    sendChunks();
    wills =
        new ReferencedWills(
            replica,
            router.getTemplate(),
            context.recordReader(),
            state.getRetainedTable(),
            topic -> childIndexes.contains(router.hashTopic(topic) % getShardCount()));
    wills.readWills();
  }

  /** Returns the shard count after the split to which this hand-off belongs. */
  int getShardCount() {
    return shardCount;
  }

  boolean isReady() {
    return phase == Phase.READY
        && wills.isComplete()
        && replica.isWritable()
        && controller.isControllerReachable();
  }

  boolean isPaused() {
    return phase != Phase.PROBING && phase != Phase.READY;
  }

  /** Returns whether the attempt can be abandoned, and has made no progress for {@code timeout}. */
  boolean isStalled(Duration timeout) {
    return (phase == Phase.DRAINING || phase == Phase.COPYING)
        && context.loop().getMonotonicNanos() - progressNanos >= timeout.toNanos();
  }

  /**
   * Every accepted publish must have been appended.
   *
   * @param childFenceCount the most client fences that a child can hold
   */
  void pausePublishes(int childFenceCount) {
    checkInvariant(phase == Phase.READY, "hand-off cannot pause in phase=%s", phase);
    phase = Phase.DRAINING;
    maxFenceCount = childFenceCount;
    endOffset = replica.getEndOffset();
    lastEntryIndex = replica.getLastIndex();
    pauseStartNanos = context.loop().getMonotonicNanos();
    progressNanos = pauseStartNanos;
    onCommit();
  }

  void onCommit() {
    if (phase == Phase.DRAINING && replica.getCommitIndex() >= lastEntryIndex) {
      phase = Phase.COPYING;
      state.getRetainedTable().commitChanges(replica.getCommitOffset());
      encoder =
          new HandoffEncoder(
              replica.getVersionGate(),
              replica.getShardId().index(),
              router,
              state.getClientFences(),
              maxFenceCount,
              state.getRetainedTable(),
              wills);
      startRound();
    }
  }

  void onReply(HandoffChunk.Reply reply) {
    if (reply.attempt() != attempt
        || reply.index() != chunkIndex
        || unconfirmedChunks.remove(reply.child().index()) == null
        || !unconfirmedChunks.isEmpty()) {
      return;
    }
    if (phase == Phase.PROBING) {
      phase = Phase.READY;
    } else if (requireNonNull(encoder).isFinished()) {
      phase = Phase.COMPLETING;
      submitCompletion();
    } else {
      startRound();
    }
  }

  /** {@code outcome} describes why publishes resume. */
  void logPause(String outcome) {
    if (isPaused()) {
      LOGGER.info(
          "The hand-off of shardId={} {}: endOffset={}, chunkCount={}, pauseMs={}",
          replica.getShardId(),
          outcome,
          endOffset,
          chunkIndex,
          TimeUnit.NANOSECONDS.toMillis(context.loop().getMonotonicNanos() - pauseStartNanos));
    }
  }

  /** Repeats whatever has no answer yet. */
  void resendRequests() {
    wills.readWills();
    if (phase == Phase.COMPLETING) {
      submitCompletion();
    } else {
      sendChunks();
    }
  }

  private void startRound() {
    int chunkBytes =
        Math.min(
            context.config().entryBytes(),
            Math.max(MIN_CHUNK_BYTES, ROUND_BYTES / childIndexes.size()));
    chunkIndex++;
    progressNanos = context.loop().getMonotonicNanos();
    unconfirmedChunks.putAll(
        requireNonNull(encoder)
            .encodeRound(childIndexes, chunkBytes, context.loop().getWorkBudget()));
    sendChunks();
  }

  private void sendChunks() {
    ShardId parent = replica.getShardId();
    unconfirmedChunks.forEach(
        (index, changes) -> {
          ShardId child = new ShardId(parent.streamId(), index);
          int leaderId = context.view().getMetadata().getLeaderId(child);
          if (leaderId != ShardInfo.NO_NODE) {
            context
                .messenger()
                .send(
                    context.messenger().getShardEndpoint(leaderId, child),
                    new HandoffChunk(child, parent.index(), attempt, chunkIndex, changes));
          }
        });
  }

  private void submitCompletion() {
    if (!isSubmitting) {
      isSubmitting = true;
      controller.submit(
          new Command.CompleteHandoff(
              replica.getShardId(), (int) (attempt >>> Integer.SIZE), getShardCount(), endOffset),
          _ -> isSubmitting = false);
    }
  }
}
