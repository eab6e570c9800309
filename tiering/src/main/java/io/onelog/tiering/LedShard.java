package io.onelog.tiering;

import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.remote.RemoteIndex;
import io.onelog.replication.remote.UploadableLog;
import io.onelog.tiering.access.StoreClient;
import io.onelog.tiering.backup.ShardBackupWriter;
import io.onelog.tiering.collection.ShardCollector;
import io.onelog.tiering.cut.ShardCut;
import io.onelog.tiering.layout.RangeFinder;
import io.onelog.tiering.layout.ShardDirectory;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What {@link ShardTiering} knows of one leadership. At most one of its tasks runs at a time. */
final class LedShard {
  private static final long NOT_PENDING = Long.MAX_VALUE;

  final UploadableLog log;
  final ShardDirectory directory;
  final ShardCollector collector;
  final ShardBackupWriter backupWriter;
  final ShardCut cut;
  boolean isBusy;
  long retryAtNanos;
  long collectAtNanos;
  long recheckAtNanos;
  long backUpAtNanos;

  /** Before this time, not even a cut starts a backup. */
  long retryBackupAtNanos;

  /** When the latest backup of this leadership began, or else the leadership. */
  long backedUpAtNanos;

  /** When the store was last found unusable. */
  long unusableAtNanos = Long.MIN_VALUE;

  boolean hasUploadedForBackup;

  private final RangeFinder finder;
  private long pendingBytes;
  private long pendingSinceNanos = NOT_PENDING;
  private long nextSequence;
  private boolean isExpanding;
  private RemoteIndex expandedIndex = RemoteIndex.EMPTY;
  private long expandedEndOffset;

  /** A random {@code firstSequence} keeps a copy of the cluster from writing the same keys. */
  LedShard(
      EventLoop loop,
      UploadableLog log,
      ShardDirectory directory,
      StoreClient client,
      RangeFinder finder,
      long firstSequence,
      Supplier<@Nullable StreamInfo> streams,
      Duration maxBackupAge) {
    this.log = log;
    this.directory = directory;
    this.finder = finder;
    this.backupWriter = new ShardBackupWriter(loop, client, log, directory, this::takeSequence);
    this.cut = new ShardCut(loop, log, backupWriter, streams, maxBackupAge);
    this.collector =
        new ShardCollector(client, finder, log, directory, backupWriter::getRemoteStartOffset);
    this.nextSequence = firstSequence;
  }

  long takeSequence() {
    return nextSequence++;
  }

  long getPendingBytes() {
    return pendingBytes;
  }

  /** Returns for how long records have been waiting without any upload, or 0. */
  long getWaitNanos(long nowNanos) {
    return pendingSinceNanos == NOT_PENDING ? 0 : nowNanos - pendingSinceNanos;
  }

  void measurePendingRecords(long nowNanos) {
    pendingBytes = log.isTiered() ? log.estimatePendingBytes() : 0;
    pendingSinceNanos = pendingBytes == 0 ? NOT_PENDING : Math.min(pendingSinceNanos, nowNanos);
  }

  /** Notes that everything which was committed at {@code startNanos} has been uploaded. */
  void onCaughtUp(long startNanos) {
    pendingSinceNanos = startNanos;
  }

  /** Gives retention the ranges of the oldest manifest, so that it can pass them one by one. */
  void expandOldestManifest() {
    RemoteIndex index = log.getRemoteIndex();
    long startOffset = log.getLogStartOffset();
    if (isExpanding || (index.equals(expandedIndex) && startOffset < expandedEndOffset)) {
      return;
    }
    isExpanding = true;
    finder.findRanges(
        directory,
        index.ranges(),
        range -> range.entries().endOffset() > startOffset,
        ranges -> {
          isExpanding = false;
          expandedIndex = index;
          expandedEndOffset =
              ranges.isEmpty() ? Long.MAX_VALUE : ranges.getFirst().entries().endOffset();
          log.setExpandedRanges(index, ranges);
        },
        _ -> isExpanding = false);
  }
}
