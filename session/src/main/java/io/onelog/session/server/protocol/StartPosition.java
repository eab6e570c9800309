package io.onelog.session.server.protocol;

/**
 * The latest commit offset of a stream shard that a session's node knew before a SUBACK. No clock
 * may advance it. See models/subscription-start.pml.
 *
 * @param leaderEpoch the greatest leader epoch that the offset's replica knew
 */
public record StartPosition(int leaderEpoch, long commitOffset) {
  /**
   * Returns true only if an entry was certainly committed before the SUBACK. After an accepted
   * loss, a later epoch reuses offsets.
   */
  public boolean isAfterEntry(int entryEpoch, long baseOffset) {
    return entryEpoch <= leaderEpoch && baseOffset < commitOffset;
  }
}
