package io.onelog.metadata;

import java.util.List;

/**
 * The offset of a shard's first record, which is the end of the same partition in a deleted stream
 * of the same name. A position in that stream therefore skips no record of the new one.
 *
 * @param offset a lower bound while the base is pending
 * @param sealedStreamId the deleted stream whose shard has yet to report its end, or -1
 */
public record BaseOffset(long offset, int sealedStreamId) {
  public static final BaseOffset ZERO = createResolved(0);

  public static BaseOffset createResolved(long offset) {
    return new BaseOffset(offset, -1);
  }

  public boolean isPending() {
    return sealedStreamId >= 0;
  }

  /**
   * Returns the element of {@code baseOffsets} at {@code shardIndex}, or {@link #ZERO} beyond them.
   */
  public static BaseOffset findInList(List<BaseOffset> baseOffsets, int shardIndex) {
    return shardIndex >= 0 && shardIndex < baseOffsets.size() ? baseOffsets.get(shardIndex) : ZERO;
  }
}
