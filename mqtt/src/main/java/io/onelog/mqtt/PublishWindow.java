package io.onelog.mqtt;

/**
 * Bounds the uncommitted publishes of one connection that Receive Maximum does not: those at QoS 0,
 * and large ones. They would otherwise fill queues in front of every other client's messages.
 */
final class PublishWindow {
  /** A window holds this many small publishes, or 1 MiB. */
  static final int SLOT_COUNT = 1024;

  private static final int BYTES_PER_SLOT = 1024;

  private PublishWindow() {}

  static int computeSlots(int qos, int packetBytes) {
    return Math.max(packetBytes / BYTES_PER_SLOT, qos == 0 ? 1 : 0);
  }
}
