package io.onelog.tiering.keys;

import io.onelog.replication.remote.CandidateSpans;
import io.onelog.replication.remote.RecordQuery;
import io.onelog.tiering.format.BlockKeys;
import io.onelog.tiering.format.KeyIndex;
import java.util.ArrayList;
import java.util.List;

/** The keys of consecutive committed records, in memory until they are enough for a file. */
final class OpenRange {
  /** Ends a range whose records have few distinct keys, or none. */
  private static final int MAX_BLOCK_COUNT = 512;

  private final long baseOffset;
  private final List<BlockKeys> blocks = new ArrayList<>();
  private int keyCount;

  OpenRange(long baseOffset) {
    this.baseOffset = baseOffset;
  }

  long getBaseOffset() {
    return baseOffset;
  }

  long getEndOffset() {
    return blocks.isEmpty() ? baseOffset : blocks.getLast().getEndOffset();
  }

  List<BlockKeys> getBlocks() {
    return blocks;
  }

  boolean isFull(int maxKeyCount) {
    return keyCount >= maxKeyCount || blocks.size() >= MAX_BLOCK_COUNT;
  }

  /** Adds {@code block}, as a part of the last one if both fit {@code maxBlockBytes}. */
  void addBlock(BlockKeys block, int maxBlockBytes) {
    keyCount += block.getKeyCount();
    if (!blocks.isEmpty()
        && blocks.getLast().getEntryBytes() + block.getEntryBytes() <= maxBlockBytes) {
      blocks.getLast().addBlock(block);
    } else {
      blocks.add(block);
    }
  }

  CandidateSpans findSpans(RecordQuery query, long fromOffset) {
    List<CandidateSpans.Span> spans = new ArrayList<>();
    long startOffset = fromOffset;
    for (BlockKeys block : blocks) {
      if (block.getEndOffset() > startOffset) {
        if (block.mayMatch(query)) {
          spans.add(
              new CandidateSpans.Span(startOffset, block.getEndOffset(), block.getEntryBytes()));
        }
        startOffset = block.getEndOffset();
      }
    }
    return new CandidateSpans(spans, getEndOffset());
  }

  IndexedRange describeRange(int shardIndex) {
    return new IndexedRange(
        baseOffset,
        getEndOffset(),
        blocks.getLast().getLastEpoch(),
        blocks.stream().mapToLong(BlockKeys::getMaxTimestamp).max().orElseThrow(),
        KeyIndex.computeBounds(blocks, shardIndex));
  }
}
