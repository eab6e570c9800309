package io.onelog.replication.remote;

import io.onelog.core.ShardId;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A shard as its uploader sees it, for one epoch in which this node leads it. */
public interface UploadableLog {
  ShardId getShardId();

  int getEpoch();

  /**
   * Returns whether this node is still the ready leader of {@link #getEpoch}, as far as it knows.
   */
  boolean isLeader();

  /** Returns whether the stream's settings and state permit uploads. */
  boolean isTiered();

  /** Returns whether {@link #commitRemoteIndex} can be expected to succeed, also on full disks. */
  boolean canCommit();

  RemoteIndex getRemoteIndex();

  long getLogStartOffset();

  /**
   * Returns the offset at or below which ranges may be dropped. It is below the log start if the
   * first record refers to the end of the range before it.
   */
  default long getTrimOffset() {
    return getLogStartOffset();
  }

  long getCommitIndex();

  long getCommitOffset();

  /** Appends what the state machine has applied, and returns the index of the last entry. */
  long flushEntries();

  /** See {@link io.onelog.replication.ShardStateMachine#getOpenTransactionStartMillis}. */
  long getOpenTransactionStartMillis();

  /** Returns the first entry on this node's disk. */
  long getFirstLocalIndex();

  /** Returns false if the stream's settings keep its records out of the store. */
  boolean isContentBackedUp();

  /** Returns whether the stream is deleted, and the shard remains for a backup of its end. */
  boolean needsLastBackup();

  /** The store has a backup up to {@code endOffset} that began after the stream's deletion. */
  void recordLastBackup(long endOffset);

  /** Keeps the entries from {@code index} on the disk. {@link Long#MAX_VALUE} releases them. */
  void setRetainedIndex(long index);

  /**
   * While commits are paused, entries are appended and replicated, and no client learns of them.
   */
  void setCommitsPaused(boolean isPaused);

  /** Returns the offset after the records that are uploaded or deleted. */
  default long getUploadOffset() {
    return Math.max(getRemoteIndex().getEndOffset(), getLogStartOffset());
  }

  /**
   * Returns about how many bytes follow {@link #getUploadOffset}, or 0 if no committed record does
   * and no eviction waits for the other entries.
   */
  long estimatePendingBytes();

  /** Returns whether the shard refuses writes while a replica's disk is full. */
  boolean isBlockedByFullDisks();

  /** Returns whether the log holds, or once held, the entry with this index and epoch. */
  boolean hasEntry(long index, int epoch);

  /**
   * Reads from the disk the first entries that are neither uploaded nor deleted. {@code callback}
   * gets borrowed entries, which may be uncommitted, or null if they cannot be read.
   */
  void readPendingEntries(Consumer<@Nullable ByteBuffer> callback);

  /** As {@link #readPendingEntries}, from entry {@code index}. */
  void readEntries(long index, Consumer<@Nullable ByteBuffer> callback);

  /**
   * Replaces the remote index. Its objects must have been verified, and the previous call must have
   * ended. The callback gets false only if the leadership has ended, and never runs during the
   * call.
   */
  void commitRemoteIndex(RemoteIndex index, Consumer<Boolean> callback);

  /**
   * Lets retention see into the oldest manifests of {@code index}: {@code ranges} covers its
   * retained entries, and starts with a range of level 0.
   */
  void setExpandedRanges(RemoteIndex index, List<RemoteRange> ranges);

  /**
   * {@code callback} gets true if no later epoch had committed anything at the time of this call.
   */
  void confirmLeadership(Consumer<Boolean> callback);

  /** Returns the index of the stored snapshot, which is committed. */
  long getSnapshotIndex();

  /** Returns the size of the last snapshot that this process has taken, or 0. */
  int getSnapshotBytes();

  /** Makes a snapshot due, unless one is being taken. */
  void requestSnapshot();

  /** Reads the stored snapshot. {@code callback} gets null if there is none, or it is damaged. */
  void readImage(Consumer<@Nullable ReplicaImage> callback);
}
