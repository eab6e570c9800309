package io.onelog.metadata;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.ProtocolConstant;
import io.onelog.core.codec.Since;

/**
 * How a stream stores its record batches.
 *
 * @param compression the codec to which the leader converts each batch, which saves disk space and
 *     network bandwidth. Conversion is off by default, because it runs on the main loop, where gzip
 *     limits a node to about 30 MB/s. Choose LZ4 or ZSTD if compressible records arrive
 *     uncompressed, as MQTT publishes do, and disks or links are the bottleneck
 *     (journal/29-compatibility.md).
 * @param useLogAppendTime whether the leader's cluster time replaces the timestamp of each record
 * @param maxBatchBytes the largest batch from a Kafka producer, as sent and as stored
 */
public record BatchConfig(
    CompressionType compression, boolean useLogAppendTime, int maxBatchBytes) {
  /** The default of {@code maxBatchBytes}, and a size that every node can store and deliver. */
  @ProtocolConstant public static final int MAX_BATCH_BYTES = 2 << 20;

  /** The greatest value of {@code maxBatchBytes}, which leaves room in a request of 16 MiB. */
  @Since(ClusterVersion.V4)
  @ProtocolConstant
  public static final int MAX_LARGE_BATCH_BYTES = 15 << 20;

  public static final BatchConfig DEFAULT =
      new BatchConfig(CompressionType.PRODUCER, false, MAX_BATCH_BYTES);

  /** The codec of stored batches. */
  public enum CompressionType {
    /** Whichever the producer used. MQTT publishes are not compressed. */
    PRODUCER,
    UNCOMPRESSED,
    GZIP,
    SNAPPY,
    LZ4,
    ZSTD
  }

  public BatchConfig withCompression(CompressionType newCompression) {
    return new BatchConfig(newCompression, useLogAppendTime, maxBatchBytes);
  }

  public BatchConfig withLogAppendTime(boolean newUseLogAppendTime) {
    return new BatchConfig(compression, newUseLogAppendTime, maxBatchBytes);
  }

  public BatchConfig withMaxBatchBytes(int newMaxBatchBytes) {
    return new BatchConfig(compression, useLogAppendTime, newMaxBatchBytes);
  }
}
