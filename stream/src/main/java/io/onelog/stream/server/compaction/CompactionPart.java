package io.onelog.stream.server.compaction;

import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.stream.server.compaction.CompactedChunkIndex.CompactedChunk;
import io.onelog.stream.server.compaction.CompactedChunkIndex.TombstoneMark;
import io.onelog.stream.server.state.ChangeDispatcher;
import io.onelog.stream.server.state.SnapshotEncoder;
import io.onelog.stream.server.state.StateChanges;
import io.onelog.stream.server.state.StatePart;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The part of a shard's state that locates the records which compaction has kept.
 *
 * <pre>
 * 20 CHUNK          length, then record batches that compaction has kept (changes nothing)
 * 21 CHUNK_INDEX    0, then a CompactedChunkIndex
 * 22 PASS_RESULT    logStartOffset, then a PassResult with its chunks (in snapshots)
 * 23 STAGED_CHUNKS  position, then an IndexPart (of earlier releases: replaces the chunks from
 *                   there on that precede those of the next PASS_RESULT)
 * 24 CHUNK_HEADER   0, then a ChunkHeader
 * 25 PASS_END       logStartOffset, the pass's startIndex, then a PassResult without chunks
 * 26 ENTRIES_LOST   logStartOffset
 * </pre>
 */
public final class CompactionPart implements StatePart {
  private static final byte CHUNK = 20;
  private static final byte CHUNK_INDEX = 21;
  private static final byte PASS_RESULT = 22;
  private static final byte STAGED_CHUNKS = 23;
  private static final byte CHUNK_HEADER = 24;
  private static final byte PASS_END = 25;
  private static final byte ENTRIES_LOST = 26;

  private final ChangeDispatcher changes;
  private final PassStartPart passStart;
  private final List<CompactedChunk> stagedChunks = new ArrayList<>();

  /** The chunks since the last result, oldest pass first. */
  private final Map<PassIdentity, List<CompactedChunk>> unfinishedPasses = new LinkedHashMap<>();

  private CompactionState state = CompactionState.EMPTY;

  public CompactionPart(ChangeDispatcher changes) {
    this.changes = changes;
    passStart = new PassStartPart(changes);
  }

  public PassStartPart getPassStartPart() {
    return passStart;
  }

  /** Returns the pass that a later attempt may continue, or null. */
  public @Nullable UnfinishedPass findUnfinishedPass() {
    PassStart start = passStart.getStart();
    return start == null
        ? null
        : new UnfinishedPass(
            start, List.copyOf(unfinishedPasses.getOrDefault(start.pass(), List.of())));
  }

  public CompactionState getState() {
    return state;
  }

  /** Logs that an accepted loss may have removed any entries of the passes. */
  public void recordLostEntries(long logStartOffset, WireWriter log) {
    changes.logAndApply(changes.startChange(ENTRIES_LOST, logStartOffset), log);
  }

  public void addChunk(ChunkHeader header, ByteBuffer batch, WireWriter log) {
    changes.logAndApply(
        StateChanges.writeRecord(
            CHUNK_HEADER, 0, ChunkHeader.CODEC, header, changes.clearScratch()),
        log);
    StateChanges.startChange(CHUNK, batch.remaining(), log).writeRaw(batch.duplicate());
  }

  public void endPass(PassIdentity pass, PassResult result, long logStartOffset, WireWriter log) {
    WireWriter change =
        changes.startChange(PASS_END, logStartOffset).writeUnsignedVarint(pass.startIndex());
    PassResult.CODEC.write(change, result.withChunks(List.of()));
    changes.logAndApply(change, log);
  }

  @Override
  public byte[] listChangeTypes() {
    return new byte[] {
      CHUNK, CHUNK_INDEX, PASS_RESULT, STAGED_CHUNKS, CHUNK_HEADER, PASS_END, ENTRIES_LOST
    };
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
      case CHUNK_HEADER -> {
        ChunkHeader header = ChunkHeader.CODEC.read(input);
        unfinishedPasses.computeIfAbsent(header.pass(), _ -> new ArrayList<>()).add(header.chunk());
      }
      case PASS_END -> applyPassEnd(id, input.readUnsignedVarint(), PassResult.CODEC.read(input));
      case ENTRIES_LOST -> {
        passStart.clearStart();
        recoverServedIndex(id);
        state = state.withInvalidPass();
      }
      default -> throw StateChanges.createUnknownTypeError(type);
    }
    return false;
  }

  private void applyPassEnd(long logStartOffset, long startIndex, PassResult result) {
    if (result.chunkIndex().startOffset() < logStartOffset) {
      recoverServedIndex(logStartOffset);
    }
    List<CompactedChunk> chunks =
        unfinishedPasses.entrySet().stream()
            .filter(pass -> pass.getKey().startIndex() == startIndex)
            .flatMap(pass -> pass.getValue().stream())
            .toList();
    state = state.withPass(result.withChunks(chunks), logStartOffset);
    unfinishedPasses.clear();
    passStart.clearStart();
  }

  /**
   * The log start advances only after a result that covers it. If that result is lost, this serves
   * the oldest of the passes whose chunks cover most of the offsets below {@code logStartOffset}.
   */
  private void recoverServedIndex(long logStartOffset) {
    if (state.getServedIndex(logStartOffset).coversLogStart(logStartOffset)) {
      return;
    }
    long maxCoveredOffset = 0;
    for (Map.Entry<PassIdentity, List<CompactedChunk>> entry : unfinishedPasses.entrySet()) {
      PassIdentity pass = entry.getKey();
      long coveredOffset = Math.min(entry.getValue().getLast().endOffset(), logStartOffset);
      if (pass.startOffset() < logStartOffset
          && logStartOffset <= pass.endOffset()
          && coveredOffset > maxCoveredOffset) {
        maxCoveredOffset = coveredOffset;
        state =
            CompactionState.fromIndex(
                new CompactedChunkIndex(
                    pass.startOffset(),
                    pass.endOffset(),
                    TombstoneMark.NONE,
                    List.copyOf(entry.getValue())));
      }
    }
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
    unfinishedPasses.forEach(
        (pass, chunks) ->
            chunks.forEach(
                chunk ->
                    StateChanges.writeRecord(
                        CHUNK_HEADER, 0, ChunkHeader.CODEC, new ChunkHeader(pass, chunk), log)));
  }

  @Override
  public long getSizeBytes() {
    return 0;
  }
}
