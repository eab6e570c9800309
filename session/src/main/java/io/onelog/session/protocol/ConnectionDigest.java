package io.onelog.session.protocol;

/** The digest of a set of one gateway's connections is the sum of the hashes of their ids. */
public final class ConnectionDigest {
  private ConnectionDigest() {}

  /**
   * Returns the SplitMix64 output for {@code connectionId}. Nodes that disagree on this function
   * only attach every connection.
   */
  public static long hashConnectionId(long connectionId) {
    long bits = (connectionId + 1) * 0x9e3779b97f4a7c15L;
    bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}
