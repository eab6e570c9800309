package io.onelog.session.server.source;

import io.onelog.core.ShardId;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.Replica;
import io.onelog.replication.VisibleRecords;
import io.onelog.session.server.protocol.KeyFilter;
import io.onelog.session.server.protocol.KeyHashes;
import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.Poll;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.stream.server.shard.SubscriptionBarrier;
import io.onelog.transport.Endpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Poll} that its source is serving. It first scans for itself, in rounds, and ends if it
 * is a barrier, is eager or remains behind. Otherwise it becomes live: each {@link ShardTail} then
 * gives it messages, until their bytes or its age end it.
 */
final class PendingPoll {
  /**
   * A peer that has not polled again this long after the deadline has stopped reading the stream.
   */
  private static final long RESERVATION_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

  /** Bounds the time for which a live poll serves a peer that has stopped, or obsolete keys. */
  private static final int MAX_PROGRESS_REPLY_COUNT = 10;

  private final StreamSource.Context context;
  private final StreamSource source;
  private final Endpoint peer;
  private final Poll poll;
  private final KeyFilter filter;

  /** Where the next page of each shard starts. */
  private final long[] sentOffsets;

  /** The next offset to scan in each shard. For a live poll, the shard's tail may be ahead. */
  private final long[] positions;

  private final long[] barrierOffsets;

  /** The {@link MessagePage#deletedEndOffset} of each slot whose scan has one. It ends the poll. */
  private final Map<Integer, Long> deletedEndOffsetsBySlot = new HashMap<>();

  private final BitSet retainedSlots = new BitSet();
  private final SortedMap<Integer, List<SourceMessage>> unsentMessagesBySlot = new TreeMap<>();
  private final PollWindow.Reservation budget;

  /** No round starts before the confirmations have finished or timed out. */
  private final BitSet confirmingSlots = new BitSet();

  /** Scans that have not finished. No round starts or ends before they do. */
  private int outstandingCount;

  private long deadlineNanos;
  private int progressReplyCount;

  private boolean isLive;
  private boolean closed;

  PendingPoll(
      StreamSource.Context context,
      StreamSource source,
      Endpoint peer,
      Poll poll,
      KeyFilter filter,
      long[] positions) {
    this.context = context;
    this.source = source;
    this.peer = peer;
    this.poll = poll;
    this.filter = filter;
    this.positions = positions;
    sentOffsets = poll.offsets().clone();
    barrierOffsets = new long[poll.barrier() != null ? positions.length : 0];
    Arrays.fill(barrierOffsets, Poll.NO_OFFSET);
    budget = context.window().openReservation();
    deadlineNanos = context.loop().getMonotonicNanos() + context.config().maxPollWait().toNanos();
  }

  Endpoint getPeer() {
    return peer;
  }

  Poll getRequest() {
    return poll;
  }

  /** Returns the keys that the poll asks for besides the implied ones. */
  KeyFilter getFilter() {
    return filter;
  }

  void start() {
    for (int slot = 0; slot < barrierOffsets.length; slot++) {
      confirmCommitOffset(slot);
    }
    scanShards();
  }

  /** Ends the poll. A peer's next poll also means that it has routed the replies to this one. */
  void cancel() {
    close();
    unsentMessagesBySlot.clear();
    budget.release();
  }

  /**
   * Returns the offsets of {@code next}, raised past the records in which this poll found nothing.
   */
  long[] findResumeOffsets(Poll next) {
    long[] offsets = next.offsets().clone();
    if (isLive
        && next.replacedPollId() == poll.pollId()
        && Arrays.equals(next.shardIndexes(), poll.shardIndexes())) {
      for (int slot = 0; slot < offsets.length; slot++) {
        if (offsets[slot] >= sentOffsets[slot] && !unsentMessagesBySlot.containsKey(slot)) {
          offsets[slot] = Math.max(offsets[slot], getPosition(slot));
        }
      }
    }
    return offsets;
  }

  boolean isAbandoned(long nowNanos) {
    return closed && nowNanos - deadlineNanos >= RESERVATION_TIMEOUT_NANOS;
  }

  /** Answers with the positions reached, if the poll has waited long enough. */
  void checkDeadline(long nowNanos) {
    if (!closed && outstandingCount == 0 && nowNanos >= deadlineNanos) {
      if (isLive) {
        reportProgress(nowNanos);
      } else if (confirmingSlots.isEmpty()) {
        sendReply(Poll.ReplyKind.FINAL);
      } else {
        confirmingSlots.clear();
        scanShards();
      }
    }
    if (isAbandoned(nowNanos)) {
      budget.release();
    }
  }

  /** Takes a {@code message} with a registered key from the tail of shard {@code shardIndex}. */
  void addLiveMessage(int shardIndex, SourceMessage message) {
    int slot = Arrays.binarySearch(poll.shardIndexes(), shardIndex);
    if (!isLive || slot < 0 || message.offset() < positions[slot]) {
      return;
    }
    if (unsentMessagesBySlot.isEmpty()) {
      context.pollStage().startStage(peer, 0);
      source.scheduleReply(this);
    }
    unsentMessagesBySlot
        .computeIfAbsent(slot, _ -> new ArrayList<>(2))
        .add(budget.admitMessage(message));
    positions[slot] = message.offset() + 1;
    if (budget.isSpent()) {
      close();
    }
  }

  /** Ends the poll if it is live in {@code shardIndex}, so that its successor scans for itself. */
  void endIfLive(int shardIndex) {
    if (isLive && Arrays.binarySearch(poll.shardIndexes(), shardIndex) >= 0) {
      sendReply(Poll.ReplyKind.FINAL);
    }
  }

  /** Sends what {@link #addLiveMessage} has taken, unless another reply has done so. */
  void sendLiveMessages() {
    if (!unsentMessagesBySlot.isEmpty()) {
      if (budget.isSpent()) {
        context.loop().getWorkBudget().exhaust();
      }
      sendReply(
          closed || budget.isWindowCongested() ? Poll.ReplyKind.FINAL : Poll.ReplyKind.MESSAGES);
    }
  }

  /** Scans each shard's new records, and answers if there is a reason to. */
  void scanShards() {
    if (closed || outstandingCount > 0 || !confirmingSlots.isEmpty()) {
      return;
    }
    outstandingCount++;
    for (int count = 0; count < positions.length && !budget.isSpent(); count++) {
      // The first shard varies, so that a busy one cannot always take the whole budget.
      int slot =
          Math.floorMod(
              Long.hashCode(poll.pollId() * 0x9E37_79B9L) + (long) count, positions.length);
      Replica replica = findReadableReplica(slot);
      if (replica != null) {
        outstandingCount++;
        context
            .scanner()
            .scanRange(
                replica,
                positions[slot],
                getScanEndOffset(slot),
                createSelector(poll.shardIndexes()[slot]),
                budget,
                source.getResumeTask(),
                page -> finishScan(slot, page));
      }
    }
    finishStep();
  }

  private void close() {
    if (!closed) {
      Arrays.setAll(positions, this::getPosition);
      isLive = false;
      closed = true;
      source.onPollClosed(this);
    }
  }

  private long getPosition(int slot) {
    return isLive
        ? Math.max(positions[slot], source.getTail(poll.shardIndexes()[slot]).getPosition())
        : positions[slot];
  }

  private LogScanner.RecordSelector createSelector(int shardIndex) {
    ExcludedTopicMatcher exclusions = new ExcludedTopicMatcher(poll.excludedTopics(), shardIndex);
    return (record, template) -> {
      int keyHash = KeyHashes.hashKey(record.getKey());
      return (filter.acceptsKey(keyHash) || poll.keys().impliesKey(keyHash))
          && !exclusions.isExcluded(keyHash, record, template);
    };
  }

  private void reportProgress(long nowNanos) {
    // A replica that has become readable, or whose read has failed, signals nothing.
    for (int shardIndex : poll.shardIndexes()) {
      source.getTail(shardIndex).scanNewRecords();
    }
    long intervalNanos = Math.max(1, context.config().maxPollWait().toNanos());
    deadlineNanos = nowNanos + intervalNanos - (nowNanos - deadlineNanos) % intervalNanos;
    boolean isFinal =
        closed || budget.isWindowCongested() || ++progressReplyCount >= MAX_PROGRESS_REPLY_COUNT;
    sendReply(isFinal ? Poll.ReplyKind.FINAL : Poll.ReplyKind.PROGRESS);
  }

  private void confirmCommitOffset(int slot) {
    Replica replica = findReplica(slot);
    if (replica != null && canConfirmLeadership(replica)) {
      confirmingSlots.set(slot);
      SubscriptionBarrier.runWhenSafe(replica, () -> confirmLeadership(slot, replica));
    }
  }

  private void confirmLeadership(int slot, Replica replica) {
    // The earliest offset that is correct lets a subscription see the publishes that race with it.
    long commitOffset = VisibleRecords.ofOriginals(replica).getEndOffset();
    replica.confirmLeadership(
        confirmed -> {
          if (!confirmingSlots.get(slot)) {
            return;
          }
          if (confirmed) {
            barrierOffsets[slot] = commitOffset;
            retainedSlots.set(slot, RetainedReader.mayHaveMessages(replica));
          }
          confirmingSlots.clear(slot);
          scanShards();
        });
  }

  private boolean canConfirmLeadership(Replica replica) {
    int[] unavailable = Objects.requireNonNull(poll.barrier()).unavailableShardIndexes();
    return Arrays.binarySearch(unavailable, replica.getShardId().index()) >= 0
        ? replica.isAvailableForRemovals()
        : replica.isLeader() && replica.hasConnectedPeer();
  }

  /**
   * A subscription starts where routing stands when its barrier ends, so a barrier reads no
   * further.
   */
  private long getScanEndOffset(int slot) {
    return poll.barrier() != null && barrierOffsets[slot] != Poll.NO_OFFSET
        ? barrierOffsets[slot]
        : Long.MAX_VALUE;
  }

  private void finishScan(int slot, @Nullable MessagePage page) {
    if (page != null) {
      positions[slot] = page.nextOffset();
      if (page.deletedEndOffset() > 0) {
        deletedEndOffsetsBySlot.put(slot, page.deletedEndOffset());
      }
      if (!page.messages().isEmpty()) {
        unsentMessagesBySlot.put(slot, page.messages());
      }
    }
    finishStep();
  }

  private void finishStep() {
    if (--outstandingCount > 0 || closed) {
      return;
    }

    boolean needsOwnScans =
        poll.eager() || !poll.excludedTopics().isEmpty() || hasUnscannedRecords();
    // Answering with records left unscanned yields the loop; the next poll continues.
    if (poll.barrier() != null
        || budget.isSpent()
        || !deletedEndOffsetsBySlot.isEmpty()
        || (needsOwnScans && !Arrays.equals(positions, sentOffsets))) {
      sendReply(Poll.ReplyKind.FINAL);
    } else if (!needsOwnScans && Arrays.stream(positions).allMatch(offset -> offset >= 0)) {
      isLive = true;
      deadlineNanos = context.loop().getMonotonicNanos() + poll.progressDelayNanos();
      source.addLivePoll(this, positions);
      sendLiveMessages();
    }
  }

  private boolean hasUnscannedRecords() {
    for (int slot = 0; slot < positions.length; slot++) {
      if (findReadableReplica(slot) != null) {
        return true;
      }
    }
    return false;
  }

  private void sendReply(Poll.ReplyKind kind) {
    if (kind == Poll.ReplyKind.FINAL) {
      close();
    }
    List<MessagePage> pages = new ArrayList<>(unsentMessagesBySlot.size());
    unsentMessagesBySlot.forEach((slot, messages) -> addPage(slot, messages, pages));
    unsentMessagesBySlot.clear();
    for (int slot = 0; kind != Poll.ReplyKind.MESSAGES && slot < positions.length; slot++) {
      addPage(slot, List.of(), pages);
    }
    int[] retained = retainedSlots.isEmpty() ? new int[0] : retainedSlots.stream().toArray();
    context
        .replySender()
        .accept(
            peer,
            new Poll.Reply(
                poll.pollId(),
                poll.streamId(),
                kind,
                true,
                barrierOffsets,
                retained,
                context.metadataView().getMetadata().getDeletedBuiltInStreamIds().size(),
                pages,
                findGrownShardCount()));
  }

  private int findGrownShardCount() {
    StreamInfo stream = context.metadataView().getMetadata().getStoredStream(poll.streamId());
    return stream == null || stream.growthSteps().isEmpty() ? 0 : stream.getShardCount();
  }

  private void addPage(int slot, List<SourceMessage> messages, List<MessagePage> pages) {
    long position = getPosition(slot);
    if (position != sentOffsets[slot]) {
      pages.add(
          new MessagePage(
              poll.shardIndexes()[slot],
              sentOffsets[slot],
              position,
              messages,
              deletedEndOffsetsBySlot.getOrDefault(slot, 0L)));
      sentOffsets[slot] = position;
      // The tail moves back if a poll that is behind it becomes live.
      positions[slot] = position;
    }
  }

  /** Returns the replica of {@code slot} if it has committed records beyond the position. */
  private @Nullable Replica findReadableReplica(int slot) {
    Replica replica = positions[slot] == Poll.NO_OFFSET ? null : findReplica(slot);
    return replica != null
            && Math.min(VisibleRecords.ofOriginals(replica).getEndOffset(), getScanEndOffset(slot))
                > positions[slot]
            && replica.canServeReads()
        ? replica
        : null;
  }

  private @Nullable Replica findReplica(int slot) {
    return context.replicas().getReplica(new ShardId(poll.streamId(), poll.shardIndexes()[slot]));
  }
}
