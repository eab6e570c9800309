package io.onelog.simulation.history;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.kafka.common.TopicPartition;

/** One message of a simulated client. Its payload repeats a marker that holds its id. */
public final class SimulatedMessage {
  /** The value of a time that has not come yet. */
  public static final long NEVER = Long.MAX_VALUE;

  private static final int RETAINED_INTERVAL = 7;
  private static final int MARKER_BYTES = 8;
  private static final int MARKER_PREFIX = 0x9E3779B9;

  /** A payload that is split once, or has one damaged bit, still holds a whole marker. */
  private static final int MIN_PAYLOAD_BYTES = 3 * MARKER_BYTES;

  private final int id;
  private final Origin origin;
  private final int payloadBytes;
  private final List<Long> offsets = new ArrayList<>(1);
  private long sentNanos = NEVER;
  private long acknowledgedNanos = NEVER;
  private int transmissionCount;

  /**
   * Who sends a message, and where. The messages of one origin stay in order.
   *
   * @param qos the MQTT QoS; 2 for an idempotent Kafka producer
   */
  public record Origin(
      String client, TopicPartition partition, String key, int qos, boolean isMqtt) {
    /** The Kafka producers of odd partitions have a clock that is 6 hours behind. */
    public long getClockErrorMillis() {
      return !isMqtt && partition.partition() % 2 != 0 ? -Duration.ofHours(6).toMillis() : 0;
    }
  }

  SimulatedMessage(int id, Origin origin, int payloadBytes) {
    this.id = id;
    this.origin = origin;
    this.payloadBytes = Math.max(MIN_PAYLOAD_BYTES, payloadBytes);
  }

  /** Returns the id in {@code payload}, or -1 if it is too short. */
  static int readId(ByteBuffer payload) {
    return payload.remaining() < MARKER_BYTES
        ? -1
        : payload.getInt(payload.position() + Integer.BYTES);
  }

  public int getId() {
    return id;
  }

  public Origin getOrigin() {
    return origin;
  }

  /**
   * Returns whether it is published with the RETAIN flag, as a fixed share of acknowledged MQTT
   * messages is.
   */
  public boolean isRetained() {
    return origin.isMqtt() && origin.qos() > 0 && id % RETAINED_INTERVAL == 0;
  }

  public byte[] createMarker() {
    return ByteBuffer.allocate(MARKER_BYTES).putInt(MARKER_PREFIX).putInt(id).array();
  }

  public byte[] createPayload() {
    byte[] marker = createMarker();
    byte[] payload = new byte[payloadBytes];
    for (int index = 0; index < payloadBytes; index++) {
      payload[index] = marker[index % MARKER_BYTES];
    }
    return payload;
  }

  /** Returns the committed offsets of this message that are known so far, in ascending order. */
  public List<Long> getOffsets() {
    return offsets;
  }

  /** Returns the time of the first transmission, or {@link #NEVER}. */
  public long getSentNanos() {
    return sentNanos;
  }

  /** Returns when the sender received the acknowledgment, or {@link #NEVER}. */
  public long getAcknowledgedNanos() {
    return acknowledgedNanos;
  }

  public boolean isAcknowledged() {
    return acknowledgedNanos != NEVER;
  }

  public int getTransmissionCount() {
    return transmissionCount;
  }

  void addTransmission(long nowNanos) {
    sentNanos = Math.min(sentNanos, nowNanos);
    transmissionCount++;
  }

  void markAcknowledged(long nowNanos) {
    acknowledgedNanos = Math.min(acknowledgedNanos, nowNanos);
  }

  void addOffset(long offset) {
    offsets.add(offset);
    Collections.sort(offsets);
  }

  @Override
  public String toString() {
    return "message "
        + id
        + " ("
        + origin.client()
        + ", "
        + origin.partition()
        + ", key="
        + origin.key()
        + ", qos="
        + origin.qos()
        + ", offsets="
        + offsets
        + ")";
  }
}
