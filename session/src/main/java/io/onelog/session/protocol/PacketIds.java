package io.onelog.session.protocol;

/**
 * Derives packet ids from inbox sequences, so that no binding has to be stored. An inbox skips the
 * sequences whose ids are in use, so the completion of an id's previous use always precedes, in the
 * log, the entry that uses it again.
 */
public final class PacketIds {
  public static final int ID_COUNT = 65_535;

  private PacketIds() {}

  /** Returns the packet id of the delivery at {@code sequence}. */
  public static int toPacketId(long sequence) {
    return (int) (sequence % ID_COUNT) + 1;
  }
}
