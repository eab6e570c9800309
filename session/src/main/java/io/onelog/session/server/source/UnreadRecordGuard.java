package io.onelog.session.server.source;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.VoterSet;
import io.onelog.replication.RetentionGuard;
import io.onelog.session.SessionConfig;
import io.onelog.session.protocol.ClientIdPartitioner;
import io.onelog.session.server.protocol.ReadIntent;
import io.onelog.session.server.protocol.UnreadOffsetsQuery;
import io.onelog.transport.Endpoint;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps retention behind the session shards. One query to all of them serves every request made
 * before it was sent. If a shard's leader does not answer, its other replicas and the voters are
 * asked, and the shard holds only what {@link LastKnownOffsets} cannot rule out. Every voter
 * therefore runs a guard, with or without storage. A node has one guard, on its main loop.
 */
public final class UnreadRecordGuard implements RetentionGuard {
  /** How often the last known offsets are renewed while retention has nothing to delete. */
  private static final Duration REFRESH_INTERVAL = Duration.ofMinutes(1);

  private static final int TICKS_PER_RETRY = 3;

  private record Candidate(long offset, Consumer<Round> callback) {}

  private record Round(
      long queryId,
      VoterSet voters,
      BitSet unansweredShards,
      Map<ShardId, Candidate> candidates,
      List<UnreadOffsetsQuery.Reply> replies,
      Set<UnusedStream> unusedStreams) {}

  /** One stream in a voter's {@link ReadIntent.UnusedStreams}. */
  private record UnusedStream(int voterId, int sessionShardIndex, int streamId) {}

  private final EventLoop loop;
  private final long timeoutTickCount;
  private final Messenger messenger;
  private final MetadataView metadataView;
  private final Counter limitedDeletions;
  private final Counter queryTimeouts;
  private final Map<Integer, LastKnownOffsets> lastKnownBySessionShard = new HashMap<>();
  private final Map<ShardId, List<RetentionGuard.Reader>> readersBySource = new HashMap<>();
  private Map<ShardId, Candidate> waitingCandidates = new TreeMap<>();
  private @Nullable Round round;
  private long roundNumber;

  /** The age of the round. Ticks, unlike time, do not pass while this node is paused. */
  private int tickCount;

  private long nextRefreshNanos;

  /** Starts the guard and registers it with {@code messenger}. */
  public UnreadRecordGuard(
      Environment environment,
      SessionConfig.Timeouts timeouts,
      Messenger messenger,
      MetadataView metadataView) {
    this.loop = environment.loop();
    this.messenger = messenger;
    this.metadataView = metadataView;
    timeoutTickCount = timeouts.requestTimeout().dividedBy(timeouts.tickInterval());
    limitedDeletions = environment.metrics().counter("onelog.session.retention.limited");
    queryTimeouts = environment.metrics().counter("onelog.session.retention.timeouts");
    messenger.register(UnreadOffsetsQuery.Reply.class, (_, reply) -> handleReply(reply));
    messenger.register(ReadIntent.class, this::handleIntent);
    messenger.register(ReadIntent.Query.class, this::handleIntentQuery);
    messenger.register(ReadIntent.UnusedStreams.class, this::handleUnusedStreams);
    loop.schedulePeriodic(timeouts.tickInterval(), this::onTick);
  }

  /** Starts the guard of a voter without storage, which only answers the guards of other nodes. */
  public static void startOnVoter(
      Environment environment,
      SessionConfig.Timeouts timeouts,
      Messenger messenger,
      MetadataView metadataView) {
    var _ = new UnreadRecordGuard(environment, timeouts, messenger, metadataView);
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

  private void handleIntent(Endpoint sender, ReadIntent intent) {
    getLastKnownOffsets(intent.sessionShardIndex()).recordIntent(intent.streamId(), roundNumber);
    messenger.send(sender, new ReadIntent.Reply(intent, getVoters().version()));
  }

  private void handleIntentQuery(Endpoint sender, ReadIntent.Query query) {
    for (int shardIndex : query.sessionShardIndexes()) {
      List<Integer> streamIds =
          getLastKnownOffsets(shardIndex)
              .listUnusedStreamIds(metadataView.getMetadata(), query.voterSetVersion());
      messenger.send(sender, new ReadIntent.UnusedStreams(query.queryId(), shardIndex, streamIds));
    }
  }

  private void handleUnusedStreams(Endpoint sender, ReadIntent.UnusedStreams answer) {
    Round current = round;
    if (current != null && current.queryId() == answer.queryId()) {
      for (int streamId : answer.streamIds()) {
        current
            .unusedStreams()
            .add(new UnusedStream(sender.nodeId(), answer.sessionShardIndex(), streamId));
      }
    }
  }

  /** Starts a query if one is due, and runs the timeouts of the current one. */
  private void onTick() {
    StreamInfo sessionStream = metadataView.getMetadata().getSessionStream();
    if (sessionStream == null) {
      return;
    }
    if (round == null) {
      if (isQueryDue()) {
        startRound(sessionStream);
      }
    } else if (++tickCount >= timeoutTickCount) {
      queryTimeouts.increment();
      finishRound(round);
    } else if (tickCount == timeoutTickCount / 2 && !round.candidates().isEmpty()) {
      queryReplicasAndVoters(round, sessionStream);
    } else if (tickCount % TICKS_PER_RETRY == 0) {
      // A shard that fails before its first answer holds every stream, so that answer is urgent.
      queryLeaders(
          round,
          sessionStream,
          index -> !getLastKnownOffsets(index).isCurrent(metadataView.getMetadata()));
    }
  }

  private boolean isQueryDue() {
    return !waitingCandidates.isEmpty()
        || loop.getMonotonicNanos() >= nextRefreshNanos
        || !lastKnownBySessionShard.values().stream()
            .allMatch(known -> known.isCurrent(metadataView.getMetadata()));
  }

  private void startRound(StreamInfo sessionStream) {
    BitSet unansweredShards = new BitSet();
    unansweredShards.set(0, sessionStream.getShardCount());
    unansweredShards.stream().forEach(this::getLastKnownOffsets);
    round =
        new Round(
            loop.getRandom().nextLong(),
            getVoters(),
            unansweredShards,
            waitingCandidates,
            new ArrayList<>(),
            new HashSet<>());
    waitingCandidates = new TreeMap<>();
    roundNumber++;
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

  private void queryReplicasAndVoters(Round current, StreamInfo sessionStream) {
    List<Integer> shardIndexes = current.unansweredShards().stream().boxed().toList();
    sendQuery(
        createQuery(current, shardIndexes, false),
        index -> sessionStream.shards().get(index).replicas().stream());
    ReadIntent.Query query =
        new ReadIntent.Query(current.queryId(), current.voters().version(), shardIndexes);
    current.voters().getNodeIds().forEach(id -> messenger.send(Endpoint.ofNode(id), query));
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
      getLastKnownOffsets(shardIndex)
          .recordConfirmedReply(reply, roundNumber, current.voters().version());
      current.unansweredShards().clear(shardIndex);
    }
    if (current.unansweredShards().isEmpty()) {
      finishRound(current);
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
      boolean isUnused =
          finished
              .voters()
              .isQuorum(
                  id ->
                      finished
                          .unusedStreams()
                          .contains(new UnusedStream(id, shardIndex, source.streamId())));
      offset =
          Math.min(
              offset,
              getLastKnownOffsets(shardIndex)
                  .findLowerBound(source, replicaReplies.getOrDefault(shardIndex, List.of()))
                  .orElse(isUnused ? Long.MAX_VALUE : 0));
    }
    return offset;
  }

  private VoterSet getVoters() {
    return metadataView.getMetadata().getMembership().voters();
  }

  private LastKnownOffsets getLastKnownOffsets(int sessionShardIndex) {
    return lastKnownBySessionShard.computeIfAbsent(sessionShardIndex, _ -> new LastKnownOffsets());
  }
}
