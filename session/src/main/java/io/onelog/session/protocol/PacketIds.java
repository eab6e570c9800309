package io.onelog.session.protocol;

/**
 * Derives packet ids from inbox sequences, so that no binding has to be stored. An inbox spans at
 * most 65,535 sequences, so the completion of an id's previous use always precedes, in the log, the
 * entry that uses it again.
 */
public final class PacketIds {
  private static final int ID_COUNT = 65_535;

  private PacketIds() {}

  /** Returns the packet id of the delivery at {@code sequence}. */
  public static int toPacketId(long sequence) {
    return (int) (sequence % ID_COUNT) + 1;
  }

  /** Returns the greatest sequence below {@code endSequence} that has {@code packetId}. */
  public static long toSequence(int packetId, long endSequence) {
    long lastSequence = endSequence - 1;
    return lastSequence - Math.floorMod(toPacketId(lastSequence) - packetId, ID_COUNT);
  }
}
