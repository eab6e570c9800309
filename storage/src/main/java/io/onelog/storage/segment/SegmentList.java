package io.onelog.storage.segment;

import io.onelog.core.ShardId;
import io.onelog.storage.Entry;
import io.onelog.storage.SegmentSummary;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.segment.SegmentFile.Source;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One log's segments in index order, each of which holds a reference to its file. */
public final class SegmentList {
  /** Segments of a large log grow with it, which bounds their count and the manifest's size. */
  private static final int TARGET_SEGMENT_COUNT = 32;

  private static final int MAX_SEGMENT_GROWTH = 16;

  private final ShardId shardId;
  private final SegmentFiles files;
  private final StorageConfig config;

  private final List<Segment> segments = new ArrayList<>();

  /** The last segment, or null until it is needed again. It saves two cache misses per entry. */
  private @Nullable Segment lastSegment;

  private long sizeBytes;
  private long segmentBytes;

  public SegmentList(ShardId shardId, SegmentFiles files, StorageConfig config) {
    this.shardId = shardId;
    this.files = files;
    this.config = config;
    this.segmentBytes = config.segmentBytes();
  }

  public void setSegmentBytes(long newSegmentBytes) {
    segmentBytes = newSegmentBytes;
  }

  public List<Segment> getAll() {
    return Collections.unmodifiableList(segments);
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the segment of {@code index}, which must lie in the log. */
  public Segment getByIndex(long index) {
    Segment last = getLastSegment();
    return index >= last.getFirstIndex() ? last : segments.get(findSlot(index));
  }

  /** Returns the segment of {@code offset}, which must lie in the log. */
  public Segment getByOffset(long offset) {
    Segment last = getLastSegment();
    if (offset >= last.getBaseOffset()) {
      return last;
    }
    return segments.get(
        Bisection.findFirst(segments.size(), slot -> segments.get(slot).getEndOffset() > offset));
  }

  /** Returns the first segment that can hold a match of {@code query}, or null. */
  public @Nullable Segment find(EntryQuery query) {
    int slot =
        Bisection.findFirst(
            segments.size(),
            i -> query.isReachedBy(segments.get(i).getLastIndex(), segments.get(i).getEndOffset()));
    while (slot < segments.size() && segments.get(slot).getMaxTimestamp() < query.minTimestamp()) {
      slot++;
    }
    return slot < segments.size() ? segments.get(slot) : null;
  }

  /** Adds the log's next entry, which the write-ahead log holds at {@code walPosition}. */
  public void append(Entry entry, long walPosition) {
    long index = entry.getIndex();
    SegmentFile file = selectFile(Source.WAL, index);
    if (isEmpty() || getLastSegment().getFile() != file) {
      long offset = entry.getBaseOffset();
      insert(segments.size(), file, SegmentSummary.ofRange(index, index - 1, offset, offset));
    }
    file.addEntry(entry, config.indexIntervalBytes());
    file.getCachedEntries().add(index, entry.getBaseOffset(), walPosition);
    getLastSegment()
        .extend(
            index,
            entry.getEndOffset(),
            entry.getMaxTimestamp(),
            entry.getMaxElapsedMillis(),
            entry.getLength());
    sizeBytes += entry.getLength();
  }

  /**
   * Lays out {@code entries}, which continue the log, in a file that the caller must write and then
   * {@link #put}.
   */
  public SegmentFile layOutBulk(ByteBuffer entries) {
    return addEntries(selectFile(Source.BULK, new Entry().wrap(entries, 0).getIndex()), entries);
  }

  /**
   * As {@link #layOutBulk}, for {@code entries} that replace the stored range {@code summary}. They
   * get a file of their own, but the consecutive replacements of an untagged segment share one.
   */
  public SegmentFile layOutRepair(ByteBuffer entries, SegmentSummary summary, SegmentKey key) {
    int slot = findSlot(summary.firstIndex());
    Segment replaced = segments.get(slot);
    boolean isUntagged = !key.isTagged(replaced.getFile());
    SegmentFile previous =
        slot > 0 && isUntagged && replaced.getFirstIndex() == summary.firstIndex()
            ? segments.get(slot - 1).getFile()
            : null;
    SegmentFile file =
        previous != null && previous.canAppend(Source.BULK, summary.firstIndex(), Long.MAX_VALUE)
            ? previous
            : files.createFile(shardId, Source.BULK);
    addEntries(file, entries);
    if (!isUntagged || summary.lastIndex() >= replaced.getLastIndex()) {
      file.close();
    }
    return file;
  }

  private SegmentFile addEntries(SegmentFile file, ByteBuffer entries) {
    Entry entry = new Entry();
    for (int at = 0; at < entries.limit(); at += entry.getLength()) {
      file.addEntry(entry.wrap(entries, at), config.indexIntervalBytes());
    }
    return file;
  }

  /**
   * Makes file {@code fileId} the holder of {@code entries}. A repair leaves the log's size as it
   * is: the sizes of a split segment's parts are unknown, so the first part counts all of its
   * bytes.
   */
  public void put(long fileId, SegmentSummary entries) {
    SegmentFile file = files.getFile(shardId, fileId);
    SegmentSummary summary = entries;
    if (!isEmpty() && entries.firstIndex() <= getLastSegment().getLastIndex()) {
      long previousBytes = sizeBytes;
      cutSegments(entries, true);
      summary = entries.withSizeBytes(previousBytes - sizeBytes);
    }
    int slot = findSlot(summary.firstIndex());
    if (slot > 0 && segments.get(slot - 1).getFile() == file) {
      Segment previous = segments.get(slot - 1);
      previous.extend(
          summary.lastIndex(),
          summary.endOffset(),
          summary.maxTimestamp(),
          summary.maxElapsedMillis(),
          summary.sizeBytes());
      sizeBytes += summary.sizeBytes();
    } else {
      insert(slot, file, summary);
    }
    if (file.getLiveIndex() != null) {
      files.evictSpans(file, summary.lastIndex());
    }
  }

  /**
   * Removes the entries {@code firstIndex} to {@code lastIndex}, which cover {@code baseOffset} up
   * to {@code endOffset}. Segments that hold other entries too are cut; their files do not change.
   */
  public void remove(long firstIndex, long baseOffset, long lastIndex, long endOffset) {
    cutSegments(SegmentSummary.ofRange(firstIndex, lastIndex, baseOffset, endOffset), false);
  }

  private void cutSegments(SegmentSummary removed, boolean isRepair) {
    int slot = findSlot(removed.firstIndex());
    while (slot < segments.size() && segments.get(slot).getFirstIndex() <= removed.lastIndex()) {
      Segment segment = segments.remove(slot);
      lastSegment = null;
      sizeBytes -= segment.getSizeBytes();
      if (!isRepair && segment.getSizeBytes() == 0) {
        resetRepairedPartsBefore(slot);
      }
      int firstPartSlot = slot;
      if (segment.getFirstIndex() < removed.firstIndex()) {
        SegmentSummary before = segment.summarizeBefore(removed.firstIndex(), removed.baseOffset());
        insert(slot++, segment.getFile(), before.withSizeBytes(segment.getSizeBytes()));
      }
      if (segment.getLastIndex() > removed.lastIndex()) {
        insert(
            slot++,
            segment.getFile(),
            segment.summarizeAfter(removed.lastIndex(), removed.endOffset()));
      }
      if (!isRepair) {
        segments.subList(firstPartSlot, slot).forEach(part -> sizeBytes += part.resetSize());
      }
      files.releaseWhenDurable(segment.getFile());
    }
  }

  /** Resets the parts of a repaired segment, whose first part counts the one at {@code endSlot}. */
  private void resetRepairedPartsBefore(int endSlot) {
    boolean isFirstPart = false;
    for (int slot = endSlot - 1; slot >= 0 && !isFirstPart; slot--) {
      isFirstPart = segments.get(slot).getSizeBytes() > 0;
      sizeBytes += segments.get(slot).resetSize();
    }
  }

  /**
   * Corrects the size of {@code segment}, if it was cut, after its file's index has been loaded.
   */
  public void refineSize(Segment segment) {
    sizeBytes += segment.refineSize();
  }

  public void removeAll() {
    remove(0, 0, Long.MAX_VALUE, 0);
  }

  /** Returns the last file if it can take entry {@code index}, and otherwise a new one. */
  private SegmentFile selectFile(Source source, long index) {
    if (!isEmpty()) {
      SegmentFile last = getLastSegment().getFile();
      // Scales after clamping, so that no segmentBytes overflows.
      long grownBytes =
          Math.min(sizeBytes / TARGET_SEGMENT_COUNT / MAX_SEGMENT_GROWTH, segmentBytes)
              * MAX_SEGMENT_GROWTH;
      long maxBytes = Math.max(segmentBytes, grownBytes);
      if (last.canAppend(source, index, maxBytes)) {
        return last;
      }
      last.close();
    }
    return files.createFile(shardId, source);
  }

  private boolean isEmpty() {
    return lastSegment == null && segments.isEmpty();
  }

  private Segment getLastSegment() {
    if (lastSegment == null) {
      lastSegment = segments.getLast();
    }
    return lastSegment;
  }

  private int findSlot(long index) {
    return Bisection.findFirst(segments.size(), i -> segments.get(i).getLastIndex() >= index);
  }

  private void insert(int slot, SegmentFile file, SegmentSummary summary) {
    files.retain(file);
    segments.add(slot, new Segment(file, summary));
    lastSegment = null;
    sizeBytes += summary.sizeBytes();
  }
}
