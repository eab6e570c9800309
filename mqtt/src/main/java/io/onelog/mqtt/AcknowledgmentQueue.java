package io.onelog.mqtt;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.mqtt.codec.PacketType;
import io.onelog.mqtt.codec.ProtocolViolationException;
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
  private static final int MIN_CAPACITY = 2;
  private static final long[] NO_ENTRIES = new long[0];

  /** Outside the ring, so that a device with one publish in flight has no array. */
  private long head;

  private long[] entries = NO_ENTRIES;
  private int headToken;
  private int size;
  private int pubAckCount;

  /** The QoS of the first publish that needs an acknowledgment, or 0 before it. */
  private byte firstQos;

  int getSize() {
    return size;
  }

  /**
   * Throws if a new publish, the pending PUBACKs and {@code qos2Count} exceed {@code
   * receiveMaximum}. A Mosquitto bridge begins with a QoS 1 state message that it does not charge
   * to its send quota, and credits the PUBACK, so it may have one more unfinished publish from then
   * on.
   */
  void checkReceiveMaximum(int qos, int qos2Count, int receiveMaximum) {
    if (firstQos == 0) {
      firstQos = (byte) qos;
    }
    if (pubAckCount + qos2Count >= receiveMaximum + (firstQos == 1 ? 1 : 0)) {
      throw new ProtocolViolationException(
          ReasonCode.RECEIVE_MAXIMUM_EXCEEDED,
          "unfinished publishes exceed receiveMaximum=" + receiveMaximum);
    }
  }

  /** Returns the token that the next {@link #add} assigns. */
  int getNextToken() {
    return headToken + size;
  }

  /** Adds an acknowledgment that is ready after {@code commitCount} calls of {@link #complete}. */
  void add(PacketType type, int packetId, ReasonCode reason, int commitCount) {
    pubAckCount += type == PacketType.PUBACK ? 1 : 0;
    if (size > entries.length) {
      growRing();
    }
    setEntry(
        getNextToken(),
        commitCount * ONE_COMMIT | (long) reason.ordinal() << 24 | type.ordinal() << 16 | packetId);
    size++;
  }

  /** Records one of the commits for which the acknowledgment {@code token} waits. */
  void complete(int token) {
    checkInvariant(
        Integer.compareUnsigned(token - headToken, size) < 0 && getEntry(token) >= ONE_COMMIT,
        "token=%d waits for no commit, headToken=%d",
        token,
        headToken);
    setEntry(token, getEntry(token) - ONE_COMMIT);
  }

  /** Makes the acknowledgment {@code token} negative. */
  void setReason(int token, ReasonCode reason) {
    setEntry(token, (getEntry(token) & ~(0xFFL << 24)) | (long) reason.ordinal() << 24);
  }

  /** Gives the head's reason to the acknowledgments of its duplicates. */
  void copyHeadReasonToDuplicates() {
    for (int i = 1; i < size; i++) {
      if (((getEntry(headToken + i) ^ head) & 0xFF_FFFF) == 0) {
        setReason(headToken + i, getHeadReason());
      }
    }
  }

  int getHeadToken() {
    return headToken;
  }

  boolean isHeadReady() {
    return size > 0 && head < ONE_COMMIT;
  }

  PacketType getType(int token) {
    return TYPES[(int) (getEntry(token) >>> 16) & 0xFF];
  }

  PacketType getHeadType() {
    return getType(headToken);
  }

  ReasonCode getReason(int token) {
    return REASONS[(int) (getEntry(token) >>> 24) & 0xFF];
  }

  ReasonCode getHeadReason() {
    return getReason(headToken);
  }

  int getHeadPacketId() {
    return (int) head & 0xFFFF;
  }

  void removeHead() {
    pubAckCount -= getHeadType() == PacketType.PUBACK ? 1 : 0;
    headToken++;
    if (--size > 0) {
      head = entries[toIndex(headToken)];
    }
  }

  private long getEntry(int token) {
    return token == headToken ? head : entries[toIndex(token)];
  }

  private void setEntry(int token, long entry) {
    if (token == headToken) {
      head = entry;
    } else {
      entries[toIndex(token)] = entry;
    }
  }

  private int toIndex(int token) {
    return token & (entries.length - 1);
  }

  private void growRing() {
    long[] grown = new long[Math.max(MIN_CAPACITY, entries.length * 2)];
    for (int i = 1; i < size; i++) {
      grown[(headToken + i) & (grown.length - 1)] = entries[toIndex(headToken + i)];
    }
    entries = grown;
  }
}
