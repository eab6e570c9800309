package io.onelog.metadata;

/** The size of a shard's log on one disk, and the rate at which entries are appended to it. */
public record ShardLoad(long sizeBytes, long bytesPerSecond) {
  public static final ShardLoad ZERO = new ShardLoad(0, 0);

  public ShardLoad plus(ShardLoad other) {
    return new ShardLoad(sizeBytes + other.sizeBytes, bytesPerSecond + other.bytesPerSecond);
  }
}
