package io.onelog.tiering.format;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.replication.remote.RecordBounds;
import io.onelog.stream.mapping.Partitioner;
import io.onelog.stream.record.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Maps the keys of one range to the blocks that have them, in about two bytes per record. A lookup
 * reads one page of about 4 KiB, and up to one key in 32 also gets the blocks of another.
 *
 * <p>A key's hash selects a page and a 16-bit fingerprint in it. The page lists, in ascending
 * order, {@code fingerprint * blockCount + blockIndex} for each of its keys and their blocks, each
 * as an unsigned varint difference from the previous value.
 */
@Since(ClusterVersion.V3)
public final class KeyIndex {
  private static final int FINGERPRINT_BITS = 16;
  private static final int VALUES_PER_PAGE = 2048;

  /** Bounds the memory for a range of tiny or highly compressed records, which gets no index. */
  private static final int MAX_VALUE_COUNT = 2 << 20;

  private KeyIndex() {}

  /** Returns the hash by which {@code key} is indexed. */
  public static int hashKey(Slice key) {
    return Partitioner.selectShard(key, Integer.MAX_VALUE);
  }

  /** Returns the page of {@code keyHash} in an index of {@code pageCount} pages. */
  static int selectPage(int keyHash, int pageCount) {
    return (int) (computeSlot(keyHash, pageCount) >>> FINGERPRINT_BITS);
  }

  /** Returns the blocks that may have a key with {@code keyHash}, given its verified page. */
  static BitSet findBlocks(byte[] page, int keyHash, int pageCount, int blockCount) {
    long firstValue = computeSlot(keyHash, pageCount) % (1 << FINGERPRINT_BITS) * blockCount;
    BitSet blocks = new BitSet();
    long value = 0;
    for (WireReader input = new WireReader(page); input.hasRemaining(); ) {
      value += input.readUnsignedVarint();
      if (value >= firstValue + blockCount) {
        break;
      }
      if (value >= firstValue) {
        blocks.set((int) (value - firstValue));
      }
    }
    return blocks;
  }

  /** Returns the bounds of the records of {@code blocks}. */
  public static RecordBounds computeBounds(List<BlockKeys> blocks, int shardIndex) {
    RecordBounds bounds = RecordBounds.EMPTY;
    for (BlockKeys block : blocks) {
      int keyModulus = block.hasOverflowed() ? 1 : bounds.keyModulus();
      for (int index = 0; index < block.getKeyCount(); index++) {
        keyModulus = RecordBounds.addKey(keyModulus, block.getKeyHash(index), shardIndex);
      }
      bounds = bounds.merge(new RecordBounds(block.getMinTimestamp(), keyModulus));
    }
    return bounds;
  }

  /** Returns at least one page, or none if the keys are too many. */
  static List<byte[]> encodePages(List<BlockKeys> blocks) {
    long valueCount = blocks.stream().mapToLong(BlockKeys::getKeyCount).sum();
    if (valueCount > MAX_VALUE_COUNT || blocks.stream().anyMatch(BlockKeys::hasOverflowed)) {
      return List.of();
    }
    int blockCount = blocks.size();
    int pageCount = Math.max(1, Math.ceilDiv((int) valueCount, VALUES_PER_PAGE));
    long[] sorted = new long[(int) valueCount];
    int sortedCount = 0;
    for (int blockIndex = 0; blockIndex < blockCount; blockIndex++) {
      BlockKeys block = blocks.get(blockIndex);
      for (int index = 0; index < block.getKeyCount(); index++) {
        sorted[sortedCount++] =
            computeSlot(block.getKeyHash(index), pageCount) * blockCount + blockIndex;
      }
    }
    Arrays.sort(sorted);
    long pageSpan = (long) blockCount << FINGERPRINT_BITS;
    List<byte[]> pages = new ArrayList<>();
    WireWriter page = new WireWriter();
    int index = 0;
    while (pages.size() < pageCount) {
      long previous = pages.size() * pageSpan;
      for (long end = previous + pageSpan; index < sorted.length && sorted[index] < end; index++) {
        if (sorted[index] != previous || page.getSize() == 0) {
          page.writeUnsignedVarint(sorted[index] - previous);
          previous = sorted[index];
        }
      }
      pages.add(page.toByteArray());
      page.clear();
    }
    return pages;
  }

  /** The hashes of one shard share a remainder, so they are mixed first. */
  private static long computeSlot(int keyHash, int pageCount) {
    long mixedHash = (keyHash * 0x9E37_79B9_7F4A_7C15L) >>> Integer.SIZE;
    return (mixedHash * pageCount) >>> (Integer.SIZE - FINGERPRINT_BITS);
  }
}
