package io.onelog.transport;

import io.onelog.core.codec.DecodeException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Restores the order of one connection's direct and forwarded frames, and drops duplicates. */
final class InboundStream {
  /** The forwarded frames that have overtaken others, by position. */
  private final NavigableMap<Long, ByteBuffer> earlyFrames = new TreeMap<>();

  private int earlyBytes;
  private long directPosition;
  private long handledPosition;

  /** Returns the position of the next frame to handle. */
  long getHandledPosition() {
    return handledPosition;
  }

  /** Takes the position of a {@link ForwardingFrames.Seek}. */
  void seek(long position) {
    if (position < 0 || position > handledPosition) {
      throw new DecodeException("seek position=" + position + " is outside 0.." + handledPosition);
    }
    directPosition = position;
  }

  /** Counts the connection's next frame, and returns false if it is a duplicate. */
  boolean acceptDirectFrame(int frameBytes) {
    boolean isNew = directPosition >= handledPosition;
    directPosition += frameBytes;
    handledPosition = Math.max(handledPosition, directPosition);
    return isNew;
  }

  /** Returns whether {@code frame} is the next one, and then counts it. Copies an early one. */
  boolean acceptForwardedFrame(long position, ByteBuffer frame) {
    int frameBytes = frame.remaining();
    if (position == handledPosition) {
      handledPosition += frameBytes;
      return true;
    }
    if (position > handledPosition
        && earlyBytes + frameBytes <= ForwardingFrames.WINDOW_BYTES
        && !earlyFrames.containsKey(position)) {
      earlyFrames.put(position, Frames.copyFrame(frame));
      earlyBytes += frameBytes;
    }
    return false;
  }

  /** Counts and returns the early frame that is now the next one, or returns null. */
  @Nullable ByteBuffer pollEarlyFrame() {
    while (earlyBytes > 0 && earlyFrames.firstKey() <= handledPosition) {
      Map.Entry<Long, ByteBuffer> entry = earlyFrames.pollFirstEntry();
      earlyBytes -= entry.getValue().remaining();
      if (acceptForwardedFrame(entry.getKey(), entry.getValue())) {
        return entry.getValue();
      }
    }
    return null;
  }
}
