package io.onelog.session.server.protocol;

/**
 * A set of record keys, as a Bloom filter in which all bits of a key are in one word. It may accept
 * other keys too, so the reader still matches each topic.
 *
 * @param words the bits, or an empty array to accept every key
 */
public record KeyFilter(long[] words) {
  public static final KeyFilter ALL_KEYS = new KeyFilter(new long[0]);

  /** Lets about one in 600 other keys pass. */
  private static final int BITS_PER_KEY = 24;

  private static final int HASH_FUNCTION_COUNT = 5;
  private static final int BIT_INDEX_WIDTH = 6;

  /** Returns an empty filter with room for {@code keyCount} keys, and at least one word. */
  public static KeyFilter createEmpty(int keyCount, int maxBitCount) {
    long bitCount = Math.min((long) keyCount * BITS_PER_KEY, maxBitCount);
    return new KeyFilter(new long[(int) Math.max(1, Math.ceilDiv(bitCount, Long.SIZE))]);
  }

  public KeyFilter createCopy() {
    return new KeyFilter(words.clone());
  }

  /** Lets the keys with {@code keyHash} pass. */
  public void addKey(int keyHash) {
    if (!acceptsAllKeys()) {
      words[getWordIndex(keyHash)] |= computeMask(keyHash);
    }
  }

  /** Returns whether every key passes, so that none has to be hashed. */
  public boolean acceptsAllKeys() {
    return words.length == 0;
  }

  /** Returns true only if no key passes. */
  public boolean rejectsAllKeys() {
    return words.length == 1 && words[0] == 0;
  }

  /** Returns whether a key with {@code keyHash} passes. */
  public boolean acceptsKey(int keyHash) {
    return acceptsAllKeys() || (computeMask(keyHash) & ~words[getWordIndex(keyHash)]) == 0;
  }

  private int getWordIndex(int keyHash) {
    // The low bits of the hash choose the shard, so they vary little within one.
    return (int) ((Integer.toUnsignedLong(keyHash * 0x9E37_79B9) * words.length) >>> Integer.SIZE);
  }

  private static long computeMask(int keyHash) {
    long mixedHash = keyHash * 0xBF58_476D_1CE4_E5B9L;
    long mask = 0;
    for (int count = 0; count < HASH_FUNCTION_COUNT; count++) {
      mask |= 1L << (mixedHash >>> (Long.SIZE - BIT_INDEX_WIDTH));
      mixedHash <<= BIT_INDEX_WIDTH;
    }
    return mask;
  }
}
