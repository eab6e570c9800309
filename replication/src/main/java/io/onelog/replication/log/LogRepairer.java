package io.onelog.replication.log;

import static java.util.Objects.requireNonNull;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.ShardInfo;
import io.onelog.replication.EntrySpan;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.context.ReplicationEvent;
import io.onelog.replication.protocol.RepairRequest;
import io.onelog.replication.protocol.RepairResponse;
import io.onelog.storage.Entry;
import io.onelog.storage.EntryType;
import io.onelog.storage.IoClass;
import io.onelog.storage.ReadCallback;
import io.onelog.storage.ShardLog;
import io.onelog.storage.WriteCallback;
import io.onelog.transport.Lane;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces damaged entries with a peer's copy, one range at a time. Entries with the same index and
 * epoch are identical, so any replica may supply them, whatever its role. The object store is asked
 * last, because peers keep uploaded entries for different times.
 */
public final class LogRepairer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogRepairer.class);
  private static final ByteBuffer NO_ENTRIES = ByteBuffer.allocate(0);
  private static final long NO_INDEX = ShardLog.NO_INDEX;

  /** Bounds the reads for one request of a peer. */
  private static final int MAX_SKIPPED_RANGE_COUNT = 64;

  /** How a repair ended. */
  public enum Outcome {
    /** Some entries were replaced. The read is repeated, and may find further damage. */
    REPAIRED,
    /** A later attempt may succeed. */
    UNAVAILABLE,
    /** Every live peer answered that it has no copy. */
    NO_COPY
  }

  /** A read that waits; their number is bounded by the readers. */
  private record Waiter(long firstIndex, Consumer<Outcome> callback) {}

  /** Decides on entries of which no live peer has a copy. */
  public interface LossHandler {
    /**
     * Gives {@code callback} the entries that replace the damaged range, or an empty buffer. It may
     * run during the call.
     */
    void createReplacement(long firstIndex, long lastIndex, Consumer<ByteBuffer> callback);

    /** Returns whether entry {@code index} is given up unless a live peer has it. */
    boolean mayReplaceEntry(long index);

    /** The borrowed entries from {@code first} to {@code last} have joined the log. */
    void onReplaced(Entry first, Entry last);

    /** See {@link io.onelog.replication.Replica#acceptSpanLoss}. */
    void acceptSpanLoss(List<EntrySpan> spans, List<Integer> lostNodeIds);
  }

  private final ReplicationContext context;
  private final ShardLog log;
  private final RemoteTier remoteTier;
  private final Queue<Integer> remainingPeers = new ArrayDeque<>();
  private final Set<Integer> askedPeerIds = new HashSet<>();
  private final EntrySpanSet unreadableSpans = new EntrySpanSet();
  private final UnreadableSpanProber prober;
  private List<Waiter> waiters = new ArrayList<>();
  private long firstIndex = NO_INDEX;
  private long lastIndex;
  private long lastCopiedPlaceholderIndex;
  private boolean isClosed;
  private @Nullable LossHandler lossHandler;
  private long lastLoggedIndex = NO_INDEX;
  private int requestedPeerId = ShardInfo.NO_NODE;
  private long requestedAtNanos;
  private Outcome outcomeOnFailure = Outcome.UNAVAILABLE;

  LogRepairer(ReplicationContext context, ShardLog log, RemoteTier remoteTier) {
    this.context = context;
    this.remoteTier = remoteTier;
    this.log = log;
    prober = new UnreadableSpanProber(context, log, this, unreadableSpans);
  }

  /** See {@link io.onelog.replication.Replica#listUnreadableSpans}. */
  public List<EntrySpan> listUnreadableSpans() {
    return unreadableSpans.listSpans();
  }

  public @Nullable EntrySpan findUnreadableSpan(long index) {
    return unreadableSpans.findOverlappingSpan(index, index);
  }

  /** See {@link io.onelog.replication.Replica#acceptSpanLoss}. */
  public void acceptSpanLoss(List<EntrySpan> spans, List<Integer> lostNodeIds) {
    requireNonNull(lossHandler).acceptSpanLoss(spans, lostNodeIds);
    // Another replica may have reported them. The prober drops those that this one can read.
    spans.forEach(span -> unreadableSpans.addSpan(span.firstIndex(), span.lastIndex()));
  }

  /** Returns whether the running repair asks {@code nodeId}, which it does not if that was dead. */
  public boolean isPeerAsked(int nodeId) {
    return askedPeerIds.contains(nodeId);
  }

  /**
   * Returns the last placeholder of a lost entry that a repair has copied since the start, or 0.
   */
  long getLastCopiedPlaceholderIndex() {
    return lastCopiedPlaceholderIndex;
  }

  public void setLossHandler(@Nullable LossHandler handler) {
    lossHandler = handler;
  }

  /** Starts or joins a repair. {@code callback} may run during the call. */
  public void repairEntries(long fromIndex, long toIndex, Consumer<Outcome> callback) {
    waiters.add(new Waiter(fromIndex, callback));
    if (firstIndex != NO_INDEX) {
      return;
    }
    if (fromIndex != lastLoggedIndex && findUnreadableSpan(fromIndex) == null) {
      lastLoggedIndex = fromIndex;
      LOGGER.warn("Entries {} to {} of shard {} are damaged", fromIndex, toIndex, log.getShardId());
    }
    firstIndex = fromIndex;
    lastIndex = toIndex;
    ShardInfo shard = context.getMetadata().getShard(log.getShardId());
    for (int nodeId : shard == null ? List.<Integer>of() : shard.replicas()) {
      if (nodeId != context.getNodeId() && context.getMetadata().isAlive(nodeId)) {
        remainingPeers.add(nodeId);
        askedPeerIds.add(nodeId);
      }
    }
    outcomeOnFailure = remainingPeers.isEmpty() ? Outcome.UNAVAILABLE : Outcome.NO_COPY;
    requestFromNextPeer();
  }

  /** Answers a peer from this log. Damage found here is not repaired, so requests never chain. */
  public void onRequest(int peerId, RepairRequest request) {
    sendReadableEntries(peerId, request, request.firstIndex(), 0);
  }

  /** Continues after damage, because only this log knows where its next intact entry is. */
  private void sendReadableEntries(
      int peerId, RepairRequest request, long fromIndex, int skippedRangeCount) {
    log.readByIndex(
        Math.max(fromIndex, log.getFirstIndex()),
        context.getLimits().chunkBytes(),
        IoClass.REDELIVERY,
        new ReadCallback() {
          @Override
          public void onEntries(ByteBuffer entries) {
            context.send(
                peerId,
                Lane.BULK,
                new RepairResponse(request.shardId(), request.firstIndex(), entries));
          }

          @Override
          public void onNotFound() {
            onEntries(NO_ENTRIES);
          }

          @Override
          public void onDamaged(long firstDamagedIndex, long lastDamagedIndex) {
            if (request.isLossAccepted() && skippedRangeCount == 0) {
              unreadableSpans.addSpan(firstDamagedIndex, lastDamagedIndex);
            }
            if (skippedRangeCount < MAX_SKIPPED_RANGE_COUNT) {
              sendReadableEntries(peerId, request, lastDamagedIndex + 1, skippedRangeCount + 1);
            } else {
              onEntries(NO_ENTRIES);
            }
          }
        });
  }

  public void onResponse(int peerId, RepairResponse response) {
    if (peerId != requestedPeerId || response.firstIndex() != firstIndex) {
      return;
    }
    ByteBuffer entries = selectMatchingEntries(response.entries());
    if (!entries.hasRemaining()) {
      requestFromNextPeer();
      return;
    }
    writeCopiedEntries(entries);
  }

  private void writeCopiedEntries(ByteBuffer entries) {
    for (EntryCursor cursor = new EntryCursor(entries); cursor.advance(); ) {
      if (cursor.getEntry().getType() == EntryType.LOST) {
        lastCopiedPlaceholderIndex =
            Math.max(lastCopiedPlaceholderIndex, cursor.getEntry().getIndex());
      }
    }
    writeEntries(entries, (_, _) -> {});
  }

  private void writeEntries(ByteBuffer entries, BiConsumer<Entry, Entry> rangeConsumer) {
    requestedPeerId = ShardInfo.NO_NODE;
    log.repair(
        entries,
        new WriteCallback() {
          @Override
          public void onAppended(ByteBuffer repairedEntries) {
            EntryCursor cursor = new EntryCursor(repairedEntries);
            while (cursor.hasNext()) {
              cursor.advance();
            }
            Entry first = new Entry().wrap(repairedEntries, repairedEntries.position());
            unreadableSpans.removeSpan(first.getIndex(), cursor.getEntry().getIndex());
            rangeConsumer.accept(first, cursor.getEntry());
            endRepair(Outcome.REPAIRED);
          }

          @Override
          public void onRejected() {
            endRepair(Outcome.UNAVAILABLE);
          }
        });
  }

  public void onTick() {
    prober.onTick();
    if (requestedPeerId != ShardInfo.NO_NODE && context.isResponseOverdue(requestedAtNanos)) {
      outcomeOnFailure = Outcome.UNAVAILABLE;
      requestFromNextPeer();
    }
  }

  void close() {
    isClosed = true;
    prober.close();
    if (requestedPeerId != ShardInfo.NO_NODE) {
      endRepair(Outcome.UNAVAILABLE);
    }
  }

  /**
   * Returns the prefix of {@code entries} that replaces entries of the same epochs.
   *
   * <p>Replicas delete whole segments, so the peer's log may start inside the damaged segment. Its
   * first entries are then written even if they are intact here: that splits the segment, and the
   * obsolete part, which no peer can repair, is no longer in a reader's way and can be deleted.
   * Entries that follow the peer's own damage split it in the same way.
   */
  private ByteBuffer selectMatchingEntries(ByteBuffer entries) {
    long startIndex =
        Entry.isValid(entries, entries.position())
            ? new Entry().wrap(entries, entries.position()).getIndex()
            : firstIndex;
    if (startIndex < firstIndex || !EntryCursor.isValidSequence(entries, startIndex)) {
      context.countEvent(ReplicationEvent.MALFORMED_MESSAGES);
      outcomeOnFailure = Outcome.UNAVAILABLE;
      return NO_ENTRIES;
    }
    if (!isInDamagedSegment(startIndex)) {
      return NO_ENTRIES;
    }
    long endIndex = Math.min(Math.max(startIndex, lastIndex), log.getLastIndex());
    int length = 0;
    for (EntryCursor cursor = new EntryCursor(entries); cursor.advance(); ) {
      Entry entry = cursor.getEntry();
      if (entry.getIndex() > endIndex || entry.getEpoch() != log.getEpochAt(entry.getIndex())) {
        break;
      }
      length += entry.getLength();
    }
    return entries.slice(entries.position(), length);
  }

  private boolean isInDamagedSegment(long index) {
    return log.getSegments().stream()
        .anyMatch(segment -> segment.firstIndex() <= firstIndex && index <= segment.lastIndex());
  }

  private void requestFromNextPeer() {
    Integer peerId = remainingPeers.poll();
    if (peerId != null) {
      requestedPeerId = peerId;
      requestedAtNanos = context.getTickNanos();
      boolean isLossAccepted =
          lossHandler != null
              && lossHandler.mayReplaceEntry(firstIndex)
              && context.getVersionGate().isActive(ClusterVersion.V4);
      context.send(
          peerId, Lane.BULK, new RepairRequest(log.getShardId(), firstIndex, isLossAccepted));
    } else if (firstIndex <= remoteTier.getIndex().getLastIndex()) {
      requestedPeerId = ShardInfo.NO_NODE;
      remoteTier.readByIndex(
          firstIndex, context.getLimits().chunkBytes(), ReadHandlers.adapt(this::onRemoteEntries));
    } else {
      onPeersExhausted();
    }
  }

  private void onRemoteEntries(@Nullable ByteBuffer entries) {
    if (isClosed) {
      endRepair(Outcome.UNAVAILABLE);
      return;
    }
    ByteBuffer matching = entries == null ? NO_ENTRIES : selectMatchingEntries(entries);
    if (matching.hasRemaining()) {
      writeCopiedEntries(matching);
    } else {
      onPeersExhausted();
    }
  }

  private void onPeersExhausted() {
    if (outcomeOnFailure == Outcome.NO_COPY && firstIndex <= log.getCommitIndex()) {
      unreadableSpans.addSpan(firstIndex, Math.min(lastIndex, log.getCommitIndex()));
    }
    LossHandler handler = lossHandler;
    if (handler == null || outcomeOnFailure != Outcome.NO_COPY) {
      endRepair(outcomeOnFailure);
      return;
    }
    requestedPeerId = ShardInfo.NO_NODE;
    handler.createReplacement(
        firstIndex,
        lastIndex,
        entries -> {
          if (entries.hasRemaining()) {
            writeEntries(entries, handler::onReplaced);
          } else {
            endRepair(Outcome.NO_COPY);
          }
        });
  }

  private void endRepair(Outcome outcome) {
    context.countEvent(
        outcome == Outcome.REPAIRED ? ReplicationEvent.REPAIRS : ReplicationEvent.REPAIR_FAILURES);
    long attemptedIndex = firstIndex;
    List<Waiter> endedWaiters = waiters;
    waiters = new ArrayList<>();
    firstIndex = NO_INDEX;
    requestedPeerId = ShardInfo.NO_NODE;
    remainingPeers.clear();
    askedPeerIds.clear();
    for (Waiter waiter : endedWaiters) {
      boolean isOtherRange = outcome == Outcome.NO_COPY && waiter.firstIndex() != attemptedIndex;
      waiter.callback().accept(isOtherRange ? Outcome.UNAVAILABLE : outcome);
    }
  }
}
