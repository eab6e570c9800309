package io.onelog.transport;

import io.onelog.transport.ForwardingFrames.Seek;
import io.onelog.transport.ForwardingFrames.Segment;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Numbers the frames that one connection sends, and keeps the forwarded ones until they are
 * acknowledged. Those are resent ahead of any direct frame, which therefore never waits for a
 * relay.
 */
final class OutboundStream {
  /** A forwarded frame that may have to be resent. */
  final class PendingFrame {
    final long sentAtNanos;
    private final long startPosition = position;
    private final ByteBuffer frame;

    private PendingFrame(ByteBuffer frame, long sentAtNanos) {
      this.frame = Frames.copyFrame(frame);
      this.sentAtNanos = sentAtNanos;
    }

    /** Returns whether the frame is neither acknowledged nor resent. */
    boolean isPending() {
      PendingFrame oldest = pendingFrames.peek();
      return oldest != null && oldest.startPosition <= startPosition;
    }

    void handleTimeout(long nowNanos) {
      route.recordTimeout(nowNanos);
      isAwaitingDirectInput = true;
      resendPendingFrames(true);
    }
  }

  private final FrameForwarder forwarder;
  private final Consumer<ByteBuffer> output;
  private final ForwardingRoute route = new ForwardingRoute();
  private final Queue<PendingFrame> pendingFrames = new ArrayDeque<>(0);
  private long streamId;
  private long position;

  /** Whether a frame has been forwarded since the last direct one. */
  private boolean needsSeek;

  private boolean isAwaitingDirectInput;

  /** {@code output} writes borrowed bytes to the connection. */
  OutboundStream(FrameForwarder forwarder, Consumer<ByteBuffer> output) {
    this.forwarder = forwarder;
    this.output = output;
  }

  void setStreamId(long streamId) {
    this.streamId = streamId;
  }

  ForwardingRoute getRoute() {
    return route;
  }

  /** Returns whether a timeout has left it open that the connection itself still works. */
  boolean isAwaitingDirectInput() {
    return isAwaitingDirectInput;
  }

  void onDirectInput() {
    isAwaitingDirectInput = false;
  }

  void writeFrames(ByteBuffer frames) {
    if (needsSeek) {
      resendPendingFrames(false);
    }
    position += frames.remaining();
    output.accept(frames);
  }

  /** Returns false if {@code frame} must be written to the connection with {@code peerId}. */
  boolean tryForwardFrame(int peerId, ByteBuffer frame, long nowNanos) {
    int frameBytes = frame.remaining();
    PeerConnection relay = forwarder.findRelay(route, peerId, nowNanos);
    if (relay == null
        || isAwaitingDirectInput
        || frameBytes > ForwardingFrames.MAX_FRAME_BYTES
        || position - getPendingPosition() + frameBytes > ForwardingFrames.WINDOW_BYTES) {
      return false;
    }
    PendingFrame pending = new PendingFrame(frame, nowNanos);
    pendingFrames.add(pending);
    position += frameBytes;
    needsSeek = true;
    forwarder.forwardFrame(
        relay, peerId, new Segment(streamId, pending.startPosition, nowNanos, frame), pending);
    return true;
  }

  /** Returns false if {@code acknowledgment} is not of this stream. */
  boolean handleAcknowledgment(Segment acknowledgment) {
    if (acknowledgment.streamId() != streamId) {
      return false;
    }
    while (!pendingFrames.isEmpty() && getPendingPosition() < acknowledgment.position()) {
      pendingFrames.remove();
      route.recordSuccess();
    }
    return true;
  }

  private long getPendingPosition() {
    PendingFrame oldest = pendingFrames.peek();
    return oldest == null ? position : oldest.startPosition;
  }

  private void resendPendingFrames(boolean needsPing) {
    output.accept(forwarder.encodeSeek(new Seek(getPendingPosition(), needsPing)));
    pendingFrames.forEach(pending -> output.accept(pending.frame));
    pendingFrames.clear();
    needsSeek = false;
  }
}
