package io.onelog.storage.wal;

import io.onelog.storage.Entry;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;

/**
 * One loop's access to the {@link WriteAheadLog}.
 *
 * <p>Other loops append while this one reads the tail cache, and never overwrite what it reads.
 * Records after the last checkpoint that this loop has joined are safe, because no later checkpoint
 * completes without it. An older record is pinned until the loop's current task has ended.
 */
public final class WalClient implements TailCache {
  static final long NO_POSITION = Long.MAX_VALUE;

  private final WriteAheadLog wal;
  private final WalBuffer buffer;
  private final Executor loop;
  private final Runnable onDurable;
  private long joinedCheckpointPosition;

  // The loop changes these under the lock of the log, and reads them without it.
  private long endPosition;
  private long pinnedPosition = NO_POSITION;

  /** No earlier record awaits {@link #onDurable}. The lock of the log guards it. */
  private long firstUnreportedPosition = NO_POSITION;

  WalClient(WriteAheadLog wal, Executor loop, Runnable onDurable) {
    this.wal = wal;
    this.loop = loop;
    this.onDurable = onDurable;
    buffer = wal.getBuffer();
    joinedCheckpointPosition = wal.getLatestCheckpointPosition();
    endPosition = wal.getDurablePosition();
  }

  /** Copies {@code length} bytes from {@code start} as a record, and returns its position. */
  public long append(byte kind, long key, ByteBuffer source, int start, int length) {
    return wal.append(this, kind, key, source, start, length);
  }

  /** Returns the position that follows this loop's last record. */
  public long getEndPosition() {
    return endPosition;
  }

  /** Returns whether the last record lies after a checkpoint that this loop has not joined. */
  public boolean hasPassedCheckpoint() {
    long checkpointPosition = wal.getLatestCheckpointPosition();
    return checkpointPosition > joinedCheckpointPosition && endPosition > checkpointPosition;
  }

  /** Declares that this loop has captured its state for the running checkpoint. */
  public void joinCheckpoint() {
    joinedCheckpointPosition = wal.getLatestCheckpointPosition();
  }

  @Override
  public boolean pinRecord(long position) {
    if (position >= joinedCheckpointPosition || position >= pinnedPosition) {
      return true;
    }
    boolean isFirstPin = pinnedPosition == NO_POSITION;
    boolean isPinned = wal.pinRecord(this, position);
    if (isPinned && isFirstPin) {
      loop.execute(() -> wal.removePin(this));
    }
    return isPinned;
  }

  @Override
  public Entry wrapEntry(long position, Entry target) {
    return buffer.wrapEntry(position, target);
  }

  long getPinnedPosition() {
    return pinnedPosition;
  }

  void setPinnedPosition(long position) {
    pinnedPosition = position;
  }

  void recordAppend(long position, long newEndPosition) {
    firstUnreportedPosition = Math.min(firstUnreportedPosition, position);
    endPosition = newEndPosition;
  }

  /**
   * Returns whether a sync up to {@code durablePosition} may have included a record of this loop.
   */
  boolean recordSync(long durablePosition) {
    if (firstUnreportedPosition >= durablePosition) {
      return false;
    }
    firstUnreportedPosition = endPosition > durablePosition ? durablePosition : NO_POSITION;
    return true;
  }

  void notifyLoop() {
    loop.execute(onDurable);
  }
}
