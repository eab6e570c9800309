package io.onelog.stream.mapping;

import io.onelog.stream.record.Slice;

/** Chooses a key's shard as the Kafka Java producer does. A null key counts as empty. */
public final class Partitioner {
  private static final int SEED = 0x9747b28c;
  private static final int MULTIPLIER = 0x5bd1e995;

  private Partitioner() {}

  public static int selectShard(Slice key, int shardCount) {
    return (computeMurmur2(key) & Integer.MAX_VALUE) % shardCount;
  }

  private static int computeMurmur2(Slice key) {
    int length = key.getLength();
    int hash = SEED ^ length;
    int index = 0;
    for (; length - index >= Integer.BYTES; index += Integer.BYTES) {
      int word = readLittleEndian(key, index, Integer.BYTES) * MULTIPLIER;
      hash = (hash * MULTIPLIER) ^ ((word ^ (word >>> 24)) * MULTIPLIER);
    }
    if (index < length) {
      hash = (hash ^ readLittleEndian(key, index, length - index)) * MULTIPLIER;
    }
    hash = (hash ^ (hash >>> 13)) * MULTIPLIER;
    return hash ^ (hash >>> 15);
  }

  private static int readLittleEndian(Slice key, int start, int byteCount) {
    int word = 0;
    for (int i = 0; i < byteCount; i++) {
      word |= (key.getByte(start + i) & 0xFF) << (Byte.SIZE * i);
    }
    return word;
  }
}
