package io.onelog.session.server.shard.outcome;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.session.protocol.ClientIdPartitioner;
import io.onelog.session.server.protocol.MatchQuery;
import io.onelog.session.server.protocol.ResolvedOffsetsQuery;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.shard.delivery.StreamCursors;
import io.onelog.session.server.shard.outbox.Outbox;
import io.onelog.session.server.shard.retention.HoldScan;
import io.onelog.session.server.state.EventChange;
import io.onelog.session.server.state.EventQueue;
import io.onelog.session.server.state.OutboxEvent;
import io.onelog.session.server.state.ReportedStream;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Message;
import io.onelog.transport.Messenger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Decides which commands had no subscriber. The home shard of a key queues each command that
 * matches nothing there, and then asks all other shards, which have logged their matches of foreign
 * keys.
 */
public final class UnmatchedResolver {
  private static final int MAX_QUERY_BYTES = 64 << 10;
  private static final int TICKS_PER_QUERY = 3;

  /** After this many ticks, a round goes on without the commands of unavailable stream shards. */
  private static final int DEFERRAL_TICKS = 10;

  /**
   * The oldest unmatched commands, and the answers so far.
   *
   * @param deferredCommands those that are not asked about, and return to the end of the queue
   */
  private record Round(
      long queryId,
      List<OutboxEvent.Unmatched> commands,
      List<OutboxEvent.Unmatched> deferredCommands,
      BitSet unansweredShards,
      BitSet matchedCommands,
      BitSet unknownCommands) {}

  private record Requester(int shardIndex, int streamId) {}

  private record PendingReply(
      Endpoint receiver, long queueEndIndex, ResolvedOffsetsQuery.Reply reply) {}

  private final SessionShardContext context;
  private final Messenger messenger;
  private final SessionShardState state;
  private final OperationLog log;
  private final Outbox outbox;
  private final StreamCursors cursors;
  private final MatchPruner pruner;

  /** Each is sent once the commands that were unmatched at its creation are resolved. */
  private final Map<Requester, PendingReply> pendingReplies = new LinkedHashMap<>();

  private @Nullable Round round;
  private int waitTickCount;

  UnmatchedResolver(
      SessionShardContext context,
      Messenger messenger,
      SessionShardState state,
      OperationLog log,
      Outbox outbox,
      StreamCursors cursors) {
    this.context = context;
    this.messenger = messenger;
    this.state = state;
    this.log = log;
    this.outbox = outbox;
    this.cursors = cursors;
    pruner = new MatchPruner(context, state, outbox, this::sendToLeaders);
  }

  /** Answers {@code query} with the present positions, once nothing below them is unresolved. */
  public void handleQuery(Endpoint sender, ResolvedOffsetsQuery query) {
    long[] positions = findRoutedOffsets(query.streamId());
    if (positions != null) {
      cursors.checkpointStream(query.streamId());
      pendingReplies.putIfAbsent(
          new Requester(query.senderShardIndex(), query.streamId()),
          new PendingReply(
              sender,
              state.getEvents().getQueue(EventQueue.Id.UNMATCHED).getEndIndex(),
              new ResolvedOffsetsQuery.Reply(
                  query.senderShardIndex(),
                  state.getShardIndex(),
                  query.streamId(),
                  positions.clone())));
    }
  }

  public void handleReply(ResolvedOffsetsQuery.Reply reply) {
    pruner.handleReply(reply);
  }

  /** Answers {@code query}, unless this shard has yet to route one of its records. */
  public void handleQuery(Endpoint sender, MatchQuery query) {
    BitSet matched = new BitSet();
    BitSet unknown = new BitSet();
    context.loop().getWorkBudget().charge(query.offsets().length / HoldScan.ENTRIES_PER_WORK_UNIT);
    for (int index = 0; index < query.offsets().length; index++) {
      ShardId source = query.sources().get(index);
      ReportedStream stream = state.getEvents().findStream(source.streamId());
      long offset = query.offsets()[index];
      if (stream == null || !isDecided(stream, source, offset)) {
        return;
      }
      // A record that this shard does not report has no outcome, as if it had matched.
      matched.set(index, !stream.isReported(source, offset) || stream.hasMatched(source, offset));
      unknown.set(index, offset < stream.getKnownOffset(source));
    }
    // A new leader could otherwise route the records again, to other subscriptions.
    query.sources().stream().map(ShardId::streamId).distinct().forEach(cursors::checkpointStream);
    MatchQuery.Reply reply =
        new MatchQuery.Reply(
            query.queryId(),
            query.senderShardIndex(),
            state.getShardIndex(),
            matched.toLongArray(),
            unknown.toLongArray());
    log.runAfterDeferredCommit(() -> messenger.send(sender, reply));
  }

  /** Returns whether the record is routed, or its stream is neither reported nor read. */
  private boolean isDecided(ReportedStream stream, ShardId source, long offset) {
    long[] positions = cursors.getPositions(source.streamId());
    return positions == null
        ? stream.getPauseOffsets() != null
        : source.index() < positions.length && offset < positions[source.index()];
  }

  private long @Nullable [] findRoutedOffsets(int streamId) {
    long[] positions = cursors.getPositions(streamId);
    ReportedStream stream = state.getEvents().findStream(streamId);
    return positions != null || stream == null ? positions : stream.getPauseOffsets();
  }

  public void handleReply(MatchQuery.Reply reply) {
    if (round != null && round.queryId() == reply.queryId()) {
      round.unansweredShards().clear(reply.shardIndex());
      round.matchedCommands().or(BitSet.valueOf(reply.matchedBits()));
      round.unknownCommands().or(BitSet.valueOf(reply.unknownBits()));
    }
  }

  /** The shard must be writable. */
  void onTick() {
    if (round != null
        && (round.unansweredShards().isEmpty()
            || round.matchedCommands().cardinality() == round.commands().size())) {
      finishRound(round);
      round = null;
    }
    if (round == null) {
      round = startRound();
      waitTickCount = 0;
    }
    if (round != null && waitTickCount >= DEFERRAL_TICKS) {
      deferUnavailableSources(round);
    }
    if (round != null && waitTickCount++ % TICKS_PER_QUERY == 0) {
      sendQueries(round);
    }
    sendDueReplies();
    pruner.onTick();
  }

  private void sendDueReplies() {
    long startIndex = state.getEvents().getQueue(EventQueue.Id.UNMATCHED).getStartIndex();
    for (Iterator<PendingReply> replies = pendingReplies.values().iterator(); replies.hasNext(); ) {
      PendingReply pending = replies.next();
      if (pending.queueEndIndex() <= startIndex) {
        replies.remove();
        log.runAfterDeferredCommit(() -> messenger.send(pending.receiver(), pending.reply()));
      }
    }
  }

  private @Nullable Round startRound() {
    EventQueue queue = state.getEvents().getQueue(EventQueue.Id.UNMATCHED);
    if (queue.getSizeBytes() == 0) {
      return null;
    }
    List<OutboxEvent.Unmatched> commands =
        queue
            .readElements(
                queue.getStartIndex(),
                queue.getEndIndex(),
                Math.min(MAX_QUERY_BYTES, context.maxEntryBytes() / 4))
            .stream()
            .map(element -> (OutboxEvent.Unmatched) element.event())
            .toList();
    return createRound(commands, List.of());
  }

  /** Other shards may be unable to route the last records of an unavailable stream shard. */
  private void deferUnavailableSources(Round current) {
    Map<Boolean, List<OutboxEvent.Unmatched>> commandsByAvailability =
        current.commands().stream()
            .collect(Collectors.partitioningBy(each -> isAvailable(each.command().source())));
    List<OutboxEvent.Unmatched> available = requireNonNull(commandsByAvailability.get(true));
    List<OutboxEvent.Unmatched> deferred = new ArrayList<>(current.deferredCommands());
    EventQueue queue = state.getEvents().getQueue(EventQueue.Id.UNMATCHED);
    if (deferred.addAll(requireNonNull(commandsByAvailability.get(false)))
        && deferred.size() < queue.getEndIndex() - queue.getStartIndex()) {
      round = createRound(available, deferred);
      waitTickCount = 0;
    }
  }

  private boolean isAvailable(ShardId source) {
    return context.metadataView().getMetadata().getLeaderId(source) != ShardInfo.NO_NODE
        && !context.router().isUnavailable(source);
  }

  private Round createRound(
      List<OutboxEvent.Unmatched> commands, List<OutboxEvent.Unmatched> deferredCommands) {
    BitSet unansweredShards = new BitSet();
    unansweredShards.set(0, context.router().getSessionShardCount());
    unansweredShards.clear(state.getShardIndex());
    return new Round(
        context.loop().getRandom().nextLong(),
        commands,
        deferredCommands,
        unansweredShards,
        new BitSet(),
        new BitSet());
  }

  private void sendQueries(Round current) {
    List<OutboxEvent.CommandReference> commands =
        current.commands().stream().map(OutboxEvent.Unmatched::command).toList();
    if (commands.stream().anyMatch(command -> isUndecidable(command.source()))) {
      removeUndecidableCommands(current);
      return;
    }
    List<ShardId> sources = commands.stream().map(OutboxEvent.CommandReference::source).toList();
    long[] offsets = commands.stream().mapToLong(OutboxEvent.CommandReference::offset).toArray();
    sendToLeaders(
        current.unansweredShards(),
        indexes ->
            new MatchQuery(current.queryId(), state.getShardIndex(), indexes, sources, offsets));
  }

  /** Sends each loop that leads some of {@code shards} one message with their indexes. */
  private void sendToLeaders(BitSet shards, Function<int[], Message> messageFactory) {
    ClusterMetadata metadata = context.metadataView().getMetadata();
    Map<Endpoint, IntArrayList> shardsByLeader = new TreeMap<>();
    for (int shardIndex : shards.stream().toArray()) {
      int leaderId = metadata.getLeaderId(new ShardId(StreamInfo.SESSION_STREAM_ID, shardIndex));
      if (leaderId != ShardInfo.NO_NODE) {
        shardsByLeader
            .computeIfAbsent(
                ClientIdPartitioner.getShardEndpoint(messenger, leaderId, shardIndex),
                _ -> new IntArrayList())
            .addInt(shardIndex);
      }
    }
    shardsByLeader.forEach(
        (leader, indexes) -> messenger.send(leader, messageFactory.apply(indexes.toIntArray())));
  }

  /**
   * The other shards answer for no stream that is deleted or no longer reported, so a gap counts
   * its commands.
   */
  private boolean isUndecidable(ShardId source) {
    return state.getEvents().findStream(source.streamId()) == null
        || context.logReader().isSourceDeleted(source);
  }

  private void removeUndecidableCommands(Round current) {
    removeCommands(current);
    for (OutboxEvent.Unmatched unmatched : current.commands()) {
      if (isUndecidable(unmatched.command().source())) {
        outbox.countLostEvents(EventQueue.Id.DELIVERIES, 1);
      } else {
        outbox.addEvent(EventQueue.Id.UNMATCHED, unmatched);
      }
    }
    // The commands that were added again follow those for which the replies wait.
    pendingReplies.clear();
    round = null;
  }

  private void finishRound(Round finished) {
    for (int index = 0; index < finished.commands().size(); index++) {
      if (finished.matchedCommands().get(index)) {
        continue;
      }
      if (finished.unknownCommands().get(index)) {
        outbox.countLostEvents(EventQueue.Id.DELIVERIES, 1);
      } else {
        outbox.addEvent(EventQueue.Id.DELIVERIES, finished.commands().get(index));
      }
    }
    removeCommands(finished);
    // It only ends the entry if that is large.
    log.appendOperations(List.of());
  }

  /** Removes the commands of {@code ended} from the queue, and adds the deferred ones again. */
  private void removeCommands(Round ended) {
    int count = ended.commands().size() + ended.deferredCommands().size();
    outbox.bufferChange(new EventChange.Remove(EventQueue.Id.UNMATCHED, count));
    if (!ended.deferredCommands().isEmpty()) {
      ended.deferredCommands().forEach(each -> outbox.addEvent(EventQueue.Id.UNMATCHED, each));
      pendingReplies.clear();
    }
  }
}
