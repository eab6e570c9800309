package io.onelog.session.server.shard.delivery;

import io.onelog.core.ShardId;
import io.onelog.core.loop.BudgetedJob;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.RestorePoint;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.StreamKind;
import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.Poll;
import io.onelog.session.server.protocol.Selection;
import io.onelog.session.server.routing.StreamInterest;
import io.onelog.session.server.routing.StreamInterests;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;

/**
 * How far a session shard has read each stream. A <em>position</em> is in memory and moves with
 * each matching record and each progress report. The <em>cursor</em> in the log follows it with
 * each routed record and at checkpoints; no record between the two produced a reference.
 */
public final class StreamCursors {
  private record Barrier(
      long[] offsets, Set<ShardId> unconfirmedSources, Consumer<List<ShardId>> callback) {}

  private final SessionShardContext context;
  private final StreamInterests interests;
  private final SessionShardState state;
  private final OperationLog log;
  private final Map<Integer, long[]> positionsByStreamId = new TreeMap<>();

  /** The barriers whose offsets are known, in order of request. */
  private final Map<Integer, Queue<Barrier>> barriersByStreamId = new TreeMap<>();

  private final Int2IntCounterMap pinCountsByStreamId = new Int2IntCounterMap(0);
  private final BudgetedJob barrierJob;
  private final BacklogRemover backlogRemover;
  private final TakeoverBoundary takeoverBoundary;
  private final TakeoverOrder takeoverOrder;
  private final SkippedSourceWaiter skippedSourceWaiter;

  /** Repeats the barriers that found no offset at which to start reading some shard. */
  private List<Runnable> barrierRetries = new ArrayList<>();

  private long nextCheckpointNanos;
  private boolean isReadingDeletionOffsets;
  private boolean closed;

  public StreamCursors(
      SessionShardContext context, SessionShardState state, OperationLog log, InboxPolicy policy) {
    this.context = context;
    this.interests = context.router().getInterests();
    this.state = state;
    this.log = log;
    takeoverBoundary = new TakeoverBoundary(context, state, log, this);
    takeoverOrder =
        new TakeoverOrder(
            context,
            policy.getPauser(),
            takeoverBoundary,
            new SplitOrder(interests, policy.getPauser(), this::getPositions));
    skippedSourceWaiter =
        new SkippedSourceWaiter(
            context,
            source ->
                closed || interests.findInterest(source.streamId()) == null
                    ? Long.MAX_VALUE
                    : getPosition(source));
    barrierJob = new BudgetedJob(context.loop(), this::completeNextBarrier);
    backlogRemover = new BacklogRemover(context.loop(), state, log, this::isUnused);
    state.getCursors().forEach((id, offsets) -> positionsByStreamId.put(id, offsets.clone()));
  }

  TakeoverOrder getTakeoverOrder() {
    return takeoverOrder;
  }

  SkippedSourceWaiter getSkippedSourceWaiter() {
    return skippedSourceWaiter;
  }

  public long @Nullable [] getPositions(int streamId) {
    return positionsByStreamId.get(streamId);
  }

  /** Returns the position in {@code source}, whose stream must be read by this shard. */
  public long getPosition(ShardId source) {
    return Objects.requireNonNull(getPositions(source.streamId()))[source.index()];
  }

  /** Adds {@code delta} to the number of pending subscriptions that need the stream to be read. */
  void pinStream(int streamId, int delta) {
    pinCountsByStreamId.addAndGet(streamId, delta);
  }

  public boolean isPinned(int streamId) {
    return pinCountsByStreamId.get(streamId) > 0;
  }

  /**
   * Runs {@code callback} once the positions in the pinned stream are past every record that was
   * acknowledged before this call, or the stream is deleted, or leadership has ended. In an
   * unavailable shard it waits only for the records that a reachable replica has, and {@code
   * callback} gets those shards.
   */
  void awaitBarrier(int streamId, Consumer<List<ShardId>> callback) {
    if (getPositions(streamId) != null) {
      requestBarrier(streamId, callback);
    } else {
      context
          .router()
          .registerReadIntent(
              state.getShardIndex(), streamId, () -> requestBarrier(streamId, callback));
    }
  }

  /**
   * Starts to read a stream for which the shard has no subscription: all of it if it {@code isNew},
   * and otherwise from its present end. The stream stays pinned until {@code callback} has run.
   */
  public void startReading(StreamInterest stream, boolean isNew, Runnable callback) {
    int streamId = stream.getStreamId();
    Runnable finish =
        () -> {
          callback.run();
          pinStream(streamId, -1);
        };
    pinStream(streamId, 1);
    if (!isNew) {
      awaitBarrier(streamId, _ -> finish.run());
      return;
    }
    context
        .router()
        .registerReadIntent(
            state.getShardIndex(),
            streamId,
            () -> {
              if (!closed
                  && interests.findInterest(streamId) != null
                  && getPositions(streamId) == null) {
                startStream(streamId, new long[stream.getShardCount()]);
              }
              finish.run();
            });
  }

  /** Runs the callbacks of the barriers that the positions have passed. */
  void completeBarriers() {
    if (!barriersByStreamId.isEmpty()) {
      barrierJob.runSteps();
    }
  }

  /** Logs the positions in {@code streamId}, if they differ from the cursors. */
  public void checkpointStream(int streamId) {
    long[] positions = getPositions(streamId);
    if (positions != null && !Arrays.equals(positions, state.getCursors().get(streamId))) {
      log.appendOperation(new SessionOperation.SetCursors(streamId, positions));
    }
  }

  /** Buffers the position in {@code source} alone, if it is beyond the cursor. */
  void checkpointSource(ShardId source) {
    long position = getPosition(source);
    if (state.getCursor(source) < position) {
      log.bufferOperation(new SessionOperation.Route(source, position - 1, List.of(), List.of()));
    }
  }

  /** Returns whether {@code session} has a reserved entry for a record of {@code source}. */
  boolean hasReservation(Session session, ShardId source) {
    return state.getEntryReservations().getReservations().stream()
        .anyMatch(
            each -> each.sessionId() == session.getSessionId() && each.source().equals(source));
  }

  /** Returns whether {@code session} has a reserved entry in a stream that is newer than that. */
  boolean hasReservationAfterStream(Session session, int streamId) {
    return state.getEntryReservations().getReservations().stream()
        .anyMatch(
            each ->
                each.sessionId() == session.getSessionId()
                    && StreamKind.isCreatedAfter(each.source().streamId(), streamId));
  }

  public void checkpointAllStreams() {
    positionsByStreamId.keySet().forEach(this::checkpointStream);
  }

  /** Starts reading the streams that have subscribers, and stops reading the others. */
  public void reconcileStreams() {
    addCursorsInAddedShards();
    takeoverBoundary.routeOlderRecords();
    for (StreamInterest interest : interests.getInterests()) {
      int streamId = interest.getStreamId();
      if (getPositions(streamId) != null || !interest.hasSubscribers(state.getShardIndex())) {
        continue;
      }
      if (!interest.isCatchAll()) {
        startStream(streamId, listFirstOffsets(interest));
      } else if (isAwaitingCatchAll(streamId)) {
        startAtDeletionOffsets(interest);
      } else if (!isPinned(streamId)) {
        // No subscription was reading a deleted stream, so none has missed a record.
        pinStream(streamId, 1);
        awaitBarrier(streamId, _ -> pinStream(streamId, -1));
      }
    }
    for (int streamId : List.copyOf(positionsByStreamId.keySet())) {
      if (isUnused(streamId) && state.hasBacklogCursors(streamId)) {
        backlogRemover.startPass();
      } else if (isUnused(streamId) && !hasQueuedOutcomes(streamId)) {
        // The log's observer reads the last positions.
        log.appendOperation(new SessionOperation.DropCursors(streamId));
        context
            .router()
            .recordCommitOffsets(
                streamId, Objects.requireNonNull(positionsByStreamId.remove(streamId)));
        completeBarriers();
      }
    }
  }

  public void onTick() {
    takeoverBoundary.onTick();
    skippedSourceWaiter.checkWaits();
    long nowNanos = context.loop().getMonotonicNanos();
    if (nowNanos >= nextCheckpointNanos) {
      // The shards of a node log their cursors together, soon after the polls' progress reports.
      long intervalNanos =
          Math.max(1, context.config().routing().cursorCheckpointInterval().toNanos());
      nextCheckpointNanos = nowNanos + intervalNanos - Math.floorMod(nowNanos, intervalNanos);
      reconcileStreams();
      checkpointAllStreams();
      retryBarriers();
      // A shard may have become unavailable after it confirmed its offset. A barrier finds that
      // out.
      barriersByStreamId.keySet().stream()
          .filter(streamId -> interests.findInterest(streamId) != null)
          .forEach(streamId -> context.router().requestBarrier(streamId, _ -> {}));
    }
  }

  public void close() {
    closed = true;
    backlogRemover.close();
    skippedSourceWaiter.checkWaits();
    retryBarriers();
    completeBarriers();
  }

  /**
   * A stream with subscribers and no cursors is younger than the subscriptions, so all of it is
   * theirs. But if the backups are of different instants, this shard may have seen its deletion.
   * Otherwise its restored records are all newer than the restored time.
   */
  private long[] listFirstOffsets(StreamInterest interest) {
    ClusterMetadata metadata = context.metadataView().getMetadata();
    RestorePoint point = metadata.findRestorePoint(interest.getStreamId());
    StreamInfo stream = metadata.getStream(interest.getStreamId());
    long[] offsets = new long[interest.getShardCount()];
    if (point != null && !point.isCut() && stream != null) {
      Arrays.fill(offsets, stream.getGapEndOffset());
    }
    return offsets;
  }

  /** Every subscription is older than the added shards, because none starts during a split. */
  private void addCursorsInAddedShards() {
    if (!interests.hasGrownStream()) {
      return;
    }
    for (int streamId : List.copyOf(positionsByStreamId.keySet())) {
      StreamInterest interest = interests.findInterest(streamId);
      long[] positions = Objects.requireNonNull(getPositions(streamId));
      if (interest != null && positions.length < interest.getShardCount()) {
        startStream(streamId, positions);
        // Moves the positions in the parents past their hand-offs, without awaiting a progress
        // report.
        context.router().requestBarrier(streamId, _ -> {});
      }
    }
    retryBarriers();
  }

  private void requestBarrier(int streamId, Consumer<List<ShardId>> callback) {
    if (closed || interests.findInterest(streamId) == null) {
      callback.accept(List.of());
    } else {
      context.router().requestBarrier(streamId, offsets -> addBarrier(streamId, offsets, callback));
    }
  }

  private void retryBarriers() {
    List<Runnable> due = barrierRetries;
    barrierRetries = new ArrayList<>();
    due.forEach(Runnable::run);
  }

  private boolean completeNextBarrier() {
    for (var entries = barriersByStreamId.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<Integer, Queue<Barrier>> entry = entries.next();
      Queue<Barrier> barriers = entry.getValue();
      int streamId = entry.getKey();
      if (hasPassed(streamId, barriers.element())) {
        if (barriers.size() == 1) {
          entries.remove();
        }
        Barrier barrier = barriers.remove();
        barrier.callback().accept(listSkippedSources(streamId, barrier));
        return true;
      }
    }
    return false;
  }

  private void addBarrier(int streamId, long[] offsets, Consumer<List<ShardId>> callback) {
    StreamInterest interest = interests.findInterest(streamId);
    if (closed || interest == null) {
      callback.accept(List.of());
      return;
    }
    if (interest.getRouting().isSplitting()) {
      // The offsets lack the children, which may have records already.
      barrierRetries.add(() -> requestBarrier(streamId, callback));
      return;
    }
    if (getPositions(streamId) == null) {
      if (isAwaitingCatchAll(streamId)
          || Arrays.stream(offsets).anyMatch(offset -> offset == Poll.NO_OFFSET)) {
        barrierRetries.add(() -> requestBarrier(streamId, callback));
        return;
      }
      startStream(streamId, offsets.clone());
    }
    barriersByStreamId
        .computeIfAbsent(streamId, _ -> new ArrayDeque<>())
        .add(
            new Barrier(
                offsets,
                Set.copyOf(listSources(streamId, context.router()::isUnavailable)),
                callback));
  }

  /** Returns the shards whose position may precede a record acknowledged before {@code barrier}. */
  private List<ShardId> listSkippedSources(int streamId, Barrier barrier) {
    return listSources(
        streamId,
        source ->
            (source.index() < barrier.offsets().length
                    && getPosition(source) < barrier.offsets()[source.index()])
                || barrier.unconfirmedSources().contains(source));
  }

  private List<ShardId> listSources(int streamId, Predicate<ShardId> isIncluded) {
    long[] positions = getPositions(streamId);
    return IntStream.range(0, positions == null ? 0 : positions.length)
        .mapToObj(index -> new ShardId(streamId, index))
        .filter(isIncluded)
        .toList();
  }

  /**
   * Returns whether this shard read a deleted built-in stream and has yet to start on the catch-all
   * stream, and {@code streamId} is one of the two. The deleted stream's cursors stay until then,
   * so that a new leader knows it too.
   */
  private boolean isAwaitingCatchAll(int streamId) {
    List<Integer> deletedIds = interests.getDeletedBuiltInStreamIds();
    StreamInterest catchAll = interests.findCatchAll();
    return catchAll != null
        && deletedIds.stream().anyMatch(positionsByStreamId::containsKey)
        && getPositions(catchAll.getStreamId()) == null
        && catchAll.hasSubscribers(state.getShardIndex())
        && (streamId == catchAll.getStreamId() || deletedIds.contains(streamId));
  }

  /** Starts reading {@code catchAll} where the topics of the deleted built-in streams begin. */
  private void startAtDeletionOffsets(StreamInterest catchAll) {
    if (isReadingDeletionOffsets) {
      return;
    }
    isReadingDeletionOffsets = true;
    int streamId = catchAll.getStreamId();
    Selection selection =
        Selection.ofRecordsBeforeDeletion(
            interests.getDeletedBuiltInStreamIds().stream()
                .filter(positionsByStreamId::containsKey)
                .toList());
    long[] offsets = new long[catchAll.getShardCount()];
    Arrays.fill(offsets, Poll.NO_OFFSET);
    Consumer<MessagePage> onPage =
        page -> {
          offsets[page.shardIndex()] = page.nextOffset();
          isReadingDeletionOffsets =
              Arrays.stream(offsets).anyMatch(offset -> offset == Poll.NO_OFFSET);
          if (!isReadingDeletionOffsets && getPositions(streamId) == null) {
            startStream(streamId, offsets);
            retryBarriers();
          }
        };
    for (int index = 0; index < offsets.length; index++) {
      context
          .logReader()
          .readRecords(new ShardId(streamId, index), selection, () -> !closed, onPage);
    }
  }

  /** Starts at {@code offsets}, and at the first record of each shard beyond them. */
  private void startStream(int streamId, long[] offsets) {
    StreamInterest interest = interests.findInterest(streamId);
    long[] positions =
        Arrays.copyOf(
            offsets, Math.max(offsets.length, interest == null ? 0 : interest.getShardCount()));
    for (int index = offsets.length; index < positions.length; index++) {
      positions[index] =
          context.metadataView().getMetadata().getBaseOffset(new ShardId(streamId, index));
    }
    positionsByStreamId.put(streamId, positions);
    checkpointStream(streamId);
    context.router().restartPolls(streamId);
  }

  private boolean hasPassed(int streamId, Barrier barrier) {
    long[] positions = getPositions(streamId);
    return closed
        || positions == null
        || IntStream.range(0, Math.min(positions.length, barrier.offsets().length))
            .allMatch(
                index ->
                    positions[index] >= barrier.offsets()[index]
                        || context
                            .router()
                            .isUnreadable(new ShardId(streamId, index), positions[index]));
  }

  /** A session takes a queued range as a cursor, and reports it up to the shard's position. */
  private boolean hasQueuedOutcomes(int streamId) {
    return state.getEvents().findStream(streamId) != null
        && state.getQueues().getQueuesByFilter().values().stream()
            .flatMap(queue -> queue.getSources().stream())
            .anyMatch(source -> source.streamId() == streamId);
  }

  private boolean isUnused(int streamId) {
    StreamInterest interest = interests.findInterest(streamId);
    return interest == null
        ? streamId < interests.getNextStreamId() && !isAwaitingCatchAll(streamId)
        : !interest.hasSubscribers(state.getShardIndex())
            && !isPinned(streamId)
            && !state.getEvents().isReporting(streamId);
  }
}
