package io.onelog.stream.server.compaction;

import io.onelog.core.codec.RecordCodec;
import io.onelog.replication.Replica;
import io.onelog.storage.segment.Bisection;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The result of a compaction pass: where the kept records below {@code endOffset} are.
 *
 * <p>Every chunk was appended when the log already held the record at {@code endOffset}. So no log
 * start up to {@code endOffset} deletes a chunk.
 *
 * @param startOffset the log start when the stream became compacted
 * @param chunks in offset order
 */
public record CompactedChunkIndex(
    long startOffset, long endOffset, TombstoneMark tombstoneMark, List<CompactedChunk> chunks) {
  public static final CompactedChunkIndex EMPTY = createEmpty(0);
  public static final RecordCodec<CompactedChunkIndex> CODEC =
      RecordCodec.of(CompactedChunkIndex.class);

  /**
   * The tombstones below {@code offset} were served from chunks by the elapsed time {@code
   * timeMillis}. Their retention counts from then, because until then a reader could get the values
   * that they delete.
   */
  public record TombstoneMark(long offset, long timeMillis) {
    static final TombstoneMark NONE = new TombstoneMark(0, 0);
  }

  /** The {@link ChunkContents} that end the state bytes of an entry. */
  public record CompactedChunk(long entryIndex, int sizeBytes, long endOffset, long maxTimestamp) {
    /** Gives {@code callback} the borrowed contents, or null if they cannot be read at present. */
    void readContents(Replica replica, Consumer<@Nullable ChunkContents> callback) {
      replica.readState(
          entryIndex, state -> callback.accept(state == null ? null : sliceContents(state)));
    }

    /**
     * Returns the batches within {@code state}, the state bytes of the chunk's entry. There are
     * none if an accepted loss has replaced that entry.
     */
    public ByteBuffer sliceBatches(ByteBuffer state) {
      return sliceContents(state).batches();
    }

    private ChunkContents sliceContents(ByteBuffer state) {
      return ChunkContents.splitChunk(
          state.limit() == 0 ? state : state.slice(state.limit() - sizeBytes, sizeBytes));
    }
  }

  static CompactedChunkIndex createEmpty(long logStartOffset) {
    return new CompactedChunkIndex(logStartOffset, logStartOffset, TombstoneMark.NONE, List.of());
  }

  /**
   * Returns whether this is the result of a pass and reaches {@code logStartOffset}. Once
   * compaction has been switched off, retention discards the chunks by moving the log start beyond
   * them.
   */
  public boolean coversLogStart(long logStartOffset) {
    return endOffset > startOffset && endOffset >= logStartOffset;
  }

  /** The chunks of the result may hold records from {@code newEndOffset} on, which do not count. */
  CompactedChunkIndex withEndOffset(long newEndOffset) {
    return new CompactedChunkIndex(startOffset, newEndOffset, tombstoneMark, chunks);
  }

  /** Returns the size of the chunks in the entries up to {@code lastIndex}. */
  long sumBytesUpTo(long lastIndex) {
    return chunks.stream()
        .filter(chunk -> chunk.entryIndex() <= lastIndex)
        .mapToLong(CompactedChunk::sizeBytes)
        .sum();
  }

  /** Returns the first chunk with a record at or after {@code offset}, or null if there is none. */
  @Nullable CompactedChunk findChunk(long offset) {
    int slot =
        Bisection.findFirst(chunks.size(), candidate -> chunks.get(candidate).endOffset() > offset);
    return slot < chunks.size() ? chunks.get(slot) : null;
  }
}
