package io.onelog.transport.netty;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import io.onelog.core.NativeFunction;
import io.onelog.core.net.InputState;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.List;

/**
 * Asks the kernel whether a socket has unread input, or a FIN or reset behind that input.
 *
 * <pre>
 * struct pollfd: int32 descriptor, int16 requested events, int16 returned events
 * </pre>
 */
final class InputProbe {
  private static final short POLLIN = 0x1;
  private static final short POLLRDHUP = 0x2000;
  private static final int REQUESTED_EVENTS_OFFSET = 4;
  private static final int RETURNED_EVENTS_OFFSET = 6;

  /** With a timeout of 0 the call never blocks, so it may be given heap memory. */
  private static final NativeFunction POLL =
      new NativeFunction(
          "poll", List.of(ADDRESS, JAVA_LONG, JAVA_INT), Linker.Option.critical(true));

  private InputProbe() {}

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
