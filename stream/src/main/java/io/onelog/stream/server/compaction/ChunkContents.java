package io.onelog.stream.server.compaction;

import io.onelog.core.time.AppendTime;
import io.onelog.storage.Entry;
import io.onelog.storage.EntryType;
import io.onelog.stream.record.RecordBatch;
import io.onelog.stream.server.state.RecordTimes;
import java.nio.ByteBuffer;

/** The encoded {@link RecordTimes} of a chunk, and its record batches, whose offsets have gaps. */
record ChunkContents(ByteBuffer times, ByteBuffer batches) {

  static ChunkContents splitChunk(ByteBuffer chunk) {
    int timesLength = RecordTimes.measureChange(chunk);
    return new ChunkContents(
        chunk.slice(0, timesLength), chunk.slice(timesLength, chunk.limit() - timesLength));
  }

  /** Returns a copy as an entry, whose own append time applies if {@code times} is empty. */
  Entry toEntry(CompactedChunkIndex.CompactedChunk chunk) {
    RecordBatch batch = new RecordBatch().wrap(batches, 0);
    return new Entry()
        .encode(
            ByteBuffer.allocate(Entry.computeLength(times.remaining(), batches.remaining())),
            EntryType.DATA,
            batch.getLeaderEpoch(),
            chunk.entryIndex(),
            batch.getBaseOffset(),
            (int) (chunk.endOffset() - batch.getBaseOffset()),
            chunk.maxTimestamp(),
            AppendTime.fromTimestamp(chunk.maxTimestamp()),
            times,
            batches);
  }
}
