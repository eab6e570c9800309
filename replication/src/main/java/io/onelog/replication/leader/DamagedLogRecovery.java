package io.onelog.replication.leader;

import io.onelog.metadata.ShardInfo;
import io.onelog.replication.EntrySpan;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.log.LogRepairer;
import io.onelog.replication.log.PlaceholderBuilder;
import io.onelog.replication.log.ReplicaLog;
import io.onelog.storage.Entry;
import io.onelog.storage.EpochStart;
import io.onelog.storage.SegmentSummary;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives up the entries and the snapshot that a leader cannot read and no follower has. On a last
 * copy it acts between an accepted loss and the next commit, and only on damage that lasts for
 * {@code transferTimeout}, because a read error may be transient. Otherwise it acts only on {@link
 * AcceptedSpans}.
 */
final class DamagedLogRecovery implements LogRepairer.LossHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(DamagedLogRecovery.class);
  private static final ByteBuffer NO_ENTRIES = ByteBuffer.allocate(0).asReadOnlyBuffer();

  private final ReplicationContext context;
  private final ReplicaLog log;
  private final List<FollowerLink> links;
  private final InSyncSet inSyncSet;
  private final AcceptedSpans acceptedSpans;

  /** The first entry after the latest accepted loss, or 0. */
  private final long lossIndex;

  private final Map<Long, Long> firstFailureNanosByIndex = new HashMap<>();
  private long stateAvailableAtNanos;
  private boolean hasLoggedRemedy;
  private boolean isClosed;

  /** The log must end with the start of the leader's epoch. */
  DamagedLogRecovery(
      ReplicationContext context, ReplicaLog log, List<FollowerLink> links, InSyncSet inSyncSet) {
    this.context = context;
    this.log = log;
    this.links = links;
    this.inSyncSet = inSyncSet;
    acceptedSpans = new AcceptedSpans(log, links);
    lossIndex = findLossIndex(log.getStoredLog().getEpochHistory());
    stateAvailableAtNanos = context.getTickNanos();
    log.getRepairer().setLossHandler(this);
  }

  void onTick() {
    acceptedSpans.onTick();
    if (!log.getDriver().isStateLost()
        || log.getDriver().isRebuilding()
        || !areAllFollowersAwaitingSnapshot()) {
      stateAvailableAtNanos = context.getTickNanos();
    } else if (mayGiveUp(stateAvailableAtNanos)) {
      LOGGER.warn(
          "Giving up the unreadable state of shardId={} after an accepted loss", log.getShardId());
      rebuildState();
    }
  }

  @Override
  public void acceptSpanLoss(List<EntrySpan> spans, List<Integer> lostNodeIds) {
    acceptedSpans.addSpans(spans, lostNodeIds);
  }

  @Override
  public boolean mayReplaceEntry(long index) {
    return acceptedSpans.mayReplaceEntry(index);
  }

  @Override
  public void createReplacement(long firstIndex, long lastIndex, Consumer<ByteBuffer> callback) {
    SegmentSummary segment = findSegment(firstIndex);
    EntrySpan accepted = acceptedSpans.findReplaceableSpan(firstIndex);
    if (segment != null && accepted != null) {
      new PlaceholderBuilder(
              log.getStoredLog(),
              log.getStateMachine(),
              segment,
              accepted,
              entries -> callback.accept(isClosed ? NO_ENTRIES : entries))
          .start(firstIndex, lastIndex);
      return;
    }
    if (segment == null
        || !inSyncSet.getIntactMembers().isEmpty()
        || !mayGiveUp(
            firstFailureNanosByIndex.computeIfAbsent(firstIndex, _ -> context.getTickNanos()))
        || firstIndex >= lossIndex) {
      callback.accept(NO_ENTRIES);
      return;
    }
    buildPlaceholders(segment, firstIndex, lastIndex, callback);
  }

  private @Nullable SegmentSummary findSegment(long index) {
    return log.getStoredLog().getSegments().stream()
        .filter(part -> part.firstIndex() <= index && index <= part.lastIndex())
        .findFirst()
        .orElse(null);
  }

  private void buildPlaceholders(
      SegmentSummary segment, long firstIndex, long lastIndex, Consumer<ByteBuffer> callback) {
    new PlaceholderBuilder(
            log.getStoredLog(),
            log.getStateMachine(),
            segment,
            new EntrySpan(1, lossIndex - 1),
            entries -> callback.accept(isClosed || !isLossAccepted() ? NO_ENTRIES : entries))
        .start(firstIndex, lastIndex);
  }

  @Override
  public void onReplaced(Entry first, Entry last) {
    LOGGER.warn(
        "Giving up unreadable entries after an accepted loss: shardId={}, firstOffset={}, endOffset={}",
        log.getShardId(),
        first.getBaseOffset(),
        last.getEndOffset());
    log.clearLostEntry();
    // No follower can replay the replaced entries, so each needs a snapshot from after them.
    if (!isClosed && lossIndex > log.getCommitIndex() && !log.getDriver().isRebuilding()) {
      rebuildState();
    }
  }

  void close() {
    isClosed = true;
    log.getRepairer().setLossHandler(null);
    log.getDriver().cancelRebuild();
  }

  private void rebuildState() {
    log.getSnapshotWriter().discardPendingSnapshot();
    log.getDriver().rebuildState(lossIndex - 1);
  }

  private boolean mayGiveUp(long failingSinceNanos) {
    if (!context.hasElapsed(failingSinceNanos, context.getTimeouts().transferTimeout())) {
      return false;
    }
    if (!isLossAccepted() && !hasLoggedRemedy) {
      hasLoggedRemedy = true;
      LOGGER.error(
          "shardId={} takes no writes, because a part of its last copy is unreadable. To give up that part, name the nodes whose replicas are lost or damaged in `onelog node accept-loss`",
          log.getShardId());
    }
    return isLossAccepted();
  }

  private boolean isLossAccepted() {
    return lossIndex > log.getCommitIndex() && inSyncSet.getIntactMembers().isEmpty();
  }

  /** A follower that needs no snapshot has a state, and will lead once it has caught up. */
  private boolean areAllFollowersAwaitingSnapshot() {
    List<FollowerLink> liveLinks =
        links.stream().filter(link -> context.getMetadata().isAlive(link.getNodeId())).toList();
    return !liveLinks.isEmpty() && liveLinks.stream().allMatch(FollowerLink::isAwaitingSnapshot);
  }

  private static long findLossIndex(List<EpochStart> history) {
    for (int position = history.size() - 1; position > 0; position--) {
      EpochStart later = history.get(position);
      if (later.epoch() - history.get(position - 1).epoch() >= ShardInfo.LOSS_EPOCH_STEP) {
        return later.firstIndex();
      }
    }
    return 0;
  }
}
