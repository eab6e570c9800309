package io.onelog.metadata.state;

import static io.onelog.core.codec.ClusterVersion.V6;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.ProtocolConstant;
import io.onelog.core.codec.Since;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/**
 * Upper bounds of the end offsets of the names that {@link DeletedTopics} has evicted, in constant
 * memory. A name has three cells, each of which holds the greatest end of all its names, and its
 * bound is the least of them. So any other name has the bound 0 unless it shares all three.
 */
final class ForgottenOffsets {
  @Since(V6)
  @ProtocolConstant
  private static final int CELL_INDEX_BITS = 15;

  @Since(V6)
  @ProtocolConstant
  private static final int CELLS_PER_NAME = 3;

  @Since(V6)
  @ProtocolConstant
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Empty until the first eviction. */
  private ByteBuffer cells = ByteBuffer.allocate(0);

  /** Does nothing before cluster version 6, whose snapshots are the first to hold the cells. */
  @Since(V6)
  void addName(String name, long endOffset, ClusterVersion version) {
    if (!version.isAtLeast(V6)) {
      return;
    }
    if (cells.capacity() == 0) {
      cells = ByteBuffer.allocate(Long.BYTES << CELL_INDEX_BITS);
    }
    for (int position : listCellPositions(name).toArray()) {
      cells.putLong(position, Math.max(endOffset, cells.getLong(position)));
    }
  }

  long findEndOffset(String name) {
    return cells.capacity() == 0
        ? 0
        : listCellPositions(name).mapToLong(cells::getLong).min().orElseThrow();
  }

  long findGreatestOffset() {
    return IntStream.range(0, cells.capacity() / Long.BYTES)
        .mapToLong(index -> cells.getLong(index * Long.BYTES))
        .reduce(0, Math::max);
  }

  byte[] copyCells() {
    return cells.array().clone();
  }

  void restoreCells(byte[] bytes) {
    cells = ByteBuffer.wrap(bytes.clone());
  }

  private static IntStream listCellPositions(String name) {
    long hash = name.hashCode() * HASH_MULTIPLIER;
    return IntStream.range(0, CELLS_PER_NAME)
        .map(index -> (int) (hash << (index * CELL_INDEX_BITS) >>> (Long.SIZE - CELL_INDEX_BITS)))
        .map(cellIndex -> cellIndex * Long.BYTES);
  }
}
