package io.onelog.session.server.source;

import io.onelog.core.ShardId;
import io.onelog.replication.Replica;
import io.onelog.replication.ReplicaManager;
import io.onelog.session.server.protocol.KeyFilter;
import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.Poll;
import io.onelog.session.server.protocol.Selection;
import io.onelog.session.server.protocol.SourceMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Poll} that has not been answered. Each commit starts a round that scans the new records;
 * records that fail the filter only advance its positions.
 */
final class PendingPoll {
  /**
   * A peer that has not polled again this long after the deadline has stopped reading the stream.
   */
  private static final long RESERVATION_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

  private final Poll poll;
  private final KeyFilter filter;
  private final ReplicaManager replicas;
  private final LogScanner scanner;
  private final Consumer<Poll.Reply> replySender;
  private final long deadlineNanos;
  private final long[] positions;
  private final long[] barrierOffsets;
  private final BitSet retainedSlots = new BitSet();
  private final List<List<SourceMessage>> messagesByShard = new ArrayList<>();
  private final PollWindow.Reservation budget;

  /** No round starts before the confirmations have finished or timed out. */
  private final BitSet confirmingSlots = new BitSet();

  /** Scans that have not finished. No round starts or ends before they do. */
  private int outstandingCount;

  private boolean hasMessages;
  private boolean closed;

  PendingPoll(
      Poll poll,
      KeyFilter filter,
      ReplicaManager replicas,
      LogScanner scanner,
      PollWindow.Reservation budget,
      long deadlineNanos,
      Consumer<Poll.Reply> replySender) {
    this.poll = poll;
    this.filter = filter;
    this.replicas = replicas;
    this.scanner = scanner;
    this.deadlineNanos = deadlineNanos;
    this.replySender = replySender;
    positions = poll.offsets().clone();
    barrierOffsets = new long[poll.barrier() != null ? positions.length : 0];
    Arrays.fill(barrierOffsets, Poll.NO_OFFSET);
    for (int slot = 0; slot < positions.length; slot++) {
      messagesByShard.add(List.of());
    }
    this.budget = budget;
  }

  void start() {
    for (int slot = 0; slot < barrierOffsets.length; slot++) {
      confirmCommitOffset(slot);
    }
    scanShards();
  }

  /** Ends the poll. A peer's next poll also means that it has routed the reply to this one. */
  void cancel() {
    closed = true;
    budget.release();
  }

  /** Answers with the positions reached, if the poll has waited long enough. */
  void checkDeadline(long nowNanos) {
    if (closed && nowNanos - deadlineNanos >= RESERVATION_TIMEOUT_NANOS) {
      budget.release();
    }
    if (closed || outstandingCount > 0 || nowNanos < deadlineNanos) {
      return;
    }
    if (confirmingSlots.isEmpty()) {
      sendReply();
    } else {
      confirmingSlots.clear();
      scanShards();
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
        Selection selection =
            Selection.ofRange(positions[slot], getScanEndOffset(slot), filter, Integer.MAX_VALUE);
        scanner.scanLog(replica, selection, budget, page -> finishScan(slot, page));
      }
    }
    finishStep();
  }

  private void confirmCommitOffset(int slot) {
    Replica replica = findReplica(slot);
    if (replica == null || !canConfirmLeadership(replica)) {
      return;
    }
    // The earliest offset that is correct lets a subscription see the publishes that race with it.
    long commitOffset = replica.getCommitOffset();
    confirmingSlots.set(slot);
    replica.confirmLeadership(
        confirmed -> {
          if (!confirmingSlots.get(slot)) {
            return;
          }
          if (confirmed) {
            barrierOffsets[slot] = commitOffset;
            retainedSlots.set(slot, RetainedReader.getTable(replica).getCount() > 0);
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
      messagesByShard.set(slot, page.messages());
      hasMessages |= !page.messages().isEmpty();
    }
    finishStep();
  }

  private void finishStep() {
    if (--outstandingCount > 0 || closed) {
      return;
    }
    boolean advanced = !Arrays.equals(positions, poll.offsets());
    // Answering with records left unscanned yields the loop; the next poll continues.
    if (hasMessages
        || poll.barrier() != null
        || (advanced && (poll.eager() || hasUnscannedRecords()))) {
      sendReply();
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

  private void sendReply() {
    closed = true;
    List<MessagePage> pages = new ArrayList<>();
    for (int slot = 0; slot < positions.length; slot++) {
      long fromOffset = poll.offsets()[slot];
      if (positions[slot] != fromOffset) {
        pages.add(
            new MessagePage(
                poll.shardIndexes()[slot], fromOffset, positions[slot], messagesByShard.get(slot)));
      }
    }
    replySender.accept(
        new Poll.Reply(
            poll.pollId(),
            poll.streamId(),
            true,
            barrierOffsets,
            retainedSlots.stream().toArray(),
            pages));
  }

  /** Returns the replica of {@code slot} if it has committed records beyond the position. */
  private @Nullable Replica findReadableReplica(int slot) {
    Replica replica = positions[slot] == Poll.NO_OFFSET ? null : findReplica(slot);
    return replica != null
            && Math.min(replica.getCommitOffset(), getScanEndOffset(slot)) > positions[slot]
            && replica.canServeReads()
        ? replica
        : null;
  }

  private @Nullable Replica findReplica(int slot) {
    return replicas.getReplica(new ShardId(poll.streamId(), poll.shardIndexes()[slot]));
  }
}
