package io.onelog.stream.server.compaction;

import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.stream.server.state.ChangeDispatcher;
import io.onelog.stream.server.state.SnapshotEncoder;
import io.onelog.stream.server.state.StateChanges;
import io.onelog.stream.server.state.StatePart;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The part of a shard's state that locates the records which compaction has kept.
 *
 * <pre>
 * 20 CHUNK          length, then record batches that compaction has kept (changes nothing)
 * 21 CHUNK_INDEX    0, then a CompactedChunkIndex
 * 22 PASS_RESULT    logStartOffset, then a PassResult
 * 23 STAGED_CHUNKS  position, then an IndexPart (replaces the chunks from there on that precede
 *                   those of the next PASS_RESULT)
 * </pre>
 */
public final class CompactionPart implements StatePart {
  private static final byte CHUNK = 20;
  private static final byte CHUNK_INDEX = 21;
  private static final byte PASS_RESULT = 22;
  private static final byte STAGED_CHUNKS = 23;

  private final ChangeDispatcher changes;
  private final List<CompactedChunkIndex.CompactedChunk> stagedChunks = new ArrayList<>();
  private CompactionState state = CompactionState.EMPTY;

  public CompactionPart(ChangeDispatcher changes) {
    this.changes = changes;
  }

  public CompactionState getState() {
    return state;
  }

  /** Keeps the records that the last pass has copied, because its entries may have been lost. */
  public void invalidateLastPass() {
    state = state.withInvalidPass();
  }

  public static WireWriter writeChunk(ByteBuffer batch, WireWriter log) {
    return StateChanges.startChange(CHUNK, batch.remaining(), log).writeRaw(batch.duplicate());
  }

  public void stageChunks(int position, IndexPart part, WireWriter log) {
    changes.logAndApply(
        StateChanges.writeRecord(
            STAGED_CHUNKS, position, IndexPart.CODEC, part, changes.clearScratch()),
        log);
  }

  public void addPassResult(PassResult result, long logStartOffset, WireWriter log) {
    changes.logAndApply(
        StateChanges.writeRecord(
            PASS_RESULT, logStartOffset, PassResult.CODEC, result, changes.clearScratch()),
        log);
  }

  @Override
  public byte[] listChangeTypes() {
    return new byte[] {CHUNK, CHUNK_INDEX, PASS_RESULT, STAGED_CHUNKS};
  }

  @Override
  public boolean applyChange(byte type, long id, WireReader input) {
    switch (type) {
      case CHUNK -> input.skip((int) id);
      case CHUNK_INDEX -> state = CompactionState.fromIndex(CompactedChunkIndex.CODEC.read(input));
      case PASS_RESULT -> {
        PassResult result = PassResult.CODEC.read(input);
        stagedChunks.addAll(result.chunkIndex().chunks());
        state = state.withPass(result.withChunks(stagedChunks), id);
        stagedChunks.clear();
      }
      case STAGED_CHUNKS -> {
        // An accepted loss may have removed an earlier part.
        stagedChunks.subList((int) Math.min(id, stagedChunks.size()), stagedChunks.size()).clear();
        stagedChunks.addAll(IndexPart.CODEC.read(input).chunks());
      }
      default -> throw StateChanges.createUnknownTypeError(type);
    }
    return false;
  }

  @Override
  public void addToSnapshot(SnapshotEncoder snapshot, WireWriter log) {
    if (state.getLatestIndex().endOffset() > 0) {
      StateChanges.writeRecord(
          CHUNK_INDEX, 0, CompactedChunkIndex.CODEC, state.earlierIndex(), log);
      StateChanges.writeRecord(
          PASS_RESULT, state.passLogStartOffset(), PassResult.CODEC, state.lastPass(), log);
    }
    if (!stagedChunks.isEmpty()) {
      StateChanges.writeRecord(STAGED_CHUNKS, 0, IndexPart.CODEC, new IndexPart(stagedChunks), log);
    }
  }

  @Override
  public long getSizeBytes() {
    return 0;
  }
}
