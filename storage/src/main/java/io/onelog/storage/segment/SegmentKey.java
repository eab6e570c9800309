package io.onelog.storage.segment;

import java.security.SecureRandom;

/**
 * A store's key for {@link EntryTags}, which the manifest holds.
 *
 * @param firstTaggedFileId files with lower ids are of an earlier release, and have no tags
 */
public record SegmentKey(byte[] secret, long firstTaggedFileId) {
  private static final int SECRET_BYTES = 16;

  /**
   * The secret does not come from a loop's random source, whose outputs clients can observe. No
   * behavior depends on its value, so simulations stay deterministic.
   */
  public static SegmentKey generateKey(long firstTaggedFileId) {
    byte[] secret = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(secret);
    return new SegmentKey(secret, firstTaggedFileId);
  }

  public boolean isTagged(SegmentFile file) {
    return file.getId() >= firstTaggedFileId;
  }
}
