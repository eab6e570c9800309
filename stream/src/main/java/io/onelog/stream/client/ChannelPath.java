package io.onelog.stream.client;

import io.onelog.core.codec.WireWriter;
import io.onelog.stream.protocol.WriteFrameBatcher.Frame;
import org.jspecify.annotations.Nullable;

/**
 * The way from a {@link Channel} to one leader: direct, or through a relay. All unanswered
 * operations are on one path, so only an attempt that was given up can be overtaken.
 */
final class ChannelPath {
  private final int leaderId;
  private final Frame directFrame;
  private final @Nullable RelayClient relay;

  private Frame frame;

  /** Until then the channel avoids the kind of path that has failed. */
  private long overrideEndNanos;

  private boolean avoidsRelay;

  ChannelPath(Frame directFrame, @Nullable RelayClient relay) {
    this.leaderId = directFrame.getPeer().nodeId();
    this.directFrame = directFrame;
    this.relay = relay;
    frame = directFrame;
  }

  /** Returns the frame that has carried the unanswered operations. */
  Frame getFrame() {
    return frame;
  }

  boolean isRelayed() {
    return !frame.equals(directFrame);
  }

  /** Returns false if the path has to change, and must first deliver the results in flight. */
  boolean trySelectFrame(boolean hasUnansweredOperations, long nowNanos) {
    if (relay == null) {
      return true;
    }
    Frame relayFrame;
    if (nowNanos >= overrideEndNanos) {
      relayFrame = relay.findPreferredFrame(leaderId);
    } else {
      relayFrame = avoidsRelay ? null : relay.findBypassFrame(leaderId);
    }
    Frame selected = relayFrame == null ? directFrame : relayFrame;
    if (!hasUnansweredOperations) {
      frame = selected;
    }
    return frame.equals(selected);
  }

  /** Returns the buffer to which the caller must append one shard batch. */
  WireWriter startBatch(int sizeBytes) {
    if (relay == null) {
      return frame.startItem();
    }
    relay.countBatch(sizeBytes);
    return isRelayed() ? relay.startAddressedBatch(frame, leaderId) : frame.startItem();
  }

  /** Makes the attempts before {@code endNanos} avoid the path that {@code reason} discredits. */
  void recordFailure(ResendReason reason, long endNanos) {
    // Leaders refuse some batches only from a relay.
    boolean isPathAtFault =
        reason != ResendReason.REFUSAL
            || (isRelayed() && relay != null && relay.isReachable(leaderId));
    if (reason == ResendReason.DISCONNECT && !isRelayed()) {
      // The state of the link decides.
      overrideEndNanos = 0;
    } else if (isPathAtFault) {
      avoidsRelay = isRelayed();
      overrideEndNanos = endNanos;
    }
  }
}
