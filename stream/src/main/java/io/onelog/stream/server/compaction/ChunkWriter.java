package io.onelog.stream.server.compaction;

import io.onelog.core.Environment;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.time.AppendTime;
import io.onelog.metadata.BatchConfig;
import io.onelog.metadata.BatchConfig.CompressionType;
import io.onelog.stream.record.BatchConverter;
import io.onelog.stream.record.Compression;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.record.SparseBatchWriter;
import io.onelog.stream.server.compaction.CompactedChunkIndex.CompactedChunk;
import io.onelog.stream.server.state.RecordTimes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Appends the records that one pass keeps, as chunks. */
final class ChunkWriter {
  /** The greatest size of a record's length, attributes, timestamp delta and offset delta. */
  private static final int MAX_RECORD_PREFIX_BYTES = 21;

  private final Environment environment;
  private final CompactionConfig config;
  private final CompactionLog log;
  private final PassIdentity pass;
  private final BatchConverter converter;
  private final SparseBatchWriter writer = new SparseBatchWriter();
  private final List<CompactedChunk> chunks = new ArrayList<>();
  private final RecordTimes times = new RecordTimes();
  private long writtenBytes;

  ChunkWriter(
      Environment environment,
      CompactionConfig config,
      CompactionLog log,
      PassIdentity pass,
      BatchConverter converter) {
    this.environment = environment;
    this.config = config;
    this.log = log;
    this.pass = pass;
    this.converter = converter;
  }

  PassIdentity getPass() {
    return pass;
  }

  long getWrittenBytes() {
    return writtenBytes;
  }

  int getChunkCount() {
    return chunks.size();
  }

  /** Copies the current record of {@code reader}, or returns false if no entry can hold it. */
  boolean tryAddRecord(RecordReader reader, AppendTime appendTime) {
    Compression sent = reader.getBatch().getCompression();
    boolean needsCompression = needsCompression(reader);
    if (needsCompression
        || writer.getSizeBytes() >= config.chunkBytes()
        || !writer.canAppend(reader)) {
      flushChunk();
    }
    writer.appendRecord(reader);
    times.addRecord(reader.getOffset(), appendTime);
    if (!needsCompression) {
      return true;
    }

    ByteBuffer batch = writer.finish();
    CompressionType preferred = CompressionType.valueOf(sent.name());
    // The stored batch fitted an entry, and exceeds the limit of Produce if it is an MQTT publish.
    int maxChunkBytes =
        Math.max(SparseBatchWriter.MAX_RECORD_BYTES, reader.getBatch().getSizeBytes())
            + config.chunkBytes();
    // The producer may have used a higher level of its codec.
    for (CompressionType codec : List.of(preferred, CompressionType.ZSTD)) {
      ByteBuffer compressed =
          converter.convertBatches(batch, BatchConfig.DEFAULT.withCompression(codec), 0);
      if (compressed.remaining() <= maxChunkBytes) {
        appendChunk(compressed);
        return true;
      }
    }
    return false;
  }

  /** Returns about the bytes that {@link #tryAddRecord} would write. */
  static int estimateRecordBytes(RecordReader reader) {
    int sizeBytes = MAX_RECORD_PREFIX_BYTES + reader.getBody().getLength();
    return needsCompression(reader)
        ? Math.min(sizeBytes, reader.getBatch().getSizeBytes())
        : sizeBytes;
  }

  /**
   * Such a record is an MQTT publish, or was written before the stream became compacted. An
   * uncompressed one fitted an entry as it is.
   */
  private static boolean needsCompression(RecordReader reader) {
    return reader.getBatch().getCompression() != Compression.NONE
        && reader.getBody().getLength() > SparseBatchWriter.MAX_RECORD_BYTES;
  }

  List<CompactedChunk> finishChunks() {
    flushChunk();
    return List.copyOf(chunks);
  }

  private void flushChunk() {
    if (writer.getSizeBytes() > 0) {
      appendChunk(writer.finish());
    }
  }

  private void appendChunk(ByteBuffer batches) {
    ByteBuffer contents = times.writeChange(new WireWriter()).writeRaw(batches).getView();
    int sizeBytes = contents.remaining();
    writtenBytes += sizeBytes;
    chunks.add(log.appendChunk(contents, pass, writer.getEndOffset(), writer.getMaxTimestamp()));
    environment.metrics().counter("onelog.stream.compaction.copied.bytes").increment(sizeBytes);
    writer.clear();
    times.clear();
  }
}
