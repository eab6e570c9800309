package io.onelog.stream.server.compaction;

import io.onelog.core.codec.RecordCodec;
import io.onelog.stream.server.compaction.CompactedChunkIndex.CompactedChunk;
import java.util.List;

/** Consecutive chunks of a {@link PassResult} that an earlier release logged in several entries. */
public record IndexPart(List<CompactedChunk> chunks) {
  public static final RecordCodec<IndexPart> CODEC = RecordCodec.of(IndexPart.class);
}
