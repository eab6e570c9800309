package io.onelog.storage.segment;

import static org.agrona.BitUtil.align;

import io.onelog.core.disk.DiskFile;
import io.onelog.core.disk.FileSystem;
import io.onelog.storage.Entry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/**
 * Reads and verifies segment files with direct I/O, so that cold reads evict nothing. It blocks,
 * and belongs to one executor. A file is open only during a call.
 */
public final class SegmentReader {
  /** What a read of some spans found. */
  public sealed interface Result {}

  /** Verified entries, valid until the reader's next call. */
  public record Found(ByteBuffer entries) implements Result {}

  /** No entry up to {@code lastIndex} matches. */
  public record NoMatch(long lastIndex) implements Result {}

  /** A match cannot be looked for in these entries. */
  public record Damaged(long firstIndex, long lastIndex, String reason) implements Result {}

  private static final String MISMATCH = "checksum or index mismatch";

  private final FileSystem fileSystem;
  private final EntryTags tags;
  private final int blockSize;
  private final int bufferBytes;
  private final Entry entry = new Entry();
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private long bufferStart;

  public SegmentReader(FileSystem fileSystem, SegmentKey key, int bufferBytes) {
    tags = new EntryTags(key);
    this.fileSystem = fileSystem;
    this.blockSize = fileSystem.getBlockSize();
    this.bufferBytes = bufferBytes;
  }

  /**
   * Reads {@code spans} and returns the entries from the first match of {@code query} up to {@code
   * lastIndex}: at least one, and otherwise at most {@code maxBytes}. Damage is reported only if it
   * precedes the first match.
   */
  public Result readSpans(
      SegmentFile segmentFile, SpanIndex spans, EntryQuery query, long lastIndex, int maxBytes)
      throws IOException {
    try (DiskFile file = fileSystem.openForReading(segmentFile.getPath(), true)) {
      fillBuffer(file, spans.getStart(0), spans.getEnd(spans.getSpanCount() - 1));
    }
    int outputStart = 0;
    int outputLength = 0;
    int span = 0;
    int at = (int) (spans.getStart(0) - bufferStart);
    long endIndex = Math.min(lastIndex, spans.getLastIndex());
    long index = spans.getFirstIndex(0);
    while (index <= endIndex) {
      if (index > spans.getLastIndex(span)) {
        at = (int) (spans.getStart(++span) - bufferStart);
      }
      if (!decodeEntry(segmentFile, at, index, index)) {
        if (outputLength > 0) {
          break;
        }
        at = findEntryAfterDamage(segmentFile, spans, at, index, endIndex);
        if (at < 0) {
          return new Damaged(index, endIndex, MISMATCH);
        }
        if (query.isReachedBy(entry.getIndex() - 1, entry.getBaseOffset())) {
          return new Damaged(index, entry.getIndex() - 1, MISMATCH);
        }
        index = entry.getIndex();
        while (index > spans.getLastIndex(span)) {
          span++;
        }
      }
      int length = entry.getLength();
      if (outputLength == 0 && query.matches(entry)) {
        outputStart = at;
        outputLength = length;
      } else if (outputLength > 0) {
        if (outputLength + length > maxBytes) {
          break;
        }
        if (at != outputStart + outputLength) {
          // Closes the gap that the padding between two runs leaves.
          buffer.put(outputStart + outputLength, buffer, at, length);
        }
        outputLength += length;
      }
      at += length;
      index++;
    }
    return outputLength == 0
        ? new NoMatch(endIndex)
        : new Found(buffer.slice(outputStart, outputLength));
  }

  /**
   * Returns a file's index: the intact records of its index file, completed by scanning the entries
   * that they lack. Damaged entries among those get a span without bytes.
   */
  public SpanIndex loadIndex(SegmentFile segmentFile, int intervalBytes) throws IOException {
    SpanIndex records =
        SpanIndex.decode(
            readIndexFile(segmentFile.getIndexPath()), tags.computeIndexSalt(segmentFile));
    try (DiskFile file = fileSystem.openForReading(segmentFile.getPath(), true)) {
      int scanBytes = align(bufferBytes, blockSize);
      ensureCapacity(scanBytes);
      ByteBuffer scanBuffer = buffer.clear().slice(0, scanBytes);
      SpanIndex index =
          new SegmentScanner(segmentFile, tags, file, scanBuffer, blockSize, intervalBytes)
              .completeIndex(records);
      index.trimToSize();
      return index;
    }
  }

  private ByteBuffer readIndexFile(String indexPath) {
    try (DiskFile file = fileSystem.openForReading(indexPath, false)) {
      ByteBuffer records = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
      file.read(records, 0);
      return records.flip();
    } catch (IOException missingOrUnreadable) {
      return ByteBuffer.allocate(0);
    }
  }

  /**
   * Decodes the first intact entry after {@code damagedIndex}, up to {@code maxIndex}, and returns
   * its index in the buffer or -1.
   */
  private int findEntryAfterDamage(
      SegmentFile file, SpanIndex spans, int damagedAt, long damagedIndex, long maxIndex) {
    // Without tags, a payload can imitate an entry anywhere but at the start of a span.
    IntStream candidates =
        tags.isTagged(file)
            ? IntStream.range(damagedAt, buffer.limit())
            : IntStream.range(0, spans.getSpanCount())
                .map(span -> (int) (spans.getStart(span) - bufferStart));
    return candidates
        .filter(at -> at > damagedAt && decodeEntry(file, at, damagedIndex + 1, maxIndex))
        .findFirst()
        .orElse(-1);
  }

  /**
   * Removes the tag of the entry at {@code at} and points {@code entry} at it, if it is intact and
   * its index is in the given range. Otherwise leaves the buffer unchanged.
   */
  private boolean decodeEntry(SegmentFile file, int at, long minIndex, long maxIndex) {
    int availableBytes = buffer.limit() - at;
    if (availableBytes < Entry.MIN_HEADER_BYTES
        || buffer.getInt(at) > availableBytes
        || !Entry.hasConsistentLengths(buffer, at)) {
      return false;
    }
    long index = entry.wrap(buffer, at).getIndex();
    if (index < minIndex || index > maxIndex) {
      return false;
    }
    tags.toggleTag(file, bufferStart + at, buffer, at);
    boolean isIntact = Entry.isValid(buffer, at);
    if (!isIntact) {
      tags.toggleTag(file, bufferStart + at, buffer, at);
    }
    return isIntact;
  }

  private void ensureCapacity(int length) {
    if (buffer.capacity() < length) {
      buffer = fileSystem.allocateAligned(align(length + length / 2, blockSize));
    }
  }

  private void fillBuffer(DiskFile file, long start, long end) throws IOException {
    bufferStart = start - start % blockSize;
    int length = Math.toIntExact(align(end, blockSize) - bufferStart);
    ensureCapacity(length);
    file.read(buffer.clear().limit(length), bufferStart);
    buffer.flip();
  }
}
