package io.onelog.core;

/** Identifies shard {@code index} of the stream {@code streamId}. Stream ids are never reused. */
public record ShardId(int streamId, int index) implements Comparable<ShardId> {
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

  @Override
  public int compareTo(ShardId other) {
    return Long.compare(toLong(), other.toLong());
  }

  @Override
  public String toString() {
    return streamId + "-" + index;
  }
}
