package io.onelog.metadata.state;

import java.util.BitSet;

/**
 * A Bloom filter of the names of deleted streams, with one hash function and at most 32 KiB. It
 * never forgets a name. Snapshots store its bits, so the hash function cannot change.
 */
final class DeletedStreamNames {
  private static final int INDEX_BITS = 18;

  /** 2^32 divided by the golden ratio, for multiplicative hashing. */
  private static final int HASH_MULTIPLIER = 0x9E3779B9;

  private final BitSet bits;

  DeletedStreamNames(byte[] bytes) {
    bits = BitSet.valueOf(bytes);
  }

  void addName(String name) {
    bits.set(computeIndex(name));
  }

  boolean mayContainName(String name) {
    return bits.get(computeIndex(name));
  }

  byte[] toByteArray() {
    return bits.toByteArray();
  }

  private static int computeIndex(String name) {
    return (name.hashCode() * HASH_MULTIPLIER) >>> (Integer.SIZE - INDEX_BITS);
  }
}
