package io.onelog.storage.segment;

import static org.agrona.BitUtil.align;

import io.onelog.core.disk.DiskFile;
import io.onelog.storage.Entry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One scan of the entries that a segment file's index records lack. It uses a fixed buffer, because
 * a length field may be damaged.
 *
 * <p>After damage it tries every position, and accepts exactly the entries whose tag and checksum
 * are right. In a file without tags it continues only at an index record.
 */
final class SegmentScanner {
  private static final int MAX_SKIPPED_BLOCKS = 256;
  private static final long NO_POSITION = -1;

  private final SegmentFile segmentFile;
  private final EntryTags tags;
  private final DiskFile file;
  private final long fileSize;
  private final int blockSize;
  private final int intervalBytes;
  private final ByteBuffer buffer;
  private final ByteBuffer headerBytes = ByteBuffer.allocate(Entry.MIN_HEADER_BYTES);
  private final Entry header = new Entry().wrap(headerBytes, 0);

  /** One block, and the rest of any header that starts in it. */
  private final ByteBuffer window;

  private long bufferStart;

  /** Reads before this position take one block each, to isolate a read error. */
  private long failedReadEnd;

  private @Nullable IOException readFailure;

  /** {@code buffer} is aligned, and its capacity is a multiple of {@code blockSize}. */
  SegmentScanner(
      SegmentFile segmentFile,
      EntryTags tags,
      DiskFile file,
      ByteBuffer buffer,
      int blockSize,
      int intervalBytes)
      throws IOException {
    this.segmentFile = segmentFile;
    this.tags = tags;
    this.file = file;
    this.fileSize = file.getSize();
    this.buffer = buffer.limit(0);
    this.blockSize = blockSize;
    this.intervalBytes = intervalBytes;
    window = ByteBuffer.allocate(blockSize + Entry.MIN_HEADER_BYTES - 1);
  }

  /** Returns the spans of {@code records}, and those of the entries between and after them. */
  SpanIndex completeIndex(SpanIndex records) {
    SpanIndex index = new SpanIndex();
    long scannedEnd = 0;
    for (int span = 0; span < records.getSpanCount(); span++) {
      long start = records.getStart(span);
      if (start < scannedEnd) {
        // An earlier release could write the records of a run twice.
        continue;
      }
      if (!isNextSpan(index, records, span)) {
        addIntactEntries(index, scannedEnd, start);
      }
      if (isNextSpan(index, records, span)) {
        index.addCopy(records, span);
      } else {
        // A gap needs the base offset of the entry after it, which no record holds.
        addIntactEntries(index, start, records.getEnd(span));
      }
      scannedEnd = records.getEnd(span);
    }
    addIntactEntries(index, scannedEnd, fileSize);
    if (readFailure != null) {
      index.setScanFailure(readFailure.toString());
    }
    return index;
  }

  private static boolean isNextSpan(SpanIndex index, SpanIndex records, int span) {
    return records.getStart(span) == 0 || records.getFirstIndex(span) == index.getLastIndex() + 1;
  }

  /**
   * Adds the intact entries between the entry boundaries {@code start} and {@code end}, and a gap
   * before each one that follows damage.
   */
  private void addIntactEntries(SpanIndex index, long start, long end) {
    long limit = Math.min(end, fileSize);
    for (long position = findEntry(index, start, limit);
        position != NO_POSITION;
        position = findEntry(index, index.getEnd(), limit)) {
      if (position > 0 && !isNextEntry(index)) {
        if (position == index.getEnd() || header.getIndex() <= index.getLastIndex() + 1) {
          return;
        }
        index.addGap(header);
      }
      index.addEntry(position, header, intervalBytes);
    }
  }

  /** Returns whether {@code header} continues the indexes and offsets of {@code index}. */
  private boolean isNextEntry(SpanIndex index) {
    return index.getSpanCount() > 0
        && header.getIndex() == index.getLastIndex() + 1
        && header.getBaseOffset() == index.getEndOffset(index.getSpanCount() - 1);
  }

  /**
   * Points {@code header} at the first intact entry from {@code start} on, and returns its
   * position.
   */
  private long findEntry(SpanIndex index, long start, long limit) {
    if (readEntry(start, limit)) {
      return start;
    }
    if (tags.isTagged(segmentFile)) {
      return searchTaggedEntry(start + 1, limit);
    }
    // Without tags, a payload can imitate an entry anywhere but after the padding of a run.
    long nextRun = align(start, blockSize);
    return readEntry(nextRun, limit) && isNextEntry(index) && isZeroed(start, nextRun)
        ? nextRun
        : NO_POSITION;
  }

  private long searchTaggedEntry(long start, long limit) {
    long position = start;
    long unreadableBlockCount = 0;
    while (position < limit) {
      long blockStart = position - position % blockSize;
      readRange(blockStart, Math.min(blockStart + window.capacity(), limit), window.clear()::put);
      window.flip();
      for (int at = (int) (position - blockStart);
          at + Entry.MIN_HEADER_BYTES <= window.limit();
          at++) {
        if (Entry.hasConsistentLengths(window, at)
            && window.getInt(at) <= limit - blockStart - at
            && readEntry(blockStart + at, limit)) {
          return blockStart + at;
        }
      }
      // A failed read can take seconds, so the step grows in a long unreadable range.
      long step =
          window.hasRemaining() ? 1 : Math.clamp(unreadableBlockCount / 2, 1, MAX_SKIPPED_BLOCKS);
      unreadableBlockCount = window.hasRemaining() ? 0 : unreadableBlockCount + step;
      position = blockStart + step * blockSize;
    }
    return NO_POSITION;
  }

  /**
   * Points {@code header} at the entry at {@code position}, and returns whether it is intact and
   * ends at or before {@code limit}.
   */
  private boolean readEntry(long position, long limit) {
    if (position + Entry.MIN_HEADER_BYTES > limit
        || !readRange(position, position + Entry.MIN_HEADER_BYTES, headerBytes.clear()::put)) {
      return false;
    }
    tags.toggleTag(segmentFile, position, headerBytes, 0);
    if (!Entry.isValidHeader(headerBytes, 0) || position + header.getLength() > limit) {
      return false;
    }
    CRC32C checksum = header.startChecksum();
    return readRange(
            position + Entry.MIN_HEADER_BYTES, position + header.getLength(), checksum::update)
        && (int) checksum.getValue() == header.getChecksum();
  }

  private boolean isZeroed(long start, long end) {
    ByteBuffer bytes = ByteBuffer.allocate((int) (end - start));
    return readRange(start, end, bytes::put)
        && bytes.flip().equals(ByteBuffer.allocate(bytes.limit()));
  }

  /** Returns false if a block of the range is unreadable. */
  private boolean readRange(long start, long end, Consumer<ByteBuffer> chunkConsumer) {
    long position = start;
    while (position < end) {
      boolean isBuffered = position >= bufferStart && position < bufferStart + buffer.limit();
      if (!isBuffered && !fillBuffer(position - position % blockSize)) {
        return false;
      }
      int length = (int) (Math.min(end, bufferStart + buffer.limit()) - position);
      chunkConsumer.accept(buffer.slice((int) (position - bufferStart), length));
      position += length;
    }
    return true;
  }

  /** Buffers the blocks from {@code start} on, and returns false if the first is unreadable. */
  private boolean fillBuffer(long start) {
    bufferStart = start;
    int maxBytes = (int) Math.min(buffer.capacity(), align(fileSize, blockSize) - start);
    if (start >= failedReadEnd) {
      if (tryRead(maxBytes)) {
        return true;
      }
      failedReadEnd = start + maxBytes;
    }
    return tryRead(blockSize);
  }

  private boolean tryRead(int length) {
    try {
      file.read(buffer.clear().limit(length), bufferStart);
      buffer.put(new byte[buffer.remaining()]);
      return true;
    } catch (IOException failure) {
      readFailure = failure;
      buffer.limit(0);
      return false;
    }
  }
}
