package io.onelog.session.server.source;

import io.onelog.core.ShardId;
import io.onelog.session.server.protocol.KeyFilter;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The key hashes of the records that backlog searches have scanned, by offset. A later search reads
 * only the records that may have one of its keys.
 */
final class KeyHashCache {

  private static final int BLOCK_RECORD_COUNT = 1024;

  /** The hashes, their key and the table's node. */
  private static final int BLOCK_BYTES = BLOCK_RECORD_COUNT * Integer.BYTES + 96;

  /** No key hash is negative. */
  private static final int UNKNOWN_HASH = -1;

  /** After an accepted loss, a later {@code leaderEpoch} has other records at the same offsets. */
  private record BlockId(ShardId shardId, int leaderEpoch, int levelMask, long blockIndex) {}

  /** In order of last use. */
  private final SequencedMap<BlockId, int[]> blocks = new LinkedHashMap<>(16, 0.75f, true);

  private final long maxBlockCount;

  KeyHashCache(long capacityBytes) {
    maxBlockCount = Math.max(1, capacityBytes / BLOCK_BYTES);
  }

  /**
   * Returns the hashes of a shard that this node leads in {@code leaderEpoch}. They are those of
   * the topic levels in {@code levelMask}, unless that is 0.
   */
  ShardView openShard(ShardId shardId, int leaderEpoch, int levelMask) {
    return new ShardView(shardId, leaderEpoch, levelMask);
  }

  /** The access of one scan. */
  final class ShardView {
    private final ShardId shardId;
    private final int leaderEpoch;
    private final int levelMask;
    private long writtenBlockIndex = -1;
    private int[] writtenBlock = {};

    private ShardView(ShardId shardId, int leaderEpoch, int levelMask) {
      this.levelMask = levelMask;
      this.shardId = shardId;
      this.leaderEpoch = leaderEpoch;
    }

    void putHash(long offset, int keyHash) {
      if (offset / BLOCK_RECORD_COUNT != writtenBlockIndex) {
        writtenBlockIndex = offset / BLOCK_RECORD_COUNT;
        writtenBlock = blocks.computeIfAbsent(getBlockId(offset), _ -> createBlock());
        if (blocks.size() > maxBlockCount) {
          blocks.pollFirstEntry();
        }
      }
      writtenBlock[(int) (offset % BLOCK_RECORD_COUNT)] = keyHash;
    }

    /**
     * Returns the first offset from {@code fromOffset} whose hash is unknown or passes {@code
     * filter}, or {@code endOffset} if no lower one does.
     */
    long findCandidateOffset(KeyFilter filter, long fromOffset, long endOffset) {
      long offset = fromOffset;
      while (offset < endOffset) {
        int[] hashes = blocks.get(getBlockId(offset));
        if (hashes == null) {
          return offset;
        }
        int index = (int) (offset % BLOCK_RECORD_COUNT);
        for (; index < hashes.length && offset < endOffset; index++, offset++) {
          if (hashes[index] == UNKNOWN_HASH || filter.acceptsKey(hashes[index])) {
            return offset;
          }
        }
      }
      return endOffset;
    }

    private BlockId getBlockId(long offset) {
      return new BlockId(shardId, leaderEpoch, levelMask, offset / BLOCK_RECORD_COUNT);
    }
  }

  private static int[] createBlock() {
    int[] hashes = new int[BLOCK_RECORD_COUNT];
    Arrays.fill(hashes, UNKNOWN_HASH);
    return hashes;
  }
}
