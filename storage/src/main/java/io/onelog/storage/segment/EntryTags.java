package io.onelog.storage.segment;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Authenticates the entries of segment files. It belongs to one executor.
 *
 * <p>An entry's tag is 64 bits of the AES-CBC-MAC of its shard, file id, position and length. The
 * file holds it XORed into bytes 4 to 11 of the entry: the checksum, version, type and flags. Fewer
 * than 32 values of those bytes are valid for given other bytes, so anything that the store did not
 * write at that position passes with a probability below 2^-59. That includes entries in a payload
 * and in a misdirected block. The tag takes no space, so a reader removes it without moving the
 * entry.
 */
final class EntryTags {
  private static final int TAG_AT = 4;
  private static final int CIPHER_BLOCK_BYTES = 16;

  /** CBC-MAC is secure only for inputs of one length. */
  private static final int INPUT_BYTES = 2 * CIPHER_BLOCK_BYTES;

  /** No entry has this position. */
  private static final long INDEX_POSITION = -1;

  private final SegmentKey key;
  private final Cipher cipher;
  private final ByteBuffer input = ByteBuffer.allocate(INPUT_BYTES);
  private final ByteBuffer output = ByteBuffer.allocate(INPUT_BYTES);

  EntryTags(SegmentKey key) {
    this.key = key;
    try {
      cipher = Cipher.getInstance("AES/CBC/NoPadding");
      cipher.init(
          Cipher.ENCRYPT_MODE,
          new SecretKeySpec(key.secret(), "AES"),
          new IvParameterSpec(new byte[CIPHER_BLOCK_BYTES]));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot initialize AES for entry tags", e);
    }
  }

  boolean isTagged(SegmentFile file) {
    return key.isTagged(file);
  }

  /**
   * Adds or removes the tag of the header at index {@code at} of {@code buffer}, which has {@code
   * position} in {@code file}.
   */
  void toggleTag(SegmentFile file, long position, ByteBuffer buffer, int at) {
    if (isTagged(file)) {
      long tag = computeTag(file, position, buffer.getInt(at));
      buffer.putLong(at + TAG_AT, buffer.getLong(at + TAG_AT) ^ tag);
    }
  }

  /** Returns what binds the records of a {@link SpanIndex} to {@code file}, or 0 without tags. */
  int computeIndexSalt(SegmentFile file) {
    return isTagged(file) ? (int) computeTag(file, INDEX_POSITION, 0) : 0;
  }

  private long computeTag(SegmentFile file, long position, int length) {
    input.clear().putLong(file.getShardId().toLong()).putLong(file.getId());
    input.putLong(position).putLong(length);
    try {
      cipher.doFinal(input.array(), 0, INPUT_BYTES, output.array());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot compute the entry tag at position=" + position, e);
    }
    return output.getLong(CIPHER_BLOCK_BYTES);
  }
}
