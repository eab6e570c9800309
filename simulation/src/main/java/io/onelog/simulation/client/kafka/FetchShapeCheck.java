package io.onelog.simulation.client.kafka;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * The shapes of a Fetch response that Kafka never sends, and at which stock clients have crashed.
 */
final class FetchShapeCheck {
  /** Earlier clients crash at a response that has only an empty batch. */
  private static final int FIRST_EMPTY_BATCH_VERSION = 11;

  private FetchShapeCheck() {}

  /** Returns what is wrong with {@code response} to {@code request}, or null. */
  static @Nullable String findProblem(
      FetchRequestData request, int version, FetchResponseData response) {
    boolean isReadCommitted = request.isolationLevel() == IsolationLevel.READ_COMMITTED.id();
    for (var topic : response.responses()) {
      for (var result : topic.partitions()) {
        String problem = findProblem(result, version, isReadCommitted);
        if (problem != null) {
          return problem + " in " + topic.topic() + " " + result;
        }
      }
    }
    return null;
  }

  private static @Nullable String findProblem(
      FetchResponseData.PartitionData result, int version, boolean isReadCommitted) {
    List<RecordBatch> batches = new ArrayList<>();
    FetchResponse.recordsOrFail(result).batches().forEach(batches::add);
    for (RecordBatch batch : batches) {
      if (Objects.equals(batch.countOrNull(), 0)) {
        if (batches.size() > 1 || version < FIRST_EMPTY_BATCH_VERSION) {
          return "an empty batch at offset=" + batch.baseOffset();
        }
      } else if (isReadCommitted && isAbortMarker(batch) && !isListed(result, batch)) {
        return "an abort marker without its transaction at offset=" + batch.baseOffset();
      }
    }
    return null;
  }

  private static boolean isAbortMarker(RecordBatch batch) {
    return batch.isControlBatch()
        && ControlRecordType.parse(batch.iterator().next().key()) == ControlRecordType.ABORT;
  }

  private static boolean isListed(FetchResponseData.PartitionData result, RecordBatch marker) {
    return result.abortedTransactions().stream()
        .anyMatch(
            aborted ->
                aborted.producerId() == marker.producerId()
                    && aborted.firstOffset() <= marker.baseOffset());
  }
}
