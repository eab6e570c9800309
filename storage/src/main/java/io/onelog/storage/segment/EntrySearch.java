package io.onelog.storage.segment;

import static java.util.Objects.requireNonNull;
import static org.agrona.BitUtil.align;

import io.onelog.storage.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One search for intact entries between damage and the next index record or the file's end.
 *
 * <p>A payload may contain encoded entries. So the search skips a damaged entry by its length if
 * the next header confirms it, skips intact record batches, and discards entries that contradict
 * the order of indexes. It is a last resort, because these checks miss an embedded entry that has
 * the index of a destroyed header.
 *
 * <p>A misdirected block holds intact entries of another shard. No checksum covers the shard id, so
 * the search detects them only if they contradict the log's metadata or their neighbors.
 */
final class EntrySearch {
  private static final int MAX_SKIPPED_BLOCKS = 256;
  private static final int PAGE_BYTES = 4096;

  // The header of a Kafka v2 record batch.
  private static final int BATCH_LENGTH_AT = 8;
  private static final int BATCH_MAGIC_AT = 16;
  private static final int BATCH_CHECKSUM_AT = 17;
  private static final int BATCH_ATTRIBUTES_AT = 21;
  private static final int BATCH_HEADER_BYTES = 61;
  private static final byte BATCH_MAGIC = 2;

  private final SegmentScanner scanner;
  private final Entry header;
  private final int blockSize;
  private final long startPosition;
  private final long endPosition;
  private final long previousIndex;
  private final long maxIndex;
  private final Predicate<Entry> headerFilter;
  private final Map<Long, EntryStart> startsByPosition = new HashMap<>();

  /** One block, and the rest of any header that starts in it. */
  private final ByteBuffer window;

  /** The end of the page in which the scanned fragment's last rejected entry starts, or 0. */
  private long rejectedPageEnd;

  /** The position of the scanned fragment's first entry from {@code rejectedPageEnd} on, or 0. */
  private long resumePosition;

  /** The file position, index and base offset of an entry. */
  private record EntryStart(long position, long index, long baseOffset) {}

  /** Searches for the entries after {@code prefix} up to {@code maxIndex}. */
  private EntrySearch(
      SegmentScanner scanner,
      SpanIndex prefix,
      long endPosition,
      long maxIndex,
      Predicate<Entry> headerFilter) {
    this.scanner = scanner;
    this.endPosition = endPosition;
    this.maxIndex = maxIndex;
    this.headerFilter = headerFilter;
    header = scanner.getHeader();
    blockSize = scanner.getBlockSize();
    startPosition = prefix.getEnd();
    previousIndex = prefix.getLastIndex();
    window = ByteBuffer.allocate(blockSize + BATCH_HEADER_BYTES);
  }

  /**
   * Returns the index records for {@code index}, for the intact entries in its gaps, and for those
   * after it if it ends before {@code lastStoredIndex}.
   */
  static SpanIndex recoverRecords(
      SegmentScanner scanner,
      SpanIndex index,
      long lastStoredIndex,
      Predicate<Entry> headerFilter) {
    SpanIndex records = new SpanIndex();
    for (int span = 0; span < index.getSpanCount(); span++) {
      if (index.getStart(span) < index.getEnd(span)) {
        records.addCopy(index, span);
      } else {
        long maxIndex = index.getLastIndex(span);
        EntryStart next =
            new EntryStart(index.getStart(span + 1), maxIndex + 1, index.getEndOffset(span));
        new EntrySearch(scanner, records, next.position(), maxIndex, headerFilter)
            .addFragments(records, next);
      }
    }
    if (records.getLastIndex() < lastStoredIndex) {
      // A file keeps the entries that a truncation or a repair has removed from its segment.
      new EntrySearch(scanner, records, scanner.getFileSize(), lastStoredIndex, headerFilter)
          .addFragments(records, null);
    }
    return records;
  }

  /** Adds the fragments that are consistent with {@code records}, each other and {@code next}. */
  private void addFragments(SpanIndex records, @Nullable EntryStart next) {
    List<SpanIndex> accepted = new ArrayList<>();
    for (SpanIndex fragment : findOrderedFragments(next == null ? Long.MAX_VALUE : maxIndex)) {
      EntryStart start = requireNonNull(startsByPosition.get(fragment.getStart(0)));
      if (!canPrecede(records, start) || (next != null && !canPrecede(fragment, next))) {
        continue;
      }
      boolean isAccepted = true;
      while (!accepted.isEmpty() && !canPrecede(accepted.getLast(), start)) {
        if (hasPrecedence(accepted.getLast(), fragment)) {
          isAccepted = false;
          break;
        }
        isAccepted &= hasPrecedence(fragment, accepted.removeLast());
      }
      SpanIndex previous = accepted.isEmpty() ? records : accepted.getLast();
      if (isAccepted && !isIsolatedPage(previous, fragment, start)) {
        accepted.add(fragment);
      }
    }
    for (SpanIndex fragment : accepted) {
      for (int span = 0; span < fragment.getSpanCount(); span++) {
        records.addCopy(fragment, span);
      }
    }
  }

  /** Returns whether damaged entries or padding can connect {@code spans} to {@code next}. */
  private boolean canPrecede(SpanIndex spans, EntryStart next) {
    if (spans.getSpanCount() == 0) {
      return true;
    }
    long missingCount = next.index() - spans.getLastIndex() - 1;
    long endOffset = spans.getEndOffset(spans.getSpanCount() - 1);
    if (missingCount == 0) {
      return next.baseOffset() == endOffset && next.position() <= align(spans.getEnd(), blockSize);
    }
    return missingCount > 0
        && missingCount <= (next.position() - spans.getEnd()) / Entry.MIN_HEADER_BYTES
        && next.baseOffset() >= endOffset;
  }

  /**
   * Returns whether {@code fragment} fills one page between two damaged page boundaries, and the
   * header after {@code previous} does not lead to it. A misdirected write leaves this pattern.
   */
  private boolean isIsolatedPage(SpanIndex previous, SpanIndex fragment, EntryStart start) {
    long pageStart = start.position() - start.position() % PAGE_BYTES;
    if (fragment.getLastIndex() == maxIndex
        || !endsAtBoundary(previous, pageStart)
        || !endsAtBoundary(fragment, pageStart + PAGE_BYTES)) {
      return false;
    }
    return !(scanner.readHeader(
            findSuccessor(previous.getEnd(), previous.getLastIndex()), endPosition)
        && header.getIndex() + 1 == start.index()
        && header.getEndOffset() == start.baseOffset());
  }

  /** Returns whether no whole entry lies between {@code spans} and {@code boundary}. */
  private boolean endsAtBoundary(SpanIndex spans, long boundary) {
    long end = spans.getEnd();
    if (spans.getSpanCount() == 0 || end > boundary) {
      return false;
    }
    if (end + Entry.MIN_HEADER_BYTES > boundary
        || (align(end, blockSize) == boundary && scanner.isPadding(end, boundary))) {
      return true;
    }
    long next = findSuccessor(end, spans.getLastIndex());
    return scanner.readHeader(next, endPosition)
        && next + header.getLength() > boundary
        && isLengthConfirmed(next);
  }

  /** Returns whether the entry just read at {@code position} ends where its first batch does. */
  private boolean isLengthConfirmed(long position) {
    long lengthAt = position + header.getHeaderLength() + header.getStateLength() + BATCH_LENGTH_AT;
    ByteBuffer length = ByteBuffer.allocate(Integer.BYTES);
    return lengthAt + Integer.BYTES <= Math.min(endPosition, scanner.getFileSize())
        && scanner.readRange(lengthAt, lengthAt + Integer.BYTES, length::put)
        && lengthAt + Integer.BYTES + length.getInt(0) == position + header.getLength();
  }

  /** Of two contradictory fragments, one is kept if only the other fits in a misdirected page. */
  private boolean hasPrecedence(SpanIndex fragment, SpanIndex other) {
    return fragment.getEnd() - fragment.getStart(0) > PAGE_BYTES
        && other.getEnd() - other.getStart(0) <= PAGE_BYTES;
  }

  /**
   * Returns each fragment that ends at or before {@code maxLastIndex}, and leaves an index for the
   * damage between it and every other one. One that ends the range overrides the discarded ones.
   */
  private List<SpanIndex> findOrderedFragments(long maxLastIndex) {
    List<SpanIndex> fragments = findFragments();
    long[] maxLastIndexes = new long[fragments.size()];
    int[] minIndexSteps = new int[fragments.size()];
    long bound = maxLastIndex;
    for (int i = fragments.size() - 1; i >= 0; i--) {
      maxLastIndexes[i] = bound;
      long previousEnd = i == 0 ? startPosition : fragments.get(i - 1).getEnd();
      minIndexSteps[i] = getMinIndexStep(previousEnd, fragments.get(i).getStart(0));
      bound = Math.min(bound, fragments.get(i).getFirstIndex(0) - minIndexSteps[i]);
    }
    List<SpanIndex> ordered = new ArrayList<>();
    long lastOrderedIndex = previousIndex;
    long maxEarlierIndex = previousIndex;
    for (int i = 0; i < fragments.size(); i++) {
      SpanIndex fragment = fragments.get(i);
      boolean endsRange = align(fragment.getEnd(), blockSize) >= endPosition;
      long minFirstIndex = (endsRange ? lastOrderedIndex : maxEarlierIndex) + minIndexSteps[i];
      if (fragment.getFirstIndex(0) >= minFirstIndex
          && fragment.getLastIndex() <= maxLastIndexes[i]) {
        ordered.add(fragment);
        lastOrderedIndex = fragment.getLastIndex();
      }
      maxEarlierIndex = Math.max(maxEarlierIndex, fragment.getLastIndex());
    }
    return ordered;
  }

  /** Damage from {@code entryEnd} to {@code position} holds an entry, unless it can be padding. */
  private int getMinIndexStep(long entryEnd, long position) {
    return position == align(entryEnd, blockSize) ? 1 : 2;
  }

  /**
   * Returns the sequences of consecutive intact entries that pass {@code headerFilter}, by
   * position.
   */
  private List<SpanIndex> findFragments() {
    List<SpanIndex> fragments = new ArrayList<>();
    long position = findEntry(skipDamagedEntries(startPosition, previousIndex));
    while (position < endPosition) {
      startsByPosition.put(
          position, new EntryStart(position, header.getIndex(), header.getBaseOffset()));
      rejectedPageEnd = 0;
      resumePosition = 0;
      SpanIndex fragment = scanner.scanFragment(position, endPosition, this::checkHeader);
      if (rejectedPageEnd == 0) {
        fragments.add(fragment);
      } else if (resumePosition > 0) {
        position = findEntry(resumePosition);
        continue;
      }
      position = findEntry(skipDamagedEntries(fragment.getEnd(), fragment.getLastIndex()));
    }
    return fragments;
  }

  private void checkHeader(Entry entry, long position) {
    if (!headerFilter.test(entry)) {
      rejectedPageEnd = align(position + 1, PAGE_BYTES);
      resumePosition = 0;
    } else if (resumePosition == 0 && position >= rejectedPageEnd) {
      resumePosition = position;
    }
  }

  /**
   * Follows the headers after entry {@code index}, which ends at {@code entryEnd}, and returns the
   * position of the first intact entry or else of the last header.
   */
  private long skipDamagedEntries(long entryEnd, long index) {
    long position = entryEnd;
    long next = entryEnd == 0 ? 0 : findSuccessor(entryEnd, index);
    while (scanner.readHeader(next, endPosition)) {
      position = next;
      if (isCandidate(position)) {
        break;
      }
      next = findSuccessor(position + header.getLength(), header.getIndex());
    }
    return position;
  }

  /**
   * Returns the position of the header after entry {@code index}, which ends at {@code entryEnd},
   * or {@code endPosition}. Padding lies between them at the end of a run.
   */
  private long findSuccessor(long entryEnd, long index) {
    if (scanner.readHeader(entryEnd, endPosition) && header.getIndex() == index + 1) {
      return entryEnd;
    }
    long nextRun = align(entryEnd, blockSize);
    boolean startsRun =
        scanner.readHeader(nextRun, endPosition)
            && header.getIndex() == index + 1
            && scanner.isPadding(entryEnd, nextRun);
    return startsRun ? nextRun : endPosition;
  }

  /**
   * Returns the position of the first candidate from {@code start} on, and reads its header.
   * Returns at least {@code endPosition} if there is none.
   */
  private long findEntry(long start) {
    long position = start;
    long unreadableBlockCount = 0;
    while (position < endPosition) {
      long blockStart = position - position % blockSize;
      long windowEnd = Math.min(blockStart + window.capacity(), endPosition);
      scanner.readRange(blockStart, windowEnd, window.clear()::put);
      if (!window.flip().hasRemaining()) {
        // A failed read can take seconds, so the step grows in a long unreadable range.
        long step = Math.clamp(unreadableBlockCount / 2, 1, MAX_SKIPPED_BLOCKS);
        unreadableBlockCount += step;
        position = blockStart + step * blockSize;
        continue;
      }
      unreadableBlockCount = 0;
      while (position < blockStart + blockSize) {
        int at = (int) (position - blockStart);
        if (at + Entry.MIN_HEADER_BYTES <= window.limit()
            && Entry.isValidHeader(window, at)
            && scanner.readHeader(position, endPosition)
            && isCandidate(position)) {
          return position;
        }
        position += Math.max(1, getIntactBatchLength(position, at));
      }
    }
    return position;
  }

  /**
   * Returns whether the entry whose header has just been read is intact, and the entries between
   * {@code previousIndex} and it fit before {@code position}.
   */
  private boolean isCandidate(long position) {
    long index = header.getIndex();
    long maxMissingCount = (position - startPosition) / Entry.MIN_HEADER_BYTES;
    return index >= previousIndex + getMinIndexStep(startPosition, position)
        && index <= maxIndex
        && (startPosition == 0 || index - previousIndex - 1 <= maxMissingCount)
        && scanner.verifyEntry(position, endPosition);
  }

  /**
   * Returns 0 unless an intact record batch is at {@code position}, or {@code at} in the window.
   */
  private long getIntactBatchLength(long position, int at) {
    // The high bytes of the base offset and the attributes are zero.
    if (at + BATCH_HEADER_BYTES > window.limit()
        || window.get(at + BATCH_MAGIC_AT) != BATCH_MAGIC
        || window.get(at) != 0
        || window.get(at + BATCH_ATTRIBUTES_AT) != 0) {
      return 0;
    }
    long length = (long) window.getInt(at + BATCH_LENGTH_AT) + BATCH_LENGTH_AT + Integer.BYTES;
    CRC32C checksum = new CRC32C();
    boolean isIntact =
        length >= BATCH_HEADER_BYTES
            && position + length <= endPosition
            && scanner.readRange(
                position + BATCH_ATTRIBUTES_AT, position + length, checksum::update)
            && (int) checksum.getValue() == window.getInt(at + BATCH_CHECKSUM_AT);
    return isIntact ? length : 0;
  }
}
