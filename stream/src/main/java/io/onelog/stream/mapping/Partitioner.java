package io.onelog.stream.mapping;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.onelog.stream.record.Slice;

/** Chooses a key's shard as the Kafka Java producer does. A null key counts as empty. */
public final class Partitioner {
  private static final int SEED = 0x9747b28c;
  private static final int MULTIPLIER = 0x5bd1e995;
  private static final byte[] SPARKPLUG_PREFIX = "spBv1.0/".getBytes(US_ASCII);

  private Partitioner() {}

  public static int selectShard(Slice key, int shardCount) {
    return selectShard(key, shardCount, false);
  }

  public static int selectShard(Slice key, int shardCount, boolean partitionsByEdgeNode) {
    return hashKey(key, partitionsByEdgeNode) % shardCount;
  }

  /**
   * Returns a hash that is not negative. With {@code partitionsByEdgeNode}, only GROUP and NODE
   * choose the shard of a key {@code spBv1.0/GROUP/TYPE/NODE/#}, because Sparkplug needs one order
   * across the topics of an edge node.
   */
  public static int hashKey(Slice key, boolean partitionsByEdgeNode) {
    if (!partitionsByEdgeNode || !key.matchesAt(0, SPARKPLUG_PREFIX)) {
      return computeMurmur2(key, 0, key.getLength()) & Integer.MAX_VALUE;
    }
    int groupEnd = key.findByte('/', SPARKPLUG_PREFIX.length);
    int typeEnd = groupEnd == key.getLength() ? groupEnd : key.findByte('/', groupEnd + 1);
    if (typeEnd == key.getLength()) {
      return computeMurmur2(key, 0, key.getLength()) & Integer.MAX_VALUE;
    }
    int hash =
        computeMurmur2(key, SPARKPLUG_PREFIX.length, groupEnd)
            + computeMurmur2(key, typeEnd + 1, key.findByte('/', typeEnd + 1));
    return hash & Integer.MAX_VALUE;
  }

  private static int computeMurmur2(Slice key, int start, int end) {
    int hash = SEED ^ (end - start);
    int index = start;
    for (; end - index >= Integer.BYTES; index += Integer.BYTES) {
      int word = readLittleEndian(key, index, Integer.BYTES) * MULTIPLIER;
      hash = (hash * MULTIPLIER) ^ ((word ^ (word >>> 24)) * MULTIPLIER);
    }
    if (index < end) {
      hash = (hash ^ readLittleEndian(key, index, end - index)) * MULTIPLIER;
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
