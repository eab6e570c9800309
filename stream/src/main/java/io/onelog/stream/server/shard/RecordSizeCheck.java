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
    checkHeaps("decompressed recordBytes", record.getBody().getLength());
  }

  /** A batch is replicated and read as a whole, so it has the limits of a record. */
  void checkBatch(int batchBytes) {
    int maxBytes = Math.max(BatchConfig.MAX_BATCH_BYTES, view.getMetadata().getMaxRecordBytes());
    if (batchBytes > maxBytes) {
      throw new InvalidBatchException(
          ProduceError.MESSAGE_TOO_LARGE,
          "batchBytes=%d exceeds %d, the most that every storage node can replicate"
              .formatted(batchBytes, maxBytes));
    }
    checkHeaps("batchBytes", batchBytes);
  }

  private void checkHeaps(String sizeName, long sizeBytes) {
    if (sizeBytes > BatchConfig.MAX_BATCH_BYTES) {
      view.getMetadata().getNodes().forEach(node -> checkNode(node, sizeName, sizeBytes));
    }
  }

  private static void checkNode(NodeInfo node, String sizeName, long sizeBytes) {
    long heapBytes = node.descriptor().heapBytes();
    boolean isStorage = node.hasRole(NodeRole.STORAGE);
    long maxRecordBytes =
        heapBytes
            / (isStorage ? STORAGE_HEAP_BYTES_PER_RECORD_BYTE : GATEWAY_HEAP_BYTES_PER_RECORD_BYTE);
    if (heapBytes != NodeDescriptor.UNKNOWN_HEAP_BYTES
        && (isStorage || node.hasRole(NodeRole.GATEWAY))
        && sizeBytes > maxRecordBytes) {
      throw new InvalidBatchException(
          ProduceError.MESSAGE_TOO_LARGE,
          "%s=%d is too large for heapBytes=%d of nodeId=%d"
              .formatted(sizeName, sizeBytes, heapBytes, node.id()));
    }
  }
}
