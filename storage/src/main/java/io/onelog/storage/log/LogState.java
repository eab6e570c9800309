package io.onelog.storage.log;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.core.ShardId;
import io.onelog.storage.Entry;
import io.onelog.storage.SegmentSummary;
import io.onelog.storage.log.LogChange.DeleteThrough;
import io.onelog.storage.log.LogChange.PutSegment;
import io.onelog.storage.log.LogChange.Reset;
import io.onelog.storage.log.LogChange.SetCommitPoint;
import io.onelog.storage.log.LogChange.SetSnapshot;
import io.onelog.storage.log.LogChange.TruncateAfter;
import io.onelog.storage.log.Manifest.LogImage;
import io.onelog.storage.log.Manifest.SegmentImage;
import io.onelog.storage.segment.SegmentList;
import java.util.List;

/** One log's state in memory, as its image in the manifest and the records after it produce it. */
final class LogState {
  static final SetSnapshot NO_SNAPSHOT = new SetSnapshot(0, 0);

  private final ShardId shardId;
  private final long walKey;
  private final SegmentList segments;
  private final EpochHistory epochs = new EpochHistory();
  private final Durability durability = new Durability();
  private long firstIndex = 1;
  private long lastIndex;
  private long startOffset;
  private long endOffset;
  private long commitIndex;
  private long commitOffset;
  private SetSnapshot snapshot = NO_SNAPSHOT;
  private boolean damaged;
  private boolean deleted;
  private int revision;

  LogState(ShardId shardId, SegmentList segments) {
    this.shardId = shardId;
    this.walKey = shardId.toLong();
    this.segments = segments;
  }

  ShardId getShardId() {
    return shardId;
  }

  /** Returns the key of this log's records in the write-ahead log. */
  long getWalKey() {
    return walKey;
  }

  SegmentList getSegments() {
    return segments;
  }

  EpochHistory getEpochs() {
    return epochs;
  }

  Durability getDurability() {
    return durability;
  }

  long getFirstIndex() {
    return firstIndex;
  }

  long getLastIndex() {
    return lastIndex;
  }

  long getStartOffset() {
    return startOffset;
  }

  long getEndOffset() {
    return endOffset;
  }

  long getCommitIndex() {
    return commitIndex;
  }

  long getCommitOffset() {
    return commitOffset;
  }

  SetSnapshot getSnapshot() {
    return snapshot;
  }

  boolean isDamaged() {
    return damaged;
  }

  boolean isDeleted() {
    return deleted;
  }

  /** Returns a number that changes whenever entries are removed or moved to another file. */
  int getRevision() {
    return revision;
  }

  /** Checks that an entry with these fields can be appended. */
  void checkContinuation(long index, long baseOffset, int epoch) {
    if (deleted
        || index != lastIndex + 1
        || baseOffset != endOffset
        || epoch < epochs.getLastEpoch()) {
      throw new IllegalStateException(
          ("entry index=%d, baseOffset=%d, epoch=%d does not follow lastIndex=%d, endOffset=%d,"
                  + " lastEpoch=%d, shardId=%s, deleted=%b")
              .formatted(
                  index,
                  baseOffset,
                  epoch,
                  lastIndex,
                  endOffset,
                  epochs.getLastEpoch(),
                  shardId,
                  deleted));
    }
  }

  void append(Entry entry, long walPosition) {
    segments.append(entry, walPosition);
    epochs.addEntry(entry);
    lastIndex = entry.getIndex();
    endOffset = entry.getEndOffset();
  }

  void truncate(TruncateAfter change) {
    segments.remove(change.index() + 1, change.endOffset(), lastIndex, endOffset);
    lastIndex = change.index();
    endOffset = change.endOffset();
    epochs.truncateAfter(lastIndex);
    if (commitIndex > lastIndex) {
      setCommitPoint(lastIndex, endOffset);
    }
    durability.lowerTo(lastIndex);
    revision++;
  }

  void deletePrefix(DeleteThrough change) {
    segments.remove(firstIndex, startOffset, change.index(), change.endOffset());
    firstIndex = change.index() + 1;
    startOffset = change.endOffset();
    if (commitIndex < change.index()) {
      setCommitPoint(change.index(), startOffset);
    }
    revision++;
  }

  void reset(Reset change) {
    segments.removeAll();
    firstIndex = change.firstIndex();
    startOffset = change.startOffset();
    lastIndex = firstIndex - 1;
    endOffset = startOffset;
    epochs.clear();
    epochs.addStarts(change.epochs());
    epochs.truncateAfter(lastIndex);
    setCommitPoint(lastIndex, endOffset);
    durability.lowerTo(0);
    revision++;
  }

  void putSegment(PutSegment change) {
    SegmentSummary summary = change.summary();
    segments.put(change.fileId(), summary);
    if (summary.firstIndex() > lastIndex) {
      epochs.addStarts(change.epochs());
      lastIndex = summary.lastIndex();
      endOffset = summary.endOffset();
    } else {
      revision++;
    }
  }

  void setCommitPoint(long index, long offset) {
    checkInvariant(
        index <= lastIndex,
        "commitIndex=%d exceeds lastIndex=%d, shardId=%s",
        index,
        lastIndex,
        shardId);
    commitIndex = index;
    commitOffset = offset;
  }

  void setSnapshot(SetSnapshot snapshot) {
    this.snapshot = snapshot;
  }

  void setDamaged(boolean damaged) {
    this.damaged = damaged;
  }

  void delete() {
    reset(new Reset(1, 0, List.of()));
    deleted = true;
  }

  LogImage createImage() {
    return new LogImage(
        shardId,
        firstIndex,
        startOffset,
        epochs.getStarts(),
        segments.getAll().stream()
            .map(segment -> new SegmentImage(segment.getFile().getId(), segment.getSummary()))
            .toList(),
        new SetCommitPoint(commitIndex, commitOffset),
        snapshot,
        damaged);
  }

  void restoreImage(LogImage image) {
    reset(new Reset(image.firstIndex(), image.startOffset(), List.of()));
    for (SegmentImage segment : image.segments()) {
      putSegment(new PutSegment(segment.fileId(), segment.summary(), List.of()));
    }
    epochs.addStarts(image.epochs());
    setCommitPoint(image.commitPoint().index(), image.commitPoint().offset());
    snapshot = image.snapshot();
    damaged = image.damaged();
  }
}
