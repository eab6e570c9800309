package io.onelog.storage.segment;

import io.onelog.storage.Entry;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The sparse index of one segment file, by entry index, offset and time. It divides the file into
 * spans: consecutive entries with no padding between them. The index file repeats this record:
 *
 * <pre>
 *  0  int64  file position of the first entry
 *  8  int64  file position after the last entry
 * 16  int64  first index
 * 24  int64  last index
 * 32  int64  end offset
 * 40  int64  greatest timestamp
 * 48  int32  format version
 * 52  int32  CRC32C of the fields above, XORed with {@link EntryTags#computeIndexSalt}
 * </pre>
 *
 * <p>The salt makes the records of another file count as damaged. So do those that a build without
 * it has written for a tagged file, whose index is then rebuilt at each load.
 */
public final class SpanIndex {
  static final int RECORD_BYTES = 56;

  private static final int FORMAT_VERSION = 1;
  private static final int START = 0;
  private static final int END = 1;
  private static final int FIRST_INDEX = 2;
  private static final int LAST_INDEX = 3;
  private static final int END_OFFSET = 4;
  private static final int MAX_TIMESTAMP = 5;
  private static final int FIELD_COUNT = 6;
  private static final int VERSION_AT = 48;
  private static final int CHECKSUM_AT = 52;

  private long[] fields = new long[FIELD_COUNT];
  private int spanCount;
  private boolean lastSpanOpen;
  private @Nullable String scanFailure;

  /** Returns the spans of the intact records of an index file, which may not be consecutive. */
  static SpanIndex decode(ByteBuffer records, int salt) {
    SpanIndex index = new SpanIndex();
    for (int at = 0; at + RECORD_BYTES <= records.limit(); at += RECORD_BYTES) {
      if (records.getInt(at + VERSION_AT) != FORMAT_VERSION
          || records.getInt(at + CHECKSUM_AT) != computeChecksum(records, at, salt)) {
        continue;
      }
      int base = index.addSpan();
      for (int field = 0; field < FIELD_COUNT; field++) {
        index.fields[base + field] = records.getLong(at + field * Long.BYTES);
      }
    }
    return index;
  }

  /** Returns the first span that can hold a match of {@code query}, or the span count. */
  public int findSpan(EntryQuery query) {
    int span =
        Bisection.findFirst(
            spanCount, i -> query.isReachedBy(getLastIndex(i), getField(i, END_OFFSET)));
    while (span < spanCount && getField(span, MAX_TIMESTAMP) < query.minTimestamp()) {
      span++;
    }
    return span;
  }

  /** Returns the read error that left entries out of this index and may be transient, or null. */
  public @Nullable String getScanFailure() {
    return scanFailure;
  }

  void setScanFailure(String failure) {
    scanFailure = failure;
  }

  public int getSpanCount() {
    return spanCount;
  }

  public long getStart(int span) {
    return getField(span, START);
  }

  public long getEnd(int span) {
    return getField(span, END);
  }

  /** Returns the file position after the last indexed entry, or 0 if there is none. */
  long getEnd() {
    return spanCount == 0 ? 0 : getEnd(spanCount - 1);
  }

  public long getFirstIndex(int span) {
    return getField(span, FIRST_INDEX);
  }

  public long getLastIndex(int span) {
    return getField(span, LAST_INDEX);
  }

  /** Returns the last indexed entry, or 0 if there is none. */
  public long getLastIndex() {
    return spanCount == 0 ? 0 : getLastIndex(spanCount - 1);
  }

  long getEndOffset(int span) {
    return getField(span, END_OFFSET);
  }

  /** Returns a copy of the spans {@code from} up to but excluding {@code to}. */
  public SpanIndex copySpans(int from, int to) {
    SpanIndex copy = new SpanIndex();
    copy.fields = Arrays.copyOfRange(fields, from * FIELD_COUNT, to * FIELD_COUNT);
    copy.spanCount = to - from;
    return copy;
  }

  /**
   * Replaces the first {@code count} spans with one that has their bounds, and frees their memory.
   */
  void mergeFirstSpans(int count) {
    int base = (count - 1) * FIELD_COUNT;
    for (int span = 0; span < count; span++) {
      fields[base + MAX_TIMESTAMP] =
          Math.max(fields[base + MAX_TIMESTAMP], getField(span, MAX_TIMESTAMP));
    }
    fields[base + START] = getStart(0);
    fields[base + FIRST_INDEX] = getFirstIndex(0);
    fields = Arrays.copyOfRange(fields, base, spanCount * FIELD_COUNT);
    spanCount -= count - 1;
  }

  /** Returns a lower bound of the length of the given entries, which is exact for whole spans. */
  long computeMinBytes(long firstIndex, long lastIndex) {
    long sizeBytes = 0;
    long unmeasuredCount = lastIndex - firstIndex + 1;
    for (int span = 0; span < spanCount; span++) {
      if (getFirstIndex(span) >= firstIndex && getLastIndex(span) <= lastIndex) {
        sizeBytes += getEnd(span) - getStart(span);
        unmeasuredCount -= getLastIndex(span) - getFirstIndex(span) + 1;
      }
    }
    return sizeBytes + unmeasuredCount * Entry.HEADER_BYTES;
  }

  long getMemoryBytes() {
    return (long) fields.length * Long.BYTES;
  }

  /** Adds the file's next entry. A span ends once it holds {@code intervalBytes}. */
  void addEntry(long position, Entry entry, int intervalBytes) {
    int base = (spanCount - 1) * FIELD_COUNT;
    if (!lastSpanOpen || fields[base + END] != position) {
      base = addSpan();
      fields[base + START] = position;
      fields[base + FIRST_INDEX] = entry.getIndex();
      fields[base + MAX_TIMESTAMP] = Long.MIN_VALUE;
    }
    fields[base + END] = position + entry.getLength();
    fields[base + LAST_INDEX] = entry.getIndex();
    fields[base + END_OFFSET] = entry.getEndOffset();
    fields[base + MAX_TIMESTAMP] = Math.max(fields[base + MAX_TIMESTAMP], entry.getMaxTimestamp());
    lastSpanOpen = fields[base + END] - fields[base + START] < intervalBytes;
  }

  /**
   * Adds a span without bytes for the damaged entries before {@code nextEntry}. Every search by
   * time reaches it.
   */
  void addGap(Entry nextEntry) {
    long position = getEnd();
    long firstIndex = getLastIndex() + 1;
    int base = addSpan();
    fields[base + START] = position;
    fields[base + END] = position;
    fields[base + FIRST_INDEX] = firstIndex;
    fields[base + LAST_INDEX] = nextEntry.getIndex() - 1;
    fields[base + END_OFFSET] = nextEntry.getBaseOffset();
    fields[base + MAX_TIMESTAMP] = Long.MAX_VALUE;
  }

  /** Adds a closed copy of {@code span} of {@code source}. */
  void addCopy(SpanIndex source, int span) {
    int base = addSpan();
    System.arraycopy(source.fields, span * FIELD_COUNT, fields, base, FIELD_COUNT);
    closeSpan();
  }

  void trimToSize() {
    fields = Arrays.copyOf(fields, spanCount * FIELD_COUNT);
  }

  /** Makes the next entry start a new span. */
  void closeSpan() {
    lastSpanOpen = false;
  }

  ByteBuffer encode(int salt) {
    ByteBuffer records = ByteBuffer.allocate(spanCount * RECORD_BYTES);
    for (int span = 0; span < spanCount; span++) {
      for (int field = 0; field < FIELD_COUNT; field++) {
        records.putLong(getField(span, field));
      }
      records.putInt(FORMAT_VERSION).putInt(computeChecksum(records, span * RECORD_BYTES, salt));
    }
    return records.flip();
  }

  private long getField(int span, int field) {
    return fields[span * FIELD_COUNT + field];
  }

  private int addSpan() {
    int base = spanCount++ * FIELD_COUNT;
    if (base == fields.length) {
      fields = Arrays.copyOf(fields, 2 * base);
    }
    return base;
  }

  private static int computeChecksum(ByteBuffer records, int at, int salt) {
    CRC32C checksum = new CRC32C();
    checksum.update(records.slice(at, CHECKSUM_AT));
    return (int) checksum.getValue() ^ salt;
  }
}
