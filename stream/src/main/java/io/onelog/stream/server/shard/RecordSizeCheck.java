package io.onelog.stream.server.shard;

import io.onelog.metadata.BatchConfig;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.stream.record.InvalidBatchException;
import io.onelog.stream.record.ProduceError;
import io.onelog.stream.record.RecordReader;
import java.util.function.Consumer;

/**
 * Refuses a record that decompresses to more than some node could deliver. On its way to a device,
 * a record passes through about 16 buffers of a storage node and 4 of a gateway.
 */
record RecordSizeCheck(MetadataView view) implements Consumer<RecordReader> {
  private static final int STORAGE_HEAP_BYTES_PER_RECORD_BYTE = 128;
  private static final int GATEWAY_HEAP_BYTES_PER_RECORD_BYTE = 16;

  @Override
  public void accept(RecordReader record) {
    long recordBytes = record.getBody().getLength();
    if (recordBytes > BatchConfig.MAX_BATCH_BYTES) {
      view.getMetadata().getNodes().forEach(node -> checkNode(node, recordBytes));
    }
  }

  private static void checkNode(NodeInfo node, long recordBytes) {
    long heapBytes = node.descriptor().heapBytes();
    boolean isStorage = node.hasRole(NodeRole.STORAGE);
    long maxRecordBytes =
        heapBytes
            / (isStorage ? STORAGE_HEAP_BYTES_PER_RECORD_BYTE : GATEWAY_HEAP_BYTES_PER_RECORD_BYTE);
    if (heapBytes != NodeDescriptor.UNKNOWN_HEAP_BYTES
        && (isStorage || node.hasRole(NodeRole.GATEWAY))
        && recordBytes > maxRecordBytes) {
      throw new InvalidBatchException(
          ProduceError.MESSAGE_TOO_LARGE,
          "decompressed recordBytes=%d is too large for heapBytes=%d of nodeId=%d"
              .formatted(recordBytes, heapBytes, node.id()));
    }
  }
}
