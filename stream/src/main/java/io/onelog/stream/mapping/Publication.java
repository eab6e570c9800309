package io.onelog.stream.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.core.codec.WireWriter;
import io.onelog.stream.record.Slice;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of one inbound message, whose topic and payload stay in the receive buffer. One
 * instance serves all connections of a loop. Every value stays until it is set again.
 */
public final class Publication {
  public static final int NO_CHILD = -1;

  /** The client key of a message that is not ordered across connections. */
  public static final long NO_CLIENT = 0;

  /** The gap of a connection's first publish. A storm's resends would look like fast clients. */
  public static final long NO_GAP = -1;

  private final Slice topic = new Slice();
  private final Slice payload = new Slice();
  private final Slice key = new Slice();
  private final Slice subtopic = new Slice();
  private @Nullable WireWriter subtopicBuffer;
  private int pendingChildIndex = NO_CHILD;
  private int qos;
  private boolean retain;
  private boolean isResent;
  private long clientKey = NO_CLIENT;
  private long keySuffix;
  private long ownershipEpoch;
  private long gapNanos;
  private long ageNanos;
  private MessageProperties properties = MessageProperties.NONE;

  /** Sets a valid MQTT topic name, at the absolute index {@code offset}. */
  public Publication setTopic(ByteBuffer buffer, int offset, int length) {
    topic.wrap(buffer, offset, length);
    return this;
  }

  public Publication setPayload(ByteBuffer buffer, int offset, int length) {
    payload.wrap(buffer, offset, length);
    return this;
  }

  public Publication setQos(int qos) {
    this.qos = qos;
    return this;
  }

  public Publication setRetain(boolean retain) {
    this.retain = retain;
    return this;
  }

  /** Sets the DUP flag. */
  public Publication setResent(boolean isResent) {
    this.isResent = isResent;
    return this;
  }

  public Publication setProperties(MessageProperties properties) {
    this.properties = properties;
    return this;
  }

  /**
   * Identifies the sender, so that the shard keeps the connections of its client id in order.
   *
   * @param clientKey the first half of a 128-bit hash of the client id
   * @param keySuffix the second half
   * @param ownershipEpoch a committed epoch of the session shard at which the connection still
   *     owned its session. For a will, an epoch at which it no longer did.
   */
  public Publication setSender(long clientKey, long keySuffix, long ownershipEpoch) {
    this.keySuffix = keySuffix;
    this.clientKey = clientKey;
    this.ownershipEpoch = ownershipEpoch;
    return this;
  }

  /** Sets the time since the previous publish of the same connection, which paces the batching. */
  public Publication setGapNanos(long gapNanos) {
    this.gapNanos = gapNanos;
    return this;
  }

  /**
   * Sets how long ago the message was read. Its record's timestamp precedes the publish by that.
   */
  public Publication setAgeNanos(long ageNanos) {
    this.ageNanos = ageNanos;
    return this;
  }

  /** Sets every value except the sender from {@code message}. */
  public Publication setMessage(MqttMessage message) {
    topic.wrap(message.topic().getBytes(UTF_8));
    payload.wrap(message.payload());
    return setQos(message.qos()).setRetain(message.retain()).setProperties(message.properties());
  }

  public Slice getTopic() {
    return topic;
  }

  public Slice getPayload() {
    return payload;
  }

  public long getClientKey() {
    return clientKey;
  }

  public long getKeySuffix() {
    return keySuffix;
  }

  public long getOwnershipEpoch() {
    return ownershipEpoch;
  }

  public long getGapNanos() {
    return gapNanos;
  }

  public long getAgeNanos() {
    return ageNanos;
  }

  public int getQos() {
    return qos;
  }

  public boolean isRetain() {
    return retain;
  }

  public boolean isResent() {
    return isResent;
  }

  /** Returns the {@link MessageFingerprint}. */
  public long computeFingerprint() {
    return MessageFingerprint.computeFingerprint(this);
  }

  public MessageProperties getProperties() {
    return properties;
  }

  /** Returns a copy that owns its bytes. */
  public MqttMessage toMessage() {
    return new MqttMessage(topic.toString(), qos, retain, payload.toByteArray(), properties);
  }

  /** Returns the record key, which {@link TopicResolver} sets. */
  Slice getKey() {
    return key;
  }

  /**
   * Returns the levels at the template's {@code +} and {@code #}, which {@link TopicResolver} sets.
   */
  Slice getSubtopic() {
    return subtopic;
  }

  /** Returns the memory for a subtopic whose levels are not adjacent in the topic. */
  WireWriter getSubtopicBuffer() {
    if (subtopicBuffer == null) {
      subtopicBuffer = new WireWriter();
    }
    return subtopicBuffer;
  }

  /** Returns the shard that a pending hand-off will move the key to, or {@link #NO_CHILD}. */
  public int getPendingChildIndex() {
    return pendingChildIndex;
  }

  void setPendingChildIndex(int index) {
    pendingChildIndex = index;
  }
}
