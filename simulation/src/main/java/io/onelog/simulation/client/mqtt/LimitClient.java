package io.onelog.simulation.client.mqtt;

import static java.util.Objects.requireNonNull;

import io.onelog.core.codec.WireWriter;
import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.cluster.SimulatedLimits;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An MQTT 5 client that exceeds the packet rate, the gateway's buffer budget and the retained
 * quota. The other clients' checkers show that it harms nobody. It checks that a refused message is
 * never delivered, that a retained one is not older than the last accepted, and that no shard
 * accepts more than its quota.
 */
public final class LimitClient implements Client {
  private static final String TOPIC_PREFIX = "large/";
  private static final int QUOTA_EXCEEDED = 0x97;
  private static final int MESSAGES_PER_SHARD = 2;

  /** What is left of a full shard's quota holds the other clients' retained messages. */
  private static final int PAYLOAD_BYTES =
      SimulatedLimits.RETAINED_BYTES / (MESSAGES_PER_SHARD + 1);

  private static final Duration MAX_RECONNECT_DELAY = Duration.ofMillis(400);
  private static final DeviceProfile PROFILE =
      new DeviceProfile(
          true,
          false,
          0,
          false,
          List.of(),
          List.of(),
          1,
          true,
          1,
          List.of(),
          Duration.ofSeconds(5));

  private final ClientContext context;
  private final BitSet refusedVersions = new BitSet();
  private final BitSet deliveredVersions = new BitSet();
  private final BitSet acceptedTopics = new BitSet();

  private final int[] acceptedVersions;
  private int[] minRetainedVersions = {};
  private @Nullable DeviceConnection connection;
  private boolean isIdle;
  private int version;
  private int topicIndex;

  public LimitClient(ClientContext context) {
    this.context = context;
    acceptedVersions = new int[getCapacity() + 2];
    reconnect();
  }

  @Override
  public ClientContext getContext() {
    return context;
  }

  @Override
  public void generateLoad() {
    if (!isIdle) {
      return;
    }
    DeviceConnection current = requireNonNull(connection);
    switch (context.getRandom().nextInt(12)) {
      case 0 -> {
        for (int count = 0; count < 2 * SimulatedLimits.CONTROL_PACKETS_PER_SECOND; count++) {
          current.sendPacket(Packets.encodeEmpty(Packets.PINGREQ));
        }
      }
      case 1 -> {
        isIdle = false;
        ByteBuffer packet = encodePublish(new byte[SimulatedLimits.BUFFERED_BYTES + 100]);
        current.sendPacket(packet.limit(packet.limit() - 1));
      }
      default -> {
        isIdle = false;
        topicIndex = context.getRandom().nextInt(acceptedVersions.length);
        current.sendPacket(
            encodePublish(ByteBuffer.allocate(PAYLOAD_BYTES).putInt(++version).array()));
      }
    }
  }

  @Override
  public void injectFault() {
    if (connection != null) {
      reconnect();
    }
  }

  @Override
  public @Nullable String findPendingWork(long sinceNanos) {
    return null;
  }

  private int getCapacity() {
    return MESSAGES_PER_SHARD * context.shape().shardCount();
  }

  /** Encodes a retained PUBLISH at QoS 1, with packet id 1 and no properties. */
  private ByteBuffer encodePublish(byte[] payload) {
    return Packets.encodePacket(
        Packets.PUBLISH,
        0b10 | Packets.RETAIN_FLAG,
        Packets.writeString(new WireWriter(), TOPIC_PREFIX + topicIndex)
            .writeShort(1)
            .writeByte(0)
            .writeRaw(payload));
  }

  private void onPacket(DeviceConnection source, int type, int flags, ByteBuffer body) {
    switch (type) {
      case Packets.CONNACK -> {
        minRetainedVersions = acceptedVersions.clone();
        source.sendPacket(Packets.encodeSubscribe(true, TOPIC_PREFIX + "#", 0, 2));
      }
      case Packets.SUBACK -> isIdle = true;
      case Packets.PUBACK ->
          onAcknowledgment(
              body.limit() > Short.BYTES ? Byte.toUnsignedInt(body.get(Short.BYTES)) : 0);
      case Packets.PUBLISH -> onMessage(body, (flags & Packets.RETAIN_FLAG) != 0);
      default -> {}
    }
    if (refusedVersions.intersects(deliveredVersions)) {
      context.reportInvalidResponse("one of refusedVersions=" + refusedVersions + " was delivered");
    }
  }

  private void onAcknowledgment(int reasonCode) {
    isIdle = true;

    if (reasonCode == QUOTA_EXCEEDED && !acceptedTopics.get(topicIndex)) {
      context.coverage().increment("mqtt.retained_refused");
      refusedVersions.set(version);
      return;
    }
    acceptedVersions[topicIndex] = version;
    acceptedTopics.set(topicIndex);
    if (reasonCode != 0 || acceptedTopics.cardinality() > getCapacity()) {
      context.reportInvalidResponse(
          "reasonCode=%d for topicIndex=%d, with acceptedTopics=%s"
              .formatted(reasonCode, topicIndex, acceptedTopics));
    }
  }

  private void onMessage(ByteBuffer body, boolean isRetained) {
    int index = Integer.parseInt(Packets.readString(body).substring(TOPIC_PREFIX.length()));
    int deliveredVersion = body.getInt(body.limit() - PAYLOAD_BYTES);
    deliveredVersions.set(deliveredVersion);
    if (isRetained && deliveredVersion < minRetainedVersions[index]) {
      context.reportInvalidResponse(
          "retained version=%d precedes acceptedVersion=%d"
              .formatted(deliveredVersion, minRetainedVersions[index]));
    }
  }

  private void reconnect() {
    if (connection != null) {
      connection.close();
    }
    connection = null;
    isIdle = false;
    context.scheduleWithin(MAX_RECONNECT_DELAY, this::connect);
  }

  private void connect() {
    DeviceConnection.connect(
        context,
        this::onPacket,
        _ -> reconnect(),
        PROFILE.responseTimeout(),
        opened -> {
          connection = opened;
          opened.sendPacket(Packets.encodeConnect(context.name(), PROFILE));
        },
        this::reconnect);
  }
}
