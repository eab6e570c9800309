package io.onelog.stream.record;

import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.BatchConfig;
import java.nio.ByteBuffer;

/** Gives valid batches the codec and the timestamp type that their stream prescribes. */
public final class BatchConverter {
  private final RecordReader reader;
  private final Compressor compressor;
  private final RecordBatch source = new RecordBatch();
  private final RecordBatch target = new RecordBatch();
  private final WireWriter output = new WireWriter(0);

  public BatchConverter(Decompressor decompressor, Compressor compressor) {
    this.reader = new RecordReader(decompressor);
    this.compressor = compressor;
  }

  /**
   * Returns {@code batches} itself under the default settings, and otherwise a converted copy that
   * is valid until the next call. A batch that has been converted does not change again.
   */
  public ByteBuffer convertBatches(ByteBuffer batches, BatchConfig config, long appendTimeMillis) {
    if (isDefaultFormat(config)) {
      return batches;
    }
    output.clear();
    for (int start = batches.position(); start < batches.limit(); start += source.getSizeBytes()) {
      source.wrap(batches, start);
      Compression compression = selectCompression(source, config.compression());
      int targetStart = output.getSize();
      output
          .writeRaw(batches, start, RecordBatch.HEADER_BYTES)
          .writeRaw(encodeRecords(compression));
      target.rewriteFraming(output.getView(), targetStart, output.getSize(), compression);
      if (config.useLogAppendTime() && !source.hasLogAppendTime()) {
        target.setLogAppendTimeFlag();
        target.seal(appendTimeMillis);
      } else {
        target.seal(source.getMaxTimestamp());
      }
    }
    return output.getView();
  }

  /** As {@link #convertBatches}, but a converted copy stays valid after later calls. */
  public ByteBuffer convertToOwnedBatches(
      ByteBuffer batches, BatchConfig config, long appendTimeMillis) {
    if (isDefaultFormat(config)) {
      return batches;
    }
    ByteBuffer borrowed = convertBatches(batches, config, appendTimeMillis);
    return ByteBuffer.allocate(borrowed.remaining()).put(borrowed).flip();
  }

  private static boolean isDefaultFormat(BatchConfig config) {
    return config.compression() == BatchConfig.CompressionType.PRODUCER
        && !config.useLogAppendTime();
  }

  /** Returns whether {@code config} prescribes another codec than that of {@code batch}. */
  public static boolean changesCodec(ByteBuffer batch, BatchConfig config) {
    RecordBatch header = new RecordBatch().wrap(batch, batch.position());
    return selectCompression(header, config.compression()) != header.getCompression();
  }

  private static Compression selectCompression(
      RecordBatch source, BatchConfig.CompressionType type) {
    return switch (source.isControl() ? BatchConfig.CompressionType.PRODUCER : type) {
      case PRODUCER -> source.getCompression();
      case UNCOMPRESSED -> Compression.NONE;
      case GZIP -> Compression.GZIP;
      case SNAPPY -> Compression.SNAPPY;
      case LZ4 -> Compression.LZ4;
      case ZSTD -> Compression.ZSTD;
    };
  }

  private ByteBuffer encodeRecords(Compression compression) {
    if (compression == source.getCompression()) {
      return source.getRecordBytes();
    }
    ByteBuffer records = reader.getUncompressedRecords(source);
    return compression == Compression.NONE
        ? records
        : compressor.compressRecords(compression, records);
  }
}
