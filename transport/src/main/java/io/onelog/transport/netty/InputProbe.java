package io.onelog.transport.netty;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import io.onelog.core.net.InputState;
import io.onelog.core.net.OutputState;
import io.onelog.core.os.NativeFunction;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Asks the kernel whether a socket has unread input, or a FIN or reset behind that input, when its
 * last input arrived, and whether its peer has acknowledged all output.
 *
 * <pre>
 * struct pollfd: int32 descriptor, int16 requested events, int16 returned events
 * struct tcp_info: uint32 tcpi_unacked at 24, uint32 tcpi_last_data_recv (ms ago) at 52,
 *                  uint32 tcpi_last_ack_recv (ms ago) at 56, uint64 tcpi_bytes_acked at 120,
 *                  uint64 tcpi_bytes_received at 128, uint32 tcpi_notsent_bytes at 144,
 *                  uint64 tcpi_bytes_sent at 200, uint64 tcpi_bytes_retrans at 208
 * </pre>
 */
final class InputProbe {
  private static final short POLLIN = 0x1;
  private static final short POLLRDHUP = 0x2000;
  private static final int REQUESTED_EVENTS_OFFSET = 4;
  private static final int RETURNED_EVENTS_OFFSET = 6;
  private static final int MSG_PEEK = 0x2;
  private static final int MSG_DONTWAIT = 0x40;
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;
  private static final int UNACKED_OFFSET = 24;
  private static final int LAST_DATA_RECV_OFFSET = 52;
  private static final int LAST_ACK_RECV_OFFSET = 56;
  private static final int BYTES_ACKED_OFFSET = 120;
  private static final int BYTES_RECEIVED_OFFSET = 128;
  private static final int NOTSENT_BYTES_OFFSET = 144;
  private static final int BYTES_SENT_OFFSET = 200;
  private static final int BYTES_RETRANS_OFFSET = 208;
  private static final int TCP_INFO_BYTES = BYTES_RETRANS_OFFSET + Long.BYTES;

  /**
   * A kernel before 4.19 leaves the later fields at 0, so only unsent bytes are a backlog there.
   */
  private static final int MIN_TCP_INFO_BYTES = NOTSENT_BYTES_OFFSET + Long.BYTES;

  /**
   * Fewer outstanding bytes only await a round trip or a delayed acknowledgment. A flow that keeps
   * this many outstanding fills the receive buffer of a hung client within some dozen round trips.
   */
  private static final int MIN_BACKLOG_BYTES = 4096;

  /** The kernel measures the age in jiffies, which last at most this long. */
  private static final int MAX_JIFFY_MS = 10;

  /** Well below the initial receive window of 64 KiB, beyond which input waits at the peer. */
  private static final int MAX_UNDELAYED_BYTES = 16 * 1024;

  /** With a timeout of 0 the call never blocks, so it may be given heap memory. */
  private static final NativeFunction POLL =
      new NativeFunction(
          "poll", List.of(ADDRESS, JAVA_LONG, JAVA_INT), Linker.Option.critical(true));

  private static final NativeFunction GETSOCKOPT =
      new NativeFunction(
          "getsockopt",
          List.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS),
          Linker.Option.critical(true));

  private static final NativeFunction RECV =
      new NativeFunction(
          "recv", List.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT), Linker.Option.critical(true));

  private InputProbe() {}

  /** Copies input without consuming it, and returns its length: 0 at its end, or -1 for none. */
  static int peekInput(int descriptor, byte[] target) {
    return RECV.call(
        descriptor, MemorySegment.ofArray(target), (long) target.length, MSG_PEEK | MSG_DONTWAIT);
  }

  private static @Nullable MemorySegment readTcpInfo(int descriptor) {
    MemorySegment info = MemorySegment.ofArray(new long[TCP_INFO_BYTES / Long.BYTES]);
    MemorySegment length = MemorySegment.ofArray(new int[] {TCP_INFO_BYTES});
    return GETSOCKOPT.call(descriptor, IPPROTO_TCP, TCP_INFO, info, length) < 0
            || length.get(JAVA_INT, 0) < MIN_TCP_INFO_BYTES
        ? null
        : info;
  }

  static boolean hasUnacknowledgedOutput(int descriptor) {
    MemorySegment info = readTcpInfo(descriptor);
    return info != null
        && (info.get(JAVA_INT, UNACKED_OFFSET) != 0
            || info.get(JAVA_INT, NOTSENT_BYTES_OFFSET) != 0);
  }

  /** {@code info} is a {@code struct tcp_info}. */
  static boolean hasBacklog(MemorySegment info) {
    return getInFlightBytes(info) + info.get(JAVA_INT, NOTSENT_BYTES_OFFSET) >= MIN_BACKLOG_BYTES;
  }

  static boolean hasOutputInFlight(int descriptor) {
    MemorySegment info = readTcpInfo(descriptor);
    return info != null && getInFlightBytes(info) >= MIN_BACKLOG_BYTES;
  }

  private static long getInFlightBytes(MemorySegment info) {
    return Math.max(
        0,
        info.get(JAVA_LONG, BYTES_SENT_OFFSET)
            - info.get(JAVA_LONG, BYTES_RETRANS_OFFSET)
            - info.get(JAVA_LONG, BYTES_ACKED_OFFSET));
  }

  static @Nullable OutputState readOutputState(int descriptor, boolean hasQueuedBytes) {
    MemorySegment info = readTcpInfo(descriptor);
    return info == null
        ? null
        : new OutputState(
            info.get(JAVA_LONG, BYTES_ACKED_OFFSET),
            TimeUnit.MILLISECONDS.toNanos(
                Integer.toUnsignedLong(info.get(JAVA_INT, LAST_ACK_RECV_OFFSET))),
            hasQueuedBytes || hasBacklog(info));
  }

  static long readInputAgeNanos(int descriptor) {
    MemorySegment info = readTcpInfo(descriptor);
    if (info == null) {
      return Long.MAX_VALUE;
    }
    long receivedBytes = info.get(JAVA_LONG, BYTES_RECEIVED_OFFSET);
    if (receivedBytes == 0 || receivedBytes > MAX_UNDELAYED_BYTES) {
      return Long.MAX_VALUE;
    }
    long ageMs = Integer.toUnsignedLong(info.get(JAVA_INT, LAST_DATA_RECV_OFFSET));
    return TimeUnit.MILLISECONDS.toNanos(ageMs + MAX_JIFFY_MS);
  }

  static long readMinInputAgeNanos(int descriptor) {
    MemorySegment info = readTcpInfo(descriptor);
    long ageMs =
        info == null ? 0 : Integer.toUnsignedLong(info.get(JAVA_INT, LAST_DATA_RECV_OFFSET));
    return TimeUnit.MILLISECONDS.toNanos(Math.max(0, ageMs - MAX_JIFFY_MS));
  }

  static InputState pollSocket(int descriptor) {
    MemorySegment request = MemorySegment.ofArray(new int[] {descriptor, 0});
    request.set(JAVA_SHORT, REQUESTED_EVENTS_OFFSET, (short) (POLLIN | POLLRDHUP));
    if (POLL.call(request, 1L, 0) < 0) {
      // A failed call proves neither that the socket is idle nor that it is closed.
      return InputState.READABLE;
    }
    return switch (request.get(JAVA_SHORT, RETURNED_EVENTS_OFFSET)) {
      case 0 -> InputState.IDLE;
      case POLLIN -> InputState.READABLE;
      default -> InputState.CLOSED;
    };
  }
}
