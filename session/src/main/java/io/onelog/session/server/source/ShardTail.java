package io.onelog.session.server.source;

import io.onelog.core.ShardId;
import io.onelog.replication.BulkWriteDetector;
import io.onelog.replication.Replica;
import io.onelog.replication.VisibleRecords;
import io.onelog.session.server.protocol.KeyHashes;
import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.Poll;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.stream.record.RecordReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Scans the newly committed records of one stream shard once for all live polls. A record is
 * decoded only if some poll has registered its key.
 */
final class ShardTail {
  private record Match(long offset, PendingPoll poll) {}

  private final ShardId shardId;
  private final StreamSource.Context context;
  private final PollIndex index;
  private final Runnable pollEnder;

  private final List<PendingPoll> matchingPolls = new ArrayList<>();
  private final BulkWriteDetector appendRate = new BulkWriteDetector(null);
  private final Runnable scanTask = this::scanNewRecords;

  /** The selected records of the running scan, in log order. */
  private final List<Match> matches = new ArrayList<>();

  /** Every live poll of the shard has been given its records below this offset. */
  private long position = Long.MAX_VALUE;

  /** {@link Poll#NO_OFFSET} unless a scan is running. */
  private long scanEndOffset = Poll.NO_OFFSET;

  /** Whether a poll that needs records of the running scan was added after its start. */
  private boolean isScanObsolete;

  private boolean isScanScheduled;
  private int pollCount;

  /**
   * {@code pollEnder} ends the live polls, which cannot report records that were deleted unread.
   */
  ShardTail(ShardId shardId, StreamSource.Context context, PollIndex index, Runnable pollEnder) {
    this.pollEnder = pollEnder;
    this.shardId = shardId;
    this.context = context;
    this.index = index;
  }

  long getPosition() {
    return position;
  }

  /** Returns whether the shard has so many records that they are committed in bulk rounds. */
  boolean countAppendedRecords(int recordCount) {
    long nowNanos = context.loop().getCycleNanos();
    appendRate.countWrites(recordCount, nowNanos);
    return appendRate.isRateHigh(nowNanos);
  }

  /** Counts a live poll that needs the records from {@code offset} on. */
  void addPoll(long offset) {
    position = pollCount++ == 0 ? offset : Math.min(position, offset);
    isScanObsolete |= isScanning() && (offset < scanEndOffset || pollCount == 1);
  }

  void removePoll() {
    pollCount--;
  }

  /** Scans one page, and any further ones in later loop cycles. */
  void scanNewRecords() {
    Replica replica =
        pollCount == 0 || isScanning() || isScanScheduled
            ? null
            : context.replicas().getReplica(shardId);
    if (replica == null
        || VisibleRecords.ofOriginals(replica).getEndOffset() <= position
        || !replica.canServeReads()) {
      return;
    }
    if (VisibleRecords.ofOriginals(replica).getStartOffset() > position) {
      pollEnder.run();
      return;
    }
    scanEndOffset = VisibleRecords.ofOriginals(replica).getEndOffset();
    LogScanner scanner = context.scanner();
    scanner.scanRange(
        replica,
        position,
        scanEndOffset,
        (record, _) -> matchRecord(record),
        scanner.createBudget(),
        scanTask,
        this::finishScan);
  }

  private boolean isScanning() {
    return scanEndOffset != Poll.NO_OFFSET;
  }

  private boolean matchRecord(RecordReader record) {
    index.collectPolls(KeyHashes.hashKey(record.getKey()), matchingPolls);
    if (matchingPolls.isEmpty()) {
      return false;
    }
    for (PendingPoll poll : matchingPolls) {
      matches.add(new Match(record.getOffset(), poll));
    }
    matchingPolls.clear();
    return true;
  }

  /** After a failed read, the next commit or progress report causes another scan. */
  private void finishScan(@Nullable MessagePage page) {
    if (page != null && !isScanObsolete) {
      dispatchMessages(page.messages());
      position = page.nextOffset();
    }
    matches.clear();
    scanEndOffset = Poll.NO_OFFSET;
    isScanObsolete = false;
    Replica replica = context.replicas().getReplica(shardId);
    if (page != null
        && replica != null
        && VisibleRecords.ofOriginals(replica).getEndOffset() > position) {
      isScanScheduled = true;
      context
          .loop()
          .executeInNextCycle(
              () -> {
                isScanScheduled = false;
                scanNewRecords();
              });
    }
  }

  private void dispatchMessages(List<SourceMessage> messages) {
    int matchIndex = 0;
    for (SourceMessage message : messages) {
      for (;
          matchIndex < matches.size() && matches.get(matchIndex).offset() <= message.offset();
          matchIndex++) {
        // A record without a topic has matches, but no message.
        Match match = matches.get(matchIndex);
        if (match.offset() == message.offset()) {
          match.poll().addLiveMessage(shardId.index(), message);
        }
      }
    }
  }
}
