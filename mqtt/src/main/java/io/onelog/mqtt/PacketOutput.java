package io.onelog.mqtt;

import io.onelog.core.Prefetchable;
import io.onelog.core.net.Connection;
import io.onelog.mqtt.codec.PacketType;
import io.onelog.mqtt.codec.ProtocolVersion;
import io.onelog.mqtt.codec.ReasonCode;
import io.onelog.session.Delivery;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes packets to one socket in the client's protocol version, and tracks whether the client
 * reads them. The socket is congested from the time its queue is full until it has drained.
 */
final class PacketOutput implements Prefetchable {
  /** The replies that a congested socket may queue before the client's packets are not read. */
  private static final int MAX_CONGESTED_REPLY_BYTES = 16 << 10;

  /** Bounds the memory of a connection's aliases. The first topics that it is sent get them. */
  private static final int MAX_TOPIC_ALIASES = 16;

  private static final int MAX_ALIASED_TOPIC_LENGTH = 256;
  private static final int TOPIC_ALIAS_PROPERTY_BYTES = 3;

  private final GatewayContext context;
  private final Connection socket;
  private ProtocolVersion version = ProtocolVersion.MQTT_3_1_1;
  private int maxPacketBytes = Integer.MAX_VALUE;
  private @Nullable Congestion congestion;
  private @Nullable DownloadProgress downloadProgress;
  private int topicAliasMaximum;

  /** The topic of alias {@code index + 1}. */
  private List<String> aliasedTopics = List.of();

  private static final class Congestion {
    int replyBytes;

    /** What the queue would hold if the client had read nothing since {@link #lastReadNanos}. */
    long unreadBytes;

    long lastReadNanos;
  }

  PacketOutput(GatewayContext context, Connection socket) {
    this.context = context;
    this.socket = socket;
  }

  ProtocolVersion getVersion() {
    return version;
  }

  void setVersion(ProtocolVersion version) {
    this.version = version;
  }

  void setMaxPacketBytes(int maxPacketBytes) {
    this.maxPacketBytes = maxPacketBytes;
  }

  void setTopicAliasMaximum(int clientMaximum) {
    topicAliasMaximum = Math.min(clientMaximum, MAX_TOPIC_ALIASES);
  }

  @Override
  public int prefetchState() {
    return maxPacketBytes + (int) socket.getQueuedBytes();
  }

  void sendAcknowledgment(PacketType type, int packetId, ReasonCode reason) {
    sendReply(context.encoder.encodeAcknowledgment(version, type, packetId, reason));
  }

  /** Sends {@code packet}, or discards it if it exceeds the client's maximum packet size. */
  void sendReply(ByteBuffer packet) {
    int packetBytes = packet.remaining();
    if (checkSize(packetBytes)) {
      if (congestion != null) {
        congestion.replyBytes += packetBytes;
      }
      socket.write(packet);
      accountWrite(packetBytes);
    }
  }

  /** Sends a PUBLISH, or returns false if it exceeds the client's maximum packet size. */
  boolean trySendPublish(Delivery delivery) {
    ByteBuffer header = encodePublishHeader(delivery);
    byte[] payload = delivery.message().payload();
    int packetBytes = header.remaining() + payload.length;
    if (!checkSize(packetBytes)) {
      return false;
    }
    socket.write(header);
    socket.write(ByteBuffer.wrap(payload));
    socket.expediteOutput();
    accountWrite(packetBytes);
    context.metrics.sentPublishes.increment();
    return true;
  }

  /**
   * Tells the client why the server closes the connection, if its protocol version can: with
   * DISCONNECT once {@code isEstablished}, and with CONNACK before.
   */
  void sendCloseReason(boolean isEstablished, ReasonCode reason, @Nullable String description) {
    if (isEstablished && version != ProtocolVersion.MQTT_5) {
      return;
    }
    ByteBuffer packet =
        isEstablished
            ? context.encoder.encodeDisconnect(reason, description)
            : context.encoder.encodeRefusal(version, reason, description);
    if (packet == null) {
      return;
    }
    if (description != null && packet.remaining() > maxPacketBytes) {
      sendCloseReason(isEstablished, reason, null);
    } else {
      sendReply(packet);
    }
  }

  boolean isCongested() {
    return congestion != null;
  }

  /** Returns whether the client sends requests without reading the replies. */
  boolean isReplyQueueFull() {
    return congestion != null && congestion.replyBytes >= MAX_CONGESTED_REPLY_BYTES;
  }

  void clearCongestion() {
    congestion = null;
  }

  /** Returns when the congested socket was last seen to accept bytes, or else {@code nowNanos}. */
  long sampleLastReadNanos(long nowNanos) {
    if (congestion == null) {
      return nowNanos;
    }
    if (socket.getQueuedBytes() < congestion.unreadBytes) {
      congestion.unreadBytes = socket.getQueuedBytes();
      congestion.lastReadNanos = nowNanos;
    }
    return Math.max(congestion.lastReadNanos, sampleLastDownloadNanos(nowNanos));
  }

  /** See {@link DownloadProgress#recordSample}. It costs a system call. */
  long sampleLastDownloadNanos(long nowNanos) {
    if (downloadProgress == null) {
      downloadProgress = new DownloadProgress();
    }
    return downloadProgress.recordSample(socket.pollOutputState(), nowNanos);
  }

  /** An alias is assigned only by a packet that is small enough to be sent. */
  private ByteBuffer encodePublishHeader(Delivery delivery) {
    String topic = delivery.message().topic();
    int alias = aliasedTopics.indexOf(topic) + 1;
    if (alias > 0) {
      return context.encoder.encodePublishHeader(version, delivery, "", alias);
    }
    if (aliasedTopics.size() < topicAliasMaximum
        && topic.length() > TOPIC_ALIAS_PROPERTY_BYTES
        && topic.length() <= MAX_ALIASED_TOPIC_LENGTH) {
      ByteBuffer header =
          context.encoder.encodePublishHeader(version, delivery, topic, aliasedTopics.size() + 1);
      if (header.remaining() + delivery.message().payload().length <= maxPacketBytes) {
        aliasedTopics = Stream.concat(aliasedTopics.stream(), Stream.of(topic)).toList();
        return header;
      }
    }
    return context.encoder.encodePublishHeader(version, delivery);
  }

  private boolean checkSize(int packetBytes) {
    if (packetBytes > maxPacketBytes) {
      context.metrics.discardedPackets.increment();
      return false;
    }
    return true;
  }

  private void accountWrite(int packetBytes) {
    context.bufferBudget.addBytes(packetBytes);
    if (congestion != null) {
      congestion.unreadBytes += packetBytes;
    } else if (socket.getQueuedBytes() >= context.config.capacity().maxQueuedOutputBytes()) {
      congestion = new Congestion();
      congestion.unreadBytes = socket.getQueuedBytes();
      congestion.lastReadNanos = context.loop.getMonotonicNanos();
    }
  }

  boolean isVersion5() {
    return getVersion() == ProtocolVersion.MQTT_5;
  }
}
