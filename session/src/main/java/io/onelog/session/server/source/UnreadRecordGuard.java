package io.onelog.session.server.source;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandSubmitter;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.ReadIntent;
import io.onelog.metadata.ReaderState;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.RetentionGuard;
import io.onelog.session.SessionConfig;
import io.onelog.session.protocol.ClientIdPartitioner;
import io.onelog.session.server.protocol.UnreadOffsetsQuery;
import io.onelog.transport.Messenger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps retention behind the session shards. One query to all of them serves every request made
 * before it was sent. If a shard's leader does not answer, its other replicas are asked. Unread
 * offsets only rise, so any earlier state bounds them. A stream that no such state mentions is held
 * unless the shard's {@link ReadIntent} rules it out. A node has one guard, on its main loop.
 */
public final class UnreadRecordGuard implements RetentionGuard {
  /** How often the last known offsets are renewed while retention has nothing to delete. */
  private static final Duration REFRESH_INTERVAL = Duration.ofMinutes(1);

  private static final int TICKS_PER_RETRY = 3;

  private record Candidate(long offset, Consumer<Round> callback) {}

  /** {@code readers} is the state before the query was sent. */
  private record Round(
      long queryId,
      ReaderState readers,
      BitSet unansweredShards,
      Map<ShardId, Candidate> candidates,
      List<UnreadOffsetsQuery.Reply> replies) {}

  private final EventLoop loop;
  private final long timeoutTickCount;
  private final Messenger messenger;
  private final MetadataView metadataView;
  private final Counter limitedDeletions;
  private final Counter queryTimeouts;
  private final CommandSubmitter controller;
  private final Map<Integer, UnreadOffsetsQuery.Reply> confirmedRepliesByShard = new HashMap<>();
  private final Map<ShardId, List<RetentionGuard.Reader>> readersBySource = new HashMap<>();
  private Map<ShardId, Candidate> waitingCandidates = new TreeMap<>();
  private @Nullable Round round;

  /** Whether the image includes every read intent that was saved before the round began. */
  private boolean hasPassedBarrier;

  /** The age of the round. Ticks, unlike time, do not pass while this node is paused. */
  private int tickCount;

  private long nextRefreshNanos;

  /** Starts the guard and registers it with {@code messenger}. */
  public UnreadRecordGuard(
      Environment environment,
      SessionConfig.Timeouts timeouts,
      Messenger messenger,
      MetadataView metadataView,
      CommandSubmitter controller) {
    this.controller = controller;
    this.loop = environment.loop();
    this.messenger = messenger;
    this.metadataView = metadataView;
    timeoutTickCount = timeouts.requestTimeout().dividedBy(timeouts.tickInterval());
    limitedDeletions = environment.metrics().counter("onelog.session.retention.limited");
    queryTimeouts = environment.metrics().counter("onelog.session.retention.timeouts");
    messenger.register(UnreadOffsetsQuery.Reply.class, (_, reply) -> handleReply(reply));
    loop.schedulePeriodic(timeouts.tickInterval(), this::onTick);
  }

  /** Returns a guard that is confined to {@code shardLoop}. */
  public RetentionGuard createLoopGuard(EventLoop shardLoop) {
    return new ForwardingRetentionGuard(this, loop, shardLoop);
  }

  @Override
  public void limitLogStart(ShardId shardId, long candidateOffset, LongConsumer callback) {
    waitingCandidates.put(
        shardId,
        new Candidate(
            candidateOffset,
            finished -> callback.accept(limitCandidate(finished, shardId, candidateOffset))));
  }

  /**
   * Answers only if the leader of every session shard does, since older state is no upper bound.
   */
  @Override
  public void findReferencedEndOffset(ShardId shardId, LongConsumer callback) {
    Consumer<Round> onFinished =
        finished -> {
          if (finished.unansweredShards().isEmpty()) {
            callback.accept(
                finished.replies().stream()
                    .filter(UnreadOffsetsQuery.Reply::isConfirmed)
                    .mapToLong(reply -> reply.endOffsets().getOrDefault(shardId, 0L))
                    .reduce(0, Math::max));
          }
        };
    waitingCandidates.put(shardId, new Candidate(0, onFinished));
  }

  @Override
  public List<RetentionGuard.Reader> listReaders(ShardId shardId) {
    return readersBySource.getOrDefault(shardId, List.of());
  }

  /** Starts a query if one is due, and runs the timeouts of the current one. */
  private void onTick() {
    StreamInfo sessionStream = metadataView.getMetadata().getSessionStream();
    if (sessionStream == null) {
      return;
    }
    if (round == null) {
      if (isQueryDue(sessionStream)) {
        startRound(sessionStream);
      }
    } else if (++tickCount >= timeoutTickCount) {
      queryTimeouts.increment();
      finishRound(round);
    } else if (tickCount == timeoutTickCount / 2 && !round.candidates().isEmpty()) {
      queryReplicasAndController(round, sessionStream);
    } else if (tickCount % TICKS_PER_RETRY == 0) {
      // A shard that fails before its first answer holds every stream, so that answer is urgent.
      queryLeaders(round, sessionStream, this::isReplyOutdated);
    }
  }

  private boolean isQueryDue(StreamInfo sessionStream) {
    return !waitingCandidates.isEmpty()
        || loop.getMonotonicNanos() >= nextRefreshNanos
        || IntStream.range(0, sessionStream.getShardCount()).anyMatch(this::isReplyOutdated);
  }

  /** Returns whether the shard's leader has yet to answer since the latest stream was created. */
  private boolean isReplyOutdated(int sessionShardIndex) {
    UnreadOffsetsQuery.Reply reply = confirmedRepliesByShard.get(sessionShardIndex);
    return reply == null || reply.nextStreamId() < metadataView.getMetadata().getNextStreamId();
  }

  private void startRound(StreamInfo sessionStream) {
    BitSet unansweredShards = new BitSet();
    unansweredShards.set(0, sessionStream.getShardCount());

    round =
        new Round(
            loop.getRandom().nextLong(),
            metadataView.getMetadata().getReaders(),
            unansweredShards,
            waitingCandidates,
            new ArrayList<>());
    waitingCandidates = new TreeMap<>();
    hasPassedBarrier = false;
    tickCount = 0;
    nextRefreshNanos = loop.getMonotonicNanos() + REFRESH_INTERVAL.toNanos();
    queryLeaders(round, sessionStream, _ -> true);
  }

  private void queryLeaders(Round current, StreamInfo sessionStream, IntPredicate isSelected) {
    List<Integer> shardIndexes =
        current.unansweredShards().stream().filter(isSelected).boxed().toList();
    sendQuery(
        createQuery(current, shardIndexes, true),
        index ->
            Stream.of(sessionStream.shards().get(index))
                .filter(ShardInfo::hasLeader)
                .map(ShardInfo::leaderId));
  }

  private static UnreadOffsetsQuery createQuery(
      Round current, List<Integer> shardIndexes, boolean needsConfirmation) {
    Map<ShardId, Long> offsets = new TreeMap<>();
    current.candidates().forEach((source, candidate) -> offsets.put(source, candidate.offset()));
    return new UnreadOffsetsQuery(current.queryId(), offsets, shardIndexes, needsConfirmation);
  }

  private void queryReplicasAndController(Round current, StreamInfo sessionStream) {
    List<Integer> shardIndexes = current.unansweredShards().stream().boxed().toList();
    sendQuery(
        createQuery(current, shardIndexes, false),
        index -> sessionStream.shards().get(index).replicas().stream());
    controller.submit(
        new Command.Barrier(),
        result ->
            hasPassedBarrier |=
                result.isOk() && round != null && round.queryId() == current.queryId());
  }

  private void sendQuery(UnreadOffsetsQuery query, IntFunction<Stream<Integer>> nodeIdsOfShard) {
    query.sessionShardIndexes().stream()
        .flatMap(
            index ->
                nodeIdsOfShard
                    .apply(index)
                    .map(nodeId -> ClientIdPartitioner.getShardEndpoint(messenger, nodeId, index)))
        .distinct()
        .forEach(endpoint -> messenger.send(endpoint, query));
  }

  private void handleReply(UnreadOffsetsQuery.Reply reply) {
    Round current = round;
    int shardIndex = reply.sessionShardIndex();
    if (current == null
        || current.queryId() != reply.queryId()
        || !current.unansweredShards().get(shardIndex)) {
      return;
    }
    current.replies().add(reply);
    if (reply.isConfirmed()) {
      confirmedRepliesByShard.put(shardIndex, reply);
      saveReadIntent(current.readers().getReadIntent(shardIndex), reply);
      current.unansweredShards().clear(shardIndex);
    }
    if (current.unansweredShards().isEmpty()) {
      finishRound(current);
    }
  }

  /** The leader's own node saves what {@code reply} confirms, unless that equals {@code saved}. */
  private void saveReadIntent(ReadIntent saved, UnreadOffsetsQuery.Reply reply) {
    int shardIndex = reply.sessionShardIndex();
    if (metadataView
            .getMetadata()
            .getLeaderId(new ShardId(StreamInfo.SESSION_STREAM_ID, shardIndex))
        != messenger.getLocalEndpoint().nodeId()) {
      return;
    }
    Set<Integer> streamIds = new HashSet<>(reply.pendingStreamIds());
    reply.offsets().keySet().forEach(source -> streamIds.add(source.streamId()));
    ReadIntent intent = new ReadIntent(saved.version(), reply.nextStreamId(), streamIds);
    if (!intent.equals(saved)) {
      controller.submit(
          new Command.ReplaceReadIntent(shardIndex, intent),
          _ -> {
            if (metadataView.getMetadata().getReaders().getReadIntent(shardIndex).nextStreamId()
                < intent.nextStreamId()) {
              nextRefreshNanos = loop.getMonotonicNanos();
            }
          });
    }
  }

  private void finishRound(Round finished) {
    round = null;
    readersBySource.clear();
    finished.candidates().values().forEach(candidate -> candidate.callback().accept(finished));
  }

  private long limitCandidate(Round finished, ShardId source, long candidateOffset) {
    long unreadOffset = findUnreadOffset(finished, source);
    if (unreadOffset < candidateOffset) {
      limitedDeletions.increment();
      readersBySource.put(
          source,
          finished.replies().stream()
              .flatMap(reply -> reply.readers().getOrDefault(source, List.of()).stream())
              .distinct()
              .sorted(Comparator.comparingLong(RetentionGuard.Reader::offset))
              .limit(UnreadOffsetsQuery.Reply.MAX_READER_COUNT)
              .toList());
    }
    return Math.min(unreadOffset, candidateOffset);
  }

  private long findUnreadOffset(Round finished, ShardId source) {
    long offset = Long.MAX_VALUE;
    Map<Integer, List<UnreadOffsetsQuery.Reply>> replicaReplies = new HashMap<>();
    for (UnreadOffsetsQuery.Reply reply : finished.replies()) {
      if (reply.isConfirmed()) {
        offset = Math.min(offset, reply.getUnreadOffset(source));
      } else {
        replicaReplies
            .computeIfAbsent(reply.sessionShardIndex(), _ -> new ArrayList<>())
            .add(reply);
      }
    }
    for (int shardIndex : finished.unansweredShards().stream().toArray()) {
      offset =
          Math.min(
              offset,
              findLowerBound(
                  shardIndex, source, replicaReplies.getOrDefault(shardIndex, List.of())));
    }
    return offset;
  }

  /**
   * Returns an offset of {@code source} below which a session shard without a leader needs nothing.
   */
  private long findLowerBound(
      int sessionShardIndex, ShardId source, List<UnreadOffsetsQuery.Reply> replicaReplies) {
    ClusterMetadata metadata = metadataView.getMetadata();
    boolean isUnused =
        hasPassedBarrier
            && !metadata
                .getReaders()
                .getReadIntent(sessionShardIndex)
                .mayReadStream(source.streamId(), metadata);
    return Stream.concat(
            Stream.ofNullable(confirmedRepliesByShard.get(sessionShardIndex)),
            replicaReplies.stream())
        .filter(reply -> reply.coversStream(source.streamId()))
        .mapToLong(reply -> reply.getUnreadOffset(source))
        .filter(offset -> offset != Long.MAX_VALUE)
        .max()
        .orElse(isUnused ? Long.MAX_VALUE : 0);
  }
}
