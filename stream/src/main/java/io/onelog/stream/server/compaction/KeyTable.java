package io.onelog.stream.server.compaction;

import io.onelog.core.codec.WireWriter;
import io.onelog.stream.record.Slice;
import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/**
 * Maps record keys to non-negative indexes, by linear probing in 16 bytes per slot. A key is
 * represented by 96 bits of its salted SHA-256, so a full table of the default size holds two keys
 * that collide with a probability of about 2e-17, and no client can choose keys that do.
 *
 * <pre>
 * slot: int64 digest bits 0-63, int32 digest bits 64-95, int32 index + 1 (0 in a free slot)
 * </pre>
 */
final class KeyTable {
  static final int NO_INDEX = -1;
  static final int TABLE_FULL = -2;
  static final int BYTES_PER_KEY = 20;

  /** Fingerprints lie from 0 up to this value. */
  static final long FINGERPRINT_COUNT = 1L << Integer.SIZE;

  private final int capacity;
  private final long[] words;
  private final long salt;
  private final MessageDigest sha256 = createSha256();
  private final WireWriter input = new WireWriter();
  private final byte[] digestBytes = new byte[sha256.getDigestLength()];
  private final ByteBuffer digest = ByteBuffer.wrap(digestBytes);
  private int size;

  KeyTable(int capacity, long salt) {
    this.capacity = capacity;
    this.salt = salt;
    words = new long[2 * (capacity + capacity / 4 + 1)];
  }

  /** Returns the fraction of the capacity that is in use. */
  double getLoad() {
    return (double) size / capacity;
  }

  void clear() {
    Arrays.fill(words, 0);
    size = 0;
  }

  /**
   * Makes {@code key} the current key, and returns a fingerprint that its slot does not depend on.
   */
  long selectKey(Slice key) {
    key.writeFieldTo(input.clear().writeLong(salt));
    sha256.update(input.getView());
    try {
      sha256.digest(digestBytes, 0, digestBytes.length);
    } catch (DigestException e) {
      throw new IllegalStateException("SHA-256 exceeds length=" + digestBytes.length, e);
    }
    return Integer.toUnsignedLong(digest.getInt(2 * Long.BYTES));
  }

  /** Returns the index of the current key, or {@link #NO_INDEX}. */
  int getIndex() {
    return (int) words[findSlot() + 1] - 1;
  }

  /**
   * Sets the current key's index. Returns the former one, {@link #NO_INDEX} or {@link #TABLE_FULL}.
   */
  int putIndex(int index) {
    int slot = findSlot();
    int formerIndex = (int) words[slot + 1] - 1;
    if (formerIndex == NO_INDEX) {
      if (size == capacity) {
        return TABLE_FULL;
      }
      size++;
    }
    words[slot] = digest.getLong(0);
    words[slot + 1] = (long) digest.getInt(Long.BYTES) << Integer.SIZE | (index + 1L);
    return formerIndex;
  }

  /** Returns the first word of the current key's slot, or of the free slot that it would take. */
  private int findSlot() {
    long first = digest.getLong(0);
    int second = digest.getInt(Long.BYTES);
    int slot = 2 * Math.floorMod(first, words.length / 2);
    while ((int) words[slot + 1] != 0
        && (words[slot] != first || (int) (words[slot + 1] >> Integer.SIZE) != second)) {
      slot = (slot + 2) % words.length;
    }
    return slot;
  }

  private static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the runtime lacks SHA-256", e);
    }
  }
}
