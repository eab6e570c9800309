package io.onelog.tiering.keys;

import io.onelog.tiering.format.BlockKeys;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Indexes the records that one loop's live indexing has missed, as after an upgrade or a catch-up.
 * It reads the most recent ones first, at about 16 MiB/s.
 */
final class GapFiller {
  private static final int READS_PER_TICK = 4;
  private static final int BACKOFF_TICK_COUNT = 40;

  private record Fill(ShardKeyIndex shard, OpenRange range, long endOffset) {}

  private final KeyIndexConfig config;
  private final KeyExtractor extractor;
  private final Collection<ShardKeyIndex> shards;
  private @Nullable Fill fill;
  private boolean isReading;
  private int permittedReadCount;
  private int remainingBackoffTickCount;

  /** Rotates the shard at which the search for a gap starts. */
  private int selectionCount;

  /** {@code shards} is a view of the loop's current indexes. */
  GapFiller(KeyIndexConfig config, KeyExtractor extractor, Collection<ShardKeyIndex> shards) {
    this.config = config;
    this.extractor = extractor;
    this.shards = shards;
  }

  void onTick() {
    if (remainingBackoffTickCount > 0) {
      remainingBackoffTickCount--;
    } else {
      permittedReadCount = READS_PER_TICK;
      startNextRead();
    }
  }

  private void startNextRead() {
    if (isReading || permittedReadCount == 0) {
      return;
    }
    Fill current = fill != null && isUsable(fill) ? fill : selectFill();
    fill = current;
    if (current != null) {
      isReading = true;
      permittedReadCount--;
      extractor.readKeys(
          current.shard().getReplica(),
          current.range().getEndOffset(),
          current.endOffset(),
          blocks -> finishRead(current, blocks));
    }
  }

  private void finishRead(Fill current, @Nullable List<BlockKeys> blocks) {
    isReading = false;
    if (blocks == null || blocks.isEmpty() || !isUsable(current)) {
      fill = null;
      remainingBackoffTickCount = BACKOFF_TICK_COUNT;
      return;
    }
    blocks.forEach(block -> current.range().addBlock(block, config.blockBytes()));
    if (current.range().getEndOffset() >= current.endOffset()) {
      fill = null;
      if (current.shard().isValid(current.range())) {
        current.shard().addRange(current.range());
      }
    }
    startNextRead();
  }

  private boolean isUsable(Fill current) {
    ShardKeyIndex shard = current.shard();
    return shards.contains(shard)
        && shard.validateRanges() != null
        && shard.isValid(current.range())
        && current.range().getEndOffset() >= shard.getReplica().getLocalStartOffset();
  }

  private @Nullable Fill selectFill() {
    List<ShardKeyIndex> candidates = List.copyOf(shards);
    selectionCount++;
    for (int count = 0; count < candidates.size(); count++) {
      ShardKeyIndex shard =
          candidates.get(Math.floorMod(selectionCount + count, candidates.size()));
      ShardKeyIndex.Gap gap = shard.findLastGap(config.getMinDiskReadLength());
      if (gap != null) {
        long length = gap.endOffset() - gap.startOffset();
        long partLength = length / Math.ceilDiv(length, config.rangeKeyCount());
        return new Fill(shard, new OpenRange(gap.endOffset() - partLength), gap.endOffset());
      }
    }
    return null;
  }
}
