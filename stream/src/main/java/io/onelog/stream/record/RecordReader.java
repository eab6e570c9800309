package io.onelog.stream.record;

import io.onelog.core.codec.DecodeException;
import io.onelog.core.codec.WireWriter;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ref.SoftReference;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the records of consecutive batches, and allocates nothing per record. It skips the
 * markers of transactions. The slices that it returns are valid until the next call of {@link
 * #next}. Malformed input throws {@link InvalidBatchException} or {@link DecodeException}; batches
 * from the log were validated on write.
 *
 * <pre>
 * record: varint length, int8 attributes, varlong timestampDelta, varint offsetDelta, body
 * body:   field key, field value, varint headerCount, (field name, field value) per header
 * field:  varint length (-1 for null), bytes
 * </pre>
 */
public final class RecordReader {
  private static final int MAX_INT_VARINT_BYTES = 5;
  private static final int MAX_LONG_VARINT_BYTES = 10;
  private static final int DECOMPRESSION_CHUNK_BYTES = 8 << 10;

  /** A reader that pages through a batch, or serves several nodes, opens it again and again. */
  private static final int MIN_CACHED_BYTES = 1 << 20;

  private record CompressedRecords(Compression compression, ByteBuffer bytes) {}

  private record ReleasedBuffer(CompressedRecords input, WireWriter output) {}

  private final Decompressor decompressor;
  private final int maxDecompressedBytes;

  private final RecordBatch batch = new RecordBatch();
  private final Slice key = new Slice();
  private final Slice value = new Slice();
  private final Slice body = new Slice();
  private final Slice headerName = new Slice();
  private final Slice headerValue = new Slice();

  private WireWriter decompressed = new WireWriter(0);
  private @Nullable SoftReference<ReleasedBuffer> released;
  private ByteBuffer batches = ByteBuffer.allocate(0);
  private int nextBatchStart;
  private long totalDecompressedBytes;

  /** A copy of the input of {@link #decompressed}, if that is complete and large. */
  private @Nullable CompressedRecords cachedInput;

  /** Whether {@link #decompressed} has held a large batch, even an invalid or an earlier one. */
  private boolean isBufferLarge;

  private long firstOffset;

  /** The current batch's records. They are read by index, which is faster than by position. */
  private ByteBuffer records = batches;

  private int position;

  /** The end of the current record, or of the batch's records while a record's length is read. */
  private int limit;

  private int remainingRecordCount;
  private long offset;
  private long timestamp;
  private int bodyStart;
  private int headersStart;
  private int headerCount;
  private int remainingHeaderCount;

  /** Creates a reader for batches from the log, whose decompressed size was bounded on write. */
  public RecordReader(Decompressor decompressor) {
    this(decompressor, Integer.MAX_VALUE);
  }

  RecordReader(Decompressor decompressor, int maxDecompressedBytes) {
    this.decompressor = decompressor;
    this.maxDecompressedBytes = maxDecompressedBytes;
  }

  /** Starts before the first record of {@code batches}, whose position does not change. */
  public RecordReader wrap(ByteBuffer batches) {
    return wrap(batches, Long.MIN_VALUE);
  }

  /**
   * Starts before the first record whose offset is at least {@code firstOffset}. Earlier batches
   * are not decompressed.
   */
  public RecordReader wrap(ByteBuffer batches, long firstOffset) {
    this.batches = batches.slice();
    this.firstOffset = firstOffset;
    nextBatchStart = 0;
    remainingRecordCount = 0;
    return this;
  }

  /** Advances to the next record and returns whether there is one. */
  public boolean next() {
    do {
      while (remainingRecordCount <= 0) {
        if (nextBatchStart == batches.limit()) {
          releaseBuffer();
          return false;
        }
        openNextBatch();
      }
      readRecord();
    } while (offset < firstOffset);
    return true;
  }

  /**
   * Makes {@link #next} pass over the records below {@code nextOffset}, mostly without parsing
   * them.
   */
  public void skipToOffset(long nextOffset) {
    firstOffset = nextOffset;
    if (remainingRecordCount > 0 && nextOffset >= batch.getEndOffset()) {
      remainingRecordCount = 0;
    } else if (remainingRecordCount > 0) {
      skipRecords(batch.getEndOffset() - nextOffset);
    }
  }

  /**
   * Ends the iteration, and lets the collector take a large decompressed batch if it needs the
   * memory. A node has several readers per loop, so call it if {@link #next} has not returned
   * false.
   */
  public void releaseBuffer() {
    if (cachedInput != null) {
      released = new SoftReference<>(new ReleasedBuffer(cachedInput, decompressed));
      cachedInput = null;
    }
    if (isBufferLarge) {
      isBufferLarge = false;
      decompressed = new WireWriter(0);
      records = decompressed.getView();
      List.of(key, value, body, headerName, headerValue).forEach(Slice::setNull);
    }
  }

  /** Returns the batch of the current record. */
  public RecordBatch getBatch() {
    return batch;
  }

  public long getOffset() {
    return offset;
  }

  public long getTimestamp() {
    return batch.hasLogAppendTime() ? batch.getMaxTimestamp() : timestamp;
  }

  public Slice getKey() {
    return key;
  }

  public Slice getValue() {
    return value;
  }

  /** Returns the encoded key, value and headers. */
  public Slice getBody() {
    return body.wrap(records, bodyStart, limit - bodyStart);
  }

  public int getHeaderCount() {
    return headerCount;
  }

  /** Moves back to before the current record's first header. */
  public void rewindHeaders() {
    position = headersStart;
    remainingHeaderCount = headerCount;
  }

  /** Advances to the current record's next header and returns whether there is one. */
  public boolean nextHeader() {
    if (remainingHeaderCount == 0) {
      if (position < limit) {
        throw new DecodeException("record has trailingBytes=" + (limit - position));
      }
      return false;
    }
    remainingHeaderCount--;
    readField(headerName);
    if (headerName.isNull()) {
      throw new DecodeException("header name is null");
    }
    readField(headerValue);
    return true;
  }

  public Slice getHeaderName() {
    return headerName;
  }

  public Slice getHeaderValue() {
    return headerValue;
  }

  /** Returns the decompressed size of all batches that this reader has opened, valid or not. */
  long getTotalDecompressedBytes() {
    return totalDecompressedBytes;
  }

  private void openNextBatch() {
    batch.wrap(batches, nextBatchStart);
    nextBatchStart += batch.getSizeBytes();
    if (batch.getEndOffset() - 1 < firstOffset || batch.isControl()) {
      return;
    }
    records = getUncompressedRecords(batch);
    limit = 0;
    remainingRecordCount = batch.getRecordCount();
    if (firstOffset > batch.getBaseOffset()) {
      skipRecords(batch.getEndOffset() - firstOffset);
    }
  }

  /** Passes over all but the last {@code keptCount} records of the batch, without parsing them. */
  private void skipRecords(long keptCount) {
    position = limit;
    limit = records.limit();
    for (; remainingRecordCount > keptCount; remainingRecordCount--) {
      skipBytes(readInt());
    }
    limit = position;
  }

  /** Returns a view that is valid until this reader opens another batch. */
  ByteBuffer getUncompressedRecords(RecordBatch source) {
    Compression compression = source.getCompression();
    return compression == Compression.NONE
        ? source.getRecordBytes()
        : decompress(compression, source.getRecordBytes());
  }

  private ByteBuffer decompress(Compression compression, ByteBuffer compressed) {
    CompressedRecords requested = new CompressedRecords(compression, compressed);
    ReleasedBuffer reusable = released == null ? null : released.get();
    if (reusable != null && requested.equals(reusable.input())) {
      released = null;
      cachedInput = reusable.input();
      decompressed = reusable.output();
      isBufferLarge = true;
    }
    if (requested.equals(cachedInput)) {
      totalDecompressedBytes += decompressed.getSize();
      return decompressed.getView();
    }
    cachedInput = null;
    ByteBuffer output = readStream(compression, compressed.duplicate());
    if (output.remaining() >= MIN_CACHED_BYTES) {
      ByteBuffer copy =
          ByteBuffer.allocate(compressed.remaining()).put(compressed.duplicate()).flip();
      cachedInput = new CompressedRecords(compression, copy);
    }
    return output;
  }

  private ByteBuffer readStream(Compression compression, ByteBuffer compressed) {
    decompressed.clear();
    try (InputStream stream = decompressor.openStream(compression, compressed)) {
      while (decompressed.getSize() <= maxDecompressedBytes) {
        int readBytes = readChunk(stream);
        if (readBytes < 0) {
          return decompressed.getView();
        }
        totalDecompressedBytes += readBytes;
        isBufferLarge |= decompressed.getSize() >= MIN_CACHED_BYTES;
      }
    } catch (IOException | RuntimeException e) {
      releaseBuffer();
      throw new InvalidBatchException(
          ProduceError.CORRUPT_MESSAGE, "records are not valid " + compression + " data", e);
    }
    releaseBuffer();
    throw new InvalidBatchException(
        ProduceError.MESSAGE_TOO_LARGE,
        "batch exceeds maxDecompressedBytes=" + maxDecompressedBytes);
  }

  /**
   * Returns the number of bytes read, or -1 at the end. A full buffer doubles only for a byte that
   * exists, so a batch within a limit that is a power of two needs no more than that limit.
   */
  private int readChunk(InputStream stream) throws IOException {
    ByteBuffer target = decompressed.reserve(0);
    if (target.hasRemaining()) {
      int readBytes = stream.read(target.array(), target.position(), target.remaining());
      target.position(target.position() + Math.max(0, readBytes));
      return readBytes;
    }
    int nextByte = stream.read();
    if (nextByte < 0) {
      return -1;
    }
    target = decompressed.reserve(DECOMPRESSION_CHUNK_BYTES);
    target.array()[target.position()] = (byte) nextByte;
    target.position(target.position() + 1);
    return 1;
  }

  private void readRecord() {
    position = limit;
    limit = records.limit();
    int start = skipBytes(readInt());
    if (--remainingRecordCount == 0 && position < limit) {
      throw new DecodeException("batch has trailingBytes=" + (limit - position));
    }
    limit = position;
    position = start;
    skipBytes(1);
    timestamp = batch.getBaseTimestamp() + readVarint(MAX_LONG_VARINT_BYTES);
    offset = batch.getBaseOffset() + readInt();
    bodyStart = position;
    readField(key);
    readField(value);
    headerCount = readInt();
    if (headerCount < 0) {
      throw new DecodeException("headerCount=" + headerCount + " is negative");
    }
    headersStart = position;
    remainingHeaderCount = headerCount;
  }

  private void readField(Slice field) {
    int length = readInt();
    if (length == -1) {
      field.setNull();
    } else {
      field.wrap(records, skipBytes(length), length);
    }
  }

  /** Advances past {@code length} bytes and returns the index of the first. */
  private int skipBytes(int length) {
    if (length < 0 || length > limit - position) {
      throw createLengthException(length);
    }
    position += length;
    return position - length;
  }

  private DecodeException createLengthException(int length) {
    return new DecodeException(
        "length=" + length + " is outside remainingBytes=" + (limit - position));
  }

  /** Refuses padded varints, because a Java consumer could not read past them. */
  private int readInt() {
    if (position < limit) {
      int first = records.get(position);
      if (first >= 0) {
        position++;
        return (first >>> 1) ^ -(first & 1);
      }
    }
    return readLongerInt();
  }

  private int readLongerInt() {
    long value = readVarint(MAX_INT_VARINT_BYTES);
    if (value != (int) value) {
      throw new DecodeException("varint value=" + value + " does not fit 32 bits");
    }
    return (int) value;
  }

  private long readVarint(int maxLength) {
    int end = position + Math.min(maxLength, limit - position);
    long zigZag = 0;
    for (int index = position, shift = 0; index < end; shift += 7) {
      byte next = records.get(index++);
      zigZag |= (next & 0x7FL) << shift;
      if (next >= 0) {
        position = index;
        return (zigZag >>> 1) ^ -(zigZag & 1);
      }
    }
    throw createVarintException(maxLength);
  }

  private static DecodeException createVarintException(int maxLength) {
    return new DecodeException("varint is truncated or exceeds maxLength=" + maxLength);
  }
}
