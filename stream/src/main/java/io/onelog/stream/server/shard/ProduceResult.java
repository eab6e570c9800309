package io.onelog.stream.server.shard;

import io.onelog.stream.record.ProduceError;
import io.onelog.stream.record.RecordBatch;
import io.onelog.stream.record.RecordError;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of producing one batch. A duplicate gets that of the original.
 *
 * @param baseOffset the offset of the batch's first record, or {@link #NO_OFFSET} with an error
 * @param appendTimeMillis the timestamp that replaced those of the records, or {@link
 *     RecordBatch#NO_TIMESTAMP}
 * @param errorMessage the reason for the client
 * @param recordErrors the records because of which the batch was refused, if any
 */
public record ProduceResult(
    ProduceError error,
    long baseOffset,
    long appendTimeMillis,
    @Nullable String errorMessage,
    List<RecordError> recordErrors) {
  public static final long NO_OFFSET = -1;

  static ProduceResult createSuccess(long baseOffset, long appendTimeMillis) {
    return new ProduceResult(ProduceError.NONE, baseOffset, appendTimeMillis, null, List.of());
  }

  public static ProduceResult createFailure(ProduceError error, @Nullable String errorMessage) {
    return createFailure(error, errorMessage, List.of());
  }

  static ProduceResult createFailure(
      ProduceError error, @Nullable String errorMessage, List<RecordError> recordErrors) {
    return new ProduceResult(
        error, NO_OFFSET, RecordBatch.NO_TIMESTAMP, errorMessage, recordErrors);
  }
}
