package io.onelog.transport;

import static io.onelog.core.codec.ClusterVersion.V5;

import io.onelog.core.codec.ProtocolConstant;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import java.nio.ByteBuffer;

/**
 * The messages by which a connection's frames take a second path. A <em>stream</em> is what one end
 * sends on one connection, and a <em>position</em> counts its bytes on both paths. The receiver
 * handles each position once and in order, and only while that connection is open.
 */
final class ForwardingFrames {
  /** A larger frame fills packets by itself, and is sent directly. */
  @Since(V5)
  @ProtocolConstant
  static final int MAX_FRAME_BYTES = 4096;

  /** The bound on a stream's forwarded bytes that are not acknowledged. */
  @Since(V5)
  @ProtocolConstant
  static final int WINDOW_BYTES = 32 << 10;

  /**
   * One frame of a stream, or the acknowledgment of all frames before {@code position}.
   *
   * @param streamId see {@link Frames.Select#computeStreamId}
   * @param sentAtNanos the monotonic time of the stream's sender, which an acknowledgment returns
   * @param frame empty in an acknowledgment
   */
  @Since(V5)
  record Segment(long streamId, long position, long sentAtNanos, ByteBuffer frame) {
    boolean isAcknowledgment() {
      return !frame.hasRemaining();
    }
  }

  /** Asks a relay to pass {@code segment} to the node {@code targetId}. */
  @Since(V5)
  @TypeId(2822)
  record ForwardRequest(int targetId, Segment segment) implements GatewayMessage {}

  /** A gateway cannot send it, so {@code sourceId} comes from a node with full privilege. */
  @Since(V5)
  @TypeId(2823)
  record ForwardedSegment(int sourceId, Segment segment) implements Message {}

  /**
   * Says that the next frame on this connection is at {@code position}. It has no position itself.
   *
   * @param needsPing whether the receiver must answer on this connection
   */
  @Since(V5)
  @TypeId(2824)
  record Seek(long position, boolean needsPing) implements Message {}

  /** Asks the receiver to use its relay for {@code durationNanos}. The sender then follows. */
  @Since(V5)
  @TypeId(2825)
  record Invitation(long durationNanos) implements GatewayMessage {}

  private ForwardingFrames() {}
}
