package io.onelog.mqtt;

import io.onelog.mqtt.codec.FixedHeader;
import io.onelog.mqtt.codec.PacketType;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Copies of a connection's packets that must wait for their turn. Setting them aside lets the
 * connection go on reading PINGREQ and acknowledgments. An instance exists only while it holds a
 * packet.
 */
final class DeferredPackets {
  /** The heap cost of a copy beyond its content, which dominates for small packets. */
  private static final int OVERHEAD_BYTES = 104;

  /** A packet that had arrived by the monotonic time {@code arrivalNanos}. */
  record Packet(ByteBuffer bytes, long arrivalNanos) {}

  private final Budget budget;
  private final ArrayDeque<Packet> packets = new ArrayDeque<>(2);
  private int sizeBytes;

  /** The first DISCONNECT. Handling it closes the connection. */
  private @Nullable ByteBuffer disconnect;

  /** The memory that the deferred packets of one gateway share. */
  static final class Budget {
    private final MqttConfig.Capacity capacity;
    private long usedBytes;

    Budget(MqttConfig.Capacity capacity) {
      this.capacity = capacity;
    }
  }

  DeferredPackets(Budget budget) {
    this.budget = budget;
  }

  /** Copies the {@code packetBytes} bytes at the position of {@code data}. */
  void add(ByteBuffer data, int packetBytes, long arrivalNanos) {
    ByteBuffer copy = ByteBuffer.allocate(packetBytes).put(0, data, data.position(), packetBytes);
    packets.add(new Packet(copy, arrivalNanos));
    if (disconnect == null && FixedHeader.getType(copy) == PacketType.DISCONNECT) {
      disconnect = copy;
    }
    addDeferredBytes(packetBytes + OVERHEAD_BYTES);
  }

  Packet getFirst() {
    return packets.getFirst();
  }

  @Nullable ByteBuffer findDisconnect() {
    return disconnect;
  }

  boolean hasSessionPacket() {
    return packets.stream().map(Packet::bytes).anyMatch(DeferredPackets::isSessionPacket);
  }

  /** The first QoS 2 publish to a shard opens the session there. */
  private static boolean isSessionPacket(ByteBuffer packet) {
    return switch (FixedHeader.getType(packet)) {
      case SUBSCRIBE, UNSUBSCRIBE, DISCONNECT -> true;
      case PUBLISH -> FixedHeader.getPublishQos(packet) == 2;
      default -> false;
    };
  }

  void removeFirst() {
    addDeferredBytes(-(packets.removeFirst().bytes().capacity() + OVERHEAD_BYTES));
  }

  void clear() {
    packets.clear();
    addDeferredBytes(-sizeBytes);
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  boolean isEmpty() {
    return packets.isEmpty();
  }

  /** Returns whether the connection must stop reading. */
  boolean isFull() {
    return sizeBytes >= budget.capacity.maxDeferredBytesPerConnection()
        || budget.usedBytes >= budget.capacity.maxDeferredBytes();
  }

  private void addDeferredBytes(int deltaBytes) {
    sizeBytes += deltaBytes;
    budget.usedBytes += deltaBytes;
  }
}
