package io.onelog.tiering.cut;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.remote.UploadableLog;
import io.onelog.tiering.backup.BackupObject;
import io.onelog.tiering.backup.EntryCopier;
import io.onelog.tiering.backup.ShardBackupWriter;
import io.onelog.tiering.layout.BackupKeys;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One leadership's part of a cut: its latest backup, and the entries from there up to the commit
 * index at the pause.
 */
public final class ShardCut {
  private static final long NO_INDEX = Long.MAX_VALUE;

  private enum State {
    /** Outside any attempt. */
    IDLE,
    PAUSED,
    WRITE_DUE,
    WRITING,
    WRITTEN
  }

  private final EventLoop loop;
  private final UploadableLog log;
  private final ShardBackupWriter writer;
  private final Supplier<@Nullable StreamInfo> streams;
  private final Duration maxBackupAge;

  private State state = State.IDLE;

  /** While a cut is prepared, the disk keeps the entries from this one on. */
  private long preparedIndex = NO_INDEX;

  // These are set from the pause to the end of the attempt.
  private ShardBackupWriter.@Nullable Backup backup;
  private @Nullable StreamInfo stream;
  private long lastIndex;
  private long endOffset;
  private boolean isLocal;
  private String cutName = "";

  /** Identifies the running write, whose callbacks are void once the attempt has been left. */
  private String writePrefix = "";

  /**
   * @param streams supplies null once the stream is deleted
   * @param maxBackupAge a cut builds on no older backup, which bounds the entries that it copies
   */
  public ShardCut(
      EventLoop loop,
      UploadableLog log,
      ShardBackupWriter writer,
      Supplier<@Nullable StreamInfo> streams,
      Duration maxBackupAge) {
    this.loop = loop;
    this.log = log;
    this.writer = writer;
    this.streams = streams;
    this.maxBackupAge = maxBackupAge;
  }

  /** Returns whether a cut waits for a new backup. */
  public boolean needsBackup() {
    return preparedIndex != NO_INDEX && !isPrepared();
  }

  ShardId getShardId() {
    return log.getShardId();
  }

  void startPreparation() {
    ShardBackupWriter.Backup latest = writer.getLatestBackup();
    if (latest != null && (isPrepared() || isRecent(latest))) {
      preparedIndex = latest.getNextIndex();
    } else if (preparedIndex == NO_INDEX) {
      preparedIndex = log.getCommitIndex() + 1;
    }
    updateRetainedIndex();
  }

  private boolean isRecent(ShardBackupWriter.Backup latest) {
    return loop.getMonotonicNanos() - latest.writtenAtNanos() <= maxBackupAge.toNanos()
        && latest.getNextIndex() >= log.getFirstLocalIndex();
  }

  /** Releases the entries that no running attempt needs. */
  public void cancelPreparation() {
    preparedIndex = NO_INDEX;
    updateRetainedIndex();
  }

  boolean isPrepared() {
    ShardBackupWriter.Backup latest = writer.getLatestBackup();
    StreamInfo current = streams.get();
    // The cut adds no entry of a local stream, so its backup must have the hand-offs.
    return latest != null
        && latest.getNextIndex() >= preparedIndex
        && current != null
        && (log.isContentBackedUp() || latest.routing().equals(current.getRouting()));
  }

  void pauseCommits() {
    state = State.PAUSED;
    backup = requireNonNull(writer.getLatestBackup());
    stream = streams.get();
    writer.setReservedBackup(backup);
    log.setCommitsPaused(true);
    lastIndex = log.getCommitIndex();
    endOffset = log.getCommitOffset();
    isLocal = !log.isContentBackedUp();
    if (isLocal) {
      lastIndex = backup.extent().snapshotIndex();
      endOffset = backup.extent().endOffset();
    }
    cancelPreparation();
  }

  boolean isPaused() {
    return state == State.PAUSED;
  }

  void resumeCommits(String name) {
    if (state == State.PAUSED) {
      state = State.WRITE_DUE;
      cutName = name;
      log.setCommitsPaused(false);
    }
  }

  boolean canFinish() {
    return state == State.WRITTEN || log.isLeader();
  }

  boolean isWriteDue() {
    return state == State.WRITE_DUE;
  }

  boolean isWriting() {
    return state == State.WRITING;
  }

  boolean isWritten() {
    return state == State.WRITTEN;
  }

  /** {@code onWritten} runs only after a success, and never during the call. */
  void startWrite(Runnable onWritten) {
    ShardBackupWriter.Backup base = requireNonNull(backup);
    String prefix = BackupKeys.formatCutPrefix(base.prefix(), cutName, writer.takeSequence());
    state = State.WRITING;
    writePrefix = prefix;
    Runnable onFailure = () -> finishWrite(prefix, false, onWritten);
    EntryCopier copier = writer.createCopier(prefix, onFailure, _ -> onFailure.run());
    // The confirmation proves that no other leader has committed anything during the pause, or
    // has listed the backups without finding this head.
    Runnable confirmLeadership =
        () ->
            log.confirmLeadership(
                isConfirmed -> loop.execute(() -> finishWrite(prefix, isConfirmed, onWritten)));
    BackupObject.ShardHead baseHead =
        new BackupObject.ShardHead(
            base.timeMillis(),
            requireNonNull(stream).withShards(List.of()),
            requireNonNull(stream).getShardCount(),
            base.extent(),
            0);
    long cutIndex = lastIndex;
    long cutEndOffset = endOffset;
    boolean isLocalCut = isLocal;
    copier.copyEntries(
        base.getNextIndex(),
        cutIndex,
        () ->
            copier.writeObject(
                prefix + BackupKeys.HEAD_NAME,
                new BackupObject.CutHead(
                    baseHead, copier.getPartCount(), cutIndex, cutEndOffset, isLocalCut),
                confirmLeadership));
  }

  private void finishWrite(String prefix, boolean isWritten, Runnable onWritten) {
    if (state != State.WRITING || !prefix.equals(writePrefix)) {
      return;
    }
    state = isWritten ? State.WRITTEN : State.WRITE_DUE;
    if (isWritten) {
      updateRetainedIndex();
      onWritten.run();
    }
  }

  void deleteEarlierBackups() {
    writer.deleteBackupsBeforeCut(requireNonNull(backup), cutName);
  }

  void leaveAttempt() {
    state = State.IDLE;
    backup = null;
    writer.setReservedBackup(null);
    log.setCommitsPaused(false);
    updateRetainedIndex();
  }

  private void updateRetainedIndex() {
    long unwrittenIndex = backup == null || isWritten() ? NO_INDEX : backup.getNextIndex();
    log.setRetainedIndex(Math.min(preparedIndex, unwrittenIndex));
  }
}
