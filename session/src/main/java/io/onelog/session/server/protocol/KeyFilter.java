package io.onelog.session.server.protocol;

import java.util.BitSet;

/**
 * The record keys that a reader asks for, as a bitmap over their hashes. It may accept other keys
 * too, so the reader still matches each topic.
 *
 * @param bucketCount the size of the bitmap, or 0 to accept every key
 * @param words the bitmap, as from {@link BitSet#toLongArray}
 */
public record KeyFilter(int bucketCount, long[] words) {
  public static final KeyFilter ALL_KEYS = new KeyFilter(0, new long[0]);

  /** Returns the bit for {@code keyHash} in a bitmap of {@code bucketCount} bits. */
  public static int getBucket(int keyHash, int bucketCount) {
    // The low bits of the hash choose the shard, so they vary little within one.
    return (int) ((Integer.toUnsignedLong(keyHash * 0x9E37_79B9) * bucketCount) >>> Integer.SIZE);
  }

  /** Returns whether every key passes, so that none has to be hashed. */
  public boolean acceptsAllKeys() {
    return bucketCount == 0;
  }

  /** Returns whether a key with {@code keyHash} passes. */
  public boolean acceptsKey(int keyHash) {
    int bucket = getBucket(keyHash, bucketCount);
    int wordIndex = bucket / Long.SIZE;
    return acceptsAllKeys() || (wordIndex < words.length && (words[wordIndex] & 1L << bucket) != 0);
  }
}
