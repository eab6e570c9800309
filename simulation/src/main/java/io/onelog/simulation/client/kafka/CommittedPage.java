package io.onelog.simulation.client.kafka;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;

/**
 * What the Java consumer takes from one partition of a {@code read_committed} Fetch.
 *
 * @param orphanMarkerOffsets those of the markers that no coordinator has sent
 */
record CommittedPage(
    Map<Long, String> keysByOffset,
    Map<Long, String> valuesByOffset,
    List<Long> orphanMarkerOffsets,
    long nextOffset) {
  static CommittedPage filterRecords(FetchResponseData.PartitionData result, long fetchOffset) {
    Queue<AbortedTransaction> listed =
        new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
    listed.addAll(Objects.requireNonNullElse(result.abortedTransactions(), List.of()));
    Set<Long> abortedProducerIds = new HashSet<>();
    Map<Long, String> keys = new TreeMap<>();
    Map<Long, String> values = new TreeMap<>();
    List<Long> orphanMarkerOffsets = new ArrayList<>();
    long nextOffset = fetchOffset;
    for (RecordBatch batch : ((MemoryRecords) result.records()).batches()) {
      batch.ensureValid();
      while (!listed.isEmpty() && listed.element().firstOffset() <= batch.lastOffset()) {
        abortedProducerIds.add(listed.remove().producerId());
      }
      for (Record record : batch) {
        if (batch.isControlBatch()) {
          EndTransactionMarker marker = EndTransactionMarker.deserialize(record);
          if (marker.controlType() == ControlRecordType.ABORT) {
            abortedProducerIds.remove(batch.producerId());
          }
          if (marker.coordinatorEpoch() < 0) {
            orphanMarkerOffsets.add(record.offset());
          }
        } else if (record.offset() >= fetchOffset
            && !(batch.isTransactional() && abortedProducerIds.contains(batch.producerId()))) {
          keys.put(record.offset(), record.hasKey() ? Utils.utf8(record.key()) : "");
          values.put(record.offset(), Utils.utf8(record.value()));
        }
      }
      nextOffset = Math.max(nextOffset, batch.nextOffset());
    }
    return new CommittedPage(keys, values, orphanMarkerOffsets, nextOffset);
  }
}
