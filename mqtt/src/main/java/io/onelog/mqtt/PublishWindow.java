package io.onelog.mqtt;

import io.onelog.core.ShardId;
import io.onelog.stream.client.MoveVerdict;
import io.onelog.stream.client.PublishListener;
import io.onelog.stream.client.PublishOutcome;
import io.onelog.stream.record.Slice;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the uncommitted publishes of one connection that Receive Maximum does not: those at QoS 0,
 * and large ones. They would otherwise fill queues in front of every other client's messages. A
 * connection has no window until its first such publish.
 */
final class PublishWindow {
  /** A window holds 1 MiB of large publishes. */
  private static final int SLOT_COUNT = 4096;

  private static final int SLOTS_PER_KIB = 4;
  private static final int LARGE_PACKET_BYTES = 1024;

  /** The latency of a connection that uses more slots does not indicate harm to other clients. */
  private static final int MAX_ORDINARY_SLOT_COUNT = 8 * SLOTS_PER_KIB;

  private final GatewayContext context;
  private final PacketInput connection;
  private final PublishListener qos0Listener;

  /** The slots in use, and those that the current packet needs. */
  private int usedSlotCount;

  private int currentSlotCount;

  /** The slots that large publishes have taken since {@link #pacingStartNanos}. */
  private int unpacedSlotCount;

  private long pacingStartNanos;

  /** Whether a delayed MiB has yet to be charged to the {@link LargePublishQueue}. */
  private boolean hasDelayedMebibyte;

  private boolean isAwaitingTurn;

  /** Passes outcomes to {@code completion}, and leaves moves to {@code owner}. */
  private record SlotListener(PublishListener owner, PublishListener completion)
      implements PublishListener {
    @Override
    public void onComplete(int token, PublishOutcome outcome) {
      completion.onComplete(token, outcome);
    }

    @Override
    public MoveVerdict decideMove(ShardId shard, int packetId, @Nullable Slice topic) {
      return owner.decideMove(shard, packetId, topic);
    }
  }

  PublishWindow(
      GatewayContext context,
      PacketInput connection,
      PublishListener owner,
      Consumer<PublishOutcome> onQos0Outcome) {
    this.qos0Listener =
        new SlotListener(
            owner,
            (slotCount, outcome) -> {
              onQos0Outcome.accept(outcome);
              releaseSlots(slotCount);
            });
    this.context = context;
    this.connection = connection;
    this.pacingStartNanos = context.loop.getMonotonicNanos();
  }

  /** Returns the listener of a QoS 1 or 2 publish; {@code target} unless it is large or sampled. */
  static PublishListener createListener(
      GatewayContext context,
      @Nullable PublishWindow window,
      PublishListener target,
      boolean maySample) {
    PublishListener listener =
        maySample ? SamplingListener.wrapIfSampled(context, window, target) : target;
    return window == null ? listener : window.wrapListener(listener);
  }

  /** Returns the slots that a PUBLISH takes. A small one takes none at QoS 1 and 2. */
  static int countSlots(int qos, int packetBytes) {
    if (packetBytes >= LARGE_PACKET_BYTES) {
      return packetBytes / LARGE_PACKET_BYTES * SLOTS_PER_KIB;
    }
    return qos == 0 ? 1 + 2 * packetBytes / LARGE_PACKET_BYTES : 0;
  }

  /** Returns the listener of QoS 0 publishes, whose token is {@link #getCurrentSlotCount}. */
  PublishListener getQos0Listener() {
    return qos0Listener;
  }

  boolean isOrdinary() {
    return usedSlotCount + currentSlotCount <= MAX_ORDINARY_SLOT_COUNT;
  }

  int getCurrentSlotCount() {
    return currentSlotCount;
  }

  int getCurrentSizeKib() {
    return currentSlotCount / SLOTS_PER_KIB;
  }

  /** Makes a PUBLISH the current packet. If it has to wait, the connection is resumed later. */
  boolean checkOrAwaitSlots(int qos, int packetBytes) {
    currentSlotCount = countSlots(qos, packetBytes);
    return currentSlotCount == 0 || usedSlotCount < SLOT_COUNT;
  }

  /** Paces the connection, and then the sum of all connections. */
  boolean checkOrAwaitPacing() {
    return checkOrAwaitInterval() && (connection.isExemptFromPacing() || checkOrAwaitTurn());
  }

  /** Only a packet that {@link PacketInput} has not queued starts a wait. */
  private boolean checkOrAwaitTurn() {
    if (hasDelayedMebibyte
        && !isAwaitingTurn
        && getCurrentSizeKib() < LargePublishQueue.MIN_PACKET_BYTES >> 10) {
      isAwaitingTurn =
          context.largePublishes.requestTurn(
                  connection, SLOT_COUNT / SLOTS_PER_KIB, this::handleGrantedTurn)
              == LargePublishQueue.TurnState.WAITING;
    }
    hasDelayedMebibyte = false;
    return !isAwaitingTurn;
  }

  private void handleGrantedTurn() {
    isAwaitingTurn = false;
    connection.resume(WaitReason.PACING);
  }

  /** Each connection gets the same interval per MiB, so only the fastest senders wait. */
  private boolean checkOrAwaitInterval() {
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
      hasDelayedMebibyte = true;
      context.metrics.pacedPublishes.increment();
      context.loop.schedule(
          Duration.ofNanos(delayNanos), () -> connection.resume(WaitReason.PACING));
    }
    return delayNanos == 0;
  }

  void acquireSlots() {
    usedSlotCount += currentSlotCount;
    if (currentSlotCount >= SLOTS_PER_KIB) {
      unpacedSlotCount += currentSlotCount;
    }
  }

  /** Returns the listener of the current packet, which has QoS 1 or 2. */
  PublishListener wrapListener(PublishListener listener) {
    int slotCount = currentSlotCount;
    if (slotCount == 0) {
      return listener;
    }
    return new SlotListener(
        listener,
        (token, outcome) -> {
          listener.onComplete(token, outcome);
          releaseSlots(slotCount);
        });
  }

  private void releaseSlots(int slotCount) {
    usedSlotCount -= slotCount;
    if (usedSlotCount <= SLOT_COUNT / 2) {
      connection.resume(WaitReason.PUBLISH_WINDOW);
    }
  }
}
