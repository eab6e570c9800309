package io.onelog.stream.server.compaction;

import io.onelog.stream.server.compaction.CompactedChunkIndex.CompactedChunk;
import java.util.List;

/** A pass without a result, and the chunks that it has appended, in offset order. */
public record UnfinishedPass(PassStart start, List<CompactedChunk> chunks) {
  /** Returns the first offset that the pass has yet to copy. */
  long getResumeOffset() {
    return chunks.isEmpty() ? 0 : chunks.getLast().endOffset();
  }
}
