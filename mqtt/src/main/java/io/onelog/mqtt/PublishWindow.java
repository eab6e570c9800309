package io.onelog.mqtt;

import io.onelog.core.LatencySampler;
import io.onelog.stream.client.PublishListener;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the uncommitted publishes of one connection that Receive Maximum does not: those at QoS 0,
 * and large ones. They would otherwise fill queues in front of every other client's messages.
 */
final class PublishWindow {
  /** A window holds this many small publishes, or 1 MiB. */
  private static final int SLOT_COUNT = 1024;

  private static final int BYTES_PER_SLOT = 1024;

  /** The latency of a connection that uses more slots does not indicate harm to other clients. */
  private static final int MAX_ORDINARY_SLOT_COUNT = 8;

  private final GatewayContext context;
  private final MqttConnection connection;

  /** The slots in use, and those that the current packet needs. */
  private int usedSlotCount;

  private int currentSlotCount;
  private boolean isWaitingForSlots;

  /** The slots that large publishes have taken since {@link #pacingStartNanos}. */
  private int unpacedSlotCount;

  private long pacingStartNanos;

  PublishWindow(GatewayContext context, MqttConnection connection) {
    this.context = context;
    this.connection = connection;
    this.pacingStartNanos = context.loop.getMonotonicNanos();
  }

  int getCurrentSlotCount() {
    return currentSlotCount;
  }

  /** Makes a PUBLISH the current packet. If it has to wait, the connection is resumed later. */
  boolean checkOrAwaitSlots(int qos, int packetBytes) {
    currentSlotCount = Math.max(packetBytes / BYTES_PER_SLOT, qos == 0 ? 1 : 0);
    isWaitingForSlots = currentSlotCount > 0 && usedSlotCount >= SLOT_COUNT;
    return !isWaitingForSlots;
  }

  /** Each connection gets the same interval per MiB, so only the fastest senders wait. */
  boolean checkOrAwaitPacing() {
    if (unpacedSlotCount < SLOT_COUNT) {
      return true;
    }
    unpacedSlotCount %= SLOT_COUNT;
    long nowNanos = context.loop.getMonotonicNanos();
    long elapsedNanos = nowNanos - pacingStartNanos;
    long delayNanos =
        Math.max(0, context.congestion.chargeMebibyte(nowNanos, elapsedNanos) - elapsedNanos);
    pacingStartNanos = nowNanos + delayNanos;
    if (delayNanos > 0) {
      context.metrics.pacedPublishes.increment();
      context.loop.schedule(Duration.ofNanos(delayNanos), connection::resume);
    }
    return delayNanos == 0;
  }

  void acquireSlots(int qos) {
    usedSlotCount += currentSlotCount;
    // A QoS 0 publish takes one slot however small it is.
    if (qos > 0 || currentSlotCount > 1) {
      unpacedSlotCount += currentSlotCount;
    }
  }

  /** Returns the listener of the current packet, which has QoS 1 or 2. */
  PublishListener wrapListener(PublishListener listener) {
    return addSlotRelease(addLatencySample(listener), currentSlotCount);
  }

  private PublishListener addLatencySample(PublishListener listener) {
    LatencySampler latency = context.metrics.acknowledgmentLatency;
    if (!latency.selectEvent()) {
      return listener;
    }
    long startNanos = context.loop.getMonotonicNanos();
    boolean isOrdinary = usedSlotCount + currentSlotCount <= MAX_ORDINARY_SLOT_COUNT;
    return (token, outcome) -> {
      long nowNanos = context.loop.getMonotonicNanos();
      latency.recordLatency(nowNanos - startNanos, TimeUnit.NANOSECONDS);
      if (isOrdinary) {
        context.congestion.recordLatency(nowNanos, nowNanos - startNanos);
      }
      listener.onComplete(token, outcome);
    };
  }

  private PublishListener addSlotRelease(PublishListener listener, int slotCount) {
    if (slotCount == 0) {
      return listener;
    }
    return (token, outcome) -> {
      listener.onComplete(token, outcome);
      releaseSlots(slotCount);
    };
  }

  void releaseSlots(int slotCount) {
    usedSlotCount -= slotCount;
    if (isWaitingForSlots && usedSlotCount <= SLOT_COUNT / 2) {
      isWaitingForSlots = false;
      connection.resume();
    }
  }
}
