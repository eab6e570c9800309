package io.onelog.stream.record;

import io.onelog.core.codec.DecodeException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Checks every byte of a produced batch before it enters the log, where a malformed record would
 * stop every consumer of the shard.
 */
public final class BatchValidator {
  /**
   * Every reader pays per header and per record, and compression makes both nearly free to send.
   */
  public static final int MAX_HEADERS_PER_RECORD = 1024;

  private static final int MAX_HEADERS_PER_BATCH = 500_000;
  private static final int MAX_RECORDS_PER_BATCH = 100_000;

  /** Validation ends at this many invalid records. */
  private static final int MAX_RECORD_ERRORS = 100;

  private final RecordBatch batch = new RecordBatch();
  private final RecordReader reader;
  private final int maxBatchBytes;
  private long elementCount;
  private long reportedDecompressedBytes;

  public BatchValidator(Decompressor decompressor, int maxBatchBytes, int maxDecompressedBytes) {
    this.reader = new RecordReader(decompressor, maxDecompressedBytes);
    this.maxBatchBytes = maxBatchBytes;
  }

  /**
   * Validates {@code source} as exactly one batch and returns its greatest record timestamp.
   *
   * @param timestampLimit the greatest record timestamp that is accepted
   * @param recordCheck inspects each record, and may throw {@link InvalidBatchException}
   * @throws InvalidBatchException if the batch must be refused
   */
  public long validate(ByteBuffer source, long timestampLimit, Consumer<RecordReader> recordCheck) {
    validateHeader(source);
    try {
      return validateRecords(source, timestampLimit, recordCheck);
    } catch (DecodeException e) {
      throw new InvalidBatchException(
          ProduceError.INVALID_RECORD, "malformed record: " + e.getMessage(), e);
    }
  }

  /** Returns the {@link BatchCost} of the batch of {@code sentBytes} since the previous call. */
  public long takeWorkUnits(int sentBytes) {
    long units =
        BatchCost.computeUnits(
            sentBytes,
            reader.getTotalDecompressedBytes() - reportedDecompressedBytes,
            elementCount);
    reportedDecompressedBytes = reader.getTotalDecompressedBytes();
    elementCount = 0;
    return units;
  }

  private void validateHeader(ByteBuffer source) {
    if (source.remaining() > maxBatchBytes) {
      throw new InvalidBatchException(
          ProduceError.MESSAGE_TOO_LARGE,
          "batchBytes=" + source.remaining() + " exceeds maxBatchBytes=" + maxBatchBytes);
    }
    batch.wrap(source, source.position());
    if (!batch.hasValidChecksum()) {
      throw new InvalidBatchException(ProduceError.CORRUPT_MESSAGE, "batch has a wrong checksum");
    }
    if (batch.getSizeBytes() != source.remaining()) {
      throw createRecordError("expected one batch, but it ends at byte " + batch.getSizeBytes());
    }
    if ((batch.getFlags() & ~RecordBatch.TRANSACTIONAL_FLAG) != 0) {
      throw createRecordError(
          "control and log-append-time batches cannot be produced: flags=" + batch.getFlags());
    }
    if (batch.isTransactional() && batch.getProducerId() == RecordBatch.NO_PRODUCER_ID) {
      throw createRecordError("a transactional batch needs a producerId");
    }
    if (batch.getRecordCount() <= 0 || batch.getLastOffsetDelta() != batch.getRecordCount() - 1) {
      throw createRecordError(
          "recordCount=%d is not positive or does not match lastOffsetDelta=%d"
              .formatted(batch.getRecordCount(), batch.getLastOffsetDelta()));
    }
    checkBatchCount("recordCount", batch.getRecordCount(), MAX_RECORDS_PER_BATCH);
    if (batch.getProducerId() != RecordBatch.NO_PRODUCER_ID
        && (batch.getProducerId() | batch.getProducerEpoch() | batch.getBaseSequence()) < 0) {
      throw createRecordError(
          "producerId=%d, producerEpoch=%d and baseSequence=%d must not be negative"
              .formatted(batch.getProducerId(), batch.getProducerEpoch(), batch.getBaseSequence()));
    }
  }

  private long validateRecords(
      ByteBuffer source, long timestampLimit, Consumer<RecordReader> recordCheck) {
    long maxTimestamp = RecordBatch.NO_TIMESTAMP;
    ProduceError error = ProduceError.INVALID_RECORD;
    List<RecordError> recordErrors = new ArrayList<>();
    int headerCount = 0;
    reader.wrap(source);
    for (int index = 0; recordErrors.size() < MAX_RECORD_ERRORS && reader.next(); index++) {
      long offsetDelta = reader.getOffset() - batch.getBaseOffset();
      if (offsetDelta != index) {
        throw createRecordError("record at index=" + index + " has offsetDelta=" + offsetDelta);
      }
      maxTimestamp = Math.max(maxTimestamp, reader.getTimestamp());
      if (reader.getHeaderCount() > MAX_HEADERS_PER_RECORD) {
        throw createRecordError(
            "record at index=%d has headerCount=%d, above the limit of %d"
                .formatted(index, reader.getHeaderCount(), MAX_HEADERS_PER_RECORD));
      }
      headerCount += reader.getHeaderCount();
      elementCount += 1 + reader.getHeaderCount();
      checkBatchCount("headerCount", headerCount, MAX_HEADERS_PER_BATCH);
      while (reader.nextHeader()) {
        // Reading a header checks its framing.
      }
      reader.rewindHeaders();
      try {
        checkTimestamp(timestampLimit);
        recordCheck.accept(reader);
      } catch (InvalidBatchException e) {
        error = recordErrors.isEmpty() ? e.getError() : error;
        recordErrors.add(new RecordError(index, String.valueOf(e.getMessage())));
      }
    }
    if (!recordErrors.isEmpty()) {
      throw new InvalidBatchException(error, recordErrors.getFirst().message(), recordErrors);
    }
    return maxTimestamp;
  }

  private void checkTimestamp(long timestampLimit) {
    long timestamp = reader.getTimestamp();
    if (timestamp < RecordBatch.NO_TIMESTAMP || timestamp > timestampLimit) {
      throw new InvalidBatchException(
          ProduceError.INVALID_TIMESTAMP,
          "timestamp=" + timestamp + " is outside -1 to timestampLimit=" + timestampLimit);
    }
  }

  /** The Java producer answers this error by splitting the batch. */
  private static void checkBatchCount(String name, int count, int maxCount) {
    if (count > maxCount) {
      throw new InvalidBatchException(
          ProduceError.MESSAGE_TOO_LARGE,
          "the batch's " + name + " exceeds the limit of " + maxCount);
    }
  }

  private static InvalidBatchException createRecordError(String message) {
    return new InvalidBatchException(ProduceError.INVALID_RECORD, message);
  }
}
