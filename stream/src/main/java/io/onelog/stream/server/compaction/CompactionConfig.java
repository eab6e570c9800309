package io.onelog.stream.server.compaction;

/**
 * The memory limits of compaction. A node runs one pass at a time.
 *
 * @param chunkBytes the size of a chunk, of a disk read, and of the work in one loop task
 * @param maxKeyBytes the memory for keys, at 20 bytes each. A pass with more keys reads its records
 *     once for each part of them. It covers at most 8 new records for each of these bytes.
 */
public record CompactionConfig(int chunkBytes, int maxKeyBytes) {
  public static final CompactionConfig DEFAULT = new CompactionConfig(256 << 10, 32 << 20);
}
