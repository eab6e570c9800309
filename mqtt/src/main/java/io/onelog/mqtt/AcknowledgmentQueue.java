package io.onelog.mqtt;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.mqtt.codec.PacketType;
import io.onelog.mqtt.codec.ReasonCode;

/**
 * The acknowledgments that a connection owes, in the order of its packets. Shards commit in any
 * order; an acknowledgment leaves the queue only when it and all before it are ready.
 *
 * <p>It is a ring of one {@code long} per acknowledgment, indexed by a wrapping token:
 *
 * <pre>
 * | 63 .. 32: commits outstanding | 31 .. 24: reason | 23 .. 16: type | 15 .. 0: packet id |
 * </pre>
 */
@SuppressWarnings("EnumOrdinal") // Ordinals never leave the memory of this class.
final class AcknowledgmentQueue {
  private static final PacketType[] TYPES = PacketType.values();
  private static final ReasonCode[] REASONS = ReasonCode.values();
  private static final long ONE_COMMIT = 1L << 32;
  private static final int INITIAL_CAPACITY = 2;

  private long[] entries = new long[INITIAL_CAPACITY];
  private int headToken;
  private int size;

  int getSize() {
    return size;
  }

  /** Returns the token that the next {@link #add} assigns. */
  int getNextToken() {
    return headToken + size;
  }

  /** Adds an acknowledgment that is ready after {@code commitCount} calls of {@link #complete}. */
  void add(PacketType type, int packetId, ReasonCode reason, int commitCount) {
    if (size == entries.length) {
      growRing();
    }
    entries[toIndex(getNextToken())] =
        commitCount * ONE_COMMIT | (long) reason.ordinal() << 24 | type.ordinal() << 16 | packetId;
    size++;
  }

  /** Records one of the commits for which the acknowledgment {@code token} waits. */
  void complete(int token) {
    checkInvariant(
        Integer.compareUnsigned(token - headToken, size) < 0
            && entries[toIndex(token)] >= ONE_COMMIT,
        "token=%d waits for no commit, headToken=%d",
        token,
        headToken);
    entries[toIndex(token)] -= ONE_COMMIT;
  }

  /** Makes the acknowledgment {@code token} negative. */
  void setReason(int token, ReasonCode reason) {
    int index = toIndex(token);
    entries[index] = (entries[index] & ~(0xFFL << 24)) | (long) reason.ordinal() << 24;
  }

  /** Gives the head's reason to the acknowledgments of its duplicates. */
  void copyHeadReasonToDuplicates() {
    for (int i = 1; i < size; i++) {
      if (((entries[toIndex(headToken + i)] ^ getHead()) & 0xFF_FFFF) == 0) {
        setReason(headToken + i, getHeadReason());
      }
    }
  }

  int getHeadToken() {
    return headToken;
  }

  boolean isHeadReady() {
    return size > 0 && getHead() < ONE_COMMIT;
  }

  PacketType getType(int token) {
    return TYPES[(int) (entries[toIndex(token)] >>> 16) & 0xFF];
  }

  PacketType getHeadType() {
    return getType(headToken);
  }

  ReasonCode getHeadReason() {
    return REASONS[(int) (getHead() >>> 24) & 0xFF];
  }

  int getHeadPacketId() {
    return (int) getHead() & 0xFFFF;
  }

  void removeHead() {
    headToken++;
    size--;
  }

  private long getHead() {
    return entries[toIndex(headToken)];
  }

  private int toIndex(int token) {
    return token & (entries.length - 1);
  }

  private void growRing() {
    long[] grown = new long[entries.length * 2];
    for (int i = 0; i < size; i++) {
      grown[(headToken + i) & (grown.length - 1)] = entries[toIndex(headToken + i)];
    }
    entries = grown;
  }
}
