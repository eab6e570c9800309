package io.onelog.core;

/** Identifies shard {@code index} of the stream {@code streamId}. Stream ids are never reused. */
public record ShardId(int streamId, int index) implements Comparable<ShardId> {
  public static final int MAX_LOG_GENERATION = Short.MAX_VALUE;

  /** Returns the shard that {@link #toLong} packed. */
  public static ShardId fromLong(long packed) {
    return new ShardId((int) (packed >>> Integer.SIZE), (int) packed);
  }

  /** Packs a shard's coordinates into one key for primitive maps. */
  public static long toLong(int streamId, int index) {
    return ((long) streamId << Integer.SIZE) | Integer.toUnsignedLong(index);
  }

  /** Packs this shard into one key for primitive maps. */
  public long toLong() {
    return toLong(streamId, index);
  }

  /**
   * Returns the id under which a store keeps this shard's log. It has {@code generation} in the
   * high half of the index, and so differs from that of a lost shard with the same index.
   */
  public ShardId toLogId(int generation) {
    return new ShardId(streamId, generation << Short.SIZE | index);
  }

  /** Returns the generation in this result of {@link #toLogId}. */
  public int getLogGeneration() {
    return index >>> Short.SIZE;
  }

  /** Returns the shard to which this result of {@link #toLogId} belongs. */
  public ShardId withoutLogGeneration() {
    return getLogGeneration() == 0 ? this : new ShardId(streamId, index & 0xFFFF);
  }

  @Override
  public int compareTo(ShardId other) {
    return Long.compare(toLong(), other.toLong());
  }

  @Override
  public String toString() {
    return streamId + "-" + index;
  }
}
