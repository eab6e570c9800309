package io.onelog.session.server.shard.retention;

import io.onelog.core.ShardId;
import io.onelog.core.loop.BudgetedJob;
import io.onelog.replication.RetentionGuard;
import io.onelog.session.SharedFilter;
import io.onelog.session.server.protocol.UnreadOffsetsQuery;
import io.onelog.session.server.routing.StreamInterest;
import io.onelog.session.server.routing.StreamInterests;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Answers retention's queries about one shard's state. One scan serves all that arrived before it.
 */
public final class HoldReporter {
  private static final int STREAMS_PER_WORK_UNIT = 16;

  private record Waiter(UnreadOffsetsQuery query, Consumer<UnreadOffsetsQuery.Reply> replySender) {}

  private record Batch(
      HoldScan scan, int nextStreamId, List<Integer> pendingStreamIds, List<Waiter> waiters) {}

  private final SessionShardContext context;
  private final SessionShardState state;
  private final IntPredicate isStreamPinned;
  private final Consumer<HoldScan> onScanned;
  private final BudgetedJob job;
  private final List<Waiter> waiters = new ArrayList<>();
  private @Nullable Batch running;

  public HoldReporter(
      SessionShardContext context,
      SessionShardState state,
      IntPredicate isStreamPinned,
      Consumer<HoldScan> onScanned) {
    this.context = context;
    this.state = state;
    this.isStreamPinned = isStreamPinned;
    this.onScanned = onScanned;
    job = new BudgetedJob(context.loop(), this::continueScan);
  }

  public void reportHolds(
      UnreadOffsetsQuery query, Consumer<UnreadOffsetsQuery.Reply> replySender) {
    waiters.add(new Waiter(query, replySender));
    job.scheduleSteps();
  }

  private boolean continueScan() {
    Batch batch = running;
    if (batch == null) {
      running = waiters.isEmpty() ? null : startBatch();
      return running != null;
    }
    if (!batch.scan().visitNextHolder()) {
      running = null;
      batch
          .waiters()
          .forEach(waiter -> waiter.replySender().accept(createReply(waiter.query(), batch)));
      onScanned.accept(batch.scan());
    }
    return true;
  }

  private Batch startBatch() {
    Map<ShardId, Long> candidateOffsets = new TreeMap<>();
    waiters.forEach(waiter -> candidateOffsets.putAll(waiter.query().candidateOffsets()));
    StreamInterests interests = context.router().getInterests();
    context.loop().getWorkBudget().charge(interests.getInterests().size() / STREAMS_PER_WORK_UNIT);
    List<Integer> pendingStreamIds =
        interests.getInterests().stream()
            .filter(
                stream ->
                    stream.hasSubscribers(state.getShardIndex())
                        || isStreamPinned.test(stream.getStreamId()))
            .map(StreamInterest::getStreamId)
            .filter(streamId -> !state.getCursors().containsKey(streamId))
            .toList();
    HoldScan scan =
        new HoldScan(
            state,
            candidateOffsets,
            context.metadataView().getMetadata(),
            context.loop().getWorkBudget());
    Batch batch =
        new Batch(scan, interests.getNextStreamId(), pendingStreamIds, List.copyOf(waiters));
    waiters.clear();
    return batch;
  }

  private UnreadOffsetsQuery.Reply createReply(UnreadOffsetsQuery query, Batch batch) {
    Map<ShardId, List<RetentionGuard.Reader>> readers = new TreeMap<>();
    Map<ShardId, Long> endOffsets = new TreeMap<>();
    Map<ShardId, Long> unreadOffsets = new TreeMap<>(batch.scan().getUnreadOffsets());
    for (ShardId source : query.candidateOffsets().keySet()) {
      if (state.getCursors().containsKey(source.streamId())
          || batch.scan().isUnknownShard(source)) {
        // The shard was added after the cursors or the metadata of the scan, and will be read from
        // its start.
        unreadOffsets.putIfAbsent(source, 0L);
      }
      endOffsets.put(
          source,
          Math.max(batch.scan().getEndOffset(source), context.router().getAnnouncedOffset(source)));
      List<RetentionGuard.Reader> slowest =
          batch.scan().listHolds(source).stream()
              .map(HoldReporter::describeHold)
              .filter(Objects::nonNull)
              .distinct()
              .limit(UnreadOffsetsQuery.Reply.MAX_READER_COUNT)
              .toList();
      if (!slowest.isEmpty()) {
        readers.put(source, slowest);
      }
    }
    return new UnreadOffsetsQuery.Reply(
        query.queryId(),
        state.getShardIndex(),
        query.needsConfirmation(),
        batch.nextStreamId(),
        batch.pendingStreamIds(),
        unreadOffsets,
        endOffsets,
        readers);
  }

  private static RetentionGuard.@Nullable Reader describeHold(Hold hold) {
    Session session =
        switch (hold) {
          case Hold.OfSession held -> held.session();
          case Hold.OfQueue held -> held.slowestReader();
        };
    if (session == null) {
      return null;
    }
    String clientId = session.getClientId();
    return new RetentionGuard.Reader(
        session.isShareGroup()
            ? clientId.substring(SharedFilter.GROUP_ID_PREFIX.length())
            : clientId,
        hold.offset());
  }
}
