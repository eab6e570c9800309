package io.onelog.stream.compaction;

/**
 * The memory limits of compaction. A node runs one pass at a time.
 *
 * @param chunkBytes the size of a chunk, of a disk read, and of the work in one loop task
 * @param maxKeyBytes the memory for the keys of a pass. If they exceed it, the pass ends earlier in
 *     the log.
 */
public record CompactionConfig(int chunkBytes, int maxKeyBytes) {
  public static final CompactionConfig DEFAULT = new CompactionConfig(256 << 10, 32 << 20);
}
