package io.onelog.storage.segment;

import static org.agrona.BitUtil.align;

import io.onelog.core.disk.DiskFile;
import io.onelog.storage.Entry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One scan of the entries that a segment file's index records lack. It uses a fixed buffer, because
 * a length field may be damaged.
 *
 * <p>A payload may contain encoded entries, so the scan never searches for a header and never
 * trusts the length of a damaged entry. After damage it continues at the next index record.
 */
final class SegmentScanner {
  private final DiskFile file;
  private final long fileSize;
  private final int blockSize;
  private final int intervalBytes;
  private final ByteBuffer buffer;
  private final ByteBuffer headerBytes = ByteBuffer.allocate(Entry.MIN_HEADER_BYTES);
  private final Entry header = new Entry().wrap(headerBytes, 0);
  private long bufferStart;

  /** Reads before this position take one block each, to isolate a read error. */
  private long failedReadEnd;

  private @Nullable IOException readFailure;

  /** {@code buffer} is aligned, and its capacity is a multiple of {@code blockSize}. */
  SegmentScanner(DiskFile file, ByteBuffer buffer, int blockSize, int intervalBytes)
      throws IOException {
    this.file = file;
    this.fileSize = file.getSize();
    this.buffer = buffer.limit(0);
    this.blockSize = blockSize;
    this.intervalBytes = intervalBytes;
  }

  /** Returns the spans of {@code records}, and those of the entries between and after them. */
  SpanIndex completeIndex(SpanIndex records) {
    SpanIndex index = new SpanIndex();
    boolean endsAtDamage = false;
    for (int span = 0; span < records.getSpanCount(); span++) {
      long start = records.getStart(span);
      if (start < index.getEnd()) {
        // A run that was written during the recovery of the index file has its records twice.
        continue;
      }
      if (!endsAtDamage && !isNextSpan(index, records, span)) {
        addIntactEntries(index, start, (_, _) -> {});
        endsAtDamage = !isNextSpan(index, records, span);
      }
      // A gap needs the base offset of the entry after it, which no record holds.
      if (endsAtDamage && readEntry(start, records.getEnd(span))) {
        index.addGap(header);
        endsAtDamage = false;
      }
      if (!endsAtDamage) {
        index.addCopy(records, span);
      }
    }
    if (!endsAtDamage) {
      addIntactEntries(index, fileSize, (_, _) -> {});
    }
    if (readFailure != null) {
      index.setScanFailure(readFailure.toString());
    }
    return index;
  }

  /** Returns the view of the header that was read last. */
  Entry getHeader() {
    return header;
  }

  int getBlockSize() {
    return blockSize;
  }

  long getFileSize() {
    return fileSize;
  }

  /**
   * Returns the spans of the entry at {@code position}, which has just been verified, and of the
   * consecutive entries after it that end at or before {@code limit}. Passes each header to {@code
   * headerConsumer}.
   */
  SpanIndex scanFragment(long position, long limit, ObjLongConsumer<Entry> headerConsumer) {
    SpanIndex fragment = new SpanIndex();
    fragment.addEntry(position, header, intervalBytes);
    headerConsumer.accept(header, position);
    addIntactEntries(fragment, limit, headerConsumer);
    return fragment;
  }

  private static boolean isNextSpan(SpanIndex index, SpanIndex records, int span) {
    return records.getStart(span) == 0 || records.getFirstIndex(span) == index.getLastIndex() + 1;
  }

  /** Adds the consecutive entries after {@code index} that end at or before {@code limit}. */
  private void addIntactEntries(
      SpanIndex index, long limit, ObjLongConsumer<Entry> headerConsumer) {
    while (true) {
      long position = index.getEnd();
      if (!readEntry(position, limit)) {
        long nextRun = align(position, blockSize);
        if (nextRun == position || !readEntry(nextRun, limit) || !isPadding(position, nextRun)) {
          return;
        }
        position = nextRun;
      }
      if (position > 0
          && (header.getIndex() != index.getLastIndex() + 1
              || header.getBaseOffset() != index.getEndOffset(index.getSpanCount() - 1))) {
        return;
      }
      index.addEntry(position, header, intervalBytes);
      headerConsumer.accept(header, position);
    }
  }

  /**
   * Points {@code header} at the entry at {@code position}, and returns whether it is intact and
   * ends at or before {@code limit}.
   */
  private boolean readEntry(long position, long limit) {
    return readHeader(position, limit) && verifyEntry(position, limit);
  }

  /**
   * Reads the header at {@code position}, and returns whether it is valid and within {@code limit}.
   */
  boolean readHeader(long position, long limit) {
    return position + Entry.MIN_HEADER_BYTES <= Math.min(limit, fileSize)
        && readRange(position, position + Entry.MIN_HEADER_BYTES, headerBytes.clear()::put)
        && Entry.isValidHeader(headerBytes, 0);
  }

  /** Like {@link #readEntry}, for an entry whose header has just been read. */
  boolean verifyEntry(long position, long limit) {
    if (position + header.getLength() > Math.min(limit, fileSize)) {
      return false;
    }
    CRC32C checksum = header.startChecksum();
    return readRange(
            position + Entry.MIN_HEADER_BYTES, position + header.getLength(), checksum::update)
        && (int) checksum.getValue() == header.getChecksum();
  }

  /** Other bytes than zeros belong to a damaged entry, whose payload continues at {@code end}. */
  boolean isPadding(long start, long end) {
    ByteBuffer bytes = ByteBuffer.allocate((int) (end - start));
    return readRange(start, end, bytes::put)
        && bytes.flip().equals(ByteBuffer.allocate(bytes.limit()));
  }

  /** Returns false if a block of the range is unreadable. */
  boolean readRange(long start, long end, Consumer<ByteBuffer> chunkConsumer) {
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
