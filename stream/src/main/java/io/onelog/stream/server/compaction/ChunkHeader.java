package io.onelog.stream.server.compaction;

import io.onelog.core.codec.RecordCodec;
import io.onelog.stream.server.compaction.CompactedChunkIndex.CompactedChunk;

/** Describes a chunk in the chunk's own entry, so that no other entry is needed to find it. */
public record ChunkHeader(PassIdentity pass, CompactedChunk chunk) {
  static final RecordCodec<ChunkHeader> CODEC = RecordCodec.of(ChunkHeader.class);
}
