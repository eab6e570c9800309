package io.onelog.metadata;

import io.onelog.core.codec.AddedIn;
import org.jspecify.annotations.Nullable;

/**
 * A consumer group's position in one shard.
 *
 * @param offset the next offset to read
 * @param leaderEpoch as sent by the client; -1 if unknown
 * @param origin null before format version 4
 */
public record CommittedOffset(
    long offset,
    int leaderEpoch,
    String metadata,
    @AddedIn(formatVersion = 4) @Nullable CommitOrigin origin) {
  public CommittedOffset(long offset, int leaderEpoch, String metadata) {
    this(offset, leaderEpoch, metadata, null);
  }

  public CommittedOffset withOrigin(@Nullable CommitOrigin newOrigin) {
    return new CommittedOffset(offset, leaderEpoch, metadata, newOrigin);
  }

  /** The leader epoch belongs to the client's offset, so another one has none. */
  public CommittedOffset withOffset(long newOffset) {
    return newOffset == offset ? this : new CommittedOffset(newOffset, -1, metadata, origin);
  }

  /** A position below {@code baseOffset} is in a deleted stream. A negative one stands for none. */
  public CommittedOffset raiseToBase(long baseOffset) {
    return offset < 0 || offset >= baseOffset ? this : withOffset(baseOffset);
  }
}
